//! The task that searches some blocks heuristically, around known points and the LP solution.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shunter_acceptance::accept_solution;
use shunter_clock::Instant;
use shunter_improve::restart_problem;
use shunter_lns::Guide;
use shunter_model::{Problem, ProblemBuilder, decode_solution, encode_solution};
use shunter_relax::{Basis, Limits, LpStatus, Simplex};
use shunter_task::{CancelCondition, SubMip, TaskContext};
use shunter_tree::get_optimality_tolerance;

use crate::structure::Structure;

/// The rank of a column on which the known points disagree, relative to its reduced cost.
const DISAGREEMENT_FACTOR: f64 = 0.1;
/// An unbounded block is searched within this distance. The resulting points stand in for its rays.
const UNBOUNDED_DISTANCE: f64 = 1e3;
/// An LP may take this many time limits.
const LP_TIME_FACTOR: u32 = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockInput {
    pub block: usize,
    pub multipliers: Vec<f64>,
    /// The start, and then other good points. It can be empty.
    pub points: Vec<Bytes>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum SearchKind {
    /// A sub-MIP around the start and the LP solution.
    #[default]
    Relaxation,
    /// A sub-MIP on the columns on which the points disagree.
    Crossover,
    /// A dive from the LP solution, and a neighbourhood search from its result.
    Restart,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SearchRequest {
    pub blocks: Vec<BlockInput>,
    /// The `(index, cost, start value)` of the master columns that take part.
    pub master_columns: Vec<(usize, f64, f64)>,
    /// The `(link, lower, upper)` that bound the activity of those blocks and columns.
    pub constraints: Vec<(usize, f64, f64)>,
    pub basis: Option<Basis>,
    /// Of the integer columns on which the start agrees with the LP solution.
    pub free_fraction: f64,
    pub kind: SearchKind,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchSolution {
    /// In the order of the request.
    pub points: Vec<Bytes>,
    pub master_values: Vec<f64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchResult {
    /// The best one is last.
    pub solutions: Vec<SearchSolution>,
    pub basis: Option<Basis>,
    pub is_exhausted: bool,
}

/// Adapts so that most searches exhaust their neighbourhood.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NeighbourhoodSize {
    pub free_fraction: f64,
    /// Above 1 only while the smallest neighbourhood is too hard.
    pub time_factor: f64,
}

impl Default for NeighbourhoodSize {
    fn default() -> Self {
        Self { free_fraction: 0.3, time_factor: 1.0 }
    }
}

impl NeighbourhoodSize {
    /// About `task_count` results arrive before a change takes effect.
    pub fn record_result(&mut self, is_exhausted: bool, task_count: usize) {
        const MIN_FREE_FRACTION: f64 = 0.05;
        const MAX_TIME_FACTOR: f64 = 8.0;
        let exponent: f64 = if is_exhausted { 0.3 } else { -0.6 };
        let factor = (exponent / task_count.max(5) as f64).exp();
        if self.time_factor > 1.0 || factor * self.free_fraction < MIN_FREE_FRACTION {
            self.time_factor = (self.time_factor / factor).clamp(1.0, MAX_TIME_FACTOR);
        } else {
            self.free_fraction = (factor * self.free_fraction).min(1.0);
        }
    }
}

/// What ends a task early.
#[derive(Clone, Copy)]
pub(crate) struct TaskLimits<'a> {
    pub time_limit: Duration,
    pub should_cancel: CancelCondition<'a>,
}

impl<'a> TaskLimits<'a> {
    /// The time limit starts with this call.
    pub fn create_sub_mip(self, problem: &'a Problem) -> SubMip<'a> {
        SubMip {
            deadline: Some(Instant::now() + self.time_limit),
            should_cancel: Some(self.should_cancel),
            ..SubMip::new(problem, f64::INFINITY)
        }
    }

    pub fn should_stop(self, context: &dyn TaskContext, deadline: Instant) -> bool {
        context.should_stop() || (self.should_cancel)(context) || Instant::now() > deadline
    }

    pub fn solve_lp(self, context: &dyn TaskContext, lp: &mut Simplex) -> LpStatus {
        let deadline = Instant::now() + LP_TIME_FACTOR * self.time_limit;
        let should_stop = || self.should_stop(context, deadline);
        lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() })
    }
}

impl SearchRequest {
    pub fn run_search(
        &self,
        structure: &Structure,
        context: &mut dyn TaskContext,
        limits: TaskLimits,
    ) -> SearchResult {
        let mut problem = self.build_problem(structure, true);
        let (start, is_disputed) = self.decode_points(structure).unzip();
        let (points, mut basis) = (start.as_deref().zip(is_disputed.as_deref()), None);
        let (lower, upper) = if let Some((start, is_disputed)) =
            points.filter(|_| self.kind == SearchKind::Crossover)
        {
            fix_undisputed_columns(&problem, start, is_disputed)
        } else {
            let mut lp = Simplex::new(&problem);
            self.basis.iter().for_each(|basis| lp.set_basis(basis));
            if limits.solve_lp(context, &mut lp) == LpStatus::Unbounded {
                bound_columns(&mut problem, start.as_deref().unwrap_or(lp.get_column_values()));
                lp = Simplex::new(&problem);
                limits.solve_lp(context, &mut lp);
            }
            if self.kind == SearchKind::Restart {
                let guide = Guide::new(&problem, lp.get_column_values().into(), lp.get_row_duals());
                let model = self.build_problem(structure, false);
                let request = SubMip { start: start.as_deref(), ..limits.create_sub_mip(&model) };
                let points = restart_problem(context, &request, &guide);
                let solutions = points
                    .into_iter()
                    .flatten()
                    .rev()
                    .filter_map(|values| {
                        complete_point(context, limits.create_sub_mip(&model), values)
                    })
                    .map(|values| self.split_values(structure, &values));
                return SearchResult {
                    solutions: solutions.collect(),
                    basis: None,
                    is_exhausted: true,
                };
            }
            basis = Some(lp.get_basis().clone());
            self.fix_columns(context, &mut lp, points)
        };
        let threshold = start.map_or(f64::MAX, |start| {
            let objective = problem.compute_objective(&start);
            objective - 10.0 * get_optimality_tolerance(objective)
        });
        let sub_mip =
            SubMip { lower: &lower, upper: &upper, threshold, ..limits.create_sub_mip(&problem) };
        let result = context.solve_sub_mip(&sub_mip);
        let solutions = result.solutions.iter();
        SearchResult {
            solutions: solutions
                .map(|solution| self.split_values(structure, &solution.values))
                .collect(),
            basis: basis.filter(|_| self.constraints.is_empty()),
            is_exhausted: result.is_exhausted,
        }
    }

    /// The columns are those of the blocks and then the master columns. The cuts are the last rows.
    fn build_problem(&self, structure: &Structure, has_cuts: bool) -> Problem {
        let mut builder = ProblemBuilder::default();
        let mut link_entries: FxHashMap<usize, Vec<(usize, f64)>> =
            self.constraints.iter().map(|constraint| (constraint.0, Vec::new())).collect();
        let mut add_column =
            |builder: &mut ProblemBuilder, block: &crate::structure::Block, column: usize, cost| {
                let Problem { column_lower, column_upper, is_integer, .. } = &block.problem;
                let index = builder.add_column(
                    cost,
                    column_lower[column],
                    column_upper[column],
                    is_integer[column],
                );
                for (link, value) in block.coupling.get_column(column).iter() {
                    link_entries
                        .entry(block.links[link])
                        .and_modify(|entries| entries.push((index, value)));
                }
            };
        let mut cuts = Vec::new();
        for input in &self.blocks {
            let (block, offset) = (&structure.blocks[input.block], builder.objective.len());
            for (column, cost) in
                block.compute_costs(&input.multipliers).costs.into_iter().enumerate()
            {
                add_column(&mut builder, block, column, cost);
            }
            let problem = &block.problem;
            for row in 0..problem.row_count() {
                let entries = problem
                    .get_row(row)
                    .iter()
                    .map(move |(column, value)| (offset + column, value));
                let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
                if block.rows[row] < structure.problem.row_count() {
                    builder.add_row(lower, upper, entries);
                } else if has_cuts {
                    cuts.push((lower, upper, entries));
                }
            }
        }
        for &(column, cost, _) in &self.master_columns {
            add_column(&mut builder, &structure.master, column, cost);
        }
        for (link, lower, upper) in &self.constraints {
            builder.add_row(*lower, *upper, link_entries[link].iter().copied());
        }
        cuts.into_iter()
            .for_each(|(lower, upper, entries)| _ = builder.add_row(lower, upper, entries));
        builder.build()
    }

    /// Returns the start, and for each column whether another point differs from it.
    fn decode_points(&self, structure: &Structure) -> Option<(Vec<f64>, Vec<bool>)> {
        let (mut start, mut is_disputed) = (Vec::new(), Vec::new());
        for input in &self.blocks {
            let column_count = structure.blocks[input.block].columns.len();
            let points = input.points.iter().map(|bytes| decode_solution(bytes, column_count).ok());
            let points: Vec<_> = points.collect::<Option<_>>()?;
            let (first, others) = points.split_first()?;
            let differs = |column: usize| others.iter().any(|other| other[column] != first[column]);
            is_disputed.extend((0..column_count).map(differs));
            start.extend(first);
        }
        start.extend(self.master_columns.iter().map(|column| column.2));
        is_disputed.resize(start.len(), true);
        Some((start, is_disputed))
    }

    /// Returns column bounds that fix the integer columns with the highest reduced costs, among those
    /// on which the start agrees with the LP solution.
    fn fix_columns(
        &self,
        context: &mut dyn TaskContext,
        lp: &mut Simplex,
        start: Option<(&[f64], &[bool])>,
    ) -> (Vec<f64>, Vec<f64>) {
        let duals = lp.get_row_duals().to_vec();
        let (problem, values) = (lp.get_problem(), lp.get_column_values());
        let mut candidates = Vec::new();
        for column in (0..problem.column_count()).filter(|&column| problem.is_integer[column]) {
            let (value, is_disputed) = start
                .map_or((values[column].round(), false), |(start, flags)| {
                    (start[column], flags[column])
                });
            if (value - values[column]).abs() < 1e-6 {
                let entries = problem.get_column(column).iter();
                let price: f64 = entries.map(|(row, coefficient)| coefficient * duals[row]).sum();
                let factor = context.get_random().random_range(0.5..1.0)
                    * if is_disputed { DISAGREEMENT_FACTOR } else { 1.0 };
                let rank = factor * ((problem.objective[column] - price).abs() + 1e-7);
                candidates.push((rank, column, value));
            }
        }
        candidates.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        let free_count = (self.free_fraction * candidates.len() as f64).ceil() as usize;
        for &(_, column, value) in candidates.iter().skip(free_count) {
            (lower[column], upper[column]) = (value, value);
        }
        (lower, upper)
    }

    fn split_values(&self, structure: &Structure, mut values: &[f64]) -> SearchSolution {
        let take_point = |input: &BlockInput| {
            let block_values;
            (block_values, values) = values.split_at(structure.blocks[input.block].columns.len());
            encode_solution(block_values).into()
        };
        let points = self.blocks.iter().map(take_point).collect();
        SearchSolution { points, master_values: values.to_vec() }
    }
}

fn fix_undisputed_columns(
    problem: &Problem,
    start: &[f64],
    is_disputed: &[bool],
) -> (Vec<f64>, Vec<f64>) {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for column in
        (0..start.len()).filter(|&column| problem.is_integer[column] && !is_disputed[column])
    {
        (lower[column], upper[column]) = (start[column], start[column]);
    }
    (lower, upper)
}

fn bound_columns(problem: &mut Problem, centre: &[f64]) {
    let replace_infinite = |bounds: &[f64]| {
        let replace = |(&bound, value): (&f64, &f64)| match bound.is_finite() {
            true => bound,
            false => value.round() + UNBOUNDED_DISTANCE.copysign(bound),
        };
        bounds.iter().zip(centre).map(replace).collect()
    };
    problem.column_lower = replace_infinite(&problem.column_lower);
    problem.column_upper = replace_infinite(&problem.column_upper);
}

/// A neighbourhood search widens its rows slightly. The pools refuse a point that uses this, and along
/// the links the violations would add up, so its continuous columns are solved again.
fn complete_point(
    context: &mut dyn TaskContext,
    sub_mip: SubMip,
    mut values: Vec<f64>,
) -> Option<Vec<f64>> {
    let problem = sub_mip.problem;
    if accept_solution(problem, &mut values).is_ok() {
        return Some(values);
    }
    let (lower, upper) = fix_undisputed_columns(problem, &values, &vec![false; values.len()]);
    let result = context.solve_sub_mip(&SubMip { lower: &lower, upper: &upper, ..sub_mip });
    Some(result.solutions.last()?.values.to_vec())
}
