//! Strong branching with the first-order solver, one child at a time on each idle thread.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use shunter_engine::{Request, SearchContext};
use shunter_first_order::FirstOrderSolver;
use shunter_tree::{Branch, Decision, Side};

use super::TreeRoot;
use crate::{
    domain::Domain,
    pool::{SharedStep, ThreadContext},
};

const ITERATION_LIMIT: u64 = 1000;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A child counts as having gained at least this share of the bound.
const MINIMUM_GAIN: f64 = 1e-9;

struct Probes {
    root: Arc<TreeRoot>,
    solver: FirstOrderSolver,
    domain: Domain,
    candidates: Vec<Branch>,
    /// Child `2 k` is the down child of candidate `k`, and child `2 k + 1` its up child.
    claimed_count: AtomicUsize,
    is_withdrawn: AtomicBool,
    /// `(child, bound)`.
    results: mpsc::Sender<(usize, f64)>,
}

impl Probes {
    /// Returns false if no child was left.
    fn probe_next_child(&self, context: &ThreadContext) -> bool {
        let child = self.claimed_count.fetch_add(1, Relaxed);
        let Some(&branch) = self.candidates.get(child / 2) else { return false };
        let (mut domain, side) = (self.domain.clone(), [Side::Down, Side::Up][child % 2]);
        let should_stop = || self.is_withdrawn.load(Relaxed) || context.should_stop();
        let bound = match domain.apply_change(Decision { branch, side }.into()) {
            Ok(()) => {
                self.root.solve_region(&self.solver, &domain, ITERATION_LIMIT, &should_stop).1
            }
            Err(_) => f64::INFINITY,
        };
        _ = self.results.send((child, bound));
        true
    }
}

impl SharedStep for Probes {
    fn has_unclaimed_work(&self) -> bool {
        self.claimed_count.load(Relaxed) < 2 * self.candidates.len()
    }

    fn run_part(&self, context: &mut ThreadContext) {
        while !context.has_queued_work() && self.probe_next_child(context) {}
    }
}

/// Returns the candidate whose children gain most over `bound`, and their bounds. `solver` has solved
/// the node within a region that contains `domain`.
pub(super) fn probe_candidates(
    context: &mut ThreadContext,
    root: &Arc<TreeRoot>,
    (solver, domain, bound): (FirstOrderSolver, Domain, f64),
    candidates: Vec<Branch>,
) -> Option<(Branch, [f64; 2])> {
    let ((sender, results), mut missing_count) = (mpsc::channel(), 2 * candidates.len());
    let mut child_bounds = vec![[bound; 2]; candidates.len()];
    let probes = Arc::new(Probes {
        root: root.clone(),
        solver,
        domain,
        candidates,
        claimed_count: AtomicUsize::new(0),
        is_withdrawn: AtomicBool::new(false),
        results: sender,
    });
    context.shared.update_state(|state| state.shared_steps.push(probes.clone()));
    while missing_count > 0 && context.poll_request() != Request::Stop {
        probes.probe_next_child(context);
        let first_result = results.recv_timeout(STOP_POLL_INTERVAL);
        for (child, child_bound) in first_result.into_iter().chain(results.try_iter()) {
            child_bounds[child / 2][child % 2] = child_bound.max(bound);
            missing_count -= 1;
        }
    }
    probes.claimed_count.store(2 * probes.candidates.len(), Relaxed);
    probes.is_withdrawn.store(true, Relaxed);
    context.shared.update_state(|_| ());
    // The region of the node is the union of the children of any one candidate.
    let node_bound = child_bounds.iter().map(|&[down, up]| down.min(up)).fold(bound, f64::max);
    let get_gain = |child_bound: f64| (child_bound - bound).max(MINIMUM_GAIN * (1.0 + bound.abs()));
    let get_score = |&(_, [down, up]): &(Branch, [f64; 2])| get_gain(down) * get_gain(up);
    let (branch, bounds) = (probes.candidates.iter().copied().zip(child_bounds))
        .min_by(|first, second| get_score(second).total_cmp(&get_score(first)))?;
    Some((branch, bounds.map(|child_bound| child_bound.max(node_bound))))
}
