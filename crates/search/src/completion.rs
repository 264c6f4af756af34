//! Removes the violations of a solution, with its integer columns fixed.
//!
//! The continuous columns then fall into components that rows connect. Each is solved by itself, so that
//! neither the size of the others nor their need of the tolerance changes its values.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, ProblemBuilder, ViolationKind, is_integer};
use shunter_relax::{ExactResult, solve_exactly};

use crate::{
    least_violation::{MAX_VIOLATION, Tolerances},
    nearest_point::find_nearest_point,
    noise_charges::remove_fixing_charges,
    objective_rounding::remove_noise_gain,
    polish::{
        RELATIVE_NOISE, are_violations_negligible, find_largest_coefficient, get_negligible_gain,
    },
    residual::{Correction, remove_small_excess, solve_residual_problem},
    strict::{MAX_UNRESOLVED_VIOLATION, StrictRule},
    undercut::iterate_numbers,
};

/// With more continuous columns, the rational solve of a component would mostly reach its work limit.
pub(crate) const MAX_EXACT_COLUMN_COUNT: usize = 100;
/// With more, it is used only if floating point leaves a violation.
const MAX_DIRECT_EXACT_COLUMN_COUNT: usize = 16;
/// The estimated rational operations for all components of one solution, and for the setup of one solve.
const EXACT_WORK_LIMIT: usize = 1_000_000;
const EXACT_SETUP_WORK: usize = 500;

pub(crate) enum Refusal {
    /// No completion of the integer columns meets the strict rule, or none was found.
    BreaksRule,
    Interrupted,
}

/// Returns `solution` with exactly feasible values in each component that has some. The other components
/// use the tolerance, as far as `rule` grants it.
pub(crate) fn remove_violations(
    problem: &Problem,
    rule: Option<&StrictRule>,
    (objective, mut values): (f64, Vec<f64>),
    stop: &AtomicBool,
) -> Result<(f64, Vec<f64>), Refusal> {
    if !problem.is_integer.contains(&false) {
        return Ok((objective, values));
    }
    let components = find_violated_components(problem, &values);
    let negligible_gain = get_negligible_gain(objective) / components.len() as f64;
    let mut exact_work = 0;
    for component in components {
        let mut solver = ComponentSolver {
            problem: component.extract_problem(problem, &values),
            strict_tolerances: rule.map(|rule| component.select_tolerances(&rule.tolerances)),
            has_strict_inequality: rule.is_some_and(|rule| rule.has_strict_inequality),
            is_small: true,
            negligible_gain,
            stop,
        };
        let given = select_values(&values, &component.columns);
        if !may_have_nearly_parallel_rows(&solver.problem) && solver.is_accurate(&given) {
            continue;
        }
        solver.is_small = reserve_exact_work(&solver.problem, &mut exact_work);
        let completed = solver.complete_values(given)?;
        component.columns.iter().zip(completed).for_each(|(&column, value)| values[column] = value);
    }
    Ok((problem.compute_objective(&values), values))
}

/// Returns `values` with the best completion of least total violation in each inexact component.
pub(crate) fn minimize_violations(
    problem: &Problem,
    values: &[f64],
    rule: Option<&StrictRule>,
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let (mut values, mut exact_work) = (values.to_vec(), 0);
    for component in find_inexact_components(problem, &values) {
        let part = component.extract_problem(problem, &values);
        let given = select_values(&values, &component.columns);
        let tolerances = match rule {
            Some(rule) => {
                component.select_tolerances(&rule.tolerances).restrict_to_point(&part, &given)
            }
            None => Tolerances::from_problem(&part),
        };
        let complete_values = |is_exact: bool| {
            let mut completed = if is_exact {
                reserve_exact_work(&part, &mut exact_work).then_some(())?;
                match tolerances.solve_exactly(&part, &|| stop.load(Relaxed)) {
                    ExactResult::Optimal(completed) => completed,
                    _ => return None,
                }
            } else {
                tolerances.minimize_violation(&part, &given, stop)?
            };
            part.verify_solution(&mut completed).is_ok().then_some(completed)
        };
        let is_tiny = count_continuous_columns(&part) <= MAX_DIRECT_EXACT_COLUMN_COUNT;
        let completed = [is_tiny, !is_tiny].into_iter().find_map(complete_values).unwrap_or(given);
        if stop.load(Relaxed) {
            return None;
        }
        let completed =
            remove_fixing_charges(&part, &tolerances, &completed, stop).unwrap_or(completed);
        component.columns.iter().zip(completed).for_each(|(&column, value)| values[column] = value);
    }
    Some((problem.verify_solution(&mut values).ok()?, values))
}

