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
use shunter_relax::{CertifiedBound, GainEstimator, LpStatus, State, Tightening};
use shunter_tree::Side;

use super::{
    history::History,
    lockstep::{GROUP_SIZE, GroupProber},
};
use crate::{
    domain::{Domain, Infeasible},
    pool::{Shared, SharedStep, ThreadContext},
    relaxation::{CYCLES_PER_MICROSECOND, Fractional, INTEGRALITY_TOLERANCE, Relaxation},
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

impl Child {
    pub const UNKNOWN: Self = Self { gain: 0.0, bound: CertifiedBound::TRIVIAL, start: None };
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
    /// For each child.
    pub iteration_limit: u64,
    pub method: Method,
}

/// How the gain of a child is found.
#[derive(Clone)]
pub(super) enum Method {
    Simplex,
    Lockstep,
    FirstOrder(Arc<GainEstimator>),
}

impl Prober {
    /// Probes at most [`Self::get_group_size`] candidates. `lockstep` is `None` on a processor without it.
    pub fn probe_group(
        &self,
        relaxation: &mut Relaxation,
        state: &State,
        group: &[Fractional],
        lockstep: Option<&mut GroupProber>,
        context: &mut dyn SearchContext,
    ) -> Vec<ProbeResult> {
        match (&self.method, lockstep) {
            (Method::FirstOrder(estimator), _) => {
                self.estimate_group(estimator, relaxation, group, context.get_threshold())
            }
            (Method::Lockstep, Some(lockstep)) => {
                lockstep.probe_group(self, relaxation, state, group, context)
            }
            _ => group
                .iter()
                .map(|&candidate| self.probe_candidate(relaxation, state, candidate, context))
                .collect(),
        }
    }

    pub fn get_group_size(&self) -> usize {
        match self.method {
            Method::Simplex => 1,
            Method::Lockstep => GROUP_SIZE,
            Method::FirstOrder(_) => GainEstimator::BATCH_SIZE / 2,
        }
    }

    /// Returns the estimated microseconds for `candidate_count` candidates that reach the iteration limit.
    pub fn estimate_work(&self, relaxation: &Relaxation, candidate_count: usize) -> f64 {
        let iteration_work = match &self.method {
            Method::FirstOrder(estimator) => {
                let cycles = estimator.estimate_iteration_cycles() / self.get_group_size();
                cycles as f64 / CYCLES_PER_MICROSECOND
            }
            _ => relaxation.get_iteration_work(),
        };
        (candidate_count as u64 * self.iteration_limit) as f64 * iteration_work
    }

    fn estimate_group(
        &self,
        estimator: &GainEstimator,
        relaxation: &mut Relaxation,
        group: &[Fractional],
        threshold: f64,
    ) -> Vec<ProbeResult> {
        let mut tightenings = vec![Vec::new(); 2 * group.len()];
        let (open, mut results) = self.propagate_group(relaxation, group, &mut tightenings);
        let children = Vec::from_iter(tightenings[..2 * open.len()].iter().map(Vec::as_slice));
        let gains = estimator.estimate_gains(&relaxation.lp, &children, self.iteration_limit);
        relaxation.add_work(self.estimate_work(relaxation, self.get_group_size()));
        for (fractional, gains) in open.into_iter().zip(gains.chunks(2)) {
            let children = Side::BOTH.map(|side| {
                let gain = gains[side as usize].min(threshold - self.objective);
                self.history.record_gain(fractional, side, gain);
                Child { gain, ..Child::UNKNOWN }
            });
            results.push((fractional, Outcome::Open(children)));
        }
        results
    }

    /// Returns the candidates of `group` whose children both survive propagation, and the results of the
    /// others. The changes of those children go to `tightenings`, in the same order.
    pub fn propagate_group(
        &self,
        relaxation: &mut Relaxation,
        group: &[Fractional],
        tightenings: &mut [Vec<Tightening>],
    ) -> (Vec<Fractional>, Vec<ProbeResult>) {
        let (mut open, mut results) = (Vec::new(), Vec::new());
        for &fractional in group {
            match self.propagate_children(
                relaxation,
                fractional,
                &mut tightenings[2 * open.len()..],
            ) {
                Ok(()) => open.push(fractional),
                Err(side) => results.push((fractional, Outcome::Pruned { side, start: None })),
            }
        }
        (open, results)
    }

    /// Stores the changes of both children in `tightenings`, or returns the infeasible side.
    fn propagate_children(
        &self,
        relaxation: &mut Relaxation,
        fractional: Fractional,
        tightenings: &mut [Vec<Tightening>],
    ) -> Result<(), Side> {
        let (domain, is_integer) = (&mut relaxation.domain, &relaxation.problem.is_integer);
        for side in Side::BOTH {
            let trail_length = domain.get_trail_length();
            let propagation = self.propagate_child(domain, fractional, side);
            let changes = domain.iter_changes(trail_length..domain.get_trail_length());
            let child = &mut tightenings[side as usize];
            child.clear();
            child.extend(changes.filter(|change| is_integer[change.column as usize]).map(
                |change| {
                    let (lower, upper) = if change.is_upper {
                        (f64::NEG_INFINITY, change.value)
                    } else {
                        (change.value, f64::INFINITY)
                    };
                    Tightening { column: change.column as usize, lower, upper }
                },
            ));
            domain.backtrack(trail_length);
            if propagation.is_err() {
                self.history.record_outcome(fractional.column, side, true);
                return Err(side);
            }
        }
        Ok(())
    }

    /// Applies the branch to `domain`. The caller backtracks.
    fn propagate_child(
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
        let mut lockstep = GroupProber::new();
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

    /// Returns a group for the owner if the batch `is_open`, and otherwise withdraws the unclaimed ones.
    pub fn claim_group(&mut self, is_open: bool) -> Option<&[Fractional]> {
        while let Some(group) = self.batch.claim_group() {
            self.missing_count -= 1;
            if is_open {
                return Some(group);
            }
        }
        None
    }

    /// Returns the results of a group that another thread has claimed. `None` ends the batch.
    pub fn wait_for_results(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Option<Vec<ProbeResult>> {
        self.missing_count = self.missing_count.checked_sub(1)?;
        while context.poll_request() != Request::Stop {
            if let Ok(results) = self.results.recv_timeout(STOP_POLL_INTERVAL) {
                return Some(results);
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
