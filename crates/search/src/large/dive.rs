//! Rounds a first-order solution in batches, with propagation and a warm-started solve after each.
//!
//! Unused columns stay free until the end, so that the relaxation can make up for each rounding.

use std::time::{Duration, Instant};

use rand::Rng;
use shunter_first_order::{RunOptions, RunStatus};
use shunter_model::Problem;

use super::{remainder::Remainder, solve_for_best};
use crate::{
    domain::{BoundChange, Domain},
    pool::ThreadContext,
    sub_mip::SubMip,
};

/// A first-order value this close to an integer counts as integral.
const INTEGRALITY_TOLERANCE: f64 = 0.03;
/// A smaller fraction is often noise, and rounding it up adds the cost of a whole column. Above one
/// half, both columns of an even split would be rounded down.
const ROUND_UP_FRACTION: f64 = 0.42;
const NARROW_RANGE: f64 = 8.0;
const COMPLETION_WORK_PER_NONZERO: f64 = 8.0;
const ROUND_LIMIT: usize = 300;

/// How much a dive spends.
#[derive(Clone, Copy)]
pub(super) struct DiveEffort {
    /// The share of the fractional columns that one batch rounds.
    pub batch_share: f64,
    /// The iterations before the first batch.
    pub first_iteration_count: f64,
    /// The iterations after each batch while the problem has its full size.
    pub iteration_count: f64,
}

/// An iterate of the first-order solver.
pub(super) struct DiveStart<'a> {
    /// The model, with or without cuts.
    pub relaxation: &'a Problem,
    pub values: Vec<f64>,
    pub duals: Vec<f64>,
    /// These columns stay at or above their values, where propagation allows that.
    pub kept_columns: Vec<usize>,
}

struct Dive<'a> {
    /// With cuts.
    problem: &'a Problem,
    domain: Domain,
    values: Vec<f64>,
    duals: Vec<f64>,
    remainder: Option<Remainder>,
    peak_fractional_count: usize,
    effort: DiveEffort,
    thread_count: usize,
}

/// Returns a point that is nearly integral and nearly feasible, or `None` on a stop request or
/// once `is_obsolete` holds.
pub(super) fn run_dive(
    context: &mut ThreadContext,
    model: &Problem,
    start: DiveStart,
    effort: DiveEffort,
    thread_count: usize,
    is_obsolete: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    let mut dive = Dive {
        problem: start.relaxation,
        domain: Domain::new(start.relaxation),
        values: start.values,
        duals: start.duals,
        remainder: None,
        peak_fractional_count: 0,
        effort,
        thread_count,
    };
    dive.domain.propagate().ok()?;
    for column in start.kept_columns {
        dive.try_change(BoundChange::lower(column, dive.values[column]));
    }
    dive.solve_relaxation(context, effort.first_iteration_count);
    for _ in 0..ROUND_LIMIT {
        if is_obsolete() {
            return None;
        }
        dive.fix_settled_columns();
        if dive.round_batch(context) == 0 || !dive.solve_relaxation(context, effort.iteration_count)
        {
            break;
        }
    }
    let rounded = dive.round_remaining_columns();
    let completed = complete_point(context, model, &rounded);
    (!context.should_stop()).then(|| completed.unwrap_or(rounded))
}

/// Fixes the narrow integer columns at `values`, and solves for the others.
fn complete_point(
    context: &mut ThreadContext,
    model: &Problem,
    values: &[f64],
) -> Option<Vec<f64>> {
    let (mut lower, mut upper) = (model.column_lower.to_vec(), model.column_upper.to_vec());
    for column in (0..values.len()).filter(|&column| is_narrow(model, column)) {
        (lower[column], upper[column]) = (values[column].round(), values[column].round());
    }
    let work_limit = COMPLETION_WORK_PER_NONZERO * model.nonzero_count() as f64;
    let deadline = Some(Instant::now() + Duration::from_micros(5 * work_limit as u64));
    let sub_mip = SubMip {
        threshold: f64::MAX,
        deadline,
        ..SubMip::new(context, model, (&lower, &upper), work_limit)
    };
    solve_for_best(context, &sub_mip)
}

/// A wide integer column usually follows from the others, and noise would raise it without end.
pub(super) fn is_narrow(problem: &Problem, column: usize) -> bool {
    problem.is_integer[column]
        && problem.column_upper[column] - problem.column_lower[column] <= NARROW_RANGE
}

