//! Strong branching on a group of candidates at once, in the lanes of a [`LockstepProber`].

use std::sync::Arc;

use shunter_engine::SearchContext;
use shunter_relax::{CertifiedBound, LockstepProber, LpStatus, State, Tightening};
use shunter_tree::Side;

use super::probing::{Child, Outcome, ProbeResult, Prober, WarmStart};
use crate::relaxation::{CYCLES_PER_MICROSECOND, Fractional, Relaxation};

/// Each candidate has two children.
pub(super) const GROUP_SIZE: usize = LockstepProber::BATCH_SIZE / 2;

/// Fewer candidates leave too many lanes empty.
const MIN_CANDIDATE_COUNT: usize = 4;

const MAX_FALLBACK_RATE: f64 = 0.3;

/// A warm start needs a factorization, so it has to save at least this many pivots.
const MIN_WARM_START_ITERATION_COUNT: u64 = 8;

/// A lane that fails after this many pivots still ranks its candidate.
const MIN_ESTIMATE_ITERATION_COUNT: u64 = 10;

/// What one lane established about its child.
enum Verdict {
    Open(Child),
    /// By a certified bound.
    Pruned,
    /// The lane failed, or claimed a cutoff that its duals do not prove.
    Unresolved,
}

impl Verdict {
    /// Returns the outcome of a candidate whose other child, on `side`, is pruned.
    fn into_pruned_sibling(self, side: Side) -> Outcome {
        let start = if let Self::Open(child) = self { child.start } else { None };
        Outcome::Pruned { side, start }
    }
}

pub(super) struct GroupProber {
    prober: LockstepProber,
    /// Whether `prober` holds the current node.
    is_prepared: bool,
    /// The propagated bound changes of each child.
    children: [Vec<Tightening>; LockstepProber::BATCH_SIZE],
    /// The recent share of children that had to be solved again in double precision.
    fallback_rate: f64,
    /// The largest product of gains in the current node.
    best_product: f64,
}

impl GroupProber {
    pub fn new() -> Option<Self> {
        let prober = LockstepProber::new()?;
        Some(Self {
            prober,
            is_prepared: false,
            children: Default::default(),
            fallback_rate: 0.0,
            best_product: 0.0,
        })
    }

    /// Starts a node, and returns whether lockstep probing suits it.
    pub fn start_node(&mut self, relaxation: &Relaxation, candidate_count: usize) -> bool {
        (self.is_prepared, self.best_product) = (false, 0.0);
        // The decay lets a model that was too ill-conditioned try again.
        self.fallback_rate *= 0.999;
        candidate_count >= MIN_CANDIDATE_COUNT
            && LockstepProber::is_worthwhile(&relaxation.lp)
            && self.fallback_rate < MAX_FALLBACK_RATE
    }

    /// As [`Prober::probe_candidate`], for at most [`GROUP_SIZE`] candidates.
    pub fn probe_group(
        &mut self,
        prober: &Prober,
        relaxation: &mut Relaxation,
        state: &State,
        group: &[Fractional],
        context: &mut dyn SearchContext,
    ) -> Vec<ProbeResult> {
        let (open, mut results) = prober.propagate_group(relaxation, group, &mut self.children);
        let estimates = self.solve_children(prober, relaxation, 2 * open.len(), context);
        let (mut unresolved, threshold) = (Vec::new(), context.get_threshold());
        for (index, &fractional) in open.iter().enumerate() {
            let [down, up] = Side::BOTH.map(|side| {
                let child = 2 * index + side as usize;
                let verdict =
                    self.classify_child(prober, relaxation, child, estimates[child], threshold);
                if !matches!(verdict, Verdict::Unresolved) {
                    let gain = (estimates[child].objective - prober.objective).max(0.0);
                    prober.history.record_gain(fractional, side, gain);
                    prober.history.record_outcome(
                        fractional.column,
                        side,
                        matches!(verdict, Verdict::Pruned),
                    );
                }
                verdict
            });
            let outcome = match (down, up) {
                (Verdict::Pruned, other) => Some(other.into_pruned_sibling(Side::Down)),
                (other, Verdict::Pruned) => Some(other.into_pruned_sibling(Side::Up)),
                (Verdict::Open(down), Verdict::Open(up)) => Some(Outcome::Open([down, up])),
                _ => None,
            };
            self.fallback_rate += 0.01 * (f64::from(outcome.is_none()) - self.fallback_rate);
            match outcome {
                Some(outcome) => results.push((fractional, outcome)),
                None => unresolved.push(fractional),
            }
        }
        self.certify_best_candidate(relaxation, &open, &mut results);
        for fractional in unresolved {
            self.is_prepared = false;
            results.push(prober.probe_candidate(relaxation, state, fractional, context));
        }
        results
    }

