//! Strong branching on a list of candidates, by one thread or with the help of idle ones.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use shunter_engine::{Request, SearchContext};
use shunter_relax::{CertifiedBound, LpStatus, State};
use shunter_tree::Side;

use super::{
    history::History,
    lockstep::{GROUP_SIZE, GroupProber},
};
use crate::{
    domain::{Domain, Infeasible},
    pool::{Shared, SharedStep, ThreadContext},
    relaxation::{Fractional, INTEGRALITY_TOLERANCE, Relaxation},
};

/// While it waits for another thread's result, the owner checks for a stop request this often.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The state of a child is worth its copy after this many pivots.
const MIN_SAVED_ITERATION_COUNT: u64 = 5;

/// The result of strong branching on one child.
#[derive(Clone)]
pub(super) struct Child {
    pub gain: f64,
    pub bound: CertifiedBound,
    pub start: Option<WarmStart>,
}

/// The basis that strong branching reached in a child.
#[derive(Clone)]
pub(super) struct WarmStart {
    pub state: Arc<State>,
    /// The pivots that starting there saves.
    pub iteration_count: u64,
}

pub(super) enum Outcome {
    Open([Child; 2]),
    /// `start` belongs to the other side.
    Pruned {
        side: Side,
        start: Option<WarmStart>,
    },
}

pub(super) type ProbeResult = (Fractional, Outcome);

/// What all probes of one node have in common.
#[derive(Clone)]
pub(super) struct Prober {
    pub history: History,
    pub objective: f64,
    pub iteration_limit: u64,
    pub uses_lockstep: bool,
}

impl Prober {
    /// Probes `group`: in lockstep if `lockstep` is given, and else one by one.
    pub fn probe_group(
        &self,
        relaxation: &mut Relaxation,
        state: &State,
        group: &[Fractional],
        lockstep: Option<&mut GroupProber>,
        context: &mut dyn SearchContext,
    ) -> Vec<ProbeResult> {
        match lockstep {
            Some(lockstep) => lockstep.probe_group(self, relaxation, state, group, context),
            None => group
                .iter()
                .map(|&candidate| self.probe_candidate(relaxation, state, candidate, context))
                .collect(),
        }
    }

    pub fn get_group_size(&self) -> usize {
        if self.uses_lockstep { GROUP_SIZE } else { 1 }
    }

    /// Applies the branch to `domain`. The caller backtracks.
    pub fn propagate_child(
        &self,
        domain: &mut Domain,
        fractional: Fractional,
        side: Side,
    ) -> Result<(), Infeasible> {
        let trail_length = domain.get_trail_length();
        let propagation = domain.apply_change(fractional.get_change(side));
        let change_count = domain.get_trail_length() - trail_length;
        self.history.record_inferences(fractional.column, side, change_count.saturating_sub(1));
        propagation
    }

    /// `state` is the node's LP state. The bounds and the basis are the same afterwards.
    pub fn probe_candidate(
        &self,
        relaxation: &mut Relaxation,
        state: &State,
        fractional: Fractional,
        context: &mut dyn SearchContext,
    ) -> ProbeResult {
        let mut probe_side = |side| {
            let trail_length = relaxation.domain.get_trail_length();
            let propagation = self.propagate_child(&mut relaxation.domain, fractional, side);
            let child = propagation.and_then(|()| {
                let child = self.solve_child(relaxation, fractional, side, context);
                relaxation.lp.restore_state(state);
                child
            });
            relaxation.domain.backtrack(trail_length);
            self.history.record_outcome(fractional.column, side, child.is_err());
            child.or(Err(side))
        };
        // The up child is the one that is more often pruned.
        let children = probe_side(Side::Up).and_then(|up| Ok([probe_side(Side::Down)?, up]));
        (
            fractional,
            children.map_or_else(|side| Outcome::Pruned { side, start: None }, Outcome::Open),
        )
    }

