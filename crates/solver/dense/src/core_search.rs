//! A primal heuristic: complete searches of an adaptive core.
//!
//! Each pass is the exact search, except that a column is fixed once its reduced cost exceeds a
//! fraction of the gap of its node. A good solution spends its gap in many small steps, so it
//! survives a fraction at which the tree is a thousand times smaller
//! (journal/decisions/dense-core-search.md). Nothing that this module closes is proven, so only solutions
//! leave it.

use parking_lot::Mutex;
use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_tree::{Decision, Exploration, SubtreeNode};

use crate::{
    DenseEngine, estimate_node_microseconds, node::Strategy, private_search::explore_privately,
};

/// The first passes only repair a poor incumbent. The last costs 2 to 20% of the proof.
const FIXING_FRACTIONS: [f64; 11] =
    [0.001, 0.0025, 0.006, 0.016, 0.04, 0.056, 0.08, 0.11, 0.155, 0.22, 0.3];

/// After these passes the incumbent is good enough for an idle thread to start the next pass early.
const SEQUENTIAL_PASS_COUNT: usize = 3;

/// The first pass after [`CoreSearch::restart_in_regions`]. Earlier ones cost less than loading the
/// regions.
const FIRST_REGION_PASS: usize = 4;

/// Without an incumbent there is no gap, so dives round toward the side with fewer locks, to the
/// nearest integer, and toward the other side.
const DIVE_ROUNDING_BIASES: [f32; 3] = [0.5, 0.0, -0.5];
const PASS_ROUNDING_BIAS: f32 = 0.2;
const DIVE_COUNT: usize = 9;

const STEP_MICROSECONDS: f64 = 1000.0;
/// A step starts by solving its node from the slack basis, which costs as much as dozens of nodes.
const MIN_STEP_NODE_LIMIT: u64 = 200;
/// The nodes that a step leaves open lose their fixings, so the steps of a long search grow: by their
/// first length after every so many steps, up to a factor.
const STEPS_PER_GROWTH: u64 = 8;
const MAX_STEP_GROWTH: u64 = 32;

/// Beyond this many open nodes, those with the worst bounds come first, because they finish soonest.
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
    /// For each engine, and for the open paths.
    memory_limit_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    started_dive_count: usize,
    started_pass_count: usize,
    step_count: u64,
    /// With their bound. Each pass starts from these, or from the root if there are none.
    regions: Vec<(f64, Vec<Decision>)>,
    /// With their pass and their bound. The last one is the best of the earliest pass.
    open_paths: Vec<((usize, f64), Vec<Decision>)>,
    running_count: usize,
    idle_engines: Vec<DenseEngine>,
}

struct Step {
    path: Vec<Decision>,
    strategy: Strategy,
    node_limit: u64,
    /// `None` for a dive.
    pass: Option<usize>,
}

impl State {
    fn is_last_pass_started(&self) -> bool {
        self.started_pass_count == FIXING_FRACTIONS.len()
    }

    fn start_pass(&mut self) {
        let root = [(f64::NEG_INFINITY, Vec::new())];
        let regions = if self.regions.is_empty() { &root[..] } else { &self.regions };
        let pass = self.started_pass_count;
        self.open_paths.extend(regions.iter().map(|(bound, path)| ((pass, *bound), path.clone())));
        self.started_pass_count += 1;
    }

    /// Returns a path of the earliest open pass, with that pass.
    fn take_open_path(&mut self) -> (usize, Vec<Decision>) {
        let ((pass, _), _) = *self.open_paths.last().expect("a pass is open");
        let index = match self.open_paths.len() > OPEN_PATH_LIMIT {
            true => self.open_paths.partition_point(|((other, _), _)| *other > pass),
            false => self.open_paths.len() - 1,
        };
        (pass, self.open_paths.remove(index).1)
    }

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
            let strategy = Strategy { rounding_point, fixing_fraction: FIXING_FRACTIONS[0] };
            let node_limit = (3 * node_limit / 2) << (2 * (index / kind_count));
            return Ok(Step { path: Vec::new(), strategy, node_limit, pass: None });
        }
        if self.open_paths.is_empty() {
            let is_last_started = self.is_last_pass_started();
            if self.running_count > 0
                && (is_last_started || self.started_pass_count <= SEQUENTIAL_PASS_COUNT)
            {
                return Err(CoreStep::Blocked);
            } else if is_last_started {
                return Err(CoreStep::Finished);
            }
            self.start_pass();
        }
        let (pass, path) = self.take_open_path();
        let node_limit = node_limit * (1 + self.step_count / STEPS_PER_GROWTH).min(MAX_STEP_GROWTH);
        self.step_count += 1;
        let fixing_fraction = FIXING_FRACTIONS[pass];
        let rounding_point = 0.5 + lock_sign * PASS_ROUNDING_BIAS;
        Ok(Step {
            path,
            strategy: Strategy { fixing_fraction, rounding_point },
            node_limit,
            pass: Some(pass),
        })
    }

    fn drop_worst_paths(&mut self, mut remaining_bytes: u64) {
        let exceeds_limit = |(_, path): &(_, Vec<Decision>)| {
            remaining_bytes = remaining_bytes.saturating_sub(size_of_val(&path[..]) as u64);
            remaining_bytes == 0
        };
        if let Some(index) = self.open_paths.iter().rposition(exceeds_limit) {
            self.open_paths.drain(..=index);
        }
    }

    fn add_open_paths(&mut self, pass: usize, path: Vec<Decision>, exploration: &Exploration) {
        let mut leaves = exploration.open_leaves.iter();
        exploration.subtree.walk_nodes(path, |node, mut path, decision| {
            if let Some(decision) = decision {
                append_decision(&mut path, decision);
            }
            if let SubtreeNode::Open { bound } = node
                && leaves.next().is_some_and(|leaf| !leaf.is_unsolvable)
            {
                let index = self.open_paths.partition_point(|(other, _)| *other > (pass, bound));
                self.open_paths.insert(index, ((pass, bound), path.clone()));
            }
            path
        });
    }
}

