//! One cut loop in each block, and then the LP of the whole problem with those cuts, for new multipliers.
//!
//! A round of the root waits for the whole LP. The loops of the blocks take dozens of rounds without it,
//! so they scale with the cluster (`journal/decisions/decomposition.md`).

use std::sync::Arc;

use shunter_first_order::{FirstOrderSolver, Progress, RunOptions, RunStatus};
use shunter_model::ProblemBuilder;
use shunter_task::{RootRelaxation, TaskContext};

use crate::{
    bundle::Bundle,
    root_cuts::Row,
    separation::{BlockRelaxation, SeparationRequest},
    structure::{LinkOrigin, Structure},
};

const SECONDS_PER_SIZE: f64 = 50e-6;
/// Each earlier pass multiplies the time of a loop by this, up to the limit.
const TIME_GROWTH: f64 = 1.25;
const MAX_TIME_LIMIT_SECONDS: f64 = 12.0;
/// The LP does not wait for the loops of this fraction of the blocks.
const LATE_FRACTION: f64 = 0.01;
const ITERATION_LIMIT: u64 = 8000;
/// The LP ends sooner once its certified bound is within this fraction of its objective.
const BOUND_TOLERANCE: f64 = 3e-4;
/// The LP asks for threads again after this many iterations.
const SLICE_ITERATION_COUNT: u64 = 400;
const LP_TOLERANCE: f64 = 1e-7;
const NONZEROS_PER_THREAD: usize = 100_000;
const MAX_THREAD_COUNT: usize = 12;

pub(crate) struct CutPass {
    /// In ascending order of size.
    queued_blocks: Vec<usize>,
    /// By block: `None` before its result, and `Some(None)` if it keeps its cuts.
    results: Vec<Option<Option<BlockRelaxation>>>,
}

/// The input of the LP of a complete pass.
pub(crate) struct CutPassResults {
    structure: Arc<Structure>,
    multipliers: Vec<f64>,
    relaxations: Vec<Option<BlockRelaxation>>,
}

impl CutPass {
    pub fn new(structure: &Structure) -> Self {
        let mut queued_blocks = Vec::from_iter(0..structure.blocks.len());
        queued_blocks.sort_by_key(|&block| structure.blocks[block].get_size() as usize);
        Self { results: queued_blocks.iter().map(|_| None).collect(), queued_blocks }
    }

    /// Also returns the time limit.
    pub fn create_request(&mut self, bundle: &Bundle) -> Option<(SeparationRequest, f64)> {
        let (block, structure) = (self.queued_blocks.pop()?, &bundle.structure);
        let seconds = SECONDS_PER_SIZE
            * structure.blocks[block].get_size()
            * TIME_GROWTH.powi(structure.cuts.pass_count as i32);
        let request = SeparationRequest { block, multipliers: bundle.get_block_centre(block) };
        Some((request, seconds.min(MAX_TIME_LIMIT_SECONDS)))
    }

    /// Lets another task work on `block`.
    pub fn release_block(&mut self, block: usize) {
        self.queued_blocks.push(block);
    }

    pub fn handle_result(&mut self, block: usize, result: Option<BlockRelaxation>) {
        self.queued_blocks.retain(|&queued| queued != block);
        self.results[block].get_or_insert(result);
    }

    pub fn is_complete(&self) -> bool {
        let missing_count = self.results.iter().filter(|result| result.is_none()).count();
        missing_count as f64 <= LATE_FRACTION * self.results.len() as f64
    }

    pub fn into_results(self, bundle: &Bundle) -> CutPassResults {
        CutPassResults {
            structure: bundle.structure.clone(),
            multipliers: bundle.centre.clone(),
            relaxations: self.results.into_iter().map(Option::flatten).collect(),
        }
    }
}

impl CutPassResults {
    /// Solves the LP approximately, from the solutions of the blocks. `should_stop` is polled throughout.
    pub fn solve_relaxation(
        &self,
        context: &dyn TaskContext,
        should_stop: &dyn Fn() -> bool,
    ) -> RootRelaxation {
        let start = self.join_blocks();
        let mut solver = FirstOrderSolver::new(&start.problem);
        solver.set_iterate(&start.values, &start.duals);
        let useful_count =
            (1 + start.problem.nonzero_count() / NONZEROS_PER_THREAD).min(MAX_THREAD_COUNT);
        for _ in 0..ITERATION_LIMIT / SLICE_ITERATION_COUNT {
            let options = RunOptions {
                thread_count: context.reserve_threads(useful_count),
                iteration_limit: SLICE_ITERATION_COUNT,
                tolerance: LP_TOLERANCE,
                should_stop: Some(should_stop),
            };
            let status = solver.run(&options, |_| {});
            let Progress { bound, primal_objective, .. } = solver.get_progress();
            let is_converged = (primal_objective - bound.get_value()).abs()
                <= BOUND_TOLERANCE * primal_objective.abs();
            if is_converged || status != RunStatus::IterationLimit {
                break;
            }
        }
        let (bound, objective) =
            (solver.certify().get_value(), solver.get_progress().primal_objective);
        let thread_count = solver.get_executor().get_thread_count();
        tracing::debug!(
            bound,
            objective,
            thread_count,
            row_count = start.problem.row_count(),
            "new relaxation"
        );
        context.reserve_threads(1);
        let (values, duals) = (solver.get_primal_values().into(), solver.get_row_duals().into());
        RootRelaxation { values, duals, bound: objective, ..start }
    }

    fn join_blocks(&self) -> RootRelaxation {
        let structure @ Structure { problem, cuts, .. } = &*self.structure;
        let old_rows = Vec::from_iter(cuts.iter_rows(problem));
        let mut rows =
            Vec::from_iter(old_rows[..problem.row_count()].iter().map(|&row| (row, 0.0)));
        for (link, &multiplier) in structure.links.iter().zip(&self.multipliers) {
            match link.origin {
                LinkOrigin::Row(row) if row < problem.row_count() => rows[row].1 = multiplier,
                LinkOrigin::Row(row) if multiplier != 0.0 => rows.push((old_rows[row], multiplier)),
                _ => {}
            }
        }
        let mut values = vec![0.0; problem.column_count()];
        for (block, relaxation) in structure.blocks.iter().zip(&self.relaxations) {
            let (model_rows, cut_rows) = structure.split_rows(block);
            let Some(relaxation) = relaxation else {
                rows.extend(cut_rows.iter().map(|&row| (old_rows[row], 0.0)));
                continue;
            };
            block
                .columns
                .iter()
                .zip(&relaxation.values)
                .for_each(|(&column, &value)| values[column] = value.into());
            let mut duals = relaxation.duals.iter().copied().map(f64::from);
            model_rows.iter().zip(&mut duals).for_each(|(&row, dual)| rows[row].1 += dual);
            rows.extend(relaxation.cuts.iter().map(Row::from).zip(duals));
        }
        let mut builder = ProblemBuilder::default();
        builder.objective_offset = problem.objective_offset;
        for (column, &cost) in problem.objective.iter().enumerate() {
            builder.add_column(
                cost,
                problem.column_lower[column],
                problem.column_upper[column],
                problem.is_integer[column],
            );
        }
        rows.iter()
            .for_each(|(row, _)| _ = builder.add_row(row.lower, row.upper, row.entries.iter()));
        RootRelaxation {
            problem: builder.build(),
            values,
            duals: rows.iter().map(|row| row.1).collect(),
            round_count: cuts.round_count,
            bound: cuts.root_bound,
            objective_limit: cuts.objective_limit,
        }
    }
}
