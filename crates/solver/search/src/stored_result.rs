//! Recognizes the stored results of version 0.3.0 that a hidden rounding error may have made wrong.
//!
//! That version trusted presolved rows within their rounding error, a nested proof with an unrounded
//! objective, and a greedy point without its completion (`docs/user/advisories.md`).

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use shunter_model::{Array, Decimal, Problem};
use shunter_presolve::confirm_lattice;
use shunter_tree::{CutoffRule, ObjectiveLattice, get_optimality_tolerance};

use crate::{Prepared, complete_start, completion::get_negligible_gap};

/// A few roundings of a side, relative to the magnitude of its row.
const RELATIVE_ROW_ERROR: f64 = 1e-15;
/// A row with this many digits between its magnitude and its last decimal place can lose that place.
const MIN_INEXACT_DIGIT_COUNT: i32 = 14;
/// The last decimal place of an allowance. No margin of the canonical model is finer.
const MAX_PLACE_COUNT: i32 = 9;
/// A count verified the points within the optimality tolerance of its cutoff.
const MAX_COST_PLACE_COUNT: i32 = 6;
/// From terms of 1e9 on, the rounding of the objective row of a count can exceed that tolerance.
const MIN_COUNT_CUTOFF_PLACE_COUNT: i32 = 5;
/// Presolve capped the magnitude of a column here when it replaced a long coefficient by a fraction.
const SCALING_MAGNITUDE_CAP: f64 = 1e9;
const MIN_LONG_PLACE_COUNT: i32 = 13;
const MIN_GREEDY_NONZERO_COUNT: usize = 1_000_000;
/// The processor time of a completion, so that no verdict depends on the load of the machine.
const COMPLETION_BASE_TIMEOUT: Duration = Duration::from_secs(2);
const COMPLETION_TIMEOUT_PER_NONZERO: Duration = Duration::from_micros(2);

fn get_finite_magnitude(value: f64) -> f64 {
    if value.is_finite() { value.abs() } else { 0.0 }
}

fn count_places(value: f64) -> i32 {
    if value.is_finite() { -Decimal::from_f64(value).exponent.min(0) } else { 0 }
}

fn compute_row_magnitude(problem: &Problem, row: usize, column_magnitudes: &[f64]) -> f64 {
    let terms =
        problem.get_row(row).iter().map(|(column, value)| value * column_magnitudes[column]);
    let sides = [problem.row_lower[row], problem.row_upper[row]];
    terms.chain(sides).map(get_finite_magnitude).fold(0.0, f64::max)
}

/// Returns the largest finite bound of each column. With an infinite bound, the rows of the column count too.
fn estimate_column_magnitudes(problem: &Problem) -> Vec<f64> {
    let get_bounds = |column: usize| [problem.column_lower[column], problem.column_upper[column]];
    let mut magnitudes = Vec::from_iter((0..problem.column_count()).map(|column| {
        get_bounds(column).map(get_finite_magnitude).into_iter().fold(0.0, f64::max)
    }));
    let row_magnitudes = Vec::from_iter(
        (0..problem.row_count()).map(|row| compute_row_magnitude(problem, row, &magnitudes)),
    );
    for (column, magnitude) in magnitudes.iter_mut().enumerate() {
        if get_bounds(column).iter().any(|bound| bound.is_infinite()) {
            let quotients = problem
                .get_column(column)
                .iter()
                .map(|(row, value)| row_magnitudes[row] / value.abs());
            *magnitude = quotients.fold(*magnitude, f64::max);
        }
    }
    magnitudes
}

