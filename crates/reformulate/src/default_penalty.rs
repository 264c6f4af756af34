//! Raises the default penalty until a violation costs more than its removal.
//!
//! If violations are multiples of `step`, and their removal adds at most `width` to the cost, a penalty
//! above `width / step` makes every optimum a plan of least violation. A linear program needs only a
//! penalty above a dual value (`journal/k9_default_penalty_avoidable_violation.md`).

use std::{cell::OnceCell, time::Instant};

use shunter_model::{Problem, apply_allowances};
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::{
    MAX_PENALTY, Options,
    cost_range::compute_cost_range,
    draft::Draft,
    penalty_trials::{PenaltyTrials, extract_connected_problem},
    relaxation::DEFAULT_PENALTY_FACTOR,
};

/// The smallest step that is assumed for a row of integer columns: the feasibility tolerance.
const MIN_INTEGER_STEP: f64 = 1e-6;
/// The same for another row, whose violation has no step. It is relative to coefficients below 1.
const MIN_CONTINUOUS_STEP: f64 = 1e-3;
/// The simplex iterations of all solves, times the nonzeros.
const LP_WORK_LIMIT: usize = 1_000_000_000;
/// The estimated cycles of all solves. Unlike `LP_WORK_LIMIT`, they include the fill of the factors.
const LP_CYCLE_LIMIT: u64 = 20_000_000_000;
/// A model with more nonzeros, or whose LP takes more cycles, is not solved for its penalty. The work limit
/// of such a solve does not end its root.
const MAX_TRIAL_NONZERO_COUNT: usize = 50_000;
const TRIAL_LP_CYCLE_LIMIT: u64 = 1_000_000_000;
/// All trials together get a tenth of the job's time limit, within this range of estimated microseconds.
const MIN_TRIAL_WORK: f64 = 5e4;
const MAX_TRIAL_WORK: f64 = 1e7;
/// With a time limit, the trials also end after this fraction of it in wall-clock time, in case their work
/// is underestimated. The timeout is at least `MIN_TRIAL_TIMEOUT_SECONDS`.
const TRIAL_TIMEOUT_FRACTION: f64 = 0.4;
const MIN_TRIAL_TIMEOUT_SECONDS: f64 = 0.2;
/// Converts the time limit to work. A clock would make the penalty depend on the machine.
const CYCLES_PER_SECOND: f64 = 3e9;
/// A higher estimate can stall the search, so the trials start here at the latest.
const MAX_FIRST_TRIAL_PENALTY: f64 = 1e10;

/// The slack column of an element of `relaxed_sides`.
pub(crate) struct SlackColumn {
    pub column: usize,
    pub has_default_penalty: bool,
}

struct DefaultPenalty {
    penalty: f64,
    /// Whether the slack columns are disabled, which makes their rows hard.
    enforces_rows: bool,
}

impl Draft {
    /// `slacks` is parallel to `relaxed_sides`.
    pub fn raise_default_penalty(
        &mut self,
        slacks: &[SlackColumn],
        options: &Options,
        should_stop: &dyn Fn() -> bool,
    ) {
        let indices = Vec::from_iter((0..slacks.len()).filter(|&i| slacks[i].has_default_penalty));
        let Some(&first) = indices.first() else { return };
        let earlier_choice = options.earlier_model.as_ref().and_then(|model| {
            let penalty = model.mapping.as_ref()?.relaxed_sides.get(first)?.penalty;
            let upper = &model.linear.problem.column_upper;
            let is_fixed = |&index: &usize| upper.get(slacks[index].column) == Some(&0.0);
            Some(DefaultPenalty { penalty, enforces_rows: indices.iter().all(is_fixed) })
        });
        let DefaultPenalty { penalty, enforces_rows } = earlier_choice
            .unwrap_or_else(|| self.choose_default_penalty(slacks, &indices, options, should_stop));
        for &index in &indices {
            self.mapping.relaxed_sides[index].penalty = penalty;
            self.columns.objective[slacks[index].column] = penalty;
        }
        if enforces_rows {
            self.disable_columns(&Vec::from_iter(
                indices.iter().map(|&index| slacks[index].column),
            ));
        }
    }

    /// Fixes the sorted auxiliary `columns` at 0. Their entries would double the tolerance of their rows,
    /// and their costs would affect the completion of an inexact solution, so both are removed.
    fn disable_columns(&mut self, columns: &[usize]) {
        for &column in columns {
            (self.columns.objective[column], self.columns.column_upper[column]) = (0.0, 0.0);
        }
        for row in self.rows.values_mut() {
            row.entries.retain(|(column, _)| columns.binary_search(column).is_err());
        }
    }

