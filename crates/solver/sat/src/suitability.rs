//! Decides whether a problem gets a conflict-driven search, and with which share of the threads
//! (`journal/decisions/conflict-driven-search.md`).

use shunter_model::Problem;
use shunter_presolve::Presolved;

use crate::literal::MAX_BOUND;

/// A larger problem needs mostly logical rows, since even a trial would delay its first schedule.
const MAX_TRIAL_NONZERO_COUNT: usize = 600_000;
const MIN_LOGICAL_ROW_FRACTION: f64 = 0.9;
const SAMPLED_ROW_COUNT: usize = 5000;
/// The share while the cores give the bound of the job, and while no relaxation competes with them either.
const LEADING_SHARES: [f64; 2] = [0.5, 0.75];
/// The initial share, and the work without progress after which it has fallen to a quarter.
const TRIAL_SHARE: f64 = 0.25;
const TRIAL_WORK: f64 = 1.5e9;
/// A logical problem is often refuted without any rise of the bound before, so its trial is this many times as long.
const LOGICAL_TRIAL_FACTOR: f64 = 4.0;
/// A leading share falls to a quarter in this work without progress, and by this factor at most. Most searches that finish do so early.
const STAGNATION_WORK: f64 = 6e9;
const MAX_DECAY: f64 = 8.0;
/// As [`TRIAL_SHARE`] and [`TRIAL_WORK`], for the local searches.
const LOCAL_SHARE: f64 = 0.1;
const LOCAL_WORK: f64 = 1e9;
const PRICING_SHARE: f64 = 0.15;
/// The share of a priced formula that leads only by its relaxation, until it has gained this fraction of the gap.
const STALLED_SHARE: f64 = 0.1;
const MIN_PRICED_GAIN: f64 = 0.1;
/// No trial with a much higher mean literal block distance than the first has finished. The second is for a preferred search.
const MAX_PROMISING_LBDS: [f64; 2] = [60.0, 200.0];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Suitability {
    /// The search has to earn its threads.
    Trial,
    /// As `Trial`, but the rows are logical, so that it keeps them without progress.
    LogicalTrial,
    /// The rows are logical, and too many for a fast relaxation.
    Preferred,
}

/// Returns whether `presolved` gets a search that covers all its points.
pub fn is_search_complete(presolved: &Presolved) -> bool {
    let Problem { column_lower, column_upper, .. } = &presolved.problem;
    column_lower
        .iter()
        .zip(column_upper.iter())
        .all(|(lower, upper)| upper - lower <= MAX_BOUND.into())
        && is_integral(presolved)
        && classify_problem(presolved).is_some()
}

fn is_integral(Presolved { problem, is_implied_integer, .. }: &Presolved) -> bool {
    (0..problem.column_count())
        .all(|column| problem.is_integer[column] || is_implied_integer.get(column) == Some(&true))
}

pub(crate) fn classify_problem(presolved: &Presolved) -> Option<Suitability> {
    let problem = &presolved.problem;
    let rows = (0..problem.row_count()).step_by(1 + problem.row_count() / SAMPLED_ROW_COUNT);
    let min_logical_count = (MIN_LOGICAL_ROW_FRACTION * rows.len() as f64) as usize;
    let is_logical = problem.row_count() >= problem.column_count()
        && rows.filter(|&row| is_logical_row(problem, row)).count() >= min_logical_count;
    match problem.nonzero_count() <= MAX_TRIAL_NONZERO_COUNT {
        true if is_logical => Some(Suitability::LogicalTrial),
        true => is_integral(presolved).then_some(Suitability::Trial),
        false => is_logical.then_some(Suitability::Preferred),
    }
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

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub suitability: Suitability,
    /// The work of the searchers of this formula in this process since their last progress.
    pub stagnant_work: u64,
    /// That of the first searcher.
    pub mean_lbd: f64,
    /// The bound that a priced formula has without a search.
    pub start_bound: Option<f64>,
    pub own_bound: f64,
    pub job_bound: f64,
    pub relaxation_bound: Option<f64>,
    /// The bound that would end the job, or infinity.
    pub threshold: f64,
}

