//! The stack of frames, and its moves under the depth-first loop.

use shunter_engine::{NodeEngine, NodeResult, SearchContext};
use shunter_model::{Array, Problem};
use shunter_relax::{CertifiedBound, ImpliedBounds};
use shunter_tree::{Decision, Hint, Side};

use crate::{
    branching::select_enumeration_branch,
    frame::Frame,
    local_model::{BuildError, CHUNK_COLUMN_COUNT, LocalModel, Region},
    node::{NodeOutcome, NodeSolver, Strategy},
    scaling::compute_column_units,
    simd::{InstructionSet, LANE_COUNT, Simd, dispatch},
    tableau::{Variable, grow_to},
};

/// A dive on general integers can go on without end, so it returns to the queue at this depth.
const DEPTH_LIMIT: usize = 1000;
/// However little memory there is, a task may search this deep.
const MIN_DEPTH_LIMIT: usize = 32;

/// Work done by one engine.
#[derive(Clone, Copy, Debug, Default)]
pub struct KernelCounters {
    pub node_count: u64,
    pub pivot_count: u64,
    /// Local models built, for any reason.
    pub build_count: u64,
    /// Nodes that were solved again because the tableau had drifted.
    pub recovery_count: u64,
    pub abandoned_count: u64,
    /// Subtrees that were enumerated without the simplex, and how many of them that closed.
    pub enumeration_count: u64,
    pub closed_enumeration_count: u64,
}

/// A [`NodeEngine`] for problems that pass [`crate::is_applicable`]. It is correct on any problem,
/// but abandons the nodes that single precision cannot solve.
#[derive(Debug)]
pub struct DenseEngine {
    instruction_set: InstructionSet,
    problem: Problem,
    column_units: Vec<f64>,
    /// With the result of [`relax_huge_bounds`] that they follow from.
    implied_bounds: Option<(ImpliedBounds, Problem)>,
    /// A last child reuses the frame of its parent, so this is shorter than the path.
    frames: Vec<Frame>,
    /// The model at an index belongs to the frame at that index, and serves its descendants.
    models: Vec<LocalModel>,
    /// The frame of the node at each depth. The last entry is the current node.
    frame_indices: Vec<usize>,
    /// The region of the current node, while `needs_build` is set.
    region: Region,
    needs_build: bool,
    depth_limit: usize,
    solver: NodeSolver,
    counters: KernelCounters,
}

impl DenseEngine {
    pub fn new(problem: &Problem) -> Self {
        Self::with_instruction_set(problem, InstructionSet::detect_fastest())
    }

    pub fn with_instruction_set(problem: &Problem, instruction_set: InstructionSet) -> Self {
        let relaxed = relax_huge_bounds(problem);
        Self {
            instruction_set,
            problem: problem.clone(),
            column_units: compute_column_units(problem),
            implied_bounds: relaxed
                .map(|relaxed| (compute_padded_bounds(&relaxed, f64::INFINITY), relaxed)),
            frames: vec![Frame::default()],
            models: vec![LocalModel::default()],
            frame_indices: vec![0],
            region: Region::default(),
            needs_build: true,
            depth_limit: DEPTH_LIMIT,
            solver: NodeSolver::new(problem),
            counters: KernelCounters::default(),
        }
    }

    /// Returns deep nodes to the queue, so that the stack takes about `byte_count` at most.
    pub fn with_memory_limit(self, byte_count: u64) -> Self {
        // Each level can have a tableau in single precision and a local model in double precision.
        let row_count = self.problem.row_count();
        let column_bytes = 4 * row_count.next_multiple_of(LANE_COUNT) + 8 * row_count + 128;
        let level_bytes = (column_bytes * self.problem.column_count()).max(1) as u64;
        let depth_limit =
            (byte_count / level_bytes).clamp(MIN_DEPTH_LIMIT as u64, DEPTH_LIMIT as u64);
        Self { depth_limit: depth_limit as usize, ..self }
    }

    pub(crate) fn set_strategy(&mut self, strategy: Strategy) {
        self.solver.strategy = strategy;
    }

    pub fn get_counters(&self) -> KernelCounters {
        KernelCounters {
            pivot_count: self.solver.get_pivot_count(),
            enumeration_count: self.solver.enumeration.attempt_count,
            closed_enumeration_count: self.solver.enumeration.success_count,
            ..self.counters
        }
    }