    fn classify_child(
        &mut self,
        prober: &Prober,
        relaxation: &mut Relaxation,
        child: usize,
        estimate: shunter_relax::ProbeResult,
        threshold: f64,
    ) -> Verdict {
        // Such a lane has an estimate, but no basis that is worth a start.
        if estimate.status == LpStatus::NumericalFailure
            && estimate.iteration_count >= MIN_ESTIMATE_ITERATION_COUNT
        {
            let gain = (estimate.objective - prober.objective).max(0.0);
            return Verdict::Open(Child { gain, bound: CertifiedBound::TRIVIAL, start: None });
        }
        if !matches!(estimate.status, LpStatus::Optimal | LpStatus::IterationLimit) {
            let is_pruned = self.certify_child(relaxation, child).get_value() > threshold;
            return if is_pruned { Verdict::Pruned } else { Verdict::Unresolved };
        }
        let iteration_count = estimate.iteration_count;
        let start = (iteration_count >= MIN_WARM_START_ITERATION_COUNT).then(|| WarmStart {
            state: Arc::new(self.prober.get_child_state(&relaxation.lp, child)),
            iteration_count,
        });
        let gain = (estimate.objective - prober.objective).max(0.0);
        Verdict::Open(Child { gain, bound: CertifiedBound::TRIVIAL, start })
    }

    fn solve_children(
        &mut self,
        prober: &Prober,
        relaxation: &mut Relaxation,
        child_count: usize,
        context: &dyn SearchContext,
    ) -> Vec<shunter_relax::ProbeResult> {
        let mut pass_count = 0;
        if !std::mem::replace(&mut self.is_prepared, true) {
            relaxation.push_bounds_to_lp();
            self.prober.prepare(&mut relaxation.lp);
            pass_count += 4;
        }
        let children: Vec<&[Tightening]> =
            self.children[..child_count].iter().map(Vec::as_slice).collect();
        let results = self.prober.probe(
            &relaxation.lp,
            &children,
            prober.iteration_limit,
            context.get_threshold(),
        );
        let iteration_count =
            results.iter().map(|result| result.iteration_count).max().unwrap_or(0);
        pass_count += iteration_count + 4;
        let cycles = pass_count * self.prober.estimate_iteration_cycles(iteration_count) as u64;
        relaxation.add_work(cycles as f64 / CYCLES_PER_MICROSECOND);
        results
    }

    fn certify_child(&mut self, relaxation: &mut Relaxation, child: usize) -> CertifiedBound {
        relaxation.add_work(relaxation.get_iteration_work());
        self.prober.certify_child(&mut relaxation.lp, child, &self.children[child])
    }

    /// A certificate costs several iterations, so only the likeliest choice gets its child bounds.
    fn certify_best_candidate(
        &mut self,
        relaxation: &mut Relaxation,
        open: &[Fractional],
        results: &mut [ProbeResult],
    ) {
        let get_product = |children: &[Child; 2]| children[0].gain * children[1].gain;
        let candidates = results.iter_mut().filter_map(|(fractional, outcome)| match outcome {
            Outcome::Open(children) => Some((fractional.column, children)),
            Outcome::Pruned { .. } => None,
        });
        if let Some((column, children)) =
            candidates.max_by(|a, b| get_product(a.1).total_cmp(&get_product(b.1)))
            && get_product(children) > self.best_product
            && let Some(index) = open.iter().position(|fractional| fractional.column == column)
        {
            self.best_product = get_product(children);
            for (side, child) in children.iter_mut().enumerate() {
                child.bound = self.certify_child(relaxation, 2 * index + side);
            }
        }
    }
}