impl Dive<'_> {
    fn try_change(&mut self, change: BoundChange) -> bool {
        let trail_length = self.domain.get_trail_length();
        self.domain
            .apply_change(change)
            .inspect_err(|_| self.domain.backtrack(trail_length))
            .is_ok()
    }

    fn list_open_columns(&self) -> Vec<usize> {
        let is_open =
            |&column: &usize| self.problem.is_integer[column] && !self.domain.is_fixed(column);
        (0..self.problem.column_count()).filter(is_open).collect()
    }

    /// Fixes the columns at their upper bound.
    fn fix_settled_columns(&mut self) {
        for column in self.list_open_columns() {
            let upper = self.domain.get_upper()[column];
            if self.values[column] > upper - INTEGRALITY_TOLERANCE {
                self.try_change(BoundChange::lower(column, upper));
            }
        }
    }

    /// Rounds the columns closest to their next integer, at most one in each short row. Returns
    /// the number of fractional columns.
    fn round_batch(&mut self, context: &mut ThreadContext) -> usize {
        let problem = self.problem;
        let mut candidates = Vec::new();
        for column in self.list_open_columns() {
            let value = self.values[column];
            let fraction = value - value.floor();
            let is_inside =
                (self.domain.get_lower()[column]..self.domain.get_upper()[column]).contains(&value);
            if is_narrow(problem, column)
                && is_inside
                && (fraction - fraction.round()).abs() > INTEGRALITY_TOLERANCE
            {
                candidates.push((fraction + 0.01 * context.random.random::<f64>(), column));
            }
        }
        candidates.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
        let max_row_length = 10 * problem.nonzero_count() / problem.row_count().max(1);
        let mut is_row_touched = vec![false; problem.row_count()];
        // The tail of the dive would otherwise take most of its rounds.
        self.peak_fractional_count = self.peak_fractional_count.max(candidates.len());
        let paced_count = candidates.len().max(self.peak_fractional_count / 20);
        let batch_size = (self.effort.batch_share * paced_count as f64) as usize + 2;
        for &(_, column) in candidates.iter().take(batch_size) {
            let rows = problem.get_column(column).iter().map(|(row, _)| row);
            let short_rows = rows.filter(|&row| problem.get_row(row).len() <= max_row_length);
            let mut is_outranked = false;
            short_rows
                .for_each(|row| is_outranked |= std::mem::replace(&mut is_row_touched[row], true));
            if is_outranked {
                continue;
            }
            let up = BoundChange::lower(column, self.values[column].ceil());
            let is_small = self.values[column] - self.values[column].floor() < ROUND_UP_FRACTION;
            let change = if is_small { up.negate() } else { up };
            if !self.try_change(change) {
                self.try_change(change.negate());
            }
        }
        tracing::trace!(
            fractional_count = candidates.len(),
            objective = problem.compute_objective(&self.values),
            "dive"
        );
        candidates.len()
    }

    /// Solves what the domain has left of the problem. Returns whether the dive can go on.
    fn solve_relaxation(&mut self, context: &mut ThreadContext, iteration_count: f64) -> bool {
        let primal_weight =
            self.remainder.as_ref().map(|remainder| remainder.solver.get_primal_weight());
        self.remainder.take_if(|remainder| !remainder.update_bounds(self.problem, &self.domain));
        let remainder = self.remainder.get_or_insert_with(|| {
            let mut remainder =
                Remainder::new(self.problem, &self.domain, &self.values, &self.duals);
            primal_weight.inspect(|&weight| remainder.solver.set_primal_weight(weight));
            remainder
        });
        let nonzero_count = remainder.solver.get_problem().nonzero_count() as f64;
        let shrink_factor = self.problem.nonzero_count() as f64 / (nonzero_count + 1.0);
        let options = RunOptions {
            thread_count: self.thread_count,
            iteration_limit: (iteration_count * shrink_factor.sqrt().min(4.0)) as u64,
            tolerance: 1e-6,
            should_stop: Some(&|| context.should_stop()),
        };
        let status = remainder.solver.run(&options, |_| {});
        context.add_work(0.002 * iteration_count * nonzero_count);
        let can_continue = !matches!(status, RunStatus::Infeasible | RunStatus::Interrupted);
        if can_continue {
            remainder.scatter_iterate(&mut self.values, &mut self.duals);
        }
        can_continue
    }

    /// Fixes each integer column at its nearest feasible value, the most certain ones first.
    fn round_remaining_columns(mut self) -> Vec<f64> {
        let mut columns = self.list_open_columns();
        let get_doubt = |column: usize| {
            let value = self.values[column];
            (value - value.round()).abs()
                + f64::from(u8::from(value.round() <= self.domain.get_lower()[column]))
        };
        columns.sort_by(|&first, &second| get_doubt(first).total_cmp(&get_doubt(second)));
        for column in columns {
            let value = self.values[column]
                .round()
                .max(self.domain.get_lower()[column])
                .min(self.domain.get_upper()[column]);
            self.domain.try_fix_column(column, value);
        }
        let (lower, upper) = self.domain.get_integer_bounds();
        (0..self.values.len())
            .map(|column| self.values[column].max(lower[column]).min(upper[column]))
            .collect()
    }
}
