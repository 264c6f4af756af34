//! Solves an LP beyond the tolerances of the simplex method (`journal/decisions/one-completion.md`).

use shunter_first_order::create_crossover_source;
use shunter_model::{Problem, ProblemBuilder, compute_shortest_residual};
use shunter_relax::{Basis, CertifiedBound, ExactResult, Limits, LpStatus, Simplex};

use crate::sources::is_large;

/// The factor on the changes in each round of refinement, which divides the primal tolerance of 1e-7.
/// A power of two rounds nothing.
const MAGNIFICATIONS: [f64; 3] = [1.0, (1u64 << 24) as f64, (1u64 << 48) as f64];
/// The simplex method cannot meet its tolerance if the magnified rounding error of a value exceeds this.
const MAX_MAGNIFIED_ERROR: f64 = 1e4;
/// Bounds the error of a decimal sum in twice the working precision, relative to its terms and their count.
const DECIMAL_SUM_ERROR: f64 = 8.0 * f64::EPSILON * f64::EPSILON;

pub(crate) enum AccurateResult {
    Optimal(Vertex),
    /// Proven by a certified ray, or in rational arithmetic.
    Infeasible,
    /// A feasible point, and a ray exists in rational arithmetic.
    Unbounded(Vec<f64>),
    Undecided,
}

pub(crate) struct Vertex {
    /// Rounded to the nearest `f64` values.
    pub values: Vec<f64>,
    /// The objective of the unrounded point, minus that of `values`.
    pub objective_correction: f64,
    /// No feasible point is better than the unrounded one by more than this.
    pub duality_gap: f64,
    /// Whether a later round of refinement ended with a ray that it could not certify.
    pub has_uncertified_ray: bool,
}

impl Vertex {
    /// Describes a point that needs no rounding, and about whose optimality nothing is known.
    pub fn from_values(values: Vec<f64>) -> Self {
        Self {
            values,
            objective_correction: 0.0,
            duality_gap: f64::INFINITY,
            has_uncertified_ray: false,
        }
    }

    /// Returns the objective of the unrounded point.
    pub fn compute_objective(&self, problem: &Problem) -> f64 {
        let objective = problem.compute_objective(&self.values) + self.objective_correction;
        // The correction has a relative error, which is all that remains if the exact objective is 0.
        if objective.abs() <= 1e-9 * self.objective_correction.abs() { 0.0 } else { objective }
    }

    pub fn certify_bound(&self, problem: &Problem) -> CertifiedBound {
        let objective = self.compute_objective(problem);
        let error = 4.0 * f64::EPSILON * (objective.abs() + self.duality_gap)
            + 2e-9 * self.objective_correction.abs();
        CertifiedBound::from_value_and_error(objective, self.duality_gap + error)
    }
}

/// Solves the relaxation of `problem` in rational arithmetic, within a work limit.
pub(crate) fn solve_rationally(
    problem: &Problem,
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    match ExactResult::solve_with_correction(problem, should_stop) {
        (ExactResult::Optimal(values), objective_correction) => AccurateResult::Optimal(Vertex {
            objective_correction,
            duality_gap: 0.0,
            ..Vertex::from_values(values)
        }),
        (ExactResult::Infeasible, _) => AccurateResult::Infeasible,
        (ExactResult::Unbounded(values), _) => AccurateResult::Unbounded(values),
        (ExactResult::Interrupted, _) => AccurateResult::Undecided,
    }
}

/// Solves the relaxation of `problem` by iterative refinement: each round solves for the magnified changes to
/// the previous point, the first one from `start` and `basis`. A `target_gap` requests a certified duality gap.
pub(crate) fn refine_solution(
    problem: &Problem,
    start: (&[f64], Option<Basis>),
    target_gap: Option<f64>,
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    run_refinement(problem, start, target_gap, should_stop, &mut |_, _| {})
}

