//! Searches whose tree stays out of the frontier: only their solutions reach the caller's context.

use shunter_engine::{Request, SearchContext, Submission, explore_task};
use shunter_relax::CertifiedBound;
use shunter_tree::{Decision, Exploration, Statistics, SubtreeNode};

use crate::DenseEngine;

const STOP_POLL_INTERVAL: u64 = 32;

impl DenseEngine {
    /// Searches the whole problem for at most `node_limit` nodes. Returns a certified bound on the
    /// feasible points at or below the threshold, which is infinite if there is none. Returns
    /// `None` if the engine abandoned a node or has no finite bound, as on an unbounded problem.
    pub fn search_with_limit(
        &mut self,
        context: &mut dyn SearchContext,
        node_limit: u64,
    ) -> Option<CertifiedBound> {
        let (exploration, _) =
            explore_privately(self, context, &[], |node_count, _| node_count >= node_limit);
        let bounds = exploration.subtree.nodes().iter().filter_map(|node| match node {
            SubtreeNode::Open { bound } => Some(*bound),
            _ => None,
        });
        let bound = bounds.fold(f64::INFINITY, f64::min);
        let is_abandoned = exploration.open_leaves.iter().any(|leaf| leaf.is_unsolvable);
        (!is_abandoned && bound > f64::NEG_INFINITY)
            .then_some(CertifiedBound::from_leaf_bound(bound))
    }
}

/// Explores `path` until `parent` requests a stop, or `should_yield` holds for the node count and
/// the threshold. Returns the tree and its node count.
pub fn explore_privately(
    engine: &mut DenseEngine,
    parent: &mut dyn SearchContext,
    path: &[Decision],
    should_yield: impl Fn(u64, f64) -> bool,
) -> (Exploration, u64) {
    let mut context =
        PrivateContext { parent, should_yield, poll_count: 0, failed_submission_count: 0 };
    (explore_task(engine, &mut context, path, None), context.poll_count + 1)
}

/// The completion of a candidate can take as long as a million nodes, so a search yields after this many in vain.
const MAX_FAILED_SUBMISSION_COUNT: u32 = 4;

struct PrivateContext<'a, Condition> {
    parent: &'a mut dyn SearchContext,
    should_yield: Condition,
    poll_count: u64,
    /// The candidates that have left the threshold unchanged.
    failed_submission_count: u32,
}

impl<Condition: Fn(u64, f64) -> bool> SearchContext for PrivateContext<'_, Condition> {
    fn get_threshold(&self) -> f64 {
        self.parent.get_threshold()
    }

    fn poll_request(&mut self) -> Request {
        self.poll_count += 1;
        if self.poll_count.is_multiple_of(STOP_POLL_INTERVAL)
            && self.parent.poll_request() == Request::Stop
        {
            Request::Stop
        } else if self.failed_submission_count >= MAX_FAILED_SUBMISSION_COUNT
            || (self.should_yield)(self.poll_count, self.parent.get_threshold())
        {
            Request::Yield
        } else {
            Request::Continue
        }
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let threshold = self.parent.get_threshold();
        let submission = self.parent.submit_solution(values);
        self.failed_submission_count += u32::from(self.parent.get_threshold() >= threshold);
        submission
    }

    fn record_statistics(&mut self, _statistics: Statistics) {}

    fn share_work(&mut self, _exploration: Exploration, _retained_index: usize) {
        unreachable!("a private search never requests a share");
    }
}
