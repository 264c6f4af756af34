//! A one-thread driver for the tests of engines.

use shunter_model::Problem;
use shunter_tree::{
    CutoffRule, Exploration, Frontier, Leaf, LeafId, Selection, Statistics, SubtreeNode, TaskId,
};

use crate::{NodeEngine, Request, SearchContext, Submission, explore_task};

/// What [`search_to_completion`] found.
#[derive(Clone, Debug, Default)]
pub struct SearchOutcome {
    pub objective: Option<f64>,
    pub solution_count: u128,
    pub unsolvable_leaf_count: usize,
    pub statistics: Statistics,
}

struct TestContext<'a> {
    problem: &'a Problem,
    rule: CutoffRule,
    frontier: Frontier,
    task_id: TaskId,
    random_state: Option<u64>,
    outcome: SearchOutcome,
}

/// Searches all of `problem` through a [`Frontier`]. With `interrupt_seed`, about one poll in four
/// asks the engine to share or yield, so that it resumes many paths.
pub fn search_to_completion(
    engine: &mut impl NodeEngine,
    problem: &Problem,
    rule: CutoffRule,
    interrupt_seed: Option<u64>,
) -> SearchOutcome {
    let mut frontier = Frontier::default();
    frontier.tighten_cutoff(rule.get_cutoff(None));
    let root = Leaf { id: LeafId::derive_root(&[]), path: Vec::new(), bound: f64::NEG_INFINITY };
    frontier.add_leaf(root, None);
    let mut context = TestContext {
        problem,
        rule,
        frontier,
        task_id: TaskId::default(),
        random_state: interrupt_seed,
        outcome: SearchOutcome::default(),
    };
    while let Some(task) = context.frontier.take_task(Selection::BestBound) {
        context.task_id = task.id;
        let exploration = explore_task(engine, &mut context, &task.path, task.hint.as_ref());
        let cutoff = context.frontier.get_cutoff();
        context.frontier.complete_task(context.task_id, exploration, cutoff);
    }
    let checkpoint = context.frontier.take_checkpoint();
    let mut outcome = context.outcome;
    outcome.unsolvable_leaf_count = checkpoint.unsolvable_leaves.len();
    for node in checkpoint.refinements.iter().flat_map(|refinement| refinement.subtree.nodes()) {
        if let SubtreeNode::Closed { solution_count } = node {
            outcome.solution_count += solution_count;
        }
    }
    outcome
}

impl SearchContext for TestContext<'_> {
    fn get_threshold(&self) -> f64 {
        self.frontier.get_cutoff().threshold
    }

    fn poll_request(&mut self) -> Request {
        let Some(state) = &mut self.random_state else { return Request::Continue };
        // Knuth's MMIX generator; its top three bits choose the request.
        *state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        match *state >> 61 {
            0 => Request::Share,
            1 => Request::Yield,
            _ => Request::Continue,
        }
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let Some(objective) = crate::accept_candidate(self.problem, &mut values.to_vec()) else {
            return Submission::Rejected;
        };
        let is_better = self.outcome.objective.is_none_or(|best| objective < best);
        if is_better && self.rule.admits_objective(objective) {
            self.outcome.objective = Some(objective);
            self.frontier.tighten_cutoff(self.rule.get_cutoff(Some(objective)));
        }
        Submission::Feasible { objective }
    }

    fn record_statistics(&mut self, statistics: Statistics) {
        self.outcome.statistics += statistics;
    }

    fn share_work(&mut self, exploration: Exploration, retained_index: usize) {
        let cutoff = self.frontier.get_cutoff();
        let retained = self.frontier.split_task(self.task_id, exploration, cutoff, retained_index);
        self.task_id = retained.expect("no task is revoked");
    }

    fn raise_task_bound(&mut self, bound: f64) {
        self.frontier.raise_task_bound(self.task_id, bound, self.frontier.get_cutoff());
    }
}
