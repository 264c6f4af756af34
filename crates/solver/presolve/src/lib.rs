//! Presolve and postsolve.
//!
//! Invariants:
//! - Every feasible point of the reduced problem postsolves to a feasible point of the original
//!   problem with the same objective value, and the two optimal values are equal. An unbounded
//!   problem stays unbounded, and only an infeasible one is reported as infeasible.
//! - A row carries its rounding error through every reduction, and the reduced row is widened by it.
//!   No reduction allows any other violation, so the first invariant holds up to rounding error only.
//!   Except in [`Mode::Fast`], a reduction with a large error is skipped, so a fixed column can remain.
//! - In [`Mode::CountPreserving`], postsolve is a bijection between the feasible points. Each
//!   reduction is exact, and if a rounding error still leaves that in doubt, the problem is not reduced.
//! - Integer columns of the reduced problem have integral bounds.
//! - Limits count work and not time, so the result is deterministic unless `stop` is set. It is the same
//!   in a `shunter_parallel::ThreadPool` of any size.

mod activity;
mod automorphisms;
mod blob;
mod bounds;
mod clique_activity;
mod clique_merging;
mod cliques;
mod columns;
mod congruences;
mod convex_hull;
mod cost_totals;
mod dominated_columns;
mod dominated_rows;
mod dual_substitution;
mod error_limits;
mod exact_rows;
mod exclusive_rows;
mod explanation;
mod identical_parts;
mod implied_integers;
mod input;
mod lattice;
mod network_matrix;
mod number;
mod output;
mod pair_cover;
mod parallel;
mod postsolve;
mod precedences;
mod probing;
mod propagator;
mod rays;
mod resource_levels;
mod row_state;
mod rows;
mod schedule;
mod screening;
mod small_blocks;
mod sparsification;
mod structure;
mod substitution;
mod symmetry;
mod total_ranges;
mod working;

use std::sync::atomic::AtomicBool;

pub use activity::is_integer;
pub use blob::PresolveOutcome;
pub use cliques::{CliqueSearch, CliqueTable, Literal, convert_clique_to_row};
pub use convex_hull::compute_facets;
pub use cost_totals::CostRelaxation;
pub use lattice::{ObjectiveIntervals, confirm_lattice, split_costs};
pub use postsolve::Postsolve;
pub use probing::Implication;
pub use rows::find_integral_scale;
use shunter_model::{Problem, RowBlocks};
use shunter_tree::ObjectiveLattice;

use crate::{explanation::Explainer, working::WorkingProblem};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// All reductions. At least one optimal solution is kept.
    Full,
    /// Only the reductions that keep every feasible point of a pure integer problem.
    CountPreserving,
    /// Keeps every feasible point and only removes fixed columns, so that a bound on a reduced
    /// column is the same bound on its original column. For restarts inside a tree.
    ColumnPreserving,
    /// The cheap reductions, for sub-MIPs. Infeasibility is not explained.
    Fast,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub mode: Mode,
    /// Whether a knapsack problem gets a last column `k` and a last row `sum(x) - k = 0`, so that the
    /// search can branch on the item count. Only the knapsack engines gain from it.
    pub add_cardinality_column: bool,
    /// Applies the methods for large problems at any size, so that tests can compare them with enumeration.
    /// It only slows a small problem down (`journal/decisions/parallel-presolve.md`).
    pub assumes_large_problem: bool,
}

impl Options {
    pub fn new(mode: Mode) -> Self {
        Self { mode, add_cardinality_column: false, assumes_large_problem: false }
    }
}

