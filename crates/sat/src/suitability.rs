//! Decides whether a problem gets a conflict-driven search, and with which share of the threads
//! (`journal/conflict-driven-search.md`).

use shunter_model::Problem;

/// A larger problem needs mostly logical rows, since even a trial would delay its first schedule.
const MAX_TRIAL_NONZERO_COUNT: usize = 600_000;
const MIN_LOGICAL_ROW_FRACTION: f64 = 0.9;
const SAMPLED_ROW_COUNT: usize = 5000;
const MAX_SHARE: f64 = 0.5;
/// The initial share, and the work after which it has fallen to a quarter.
const TRIAL_SHARE: f64 = 0.25;
const TRIAL_WORK: f64 = 1.5e9;

pub(crate) fn is_worth_compiling(problem: &Problem) -> bool {
    let rows = (0..problem.row_count()).step_by(1 + problem.row_count() / SAMPLED_ROW_COUNT);
    let min_logical_count = (MIN_LOGICAL_ROW_FRACTION * rows.len() as f64) as usize;
    problem.nonzero_count() <= MAX_TRIAL_NONZERO_COUNT
        || (problem.row_count() >= problem.column_count()
            && rows.filter(|&row| is_logical_row(problem, row)).count() >= min_logical_count)
}

/// Returns whether `row` is a clause or an at-most-one constraint.
fn is_logical_row(problem: &Problem, row: usize) -> bool {
    let entries = problem.get_row(row);
    let is_literal = |(column, value): (usize, f64)| {
        problem.is_integer[column]
            && (problem.column_lower[column], problem.column_upper[column], value.abs())
                == (0.0, 1.0, 1.0)
    };
    let (length, negative_count) =
        (entries.len() as f64, entries.values.iter().filter(|value| **value < 0.0).count() as f64);
    let slacks =
        [problem.row_upper[row] + negative_count, length - negative_count - problem.row_lower[row]];
    entries.iter().all(is_literal)
        && slacks.iter().all(|&slack| slack <= 1.0 || slack >= length - 1.0)
}

pub(crate) struct Progress {
    /// The total of the searchers of this process.
    pub work: u64,
    pub own_bound: f64,
    pub job_bound: f64,
    /// The highest objective of interest, or infinity.
    pub threshold: f64,
}

impl Progress {
    /// A proof gains nothing before its end. It is likely while the relaxation proves no more than the cores.
    pub fn compute_share(&self) -> f64 {
        let trial_share = TRIAL_SHARE / (1.0 + self.work as f64 / TRIAL_WORK).powi(2);
        let job_bound = self.job_bound.max(self.own_bound);
        let gap = if self.threshold.is_finite() {
            self.threshold - job_bound
        } else {
            job_bound.abs() + 10.0
        };
        let gap_ratio = if job_bound == self.own_bound {
            1.0
        } else {
            gap / (gap + job_bound - self.own_bound)
        };
        match self.own_bound.is_finite() {
            true => trial_share.max(MAX_SHARE * gap_ratio.clamp(0.0, 1.0).powi(4)),
            false => trial_share,
        }
    }
}