    /// `indices` are those of the `slacks` that have the default penalty, of which there is at least one.
    fn choose_default_penalty(
        &self,
        slacks: &[SlackColumn],
        indices: &[usize],
        options: &Options,
        should_stop: &dyn Fn() -> bool,
    ) -> DefaultPenalty {
        let base_penalty = self.mapping.relaxed_sides[indices[0]].penalty;
        let problem = self.build_problem();
        let mut is_slack = vec![false; problem.column_count()];
        slacks.iter().for_each(|slack| is_slack[slack.column] = true);
        let range = compute_cost_range(&problem, &is_slack);
        let (mut step, mut is_discrete) = (1.0f64, true);
        for side in indices.iter().map(|&index| &self.mapping.relaxed_sides[index]) {
            let row = self.model.problem.get_row(side.row);
            let is_integer_row = row.iter().all(|(column, _)| problem.is_integer[column]);
            let scale = row.values.iter().fold(0.0f64, |scale, value| scale.max(value.abs()));
            let min_step = match is_integer_row {
                true => MIN_INTEGER_STEP,
                false => MIN_INTEGER_STEP.max(MIN_CONTINUOUS_STEP * scale.min(1.0)),
            };
            let values = row.values.iter().chain([&side.limit]);
            step = values.fold(step, |step, &value| step.min(find_decimal_step(value, min_step)));
            is_discrete &= is_integer_row;
        }
        let range_penalty = range.width / step;
        let columns = Vec::from_iter(indices.iter().map(|&index| slacks[index].column));
        // A stated penalty above the default ranks its rows first, so it must not raise the default.
        let get_lp_cost = |column: usize| match problem.objective[column] {
            cost if is_slack[column] && cost >= base_penalty => 0.0,
            cost => cost,
        };
        let limit_seconds = options.time_limit.map_or(f64::INFINITY, |limit| limit.as_secs_f64());
        let solve_whole_lp = || {
            let objective = (0..problem.column_count()).map(get_lp_cost).collect();
            let lp = Problem { objective, ..problem.clone() };
            let cycle_limit = (limit_seconds * CYCLES_PER_SECOND) as u64;
            let cycle_limit = cycle_limit.clamp(TRIAL_LP_CYCLE_LIMIT, LP_CYCLE_LIMIT);
            find_lp_penalty(&lp, &columns, base_penalty, cycle_limit, should_stop)
        };
        let lp_penalty = (!is_discrete || !range.is_complete).then(solve_whole_lp).flatten();
        let threshold = match lp_penalty {
            Some(penalty) if !problem.is_integer.contains(&true) => penalty,
            Some(penalty) => range_penalty.max(0.1 * DEFAULT_PENALTY_FACTOR * penalty),
            None => range_penalty,
        };
        let mut penalty = base_penalty;
        // The factor 2 keeps a step of violation well above the optimality tolerance.
        while penalty < 2.0 * threshold && penalty < MAX_PENALTY {
            penalty *= 10.0;
        }
        let Some(solve_mip) = options.solve_mip else {
            return DefaultPenalty { penalty, enforces_rows: false };
        };
        let mut remaining_work = (1e5 * limit_seconds).clamp(MIN_TRIAL_WORK, MAX_TRIAL_WORK);
        let timeout_seconds =
            (TRIAL_TIMEOUT_FRACTION * limit_seconds).max(MIN_TRIAL_TIMEOUT_SECONDS);
        let trial_start = OnceCell::<Instant>::new();
        let should_stop = &|| {
            should_stop()
                || trial_start
                    .get()
                    .is_some_and(|start| start.elapsed().as_secs_f64() > timeout_seconds)
        };
        if problem.is_integer.contains(&true)
            && slacks
                .iter()
                .all(|slack| slack.has_default_penalty || problem.objective[slack.column] < penalty)
            && (!is_discrete || !range.is_complete || penalty > MAX_FIRST_TRIAL_PENALTY)
            && let (connected_columns, problem) = extract_connected_problem(&problem, &columns)
            && problem.nonzero_count() <= MAX_TRIAL_NONZERO_COUNT
        {
            let find_index = |column| connected_columns.partition_point(|other| other < column);
            let columns = &Vec::from_iter(columns.iter().map(find_index));
            let objective = connected_columns.iter().copied().map(get_lp_cost).collect();
            let lp = Problem { objective, ..problem.clone() };
            if let Some(lp_penalty) =
                find_lp_penalty(&lp, columns, base_penalty, TRIAL_LP_CYCLE_LIMIT, should_stop)
            {
                // Below the penalty of the LP, a trial can be unbounded.
                let first_penalty = penalty.min(MAX_FIRST_TRIAL_PENALTY.max(10.0 * lp_penalty));
                trial_start.get_or_init(Instant::now);
                let mut trials = PenaltyTrials {
                    problem: &problem,
                    columns,
                    solve_mip,
                    remaining_work,
                    should_stop,
                };
                penalty = trials.find_penalty(first_penalty, penalty).max(base_penalty);
                remaining_work = trials.remaining_work;
            }
        }
        if problem.nonzero_count() > MAX_TRIAL_NONZERO_COUNT || !has_long_number(&problem) {
            return DefaultPenalty { penalty, enforces_rows: false };
        }
        trial_start.get_or_init(Instant::now);
        let (problem, columns) = (&problem, &columns);
        let mut trials = PenaltyTrials { problem, columns, solve_mip, remaining_work, should_stop };
        let mut draft = self.clone();
        draft.disable_columns(columns);
        let enforced = draft.build_problem().round_integer_rows();
        let enforces_rows = is_lp_within_trial_limit(&enforced, should_stop)
            && trials.does_relaxation_raise_cost(&enforced, penalty);
        DefaultPenalty { penalty, enforces_rows }
    }
}