    #[inline(always)]
    fn get_frame_index(&self) -> usize {
        self.frame_indices[self.frame_indices.len() - 1]
    }

    /// Returns the work so far, in nodes of the simplex.
    #[inline(always)]
    fn get_work(&self) -> u64 {
        const ENUMERATION_WORK: u64 = 32;
        self.counters.node_count + ENUMERATION_WORK * self.solver.enumeration.attempt_count
    }

    /// Makes the next evaluation start from the model data.
    fn request_build(&mut self) {
        let frame = &self.frames[self.get_frame_index()];
        self.models[frame.model_index].export_region(&frame.bounds, &mut self.region);
        self.needs_build = true;
    }

    /// Builds the local model and the slack basis of the current frame from `self.region`.
    fn build_frame(&mut self, threshold: f64) -> Result<(), BuildError> {
        self.needs_build = false;
        self.counters.build_count += 1;
        if let Some((implied, relaxed)) = &mut self.implied_bounds {
            if threshold < implied.objective_limit.min(f64::MAX) {
                *implied = compute_padded_bounds(relaxed, threshold);
            }
            self.region.intersect(&implied.lower, &implied.upper);
        }
        self.region.round_integer_bounds(&self.problem.is_integer);
        let (index, work) = (self.get_frame_index(), self.get_work());
        grow_to(&mut self.models, index + 1);
        let (frame, model) = (&mut self.frames[index], &mut self.models[index]);
        model.build(&self.problem, &self.column_units, &self.region, &mut frame.bounds)?;
        model.threshold = threshold;
        frame.tableau.load_slack_basis(model, &frame.bounds);
        (frame.model_index, frame.start_work) = (index, work);
        Ok(())
    }

    /// Evaluates the current node from the model data.
    #[inline(never)]
    fn evaluate_from_model(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        let is_addressable =
            self.problem.column_count() + self.problem.row_count() <= usize::from(Variable::MAX);
        let outcome = match is_addressable.then(|| self.build_frame(context.get_threshold())) {
            Some(Ok(())) => {
                let index = self.get_frame_index();
                let (frame, model) = (&mut self.frames[index], &self.models[index]);
                let outcome = dispatch!(self.instruction_set, simd => {
                    self.solver.solve_new_frame(simd, frame, model, context)
                });
                match (outcome, select_enumeration_branch(model, &frame.bounds)) {
                    (NodeOutcome::Failed(bound), Some(branch)) => {
                        frame.branch = branch;
                        NodeOutcome::Branched(bound)
                    }
                    _ => outcome,
                }
            }
            Some(Err(BuildError::Infeasible)) => NodeOutcome::PRUNED,
            Some(Err(BuildError::NoOrigin)) | None => NodeOutcome::Failed(CertifiedBound::TRIVIAL),
        };
        self.convert_outcome(outcome).unwrap_or_else(|bound| {
            self.counters.abandoned_count += 1;
            NodeResult::abandon_node(bound)
        })
    }

    #[inline(always)]
    fn convert_outcome(&mut self, outcome: NodeOutcome) -> Result<NodeResult, CertifiedBound> {
        match outcome {
            NodeOutcome::Closed { has_solution } => {
                Ok(NodeResult::Closed { solution_count: has_solution.into() })
            }
            NodeOutcome::Branched(bound) if self.frame_indices.len() > self.depth_limit => {
                Ok(NodeResult::postpone_node(bound, None))
            }
            NodeOutcome::Branched(bound) => {
                let frame = &self.frames[self.get_frame_index()];
                let model = &self.models[frame.model_index];
                frame
                    .branch
                    .convert_to_branching(model, bound)
                    .map(NodeResult::Branched)
                    .ok_or(bound)
            }
            NodeOutcome::Failed(bound) | NodeOutcome::Tied(bound) => Err(bound),
        }
    }

    #[inline(always)]
    fn evaluate_with<S: Simd>(&mut self, simd: S, context: &mut dyn SearchContext) -> NodeResult {
        self.counters.node_count += 1;
        if !self.needs_build {
            let index = self.get_frame_index();
            let frame = &mut self.frames[index];
            let model = &self.models[frame.model_index];
            let outcome = self.solver.solve_node(simd, frame, model, context);
            if let Ok(result) = self.convert_outcome(outcome) {
                return result;
            }
            self.counters.recovery_count += 1;
            self.request_build();
        }
        self.evaluate_from_model(context)
    }