/// Returns the components in which `values` violates a row or a bound by more than noise.
pub(crate) fn find_inexact_components(problem: &Problem, values: &[f64]) -> Vec<Component> {
    let mut components = find_violated_components(problem, values);
    let negligible_gain =
        get_negligible_gain(problem.compute_objective(values)) / components.len() as f64;
    components.retain(|component| {
        let given = select_values(values, &component.columns);
        !are_violations_negligible(
            &component.extract_problem(problem, values),
            &given,
            negligible_gain,
        )
    });
    components
}

/// Returns whether `component` is solved in rational arithmetic, and then adds that work to `exact_work`.
pub(crate) fn reserve_exact_work(component: &Problem, exact_work: &mut usize) -> bool {
    let column_count = count_continuous_columns(component);
    let is_small = column_count <= MAX_EXACT_COLUMN_COUNT && *exact_work < EXACT_WORK_LIMIT;
    if is_small {
        *exact_work +=
            EXACT_SETUP_WORK + column_count * column_count.min(component.row_count()).pow(2);
    }
    is_small
}

pub(crate) fn count_continuous_columns(problem: &Problem) -> usize {
    problem.is_integer.iter().filter(|&&is_integer| !is_integer).count()
}

/// Such rows turn even rounding error into a gain. Their coefficients need over 5 digits to differ.
pub(crate) fn may_have_nearly_parallel_rows(problem: &Problem) -> bool {
    let columns = (0..problem.column_count()).filter(|&column| !problem.is_integer[column]);
    let mut coefficients = columns.flat_map(|column| problem.get_column(column).values);
    count_continuous_columns(problem).min(problem.row_count()) > 1
        && coefficients.any(|&value| !has_at_most_digits(value, 5))
}

pub(crate) struct Component {
    /// Ascending, with the integer columns of `rows`.
    pub columns: Vec<usize>,
    pub rows: Vec<usize>,
}

/// Returns the components in which `values` violates a row or a bound, also by mere rounding error.
fn find_violated_components(problem: &Problem, values: &[f64]) -> Vec<Component> {
    let mut is_visited = problem.is_integer.to_vec();
    let (mut is_row_visited, mut components) = (vec![false; problem.row_count()], Vec::new());
    let iterate_columns = |row: usize| problem.get_row(row).iter().map(|(column, _)| column);
    for (kind, index, _) in problem.iterate_violations_beyond(values, 0.0) {
        let first_column = match kind {
            ViolationKind::Row => iterate_columns(index).find(|&column| !is_visited[column]),
            _ => Some(index).filter(|&column| !is_visited[column]),
        };
        let Some(first_column) = first_column else { continue };
        is_visited[first_column] = true;
        let (mut pending, mut columns, mut rows) =
            (vec![first_column], vec![first_column], Vec::new());
        while let Some(column) = pending.pop() {
            for (row, _) in problem.get_column(column).iter() {
                let is_free =
                    problem.row_lower[row].is_infinite() && problem.row_upper[row].is_infinite();
                if !is_free && !std::mem::replace(&mut is_row_visited[row], true) {
                    rows.push(row);
                    columns.extend(iterate_columns(row));
                    let is_new = |&other: &usize| !std::mem::replace(&mut is_visited[other], true);
                    pending.extend(iterate_columns(row).filter(is_new));
                }
            }
        }
        rows.sort_unstable();
        columns.sort_unstable();
        columns.dedup();
        components.push(Component { columns, rows });
    }
    components
}