/// Returns whether the intended solutions of `problem` may need the feasibility tolerance.
fn has_long_number(problem: &Problem) -> bool {
    apply_allowances(problem, &Default::default(), &Default::default()).0 != *problem
}

fn is_lp_within_trial_limit(problem: &Problem, should_stop: &dyn Fn() -> bool) -> bool {
    let limits = Limits { should_stop: Some(should_stop), ..Limits::default() };
    let status = Simplex::new(problem).solve_until_cycle(TRIAL_LP_CYCLE_LIMIT, &limits);
    !matches!(status, LpStatus::IterationLimit | LpStatus::Interrupted)
}

/// Returns the largest power of ten from 1 down to about `min_step` of which `value` is a multiple.
fn find_decimal_step(value: f64, min_step: f64) -> f64 {
    let mut factor = 1.0;
    let is_integral = |x: f64| (x - x.round()).abs() <= 4.0 * f64::EPSILON * x.abs();
    while !is_integral(value * factor) && factor * min_step < 0.5 {
        factor *= 10.0;
    }
    1.0 / factor
}

/// Returns a power of ten at which the optimum of the LP relaxation has its least violation, or `None`
/// if the LP has no optimum, exceeds a work limit or is stopped.
fn find_lp_penalty(
    problem: &Problem,
    columns: &[usize],
    base_penalty: f64,
    cycle_limit: u64,
    should_stop: &dyn Fn() -> bool,
) -> Option<f64> {
    let iteration_limit = (LP_WORK_LIMIT / problem.nonzero_count()) as u64;
    if iteration_limit < problem.row_count() as u64 {
        return None;
    }
    let columns = columns.iter().copied();
    let mut simplex = Simplex::new(problem);
    let mut solve_for_violation = |costs: &mut [f64], penalty: f64| {
        columns.clone().for_each(|column| costs[column] = penalty);
        simplex.set_objective(costs, 0.0);
        let iteration_limit = iteration_limit.saturating_sub(simplex.get_iteration_count());
        let limits =
            Limits { iteration_limit, should_stop: Some(should_stop), ..Limits::default() };
        let status = simplex.solve_until_cycle(cycle_limit, &limits);
        let values = simplex.get_column_values();
        (status == LpStatus::Optimal).then(|| columns.clone().map(|j| values[j]).sum::<f64>())
    };
    let least_violation = solve_for_violation(&mut vec![0.0; problem.column_count()], 1.0)?;
    let mut costs = problem.objective.to_vec();
    let penalties = std::iter::successors(Some(base_penalty / DEFAULT_PENALTY_FACTOR), |penalty| {
        Some(10.0 * penalty).filter(|&next| next <= MAX_PENALTY)
    });
    let violation_limit = least_violation + 1e-9 * least_violation.max(1.0);
    penalties.into_iter().find(|&penalty| {
        solve_for_violation(&mut costs, penalty).is_some_and(|amount| amount <= violation_limit)
    })
}
