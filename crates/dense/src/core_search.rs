//! A primal heuristic: complete searches of an adaptive core.
//!
//! Each pass is the exact search, except that a column is fixed once its reduced cost exceeds a
//! fraction of the gap of its node. A good solution spends its gap in many small steps, so it
//! survives a fraction at which the tree is a thousand times smaller (journal/dense-core-search.md).
//! Nothing that this module closes is proven, so only solutions leave it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use shunter_engine::{Request, SearchContext, Submission, explore_task};
use shunter_model::Problem;
use shunter_tree::{Decision, Exploration, Statistics, SubtreeNode};

use crate::{DenseEngine, node::Strategy};

/// The first passes only repair a poor incumbent. The last costs about a fifth of the proof.
const FIXING_FRACTIONS: [f64; 11] =
    [0.001, 0.0025, 0.006, 0.016, 0.04, 0.056, 0.08, 0.11, 0.155, 0.22, 0.3];

/// Without an incumbent there is no gap, so dives round toward the side with fewer locks, to the
/// nearest integer, and toward the other side.
const DIVE_ROUNDING_BIASES: [f32; 3] = [0.5, 0.0, -0.5];
const PASS_ROUNDING_BIAS: f32 = 0.2;
const DIVE_COUNT: usize = 9;

/// The nodes of one step, about a millisecond.
const STEP_NODE_COUNT: u64 = 2000;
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
    fn start_step(&mut self, has_incumbent: bool, lock_sign: f32) -> Result<Step, CoreStep> {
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
            let node_limit = 300 << (2 * (index / kind_count));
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
            node_limit: STEP_NODE_COUNT,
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
        let step = match state.start_step(context.get_threshold() < f64::MAX, self.lock_sign) {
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
        let mut context = StepContext { parent: context, search: self, step: &step, node_count: 0 };
        let exploration = explore_task(&mut engine, &mut context, &step.path, None);
        let node_count = context.node_count + 1;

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

/// Forwards only the threshold, the solutions and the request to stop.
struct StepContext<'a> {
    parent: &'a mut dyn SearchContext,
    search: &'a CoreSearch,
    step: &'a Step,
    node_count: u64,
}

impl SearchContext for StepContext<'_> {
    fn get_threshold(&self) -> f64 {
        self.parent.get_threshold()
    }

    fn poll_request(&mut self) -> Request {
        self.node_count += 1;
        let should_yield = if self.step.is_dive {
            self.parent.get_threshold() < f64::MAX
        } else {
            self.node_count >= MIN_STEP_NODE_COUNT && self.search.has_blocked_thread.load(Relaxed)
        };
        if self.node_count.is_multiple_of(64) && self.parent.poll_request() == Request::Stop {
            Request::Stop
        } else if should_yield || self.node_count >= self.step.node_limit {
            Request::Yield
        } else {
            Request::Continue
        }
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        self.parent.submit_solution(values)
    }

    fn record_statistics(&mut self, _statistics: Statistics) {}

    fn share_work(&mut self, _exploration: Exploration, _retained_index: usize) {
        unreachable!("a step never requests a share");
    }
}