fn select_values(values: &[f64], indices: &[usize]) -> Vec<f64> {
    indices.iter().map(|&index| values[index]).collect()
}

impl Component {
    /// The integer columns are fixed at `values`, and have no cost.
    pub fn extract_problem(&self, problem: &Problem, values: &[f64]) -> Problem {
        let mut builder = ProblemBuilder::default();
        for &column in &self.columns {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            match problem.is_integer[column] {
                true => builder.add_column(0.0, values[column], values[column], true),
                false => builder.add_column(problem.objective[column], lower, upper, false),
            };
        }
        let map_entry =
            |(column, value)| (self.columns.partition_point(|&other| other < column), value);
        for &row in &self.rows {
            let entries = problem.get_row(row).iter().map(map_entry);
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        builder.build()
    }

    pub fn select_tolerances(&self, tolerances: &Tolerances) -> Tolerances {
        Tolerances {
            rows: select_values(&tolerances.rows, &self.rows),
            lower: select_values(&tolerances.lower, &self.columns),
            upper: select_values(&tolerances.upper, &self.columns),
            relative: tolerances.relative,
        }
    }
}

/// Returns whether `value` is an integer or has at most 11 significant digits. Modelling tools write
/// computed numbers with 12 or more, so their last digit says nothing about the intended points.
fn is_literal_number(value: f64) -> bool {
    is_integer(value) || value.is_infinite() || has_at_most_digits(value, 11)
}

pub(crate) fn has_literal_numbers(problem: &Problem) -> bool {
    iterate_numbers(problem).all(is_literal_number)
}

/// Returns the violation of `row` at `values` that its computed numbers explain.
pub(crate) fn compute_data_noise(problem: &Problem, values: &[f64], row: usize) -> f64 {
    let sides = [problem.row_lower[row], problem.row_upper[row]].map(|side| (side, 1.0));
    let terms = problem.get_row(row).iter().map(|(column, value)| (value, values[column]));
    let noisy = terms.chain(sides).filter(|term| !is_literal_number(term.0));
    (RELATIVE_NOISE * noisy.map(|term| (term.0 * term.1).abs()).sum::<f64>()).min(MAX_VIOLATION)
}

pub(crate) fn has_at_most_digits(value: f64, digit_count: i32) -> bool {
    let place_count = digit_count - 1 - value.abs().log10().floor() as i32;
    let scale = 10f64.powi(place_count.abs());
    if place_count < 0 { value % scale == 0.0 } else { (value * scale).round() / scale == value }
}

struct ComponentSolver<'a> {
    problem: Problem,
    strict_tolerances: Option<Tolerances>,
    has_strict_inequality: bool,
    /// Whether rational arithmetic comes before floating point.
    is_small: bool,
    negligible_gain: f64,
    stop: &'a AtomicBool,
}