/// As [`refine_solution`]. `on_result` receives the optimum of each round, or `None` for a certified ray, and its
/// LP. That has the rows and the unfixed columns of `problem`, and its multipliers hold for `problem`.
pub(crate) fn run_refinement(
    problem: &Problem,
    (start, basis): (&[f64], Option<Basis>),
    target_gap: Option<f64>,
    should_stop: &dyn Fn() -> bool,
    on_result: &mut dyn FnMut(Option<&Vertex>, &mut Simplex),
) -> AccurateResult {
    // The first-order method converges on `problem`, but not on the changes to a point that is nearly feasible.
    let solve_with_crossover = || {
        let mut lp = Simplex::new(problem);
        lp.enable_crossover(create_crossover_source);
        lp.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() });
        lp.get_basis()
    };
    let basis = basis.or_else(|| is_large(problem).then(solve_with_crossover));
    run_rounds(problem, (start, basis), &MAGNIFICATIONS, target_gap, should_stop, on_result)
}

/// Removes the rounding error of a point that is nearly the vertex of `basis`, in one round.
pub(crate) fn correct_vertex(
    problem: &Problem,
    (start, basis): (&[f64], Basis),
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    let magnifications = &MAGNIFICATIONS[MAGNIFICATIONS.len() - 1..];
    run_rounds(problem, (start, Some(basis)), magnifications, None, should_stop, &mut |_, _| {})
}

fn run_rounds(
    problem: &Problem,
    (start, basis): (&[f64], Option<Basis>),
    magnifications: &[f64],
    target_gap: Option<f64>,
    should_stop: &dyn Fn() -> bool,
    on_result: &mut dyn FnMut(Option<&Vertex>, &mut Simplex),
) -> AccurateResult {
    let Problem { column_lower, column_upper, .. } = problem;
    let clamp_value =
        |(column, value): (usize, &f64)| value.max(column_lower[column]).min(column_upper[column]);
    let mut values = Vec::from_iter(start.iter().enumerate().map(clamp_value));
    // The coefficients of fixed columns would distort the scaling, and with it the tolerances.
    let is_unfixed = |&column: &usize| column_lower[column] != column_upper[column];
    let columns = Vec::from_iter((0..values.len()).filter(is_unfixed));
    let variables = columns.iter().copied().chain(values.len()..values.len() + problem.row_count());
    let mut basis = basis.map(|basis| basis.select_variables(&Vec::from_iter(variables.map(Some))));
    let mut result = AccurateResult::Undecided;
    for &magnification in magnifications {
        let largest_value = columns.iter().map(|&column| values[column].abs()).fold(1.0, f64::max);
        let max_magnification = MAX_MAGNIFIED_ERROR / (f64::EPSILON * largest_value);
        let magnification = magnification.min(max_magnification.log2().floor().exp2().max(1.0));
        let mut lp = Simplex::new(&build_change_problem(problem, &values, &columns, magnification));
        basis.iter().for_each(|basis| lp.set_basis(basis));
        let status = lp.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() });
        basis = Some(lp.get_basis());
        match status {
            LpStatus::Optimal => {}
            LpStatus::Infeasible if lp.certify(f64::INFINITY).bound.reaches(f64::INFINITY) => {
                on_result(None, &mut lp);
                return AccurateResult::Infeasible;
            }
            LpStatus::Interrupted | LpStatus::Unbounded => break,
            _ => {
                if let AccurateResult::Optimal(vertex) = &mut result {
                    vertex.has_uncertified_ray |= status == LpStatus::Infeasible;
                }
                continue;
            }
        }
        let (mut objective_change, mut magnitude, mut objective_correction) = (0.0, 0.0, 0.0);
        for (&column, change) in columns.iter().zip(lp.get_column_values()) {
            let (change, cost) = (change / magnification, problem.objective[column]);
            let value = add_change(problem, column, values[column], change, 1e-7 / magnification);
            objective_correction += cost * (change - subtract_decimals(value, values[column]));
            objective_change += cost * change;
            magnitude += (cost * change).abs();
            values[column] = value;
        }
        let duality_gap = target_gap.map_or(f64::INFINITY, |target_gap| {
            let bound = lp.certify(magnification * (objective_change - target_gap)).bound;
            let error = (columns.len() + 4) as f64 * f64::EPSILON * magnitude;
            (objective_change - bound.get_value() / magnification).max(0.0) + error
        });
        let vertex =
            Vertex { objective_correction, duality_gap, ..Vertex::from_values(values.clone()) };
        on_result(Some(&vertex), &mut lp);
        result = AccurateResult::Optimal(vertex);
    }
    result
}

/// Returns the values of `column` that a small change should not leave, and should reach exactly.
pub(crate) fn get_breakpoints(problem: &Problem, column: usize) -> [f64; 3] {
    [0.0, problem.column_lower[column], problem.column_upper[column]]
}

