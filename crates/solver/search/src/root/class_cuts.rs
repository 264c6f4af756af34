//! Rounds the sums of the columns that have the same coefficient in a long row, or small multiples of it (`journal/decisions/class-cuts.md`).
//!
//! A quota such as `0.6 A - 0.4 B <= 0` limits the count `A` to a fraction where other rows fix `A + B`.
//! Rounding it takes all of those rows, and gives a cut that is too long for the separators. So the LP
//! itself refutes the next integer.

use shunter_engine::SearchContext;
use shunter_model::{Problem, SparseVector};
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::{pool::ThreadContext, relaxation::Relaxation};

/// The separators cover shorter sums.
const MIN_MEMBER_COUNT: usize = 100;
/// In a row with more distinct coefficients, the other classes absorb the rounding of one.
const MAX_CLASS_COUNT: usize = 8;
/// A column with a larger multiple of a coefficient has its own class.
const MAX_WEIGHT: f64 = 8.0;
const MIN_FRACTION: f64 = 0.01;
const PROBE_ITERATION_LIMIT: u64 = 200;
/// The probes end after this many failures, and each cut allows one more.
const MAX_FAILURE_COUNT: usize = 3;
const MAX_CUT_COUNT: usize = 30;
/// Copying the LP, adding a row and factorizing cost about as much as this many iterations.
const SETUP_ITERATION_COUNT: f64 = 50.0;

/// Integer columns whose coefficients in `row` are `value` times their integer `weights`.
struct Class {
    row: usize,
    value: f64,
    members: Vec<u32>,
    weights: Vec<f64>,
}

impl Class {
    fn new(problem: &Problem, row: usize, value: f64) -> Self {
        let entries = problem.get_row(row).iter().filter(|&(column, _)| problem.is_integer[column]);
        let terms = entries.filter_map(|(column, coefficient)| {
            Some((column as u32, find_weight(coefficient, value)?))
        });
        let (members, weights) = terms.unzip();
        Self { row, value, members, weights }
    }

    fn get_terms(&self) -> SparseVector<'_> {
        SparseVector { indices: &self.members, values: &self.weights }
    }

    fn compute_sum(&self, values: &[f64]) -> f64 {
        self.get_terms().iter().map(|(column, weight)| weight * values[column]).sum()
    }

    /// Adds the row `lower <= sum <= upper`.
    fn add_row(&self, lp: &mut Simplex, (lower, upper): (f64, f64)) {
        lp.add_rows([(lower, upper, self.get_terms())]);
    }
}

/// Returns `coefficient / value` if that is a small positive integer. Any integer gives a valid disjunction.
fn find_weight(coefficient: f64, value: f64) -> Option<f64> {
    let weight = (coefficient / value).round();
    let is_multiple = (weight * value - coefficient).abs() <= 1e-9 * value.abs();
    (is_multiple && (1.0..=MAX_WEIGHT).contains(&weight)).then_some(weight)
}

/// Returns the distinct coefficients of the integer columns in `row`, if it has few magnitudes, but more than one.
/// With one, the activity is integral whenever the row is tight.
fn list_coefficients(problem: &Problem, row: usize) -> Option<Vec<f64>> {
    let (entries, mut values) = (problem.get_row(row), Vec::new());
    for (column, value) in entries.iter() {
        if problem.is_integer[column] && !values.contains(&value) {
            values.push(value);
            (values.len() <= MAX_CLASS_COUNT).then_some(())?;
        }
    }
    entries.values.iter().any(|value| value.abs() != entries.values[0].abs()).then_some(values)
}

fn list_classes(problem: &Problem) -> Vec<Class> {
    let mut classes = Vec::new();
    for row in (0..problem.row_count()).filter(|&row| problem.get_row(row).len() > MIN_MEMBER_COUNT)
    {
        let values = list_coefficients(problem, row).unwrap_or_default();
        // Presolve replaces a count by `2 v` where two persons work together. That column stays in its class.
        let is_least = |&&value: &&f64| {
            values.iter().all(|&other| find_weight(value, other).is_none_or(|weight| weight == 1.0))
        };
        classes
            .extend(values.iter().filter(is_least).map(|&value| Class::new(problem, row, value)));
    }
    classes.retain(|class| class.members.len() >= MIN_MEMBER_COUNT);
    classes
}

/// Returns the index of the fractional class whose rounding promises most, and whether the dual of its row
/// opposes an increase.
fn choose_class(classes: &[Class], lp: &mut Simplex) -> Option<(usize, bool)> {
    let duals = lp.get_row_duals().to_vec();
    let rate_class = |(index, class): (usize, &Class)| {
        let price = -duals[class.row] * class.value;
        let sum = (price.abs() > 1e-9).then(|| class.compute_sum(lp.get_column_values()))?;
        let distance = if price > 0.0 { sum - sum.floor() } else { sum.ceil() - sum };
        let is_fractional = (MIN_FRACTION..1.0 - MIN_FRACTION).contains(&distance);
        // The dual of a short row is often degenerate, and then promises more than its rounding gains.
        let score = price.abs() * distance * class.members.len() as f64;
        is_fractional.then_some((score, index, price > 0.0))
    };
    let candidates = classes.iter().enumerate().filter_map(rate_class);
    candidates.max_by(|first, second| first.0.total_cmp(&second.0)).map(|best| (best.1, best.2))
}