/// Returns whether the status, bound or count that version 0.3.0 gave for `problem`, the stored model of a
/// job or level, may be wrong. `solution` has the values of its incumbent. See [`may_gain_from_rounding`] for `should_stop`.
pub fn may_have_hidden_rounding_error(
    problem: &Problem,
    is_counting: bool,
    has_cutoff: bool,
    solution: Option<&[f64]>,
    should_stop: &dyn Fn() -> bool,
) -> bool {
    let objective = solution.map_or(0.0, |values| problem.compute_objective(values));
    let largest_cost = problem.objective.iter().map(|cost| cost.abs()).fold(0.0, f64::max);
    let magnitudes = estimate_column_magnitudes(problem);
    let is_row_affected = |row: usize| {
        let (entries, magnitude) =
            (problem.get_row(row), compute_row_magnitude(problem, row, &magnitudes));
        if magnitude < 10f64.powi(MIN_INEXACT_DIGIT_COUNT - MAX_PLACE_COUNT) {
            return false;
        }
        let count_term_places = |(column, value): (usize, f64)| {
            let bounds = [problem.column_lower[column], problem.column_upper[column]];
            count_places(value) + bounds.map(count_places).into_iter().fold(0, i32::max)
        };
        let side_places = [problem.row_lower[row], problem.row_upper[row]].map(count_places);
        let place_count =
            entries.iter().map(count_term_places).chain(side_places).fold(0, i32::max);
        let smallest_value =
            entries.values.iter().map(|value| value.abs()).fold(f64::INFINITY, f64::min);
        let error_cost = RELATIVE_ROW_ERROR * magnitude / smallest_value * largest_cost;
        let is_scaled = |(column, value): (usize, f64)| {
            magnitudes[column] > SCALING_MAGNITUDE_CAP
                && count_places(value) >= MIN_LONG_PLACE_COUNT
        };
        magnitude >= 10f64.powi(MIN_INEXACT_DIGIT_COUNT - place_count.min(MAX_PLACE_COUNT))
            && (is_counting
                || (solution.is_some() || has_cutoff)
                    && error_cost > get_optimality_tolerance(objective))
            || entries.iter().any(is_scaled)
    };
    // A count with a cutoff, and a proof that no solution is within a cutoff, trusted the rounded objective constant.
    let min_place_count = if is_counting && has_cutoff { MIN_COUNT_CUTOFF_PLACE_COUNT } else { 0 };
    let is_cost_affected = |(&cost, magnitude): (&f64, &f64)| {
        let place_count = count_places(cost).clamp(min_place_count, MAX_COST_PLACE_COUNT);
        (cost * magnitude).abs() >= 10f64.powi(MIN_INEXACT_DIGIT_COUNT - place_count)
    };
    let mut terms =
        problem.objective.iter().zip(&magnitudes).chain([(&problem.objective_offset, &1.0)]);
    (0..problem.row_count()).any(is_row_affected)
        || (is_counting || has_cutoff && solution.is_none()) && terms.any(is_cost_affected)
        || solution.is_some_and(|values| {
            !is_counting && is_objective_affected(problem, values, objective, should_stop)
        })
}

/// Returns the lattice that this version finds in the stored presolved model, or `None` if that cannot be decoded.
pub fn derive_stored_lattice(presolved_blob: Array<u8>) -> Option<ObjectiveLattice> {
    Prepared::decode(presolved_blob).ok()?.get_presolved()?.derive_lattice()
}

/// Returns whether `stored`, the lattice of version 0.3.0 for `problem`, may have given a false bound or cutoff near
/// `objective`. `derived` is the result of [`derive_stored_lattice`].
pub fn may_have_inexact_lattice(
    problem: &Problem,
    stored: ObjectiveLattice,
    derived: Option<ObjectiveLattice>,
    objective: f64,
) -> bool {
    // That version took a large decimal offset for an exact binary fraction.
    let [earlier_bound, bound] = [false, true].map(|has_version_5_rules| {
        CutoffRule { lattice: Some(stored), has_version_5_rules, ..CutoffRule::default() }
            .compute_job_bound(objective, f64::INFINITY)
    });
    earlier_bound != bound || !confirm_lattice(problem, stored, derived, objective)
}

/// Returns whether the rounding error of the continuous and the fractional terms at `values` matters beside `objective`.
fn has_cancelling_terms(problem: &Problem, values: &[f64], objective: f64) -> bool {
    let inexact_columns = (0..values.len())
        .filter(|&column| !problem.is_integer[column] || problem.objective[column].fract() != 0.0);
    let terms = inexact_columns.map(|column| problem.objective[column] * values[column]);
    let inexact_offset = Some(problem.objective_offset).filter(|offset| offset.fract() != 0.0);
    let magnitude: f64 = terms.chain(inexact_offset).map(f64::abs).sum();
    f64::EPSILON * magnitude > get_negligible_gap(objective)
}

/// Returns whether terms that every point of `problem` has can cancel in a bound, which version 0.3.0 summed in binary.
pub fn may_have_rounded_bound(problem: &Problem) -> bool {
    let (mut min_objective, mut max_objective) =
        (problem.objective_offset, problem.objective_offset);
    let mut smallest_values = vec![0.0; problem.column_count()];
    for (column, &cost) in problem.objective.iter().enumerate().filter(|entry| *entry.1 != 0.0) {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        min_objective += (cost * lower).min(cost * upper);
        max_objective += (cost * lower).max(cost * upper);
        smallest_values[column] = lower.max(upper.min(0.0));
    }
    has_cancelling_terms(problem, &smallest_values, min_objective.max(max_objective.min(0.0)))
}

/// Returns whether terms cancel in `objective`, or `values` may be a greedy point with a gainful violation.
fn is_objective_affected(
    problem: &Problem,
    values: &[f64],
    objective: f64,
    should_stop: &dyn Fn() -> bool,
) -> bool {
    has_cancelling_terms(problem, values, objective)
        || problem.nonzero_count() >= MIN_GREEDY_NONZERO_COUNT
            && may_gain_from_rounding(problem, values, should_stop)
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a processor time is not negative")
}

