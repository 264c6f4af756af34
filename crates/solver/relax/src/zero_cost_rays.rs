//! The columns that a ray without a cost changes, such as a shift of all event times.
//!
//! The safe rounding of a cut on such columns lets that ray leave the cut. The simplex method does not see so
//! small a slope, but every proof does: while the cut has a dual, no certified bound reaches the LP's objective.

use std::collections::{BTreeMap, BTreeSet};

use shunter_model::{Problem, ProblemBuilder, SparseVector, is_integer};

use crate::{ImpliedBounds, Limits, LpStatus, RayDuals, Simplex};

const LP_CYCLE_LIMIT: u64 = 2_000_000_000;
/// Each finite limit above the optimum bounds the same columns.
const OBJECTIVE_LIMIT: f64 = 1e30;
const MIN_RAY_ENTRY: f64 = 1e-7;

/// Returns whether the `coefficient` of a cut may be a rounded result. That decides only which cuts
/// are worth using, and no proof depends on it.
pub(crate) fn may_have_rounding_error(coefficient: f64) -> bool {
    const GRID_SCALE: f64 = 1e5;
    !is_integer(coefficient) && (coefficient * GRID_SCALE).round() / GRID_SCALE != coefficient
}

/// Found in floating point, so no proof may depend on them.
#[derive(Debug, Default)]
pub struct RayColumns(BTreeSet<usize>);

impl RayColumns {
    pub fn from_problem(problem: &Problem) -> Self {
        let are_finite = |x: &[f64], y: &[f64]| x.iter().chain(y).all(|bound| bound.is_finite());
        if are_finite(&problem.column_lower, &problem.column_upper) {
            return Self::default();
        }
        let mut bounds = ImpliedBounds::compute(problem, OBJECTIVE_LIMIT);
        if !are_finite(&bounds.lower, &bounds.upper) {
            bounds = RayDuals::estimate_implied_bounds(problem, OBJECTIVE_LIMIT);
        }
        match are_finite(&bounds.lower, &bounds.upper) {
            true => Self::default(),
            false => Self(find_ray_support(problem, &bounds)),
        }
    }

    pub fn iterate_columns(&self) -> impl Iterator<Item = usize> {
        self.0.iter().copied()
    }

    /// Returns whether `cut` has no rounded coefficient on these columns.
    pub fn allows_cut(&self, cut: SparseVector) -> bool {
        cut.iter()
            .all(|(column, value)| !self.0.contains(&column) || !may_have_rounding_error(value))
    }
}

/// Returns all unbounded columns at the work limit.
fn find_ray_support(problem: &Problem, bounds: &ImpliedBounds) -> BTreeSet<usize> {
    let get_side = |side: f64| if side.is_finite() { 0.0 } else { side };
    let (mut builder, mut rows) = (ProblemBuilder::default(), BTreeMap::<_, Vec<_>>::new());
    let (mut columns, mut costs) = (Vec::new(), Vec::new());
    for column in 0..problem.column_count() {
        let [lower, upper] = [bounds.lower[column], bounds.upper[column]].map(get_side);
        if lower == upper {
            continue;
        }
        // Unequal weights keep the entries of a ray of free columns from cancelling.
        let weight = 1.0 + (column as f64 * std::f64::consts::SQRT_2).fract();
        let cost = if upper > 0.0 { -weight } else { weight };
        let index = builder.add_column(cost, lower.max(-1.0), upper.min(1.0), false);
        columns.push(column);
        costs.extend(Some((index, problem.objective[column])).filter(|term| term.1 != 0.0));
        for (row, value) in problem.get_column(column).iter() {
            rows.entry(row).or_default().push((index, value));
        }
    }
    for (row, entries) in rows {
        builder.add_row(
            get_side(problem.row_lower[row]),
            get_side(problem.row_upper[row]),
            entries,
        );
    }
    builder.add_row(f64::NEG_INFINITY, 0.0, costs);
    let mut lp = Simplex::new(&builder.build());
    let is_solved = lp.solve_until_cycle(LP_CYCLE_LIMIT, &Limits::default()) == LpStatus::Optimal;
    let entries = columns.into_iter().zip(lp.get_column_values());
    entries.filter(|entry| !is_solved || entry.1.abs() > MIN_RAY_ENTRY).map(|x| x.0).collect()
}