/// The reduced problem and what presolve learned about it. All indices are reduced indices.
#[derive(Clone, Debug, PartialEq)]
pub struct Presolved {
    /// May have no columns or no rows.
    pub problem: Problem,
    pub postsolve: Postsolve,
    /// Contains the objective of each feasible point whose implied integer columns are integral.
    pub lattice: Option<ObjectiveLattice>,
    pub cliques: CliqueTable,
    /// Bounds on columns that are not binary. Implications between binaries are in `cliques`.
    pub implications: Vec<Implication>,
    /// Continuous columns that some optimal solution has integral values in, all at once.
    pub is_implied_integer: Vec<bool>,
    pub cardinality_column: Option<usize>,
    /// The modeller's block for each row, from [`presolve_with_blocks`]. Otherwise it is empty.
    pub row_blocks: RowBlocks,
    /// The cost totals with a stated minimum, which a [`CostRelaxation`] has to keep.
    pub floored_totals: Vec<u32>,
}

/// The problem has no feasible point.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Infeasible {
    /// Ascending original rows that conflict with each other, the column bounds and integrality.
    /// Empty if the bounds of one column conflict, and possibly in [`Mode::Fast`].
    pub rows: Vec<usize>,
}

/// Reduces `problem`. Once `stop` is set, it returns the reductions found so far.
pub fn presolve(
    problem: &Problem,
    options: &Options,
    stop: &AtomicBool,
) -> Result<Presolved, Infeasible> {
    presolve_with_blocks(problem, &[], options, stop)
}

/// What is known about a problem beyond its numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Annotations<'a> {
    /// Empty, or the modeller's block for each row. A reduced row gets that of the row that it stems from.
    pub row_blocks: &'a [Option<u32>],
    /// Presolve may fix these columns, but neither substitutes nor merges them.
    pub kept_columns: &'a [u32],
}

/// As [`presolve`], with `annotations`.
pub fn presolve_annotated(
    problem: &Problem,
    annotations: Annotations,
    options: &Options,
    stop: &AtomicBool,
) -> Result<Presolved, Infeasible> {
    let bounds = (&*problem.column_lower, &*problem.column_upper);
    reduce_problem(problem, bounds, annotations, options, stop)
}

/// As [`presolve`]. Each reduced row gets the entry in `row_blocks` of the row that it stems from.
pub fn presolve_with_blocks(
    problem: &Problem,
    row_blocks: &[Option<u32>],
    options: &Options,
    stop: &AtomicBool,
) -> Result<Presolved, Infeasible> {
    presolve_annotated(problem, Annotations { row_blocks, kept_columns: &[] }, options, stop)
}

/// Reduces `problem` with its column bounds replaced by `lower` and `upper`. [`Mode::Fast`] never
/// reads the coefficients of a column that these fix at 0.
pub fn presolve_with_bounds(
    problem: &Problem,
    lower: &[f64],
    upper: &[f64],
    options: &Options,
    stop: &AtomicBool,
) -> Result<Presolved, Infeasible> {
    reduce_problem(problem, (lower, upper), Annotations::default(), options, stop)
}

/// As [`presolve_with_bounds`], without any reduction. The result has exactly the points of `problem`.
pub fn skip_presolve(problem: &Problem, lower: &[f64], upper: &[f64]) -> Presolved {
    Presolved::without_reductions(problem, (lower, upper), &[])
}

fn reduce_problem(
    problem: &Problem,
    (lower, upper): (&[f64], &[f64]),
    Annotations { row_blocks, kept_columns }: Annotations,
    options: &Options,
    stop: &AtomicBool,
) -> Result<Presolved, Infeasible> {
    let mut working = WorkingProblem::new(problem, lower, upper, options, stop)
        .map_err(|conflict| Infeasible { rows: conflict.0.into_iter().collect() })?;
    working.keep_columns(kept_columns);
    let implications = working.run_reductions().map_err(|conflict| {
        let mut explainer = Explainer { problem, lower, upper, stop, work: 0 };
        Infeasible {
            rows: if options.mode != Mode::Fast {
                explainer.explain_conflict(&working, conflict)
            } else {
                Vec::new()
            },
        }
    })?;
    if options.mode == Mode::CountPreserving && !working.is_exact(problem) {
        return Ok(Presolved::without_reductions(problem, (lower, upper), row_blocks));
    }
    let has_cardinality_column = options.add_cardinality_column && working.is_knapsack();
    Ok(working.into_presolved(problem, implications, has_cardinality_column, row_blocks))
}