impl ComponentSolver<'_> {
    fn complete_values(&self, values: Vec<f64>) -> Result<Vec<f64>, Refusal> {
        let needs_exact_solve = self.is_small
            && count_continuous_columns(&self.problem) <= MAX_DIRECT_EXACT_COLUMN_COUNT
            && has_literal_numbers(&self.problem);
        let correction = match needs_exact_solve.then(|| self.solve_exactly()) {
            Some(Correction::Undecided) if self.stop.load(Relaxed) => {
                return Err(Refusal::Interrupted);
            }
            None | Some(Correction::Undecided) if self.is_accurate(&values) => return Ok(values),
            None | Some(Correction::Undecided) => self.correct_values(&values),
            Some(correction) => correction,
        };
        let values = match correction {
            Correction::Solved(corrected) => {
                self.allow_data_noise(&values, &corrected).unwrap_or(corrected)
            }
            Correction::Undecided if self.stop.load(Relaxed) => return Err(Refusal::Interrupted),
            Correction::Undecided | Correction::Infeasible => values,
        };
        match self.strict_tolerances.as_ref().filter(|_| !self.is_rule_met(&values)) {
            Some(tolerances) => self.meet_rule(tolerances, values),
            None => Ok(values),
        }
    }

    /// Rows that are dependent up to the noise of computed numbers are independent if taken literally. Returns
    /// a point that violates rows only by that noise, if it recovers objective that `corrected` has lost.
    fn allow_data_noise(&self, given: &[f64], corrected: &[f64]) -> Option<Vec<f64>> {
        let problem = &self.problem;
        let [objective, corrected_objective] =
            [given, corrected].map(|values| problem.compute_objective(values));
        let get_noise = |row| compute_data_noise(problem, given, row);
        if corrected_objective <= objective + self.negligible_gain {
            return None;
        }
        let rows = Vec::from_iter((0..problem.row_count()).map(get_noise));
        if rows.iter().all(|&noise| noise == 0.0) {
            return None;
        }
        let bounds = vec![0.0; given.len()];
        let tolerances = Tolerances { rows, lower: bounds.clone(), upper: bounds, relative: 0.0 };
        let solve_exactly = || {
            tolerances
                .clone()
                .solve_above_objective(problem, objective, &|| self.stop.load(Relaxed))
        };
        let is_exact =
            self.is_small && count_continuous_columns(problem) <= MAX_DIRECT_EXACT_COLUMN_COUNT;
        let mut values = match is_exact.then(solve_exactly) {
            Some(ExactResult::Optimal(values)) => values,
            _ => match tolerances.correct_above_objective(problem, given, objective, self.stop) {
                Correction::Solved(values) => values,
                Correction::Infeasible | Correction::Undecided => return None,
            },
        };
        (problem.verify_solution(&mut values).ok()? < corrected_objective - self.negligible_gain)
            .then_some(values)
    }

    fn is_rule_met(&self, values: &[f64]) -> bool {
        self.strict_tolerances.as_ref().is_none_or(|tolerances| {
            let excess = tolerances.compute_excess(&self.problem, values);
            excess == 0.0
                || excess <= MAX_UNRESOLVED_VIOLATION
                    && !self.is_small
                    && excess * find_largest_coefficient(&self.problem) <= FEASIBILITY_TOLERANCE
        })
    }

    fn is_accurate(&self, values: &[f64]) -> bool {
        are_violations_negligible(&self.problem, values, self.negligible_gain)
            && self.is_rule_met(values)
    }

    fn solve_exactly(&self) -> Correction {
        match solve_exactly(&self.problem, &|| self.stop.load(Relaxed)) {
            ExactResult::Optimal(mut values) => match self.problem.verify_solution(&mut values) {
                Ok(_) => Correction::Solved(values),
                Err(_) => Correction::Undecided,
            },
            ExactResult::Infeasible => Correction::Infeasible,
            ExactResult::Unbounded(_) | ExactResult::Interrupted => Correction::Undecided,
        }
    }

    fn correct_values(&self, values: &[f64]) -> Correction {
        // A proof of infeasibility only saves the rational solve of a small component.
        let correction = solve_residual_problem(&self.problem, values, self.is_small, self.stop);
        let is_confirmed = match &correction {
            Correction::Solved(values) => self.is_accurate(values),
            Correction::Infeasible => true,
            Correction::Undecided => false,
        };
        match ((!is_confirmed && self.is_small).then(|| self.solve_exactly()), correction) {
            (Some(exact @ Correction::Solved(..)), _) => exact,
            // A large cost turns the primal tolerance of the correction into a gain.
            (_, Correction::Solved(values)) if !is_confirmed => {
                let objective = self.problem.compute_objective(&values);
                let nearest = remove_noise_gain(&self.problem, objective, &values, self.stop);
                Correction::Solved(nearest.map_or(values, |(_, nearest)| nearest))
            }
            (_, correction) => correction,
        }
    }

    /// The least violation can be far from `given`, and then cost much of its objective.
    fn recover_objective(
        &self,
        tolerances: &Tolerances,
        least: Vec<f64>,
        given: &[f64],
    ) -> Vec<f64> {
        let (problem, should_stop) = (&self.problem, || self.stop.load(Relaxed));
        let objective = problem.compute_objective(given);
        if problem.compute_objective(&least) > objective + self.negligible_gain
            && let ExactResult::Optimal(values) =
                (tolerances.omit_relative().restrict_to_point(problem, given))
                    .solve_above_objective(problem, objective, &should_stop)
            && self.is_rule_met(&values)
        {
            return values;
        }
        least
    }

    /// Returns a nearby point with the same objective that meets the rule. That saves a rational solve, which
    /// can take seconds on a large component.
    fn refine_to_rule(&self, tolerances: &Tolerances, given: &[f64]) -> Option<Vec<f64>> {
        let problem = &self.problem;
        let accept_values = |mut values: Vec<f64>| {
            let change =
                problem.verify_solution(&mut values).ok()? - problem.compute_objective(given);
            (change.abs() <= self.negligible_gain && self.is_rule_met(&values)).then_some(values)
        };
        // Rows that are dependent up to their noise keep a violation, which must move to a row with a tolerance.
        let move_violations = || {
            let widened = tolerances.restrict_to_point(problem, given).widen_problem(problem);
            find_nearest_point(&widened, given, 2.0, self.stop)
        };
        (remove_small_excess(problem, given, tolerances, self.stop).and_then(accept_values))
            .or_else(|| move_violations().and_then(accept_values))
    }

    /// Returns values whose violations are within `tolerances`.
    fn meet_rule(&self, tolerances: &Tolerances, values: Vec<f64>) -> Result<Vec<f64>, Refusal> {
        let (problem, should_stop) = (&self.problem, || self.stop.load(Relaxed));
        let mut completed = values.clone();
        for is_exact in [self.is_small, !self.is_small] {
            if is_exact && !self.is_small {
                let refined = self.refine_to_rule(tolerances, &completed);
                tracing::trace!(is_refined = refined.is_some(), "excess of a large component");
                if let Some(refined) = refined {
                    return Ok(refined);
                }
            }
            let correction =
                match is_exact.then(|| tolerances.solve_strictly(problem, &values, &should_stop)) {
                    None => tolerances
                        .restrict_to_point(problem, &values)
                        .correct_solution(problem, &values, self.stop),
                    Some(ExactResult::Optimal(least)) => {
                        Correction::Solved(self.recover_objective(tolerances, least, &values))
                    }
                    Some(ExactResult::Unbounded(values)) => Correction::Solved(values),
                    Some(ExactResult::Infeasible) => Correction::Infeasible,
                    Some(ExactResult::Interrupted) => Correction::Undecided,
                };
            match correction {
                Correction::Solved(values) => completed = values,
                Correction::Infeasible => return Err(Refusal::BreaksRule),
                Correction::Undecided if should_stop() => return Err(Refusal::Interrupted),
                Correction::Undecided => {}
            }
            if self.is_rule_met(&completed) {
                break;
            }
        }
        // Without a strict inequality, only a proof refuses integer values.
        if self.has_strict_inequality
            && tolerances.compute_excess(problem, &completed) > MAX_UNRESOLVED_VIOLATION
        {
            return Err(Refusal::BreaksRule);
        }
        // The completion may lie on the edge of the tolerance.
        Ok(if problem.verify_solution(&mut completed).is_ok() { completed } else { values })
    }
}
