//! Keeps the rounding of continuous values from moving an objective above its exact value or below the bound.
//!
//! The first would close a leaf that holds a better point, and the second would lower the reported bound
//! (`journal/rounding-crosses-bound.md`).

use shunter_model::{Problem, compute_decimal_residual};

use crate::{PoolConfig, polish::get_negligible_gain, pool::Shared, undercut::get_bounds};

/// Each trial computes the activities of the rows of one column.
const MAX_TRIAL_COUNT: usize = 1000;
/// A row with this violation forces values whose rounding error can exceed the optimality tolerance.
const MIN_FORCING_VIOLATION: f64 = 1e8;

/// Returns how far the rounding of the continuous `values` can move the objective.
fn bound_rounding_error(problem: &Problem, values: &[f64]) -> f64 {
    let columns = (0..values.len()).filter(|&column| !problem.is_integer[column]);
    let terms = columns.map(|column| (problem.objective[column] * values[column]).abs());
    2.0 * f64::EPSILON * terms.sum::<f64>()
}

/// Returns that error at the presolved point nearest to 0, with the large values that its rows may force.
pub(crate) fn estimate_rounding_margin(config: &PoolConfig) -> f64 {
    if config.settings.sub_mip_depth > 0 {
        return 0.0;
    }
    let Problem { column_lower, column_upper, .. } = config.prepared.get_problem();
    let bounds = column_lower.iter().zip(&**column_upper);
    let values = bounds.map(|(lower, &upper)| lower.max(0.0).min(upper)).collect();
    let (problem, mut values) = (&config.original, config.prepared.restore_solution(values));
    let violation = problem.compute_largest_violation(&values);
    if violation >= MIN_FORCING_VIOLATION {
        for column in (0..values.len()).filter(|&column| problem.get_column(column).len() > 1) {
            let limit = problem.column_upper[column].max(-problem.column_lower[column]);
            values[column] = values[column].abs().max(violation.min(limit));
        }
    }
    bound_rounding_error(problem, &values)
}

/// Returns a solution without the objective that the rounding in postsolve has added to `presolved_objective`.
pub(crate) fn remove_postsolve_loss(
    shared: &Shared,
    presolved_objective: f64,
    (objective, values): &(f64, Vec<f64>),
) -> Option<(f64, Vec<f64>)> {
    let (problem, loss) = (&shared.original, objective - presolved_objective);
    if shared.settings.sub_mip_depth > 0
        || loss <= get_negligible_gain(*objective)
        || presolved_objective > shared.signals.improvement_threshold.load()
        || loss > bound_rounding_error(problem, values)
    {
        return None;
    }
    let leaf_bound = get_bounds(shared).1;
    shift_objective(problem, values, -loss).filter(|solution| solution.0 >= leaf_bound)
}

/// Returns a solution that reaches the bound of the pool's leaves, if `values` is below it by its violations.
pub(crate) fn raise_to_bound(
    shared: &Shared,
    objective: f64,
    values: &[f64],
) -> Option<(f64, Vec<f64>)> {
    if shared.settings.sub_mip_depth > 0 || objective > shared.signals.improvement_threshold.load()
    {
        return None;
    }
    let (problem, bound) = (&shared.original, get_bounds(shared).1);
    if objective >= bound
        || shunter_tree::is_bound_undercut(bound, objective)
        || problem.is_exactly_feasible(values)
    {
        return None;
    }
    shift_objective(problem, values, bound - objective).filter(|(raised, values)| {
        (bound..=bound + get_negligible_gain(bound)).contains(raised)
            && shared.is_within_limit(values)
    })
}

/// Moves continuous columns until the objective has changed by at least `change`. No move adds to the violation
/// of a row beyond its rounding error.
fn shift_objective(problem: &Problem, values: &[f64], change: f64) -> Option<(f64, Vec<f64>)> {
    let Problem { objective: costs, column_lower, column_upper, .. } = problem;
    let (target, mut values) = (problem.compute_objective(values) + change, values.to_vec());
    let mut columns = Vec::from_iter((0..values.len()).filter(|&column| {
        !problem.is_integer[column]
            && costs[column] != 0.0
            && ![0.0, column_lower[column], column_upper[column]].contains(&values[column])
    }));
    // A value with over 15 digits is rounded already. Fine steps come first, since they overshoot least.
    columns.sort_by_cached_key(|&column| {
        let magnitude = (costs[column] * values[column]).abs();
        (compute_decimal_residual(values[column]).is_some(), magnitude.to_bits())
    });
    let compute_violation = |row: usize, values: &[f64]| {
        let (lower, upper) = problem.compute_activity_range(row, values, 1.0);
        lower.max(-upper).max(0.0)
    };
    let get_residual = |value: f64| compute_decimal_residual(value).unwrap_or(0.0);
    let mut remaining_change = change;
    for column in columns.into_iter().take(MAX_TRIAL_COUNT) {
        let (value, step) = (values[column], remaining_change / costs[column]);
        let get_next = |value: f64| if step > 0.0 { value.next_up() } else { value.next_down() };
        let compute_change = |moved: f64| {
            costs[column] * (moved - value + get_residual(moved) - get_residual(value))
        };
        let rows = problem.get_column(column).iter().map(|entry| entry.0);
        let limits = Vec::from_iter(rows.map(|row| (row, compute_violation(row, &values))));
        let is_sufficient = compute_change(value + step) / remaining_change >= 1.0;
        let full_value = if is_sufficient { value + step } else { get_next(value + step) };
        let allowed_range = column_lower[column].min(value)..=column_upper[column].max(value);
        let moved = [full_value, get_next(value)].into_iter().find(|moved| {
            values[column] = *moved;
            allowed_range.contains(moved)
                && limits.iter().all(|&(row, limit)| compute_violation(row, &values) <= limit)
        });
        values[column] = moved.unwrap_or(value);
        remaining_change -= compute_change(values[column]);
        if remaining_change / change <= 0.0 {
            break;
        }
    }
    let objective = problem.verify_solution(&mut values).ok()?;
    ((objective - target) * change.signum() >= 0.0).then_some((objective, values))
}