/// Adds cuts to the optimal LP of `relaxation`, and solves it again after each. They hold within its bounds,
/// for every point up to the threshold of `context`. Returns the status of the last solve.
pub(super) fn add_class_cuts(context: &mut ThreadContext, relaxation: &mut Relaxation) -> LpStatus {
    let mut classes = list_classes(&relaxation.problem);
    let (mut cut_count, mut failure_count, mut status) = (0, 0, LpStatus::Optimal);
    while status == LpStatus::Optimal
        && failure_count < MAX_FAILURE_COUNT + cut_count
        && cut_count < MAX_CUT_COUNT
        && let Some((index, is_limited_above)) = choose_class(&classes, &mut relaxation.lp)
    {
        let class = classes.swap_remove(index);
        let floor = class.compute_sum(relaxation.lp.get_column_values()).floor();
        let (down, up) = ((f64::NEG_INFINITY, floor), (floor + 1.0, f64::INFINITY));
        let (kept, refuted) = if is_limited_above { (down, up) } else { (up, down) };
        let is_cut = is_refuted(context, relaxation, &class, refuted);
        if is_cut {
            class.add_row(&mut relaxation.lp, kept);
            status = relaxation.solve_lp(context);
        }
        (cut_count, failure_count) =
            (cut_count + usize::from(is_cut), failure_count + usize::from(!is_cut));
        if context.shared.settings.logs_progress {
            let (member_count, objective) =
                (class.members.len(), relaxation.lp.get_objective_value());
            tracing::debug!(class.row, member_count, ?kept, is_cut, objective, "probed a class");
        }
    }
    status
}

/// Returns whether a certificate excludes every point of interest whose sum is within `range`.
fn is_refuted(
    context: &mut ThreadContext,
    relaxation: &Relaxation,
    class: &Class,
    range: (f64, f64),
) -> bool {
    let (mut lp, threshold) = (relaxation.lp.clone(), context.get_threshold());
    class.add_row(&mut lp, range);
    let first_iteration = lp.get_iteration_count();
    let status = lp.solve(&Limits {
        objective_limit: threshold.next_up(),
        iteration_limit: PROBE_ITERATION_LIMIT,
        is_estimate: true,
        should_stop: Some(&|| context.should_stop()),
    });
    let iteration_count = (lp.get_iteration_count() - first_iteration) as f64;

    context.add_work((SETUP_ITERATION_COUNT + iteration_count) * relaxation.get_iteration_work());
    matches!(status, LpStatus::Infeasible | LpStatus::ObjectiveLimit)
        && lp.certify(threshold.next_up()).bound.get_value() > threshold
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::root::testing::{create_pool, generate_rail, run_job};

    /// Each item takes its cheap column or its expensive one. At most 40% take the cheap one, apart from a
    /// last column that relaxes this quota by up to `relief`.
    fn create_quota_problem(item_count: usize, relief: f64) -> Problem {
        let (mut builder, mut quota) = (ProblemBuilder::default(), Vec::new());
        for item in 0..item_count {
            let cheap = builder.add_column(-1.0 - (item % 7) as f64, 0.0, 1.0, true);
            let expensive = builder.add_column(0.0, 0.0, 1.0, true);
            builder.add_row(1.0, 1.0, [(cheap, 1.0), (expensive, 1.0)]);
            quota.extend([(cheap, 3.0), (expensive, -2.0)]);
        }
        quota.push((builder.add_column(10.0, 0.0, relief, false), -1.0));
        builder.add_row(f64::NEG_INFINITY, 0.0, quota);
        builder.build()
    }

    #[test]
    fn class_has_the_multiples_of_its_coefficient_as_weights() {
        let mut builder = ProblemBuilder::default();
        let values = [0.6, 1.2, -0.4, -0.8, -1.2].repeat(MIN_MEMBER_COUNT / 2);
        let entries = Vec::from_iter(
            values.iter().map(|&value| (builder.add_column(0.0, 0.0, 1.0, true), value)),
        );
        builder.add_row(f64::NEG_INFINITY, 0.0, entries);
        let classes = list_classes(&builder.build());
        let actual = Vec::from_iter(classes.into_iter().map(|class| (class.value, class.weights)));
        let expected = [(0.6, vec![1.0, 2.0]), (-0.4, vec![1.0, 2.0, 3.0])];
        assert_eq!(
            actual,
            expected.map(|(value, weights)| (value, weights.repeat(MIN_MEMBER_COUNT / 2)))
        );
    }

    #[test]
    fn quota_is_rounded_exactly_where_no_feasible_count_is_lost() {
        let shared = create_pool(&generate_rail(1), 0, |_| Default::default(), None);
        for (item_count, relief) in
            (120..125).flat_map(|count| (0..5).map(move |relief| (count, relief)))
        {
            let problem = create_quota_problem(item_count, relief as f64);
            let mut relaxation = Relaxation::new(&problem);
            let with_cuts = run_job(&shared, move |context| {
                relaxation.solve_lp(context);
                assert_eq!(add_class_cuts(context, &mut relaxation), LpStatus::Optimal);
                relaxation.lp.get_problem().clone()
            });
            let max_count = (2 * item_count + relief) / 5;
            let has_cut = with_cuts.row_count() > problem.row_count();
            let expected = item_count % 5 != 0 && max_count == 2 * item_count / 5;
            assert_eq!(has_cut, expected, "item_count={item_count} relief={relief}");
            for count in 0..=max_count {
                let choices = (0..item_count).flat_map(|item| [item < count, item >= count]);
                let point = Vec::from_iter(choices.map(f64::from).chain([relief as f64]));
                for row in 0..with_cuts.row_count() {
                    let (activity, _) = with_cuts.compute_activity_and_magnitude(row, &point);
                    let sides = with_cuts.row_lower[row]..=with_cuts.row_upper[row];
                    assert!(sides.contains(&activity), "item_count={item_count} count={count}");
                }
            }
        }
    }
}