/// Appends `decision` to `path`, and drops the bound that it tightens. A dive on wide integer columns
/// would otherwise grow `path` without limit, and each node copies it.
fn append_decision(path: &mut Vec<Decision>, decision: Decision) {
    path.retain(|earlier| {
        (earlier.branch.column, earlier.side) != (decision.branch.column, decision.side)
    });
    path.push(decision);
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
            memory_limit_bytes: u64::MAX,
            state: Mutex::default(),
        }
    }

    /// Limits the stack of each running step and the open paths to about `byte_count` each. The paths with
    /// the worst bounds are dropped.
    pub fn with_memory_limit(self, byte_count: u64) -> Self {
        Self { memory_limit_bytes: byte_count, ..self }
    }

    /// Returns whether a further step would return [`CoreStep::Finished`].
    pub fn is_finished(&self, has_incumbent: bool) -> bool {
        let state = self.state.lock();
        let is_last = match has_incumbent {
            true => state.is_last_pass_started() && state.open_paths.is_empty(),
            false => state.started_dive_count == DIVE_COUNT,
        };
        is_last && state.running_count == 0
    }

    /// Returns whether the first passes have ended. They do not if reduced costs fix nothing, because
    /// each pass is then the whole proof.
    pub fn is_fixing_effective(&self) -> bool {
        self.state.lock().started_pass_count > SEQUENTIAL_PASS_COUNT
    }

    /// Abandons the current pass, and confines all further ones to `regions`: paths with their
    /// bounds. Processes that hold different parts of the tree so divide the passes among them.
    pub fn restart_in_regions(&self, mut regions: Vec<(f64, Vec<Decision>)>) {
        assert!(!regions.is_empty(), "regions is empty");
        regions.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut state = self.state.lock();
        (state.regions, state.started_pass_count) = (regions, FIRST_REGION_PASS);
        state.open_paths.clear();
    }

    /// Searches for 1 to 32 milliseconds, and submits the solutions to `context`.
    pub fn run_step(&self, context: &mut dyn SearchContext) -> CoreStep {
        let mut state = self.state.lock();
        let has_incumbent = context.get_threshold() < f64::MAX;
        let step = match state.start_step(has_incumbent, self.lock_sign, self.step_node_limit) {
            Ok(step) => step,
            Err(result) => return result,
        };
        state.running_count += 1;
        let engine = state.idle_engines.pop();
        drop(state);

        let mut engine = engine.unwrap_or_else(|| {
            DenseEngine::new(&self.problem).with_memory_limit(self.memory_limit_bytes)
        });
        engine.set_strategy(step.strategy);
        let should_yield = |node_count: u64, threshold: f64| {
            node_count >= step.node_limit || (step.pass.is_none() && threshold < f64::MAX)
        };
        let (exploration, node_count) =
            explore_privately(&mut engine, context, &step.path, should_yield);

        let mut state = self.state.lock();
        state.running_count -= 1;
        state.idle_engines.push(engine);
        if let Some(pass) = step.pass {
            state.add_open_paths(pass, step.path, &exploration);
            state.drop_worst_paths(self.memory_limit_bytes);
        }
        CoreStep::Searched { node_count }
    }
}

#[cfg(test)]
mod tests {
    use shunter_tree::{Branch, Side};

    use super::*;

    #[test]
    fn path_keeps_one_decision_for_each_bound() {
        let create_decision =
            |column, value, side| Decision { branch: Branch { column, value }, side };
        let mut path = vec![create_decision(0, 5000, Side::Down)];
        for value in 0..1000 {
            append_decision(&mut path, create_decision(0, value, Side::Up));
            append_decision(&mut path, create_decision(1, value, Side::Up));
        }
        let expected = [(0, 5000, Side::Down), (0, 999, Side::Up), (1, 999, Side::Up)];
        assert_eq!(
            path,
            expected.map(|(column, value, side)| create_decision(column, value, side))
        );
    }
}