    fn solve_child(
        &self,
        relaxation: &mut Relaxation,
        fractional: Fractional,
        side: Side,
        context: &mut dyn SearchContext,
    ) -> Result<Child, Infeasible> {
        let first_iteration = relaxation.lp.get_iteration_count();
        let status = relaxation.estimate_lp(context, self.iteration_limit);
        let gain = (relaxation.lp.get_objective_value() - self.objective).max(0.0);
        if matches!(status, LpStatus::Optimal | LpStatus::ObjectiveLimit | LpStatus::IterationLimit)
        {
            self.history.record_gain(fractional, side, gain);
        }
        if status == LpStatus::Optimal {
            let mut fractionals = Vec::new();
            relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
            if fractionals.is_empty() {
                context.submit_solution(relaxation.lp.get_column_values());
            }
        }
        let bound = relaxation.certify_bound(context);
        if bound.get_value() > context.get_threshold() {
            relaxation.learn_from_pruned_node(status, context.get_threshold());
            Err(Infeasible)
        } else {
            let iteration_count = relaxation.lp.get_iteration_count() - first_iteration;
            let start = (iteration_count >= MIN_SAVED_ITERATION_COUNT).then(|| {
                let mut state = State::default();
                relaxation.lp.save_state(&mut state);
                WarmStart { state: Arc::new(state), iteration_count }
            });
            Ok(Child { gain, bound, start })
        }
    }
}

/// The candidates of a node, and a copy of the node for the threads that help.
struct Batch {
    prober: Prober,
    relaxation: Relaxation,
    state: State,
    candidates: Vec<Fractional>,
    claimed_count: AtomicUsize,
    results: mpsc::Sender<Vec<ProbeResult>>,
}

impl Batch {
    fn claim_group(&self) -> Option<&[Fractional]> {
        let size = self.prober.get_group_size();
        self.candidates.get(self.claimed_count.fetch_add(size, Relaxed)..)?.chunks(size).next()
    }
}

impl SharedStep for Batch {
    fn has_unclaimed_work(&self) -> bool {
        self.claimed_count.load(Relaxed) < self.candidates.len()
    }

    fn run_part(&self, context: &mut ThreadContext) {
        context.columns = Some(self.prober.history.columns.clone());
        let mut relaxation = self.relaxation.clone();
        let mut lockstep = GroupProber::new().filter(|_| self.prober.uses_lockstep);
        while !context.has_queued_work()
            && let Some(group) = self.claim_group()
        {
            let results = self.prober.probe_group(
                &mut relaxation,
                &self.state,
                group,
                lockstep.as_mut(),
                context,
            );
            _ = self.results.send(results);
        }
    }
}

/// The owner's end of a batch. Dropping it withdraws the candidates that nobody has started.
pub(super) struct SharedProbes {
    shared: Arc<Shared>,
    batch: Arc<Batch>,
    results: mpsc::Receiver<Vec<ProbeResult>>,
    missing_count: usize,
}

impl SharedProbes {
    pub fn offer(
        shared: &Arc<Shared>,
        prober: &Prober,
        relaxation: &Relaxation,
        state: &State,
        candidates: Vec<Fractional>,
    ) -> Self {
        let ((sender, results), missing_count) =
            (mpsc::channel(), candidates.len().div_ceil(prober.get_group_size()));
        let batch = Arc::new(Batch {
            prober: prober.clone(),
            relaxation: relaxation.clone(),
            state: state.clone(),
            candidates,
            claimed_count: AtomicUsize::new(0),
            results: sender,
        });
        shared.update_state(|state| state.shared_steps.push(batch.clone()));
        Self { shared: shared.clone(), batch, results, missing_count }
    }

    /// Returns the results of a finished group, or else computes or awaits one. `None` ends the batch.
    pub fn take_results(
        &mut self,
        relaxation: &mut Relaxation,
        lockstep: Option<&mut GroupProber>,
        context: &mut dyn SearchContext,
    ) -> Option<Vec<ProbeResult>> {
        self.missing_count = self.missing_count.checked_sub(1)?;
        if let Ok(results) = self.results.try_recv() {
            return Some(results);
        }
        if let Some(group) = self.batch.claim_group() {
            return Some(self.batch.prober.probe_group(
                relaxation,
                &self.batch.state,
                group,
                lockstep,
                context,
            ));
        }
        while context.poll_request() != Request::Stop {
            if let Ok(result) = self.results.recv_timeout(STOP_POLL_INTERVAL) {
                return Some(result);
            }
        }
        None
    }
}

impl Drop for SharedProbes {
    fn drop(&mut self) {
        self.batch.claimed_count.store(self.batch.candidates.len(), Relaxed);
        self.shared.update_state(|_| ());
    }
}