/// Returns `value + change` within the bounds of `column`, or a breakpoint within `radius` of that.
pub(crate) fn add_change(
    problem: &Problem,
    column: usize,
    value: f64,
    change: f64,
    radius: f64,
) -> f64 {
    let sum = value + (change + compute_shortest_residual(value));
    let breakpoints @ [_, lower, upper] = get_breakpoints(problem, column);
    let breakpoint = breakpoints.into_iter().find(|point| (point - sum).abs() <= radius);
    breakpoint.unwrap_or(sum).max(lower).min(upper)
}

fn subtract_decimals(minuend: f64, subtrahend: f64) -> f64 {
    minuend - subtrahend
        + (compute_shortest_residual(minuend) - compute_shortest_residual(subtrahend))
}

/// Returns the LP in the magnified changes to the ascending `columns`. Its sides and bounds are rounded
/// outward, so that its certificates hold for `problem`.
fn build_change_problem(
    problem: &Problem,
    values: &[f64],
    columns: &[usize],
    magnification: f64,
) -> Problem {
    let magnify_range = |(lower, upper): (f64, f64), magnitude: f64| {
        let get_error =
            |limit: f64| 4.0 * f64::EPSILON * limit.abs() + DECIMAL_SUM_ERROR * magnitude;
        (magnification * (lower - get_error(lower)), magnification * (upper + get_error(upper)))
    };
    let mut builder = ProblemBuilder::default();
    for &column in columns {
        let distances = [problem.column_lower[column], problem.column_upper[column]]
            .map(|bound| subtract_decimals(bound, values[column]));
        let (lower, upper) = magnify_range(distances.into(), values[column].abs());
        builder.add_column(problem.objective[column], lower, upper, false);
    }
    for row in 0..problem.row_count() {
        let entries = problem.get_row(row);
        let magnitude = problem.compute_activity_and_magnitude(row, values).1;
        let (lower, upper) = magnify_range(
            problem.compute_side_distances(row, values),
            magnitude * (entries.len() as f64).powi(2),
        );
        let restrict_entry = |(column, value)| Some((columns.binary_search(&column).ok()?, value));
        builder.add_row(lower, upper, entries.iter().filter_map(restrict_entry));
    }
    builder.build()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn solve_by_each_method(problem: &Problem) -> [AccurateResult; 2] {
        let start = vec![0.0; problem.column_count()];
        [
            refine_solution(problem, (&start, None), Some(1e-9), &|| false),
            solve_rationally(problem, &|| false),
        ]
    }

    #[test]
    fn shortage_below_the_primal_tolerance_is_infeasible() {
        for (demand, is_feasible) in [(0.3, true), (0.300_000_000_000_01, false)] {
            let mut builder = ProblemBuilder::default();
            let entries = [0.1, 0.2].map(|upper| (builder.add_column(1.0, 0.0, upper, false), 1.0));
            builder.add_row(demand, f64::INFINITY, entries);
            for result in solve_by_each_method(&builder.build()) {
                match result {
                    AccurateResult::Optimal(vertex) => {
                        assert!(is_feasible && vertex.values == [0.1, 0.2]);
                    }
                    result => assert!(!is_feasible && matches!(result, AccurateResult::Infeasible)),
                }
            }
        }
    }

    #[test]
    fn objective_and_bound_omit_the_rounding_of_large_values() {
        let mut builder = ProblemBuilder::default();
        let [start, end] = [-70.0, 70.0].map(|cost| builder.add_column(cost, 9e10, 1e11, false));
        builder.add_row(7.0, f64::INFINITY, [(start, -60.0), (end, 60.0)]);
        let (problem, expected) = (builder.build(), 70.0 * 7.0 / 60.0);
        for result in solve_by_each_method(&problem) {
            let AccurateResult::Optimal(vertex) = result else { panic!("the LP has an optimum") };
            assert!((problem.compute_objective(&vertex.values) - expected).abs() > 1e-5);
            assert!((vertex.compute_objective(&problem) - expected).abs() < 1e-12);
            let bound = vertex.certify_bound(&problem).get_value();
            assert!(expected - 1e-8 < bound && bound <= expected, "bound={bound}");
        }
    }
}