/// Returns the share of the local searches, whose last solution was `stagnant_work` ago.
pub(crate) fn compute_local_share(stagnant_work: u64) -> f64 {
    LOCAL_SHARE / (1.0 + stagnant_work as f64 / LOCAL_WORK).powi(2)
}

/// Returns the share of the relaxation after `work`. Cuts are of no use to a priced search with a high `mean_lbd`.
pub(crate) fn compute_pricing_share(work: u64, mean_lbd: f64) -> f64 {
    PRICING_SHARE / (1.0 + work as f64 / TRIAL_WORK).powi(2)
        * (MAX_PROMISING_LBDS[0] / mean_lbd).min(1.0).powi(2)
}

impl Progress {
    /// A proof gains nothing before its end. It is likely while the relaxation proves no more than the cores.
    pub fn compute_share(&self) -> f64 {
        let is_logical = self.suitability == Suitability::LogicalTrial;
        let trial_work = TRIAL_WORK * if is_logical { LOGICAL_TRIAL_FACTOR } else { 1.0 };
        let trial_share = TRIAL_SHARE / (1.0 + self.stagnant_work as f64 / trial_work).powi(2);
        let is_preferred = self.suitability == Suitability::Preferred;
        if !self.own_bound.is_finite() {
            return if is_preferred { 3.0 * trial_share } else { trial_share };
        }
        let job_bound = self.job_bound.max(self.own_bound);
        let gap = (self.threshold - job_bound).clamp(1e-9, job_bound.abs() + 10.0);
        let gap_ratio = gap / (gap + job_bound - self.own_bound);
        let is_far_ahead =
            self.relaxation_bound.is_some_and(|bound| self.own_bound > bound + 0.2 * gap + 1.0);
        let leading_share = LEADING_SHARES[usize::from(is_preferred || is_far_ahead)];
        let is_stalled =
            self.start_bound.is_some_and(|bound| self.own_bound < bound + MIN_PRICED_GAIN * gap);
        let leading_share = if is_stalled { STALLED_SHARE } else { leading_share };
        let decay = match self.suitability {
            Suitability::Trial => {
                (1.0 + self.stagnant_work as f64 / STAGNATION_WORK).powi(2).min(MAX_DECAY)
            }
            _ => 1.0,
        };
        let max_lbd = MAX_PROMISING_LBDS[usize::from(is_preferred)];
        trial_share.max(leading_share * gap_ratio.powi(4) / decay)
            * (max_lbd / self.mean_lbd).min(1.0).powi(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_after_the_trial_needs_a_leading_bound_and_local_conflicts() {
        let leading = Progress {
            suitability: Suitability::Trial,
            stagnant_work: 0,
            mean_lbd: 30.0,
            start_bound: None,
            own_bound: 90.0,
            job_bound: 90.0,
            relaxation_bound: Some(89.5),
            threshold: 100.0,
        };
        assert_eq!(leading.compute_share(), 0.5);
        assert_eq!(Progress { relaxation_bound: Some(0.0), ..leading }.compute_share(), 0.75);
        let stagnant = Progress { stagnant_work: 20_000_000_000, ..leading };
        for own_bound in [50.0, f64::NEG_INFINITY] {
            assert!(Progress { own_bound, ..stagnant }.compute_share() < 0.01);
            assert_eq!(Progress { own_bound, ..leading }.compute_share(), TRIAL_SHARE);
        }
        let stalled = Progress { start_bound: Some(89.5), ..stagnant };
        assert_eq!(stalled.compute_share(), STALLED_SHARE / MAX_DECAY);
        assert_eq!(stagnant.compute_share(), 0.0625);
        assert_eq!(
            Progress { suitability: Suitability::LogicalTrial, ..stagnant }.compute_share(),
            0.5
        );
        assert!(Progress { mean_lbd: 600.0, ..leading }.compute_share() < 0.01);
    }
}