/// Returns true unless the completion of the solution `values` confirms its objective, before its timeout and
/// before `should_stop` returns true.
pub fn may_gain_from_rounding(
    problem: &Problem,
    values: &[f64],
    should_stop: &dyn Fn() -> bool,
) -> bool {
    let deadline = read_thread_cpu_time()
        + COMPLETION_BASE_TIMEOUT
        + COMPLETION_TIMEOUT_PER_NONZERO.mul_f64(problem.nonzero_count() as f64);
    let should_stop = || should_stop() || read_thread_cpu_time() > deadline;
    complete_start(problem, values.to_vec(), None, &should_stop)
        .is_none_or(|start| start.is_repaired)
}

#[cfg(test)]
mod tests {
    use shunter_model::parse_model;
    use shunter_presolve::skip_presolve;

    use super::*;

    fn is_affected(text: &str, is_counting: bool, solution: Option<&[f64]>) -> bool {
        let problem = parse_model(text.as_bytes(), "model", None).unwrap().model.problem;
        may_have_hidden_rounding_error(&problem, is_counting, false, solution, &|| false)
    }

    #[test]
    fn count_with_a_large_constant_is_affected_only_with_a_cutoff() {
        let text = "min 60 t - 102000000000\nbounds\n t <= 1700000010\ngen\n t\nend";
        let problem = parse_model(text.as_bytes(), "model", None).unwrap().model.problem;
        for has_cutoff in [false, true] {
            assert_eq!(
                may_have_hidden_rounding_error(&problem, true, has_cutoff, None, &|| false),
                has_cutoff
            );
        }
    }

    /// `text` has no reduction that changes its lattice.
    fn is_lattice_inexact(text: &str, step: f64, offset: f64, objective: f64) -> bool {
        let problem = parse_model(text.as_bytes(), "model", None).unwrap().model.problem;
        let presolved = skip_presolve(&problem, &problem.column_lower, &problem.column_upper);
        let derived = derive_stored_lattice(Array::from_owner(Prepared::from(presolved).encode()));
        may_have_inexact_lattice(&problem, ObjectiveLattice { step, offset }, derived, objective)
    }

    #[test]
    fn lattice_is_inexact_if_a_moved_penalty_absorbs_a_cost_or_the_constant() {
        for (cost, penalty, constant, step, expected) in [
            (0.01, 1e6, 0.0, 0.01, false),
            (0.01, 1e12, 0.0, 5e15, true),
            (1.0, 1e11, 0.0, 1.0, false),
            (1.0, 1e11, 0.001, 1.0, true),
        ] {
            let text = format!(
                "min {cost} x + {penalty} slack + {constant}\nst\n 5000 x + 5000 y + slack = 9000\ngen\n x y\nend"
            );
            let offset = 9000.0 * penalty;
            assert_eq!(is_lattice_inexact(&text, step, offset, 0.0), expected, "{text}");
        }
    }

    #[test]
    fn lattice_is_inexact_with_a_huge_step_or_a_rounded_offset() {
        for (step, offset, expected) in [
            (1e15, 6.0, false),
            (1e15, 6.4, true),
            (1.0, -2_549_999_004_999.75, false),
            (1.0, -2_549_999_004_999.55, true),
        ] {
            let text = format!("min {step} x {offset:+}\nst\n x >= 0\ngen\n x\nend");
            assert_eq!(is_lattice_inexact(&text, step, offset, 6.0), expected, "{text}");
        }
    }

    #[test]
    fn long_costs_make_a_lattice_inexact_only_if_they_cancel() {
        for (sign, upper, expected) in [('+', 1e4, false), ('-', 1.0, false), ('-', 1e4, true)] {
            let text = format!(
                "min 0.1 y {sign} 0.30000000000000004 x\nst\n x + y >= 0\nbounds\n x <= {upper}\n y <= 30000\ngen\n x y\nend"
            );
            assert_eq!(is_lattice_inexact(&text, 0.1, 0.0, 5.0), expected, "{text}");
        }
    }

    #[test]
    fn only_models_at_epoch_times_are_affected() {
        for (time, expected) in [(1_700_000_000_000.0, true), (10_080.0, false)] {
            let margin = format!(
                "min - 2 x + 1e6 late\nst\n t2 - t1 - 16 x + late >= 0.0001\n t1 >= {time}\n t2 <= {time}\nend"
            );
            assert_eq!(is_affected(&margin, false, Some(&[0.0, 0.0001, time, time])), expected);
            assert_eq!(is_affected(&margin, true, None), expected);
            assert!(!is_affected(&margin.replace("0.0001", "1"), true, None));
            let constant = format!("min 203.39 t\nst\n x >= 1\nbounds\n t = {time}\nend");
            assert_eq!(is_affected(&constant, true, None), expected);
            let thirds = format!("min t\nst\n 0.3333333333333333 t <= {time}\ngen\n t\nend");
            assert_eq!(is_affected(&thirds, false, None), expected);
            let cancelling = format!("min 7 t - 7 u\nst\n t - u >= 0\nbounds\n u = {time}\nend");
            assert_eq!(is_affected(&cancelling, false, Some(&[time, time])), expected);
        }
    }
}
