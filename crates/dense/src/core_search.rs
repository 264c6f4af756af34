//! A primal heuristic: complete searches of an adaptive core.
//!
//! Each pass is the exact search, except that a column is fixed once its reduced cost exceeds a
//! fraction of the gap of its node. A good solution spends its gap in many small steps, so it
//! survives a fraction at which the tree is a thousand times smaller (journal/dense-core-search.md).
//! Nothing that this module closes is proven, so only solutions leave it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_tree::{Decision, Exploration, SubtreeNode};

use crate::{
    DenseEngine, estimate_node_microseconds, node::Strategy, private_search::explore_privately,
};

/// The first passes only repair a poor incumbent. The last costs about a fifth of the proof.
const FIXING_FRACTIONS: [f64; 11] =
    [0.001, 0.0025, 0.006, 0.016, 0.04, 0.056, 0.08, 0.11, 0.155, 0.22, 0.3];

/// Without an incumbent there is no gap, so dives round toward the side with fewer locks, to the
/// nearest integer, and toward the other side.
const DIVE_ROUNDING_BIASES: [f32; 3] = [0.5, 0.0, -0.5];
const PASS_ROUNDING_BIAS: f32 = 0.2;
const DIVE_COUNT: usize = 9;

const STEP_MICROSECONDS: f64 = 1000.0;
/// A step starts by solving its node from the slack basis, which costs as much as dozens of nodes.
const MIN_STEP_NODE_LIMIT: u64 = 200;
/// The nodes after which a step returns its open nodes for a waiting thread.
const MIN_STEP_NODE_COUNT: u64 = 40;

/// Beyond this many open nodes, those with the worst bounds are discarded.
const OPEN_PATH_LIMIT: usize = 4000;

/// The result of [`CoreSearch::run_step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoreStep {
    Searched {
        node_count: u64,
    },
    /// Other threads hold all nodes of the current pass.
    Blocked,
    /// All passes are complete, or all dives have failed and there is no incumbent.
    Finished,
}

/// The state of the heuristic. Any number of threads may run steps at the same time.
pub struct CoreSearch {
    problem: Problem,
    /// 1 if rounding up violates more rows than rounding down, and otherwise -1.
    lock_sign: f32,
    step_node_limit: u64,
    state: Mutex<State>,
    has_blocked_thread: AtomicBool,
}

#[derive(Default)]
struct State {
    started_dive_count: usize,
    started_pass_count: usize,
    /// With their bounds, the best last.
    open_paths: Vec<(f64, Vec<Decision>)>,
    running_count: usize,
    idle_engines: Vec<DenseEngine>,
}

struct Step {
    path: Vec<Decision>,
    strategy: Strategy,
    node_limit: u64,
    is_dive: bool,
}

impl State {
    fn start_step(
        &mut self,
        has_incumbent: bool,
        lock_sign: f32,
        node_limit: u64,
    ) -> Result<Step, CoreStep> {
        if !has_incumbent {
            let (index, kind_count) = (self.started_dive_count, DIVE_ROUNDING_BIASES.len());
            if index == DIVE_COUNT {
                return Err(if self.running_count > 0 {
                    CoreStep::Blocked
                } else {
                    CoreStep::Finished
                });
            }
            self.started_dive_count += 1;
            let rounding_point = 0.5 + lock_sign * DIVE_ROUNDING_BIASES[index % kind_count];
            let strategy = Strategy { rounding_point, ..Strategy::EXACT };
            let node_limit = (node_limit / 4) << (2 * (index / kind_count));
            return Ok(Step { path: Vec::new(), strategy, node_limit, is_dive: true });
        }
        if self.open_paths.is_empty() {
            if self.running_count > 0 {
                return Err(CoreStep::Blocked);
            } else if self.started_pass_count == FIXING_FRACTIONS.len() {
                return Err(CoreStep::Finished);
            }
            self.started_pass_count += 1;
        }
        let fixing_fraction = FIXING_FRACTIONS[self.started_pass_count - 1];
        let rounding_point = 0.5 + lock_sign * PASS_ROUNDING_BIAS;
        Ok(Step {
            path: self.open_paths.pop().unwrap_or_default().1,
            strategy: Strategy { fixing_fraction, rounding_point },
            node_limit,
            is_dive: false,
        })
    }

    fn add_open_paths(&mut self, path: Vec<Decision>, exploration: &Exploration) {
        let mut leaves = exploration.open_leaves.iter();
        exploration.subtree.walk_nodes(path, |node, mut path, decision| {
            path.extend(decision);
            if let SubtreeNode::Open { bound } = node
                && leaves.next().is_some_and(|leaf| !leaf.is_unsolvable)
            {
                let index = self.open_paths.partition_point(|(other, _)| *other > bound);
                self.open_paths.insert(index, (bound, path.clone()));
            }
            path
        });
        self.open_paths.drain(..self.open_paths.len().saturating_sub(OPEN_PATH_LIMIT));
    }
}

impl CoreSearch {
    pub fn new(problem: &Problem) -> Self {
        let mut balance = 0.0;
        for row in 0..problem.row_count() {
            let sign_sum: f64 =
                problem.get_row(row).values.iter().map(|value| value.signum()).sum();
            let sides = [problem.row_lower[row], problem.row_upper[row]]
                .map(|side| f64::from(side.is_finite()));
            balance += sign_sum * (sides[1] - sides[0]);
        }
        Self {
            problem: problem.clone(),
            lock_sign: balance.signum() as f32,
            step_node_limit: MIN_STEP_NODE_LIMIT
                .max((STEP_MICROSECONDS / estimate_node_microseconds(problem)) as u64),
            state: Mutex::default(),
            has_blocked_thread: false.into(),
        }
    }

    /// Returns whether a further step would return [`CoreStep::Finished`].
    pub fn is_finished(&self, has_incumbent: bool) -> bool {
        let state = self.state.lock();
        let is_last = match has_incumbent {
            true => {
                state.started_pass_count == FIXING_FRACTIONS.len() && state.open_paths.is_empty()
            }
            false => state.started_dive_count == DIVE_COUNT,
        };
        is_last && state.running_count == 0
    }

    /// Searches for about a millisecond, and submits the solutions to `context`.
    pub fn run_step(&self, context: &mut dyn SearchContext) -> CoreStep {
        let mut state = self.state.lock();
        let step = match state.start_step(
            context.get_threshold() < f64::MAX,
            self.lock_sign,
            self.step_node_limit,
        ) {
            Ok(step) => step,
            Err(result) => {
                self.has_blocked_thread.store(true, Relaxed);
                return result;
            }
        };
        state.running_count += 1;
        let engine = state.idle_engines.pop();
        drop(state);

        let mut engine = engine.unwrap_or_else(|| DenseEngine::new(&self.problem));
        engine.set_strategy(step.strategy);
        let should_yield = |node_count: u64, threshold: f64| {
            let is_interrupted = match step.is_dive {
                true => threshold < f64::MAX,
                false => node_count >= MIN_STEP_NODE_COUNT && self.has_blocked_thread.load(Relaxed),
            };
            is_interrupted || node_count >= step.node_limit
        };
        let (exploration, node_count) =
            explore_privately(&mut engine, context, &step.path, should_yield);

        let mut state = self.state.lock();
        state.running_count -= 1;
        state.idle_engines.push(engine);
        if !step.is_dive {
            state.add_open_paths(step.path, &exploration);
            self.has_blocked_thread.store(false, Relaxed);
        }
        CoreStep::Searched { node_count }
    }
}