    #[inline(always)]
    fn enter_with<S: Simd>(
        &mut self,
        simd: S,
        parent_depth: usize,
        side: Side,
        is_last_child: bool,
    ) {
        let parent_index = self.frame_indices[parent_depth];
        let index = parent_index + usize::from(!is_last_child);
        self.frame_indices.truncate(parent_depth + 1);
        self.frame_indices.push(index);
        let (branch, work) = (self.frames[parent_index].branch, self.get_work());
        if !is_last_child {
            grow_to(&mut self.frames, index + 1);
            let (parents, children) = self.frames.split_at_mut(index);
            children[0].copy_from(&parents[parent_index]);
            children[0].start_work = work;
        }
        let frame = &mut self.frames[index];
        let model = &self.models[frame.model_index];
        let is_up = (side == Side::Up) != (model.columns[branch.column as usize].unit < 0.0);
        frame.apply_branch(simd, &branch, is_up);
        if is_build_worthwhile(frame, model, work - frame.start_work) {
            self.request_build();
        }
    }
}

/// An implied bound is rounded outward from its row. The padding keeps a continuous column from
/// resting on it, which single precision could not tell from resting on the row.
fn compute_padded_bounds(problem: &Problem, objective_limit: f64) -> ImpliedBounds {
    let mut implied = ImpliedBounds::compute(problem, objective_limit);
    for column in (0..problem.column_count()).filter(|&column| !problem.is_integer[column]) {
        implied.lower[column] -= 1e-3 * (1.0 + implied.lower[column].abs());
        implied.upper[column] += 1e-3 * (1.0 + implied.upper[column].abs());
    }
    implied
}

/// Returns `problem` with its huge column bounds made infinite, so that [`ImpliedBounds`] replaces
/// them, or `None` if it has no such bound.
fn relax_huge_bounds(problem: &Problem) -> Option<Problem> {
    const HUGE_BOUND: f64 = 1e6;
    let relax = |bounds: &[f64], infinity: f64| -> Array<f64> {
        let is_huge = |bound: f64| bound * infinity.signum() >= HUGE_BOUND;
        bounds.iter().map(|&bound| if is_huge(bound) { infinity } else { bound }).collect()
    };
    let column_lower = relax(&problem.column_lower, f64::NEG_INFINITY);
    let column_upper = relax(&problem.column_upper, f64::INFINITY);
    let has_huge_bound =
        column_lower.iter().chain(column_upper.iter()).any(|bound| bound.is_infinite());
    has_huge_bound.then(|| Problem { column_lower, column_upper, ..problem.clone() })
}

/// A build drops the fixed columns and the redundant rows, and resets the drift. It is paid for by
/// the `work` that the frame has already served.
#[inline(always)]
fn is_build_worthwhile(frame: &Frame, model: &LocalModel, work: u64) -> bool {
    const WORK_PER_BUILD: u64 = 2000;
    const PIVOT_COUNT_PER_BUILD: u32 = 400;
    if work < WORK_PER_BUILD {
        return false;
    }
    let tableau = &frame.tableau;
    let free_count = tableau.column_count + tableau.rows.len() * LANE_COUNT / 4;
    free_count.div_ceil(CHUNK_COLUMN_COUNT) < model.costs.0.len()
        || tableau.pivot_count > PIVOT_COUNT_PER_BUILD
}

impl NodeEngine for DenseEngine {
    fn load_task(&mut self, path: &[Decision], _hint: Option<&Hint>) {
        self.region.copy_from(&self.problem.column_lower, &self.problem.column_upper);
        for decision in path {
            let column = decision.branch.column as usize;
            decision.tighten_bounds(&mut self.region.lower[column], &mut self.region.upper[column]);
        }
        self.frame_indices.truncate(1);
        self.needs_build = true;
    }

    #[inline]
    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        dispatch!(self.instruction_set, simd => self.evaluate_with(simd, context))
    }

    #[inline]
    fn enter_child(&mut self, parent_depth: usize, decision: Decision, is_last_child: bool) {
        dispatch!(self.instruction_set, simd => {
            self.enter_with(simd, parent_depth, decision.side, is_last_child)
        })
    }
}
