//! Selects the objective level that a job searches. No proof depends on it (`journal/decisions/objective-levels.md`).

use shunter_ledger::{JobStatus, Level};

/// Unless it is proven or short of time, a level runs this long, plus [`MIN_SECONDS_PER_NONZERO`].
const MIN_SECONDS: f64 = 10.0;
/// Covers the presolve, the relaxation and the first dives, before which the incumbent says little.
const MIN_SECONDS_PER_NONZERO: f64 = 6e-5;
/// A level has stalled when its time is this multiple of its time at the last progress.
const STALL_FACTOR: f64 = 2.0;
/// A suspended level continues only if a new limit leaves it this multiple of the time that it has had.
const RETURN_FACTOR: f64 = 3.0;

/// From this size on, solutions come from first-order dives, which do not converge without costs.
const MIN_GUIDED_NONZERO_COUNT: usize = 50_000;
/// A guide also lowers the costs of the later levels, so it gets this multiple of an equal share of the time.
const GUIDE_SHARE_FACTOR: f64 = 4.0;
/// At this relative gap of its guide, the level's own search gains more.
const GUIDE_GAP: f64 = 0.02;

pub struct LevelPolicy<'a> {
    pub levels: &'a [Level],
    pub current_index: usize,
    pub gap: f64,
    /// Until the time limit or the deadline.
    pub remaining_seconds: f64,
    pub nonzero_count: usize,
}

impl LevelPolicy<'_> {
    /// Returns the first level that should get more time, or else the last one.
    pub fn select_level(&self) -> usize {
        let last_index = self.levels.len() - 1;
        (0..last_index).find(|&index| self.needs_time(index)).unwrap_or(last_index)
    }

    /// Returns whether the current level should begin its guide, given that it can have one.
    pub fn is_guide_due(&self) -> bool {
        self.nonzero_count >= MIN_GUIDED_NONZERO_COUNT
            && !self.levels[self.current_index].has_had_guide
            && self.levels.get(self.current_index + 1).is_some_and(|next| next.model.is_none())
            && self.select_level() == self.current_index
    }

    /// Returns whether the guide of the current level, which has the relative gap `guide_gap`, should go on.
    pub fn needs_guide_time(&self, guide_gap: f64) -> bool {
        let level = &self.levels[self.current_index];
        level.get_objective().is_none_or(|objective| {
            objective > level.bound
                && guide_gap > GUIDE_GAP
                && self.is_within_time(
                    self.current_index,
                    1.0 / GUIDE_SHARE_FACTOR,
                    guide_gap <= self.gap,
                )
        })
    }

    fn needs_time(&self, index: usize) -> bool {
        let (level, later_levels) = (&self.levels[index], &self.levels[index + 1..]);
        let Some(objective) = level.get_objective() else { return true };
        if level.outcome.is_none() && self.needs_start_time(level) {
            return true;
        }
        let factor = match later_levels.last().and_then(|last| last.outcome) {
            // Only a proof of this level can end the job.
            Some(outcome) if self.gap == 0.0 || outcome == JobStatus::Cutoff => {
                return !level.is_proven();
            }
            // The later levels need no time unless this one improves.
            Some(_) => 0.0,
            None if index == self.current_index => 1.0,
            None => RETURN_FACTOR,
        };
        let is_within_gap = objective - level.bound <= self.gap * objective.abs();
        level.outcome.is_none() && self.is_within_time(index, factor, is_within_gap)
    }

    /// Only a repair for its own objective shows whether a start improves `level`.
    fn needs_start_time(&self, level: &Level) -> bool {
        let max_seconds = self.remaining_seconds.min(self.compute_min_seconds());
        level
            .pending_start_seconds
            .is_some_and(|seconds| level.running_seconds - seconds < max_seconds)
    }

    fn compute_min_seconds(&self) -> f64 {
        MIN_SECONDS + MIN_SECONDS_PER_NONZERO * self.nonzero_count as f64
    }

    /// The time of the level counts `factor` times against its share.
    fn is_within_time(&self, index: usize, factor: f64, is_within_gap: bool) -> bool {
        let Level { running_seconds: seconds, progress_seconds, .. } = self.levels[index];
        let later_count = self.levels.len() - index - 1;
        let has_stalled = seconds >= STALL_FACTOR * progress_seconds;
        factor * seconds * (later_count as f64) < self.remaining_seconds
            && (seconds < self.compute_min_seconds() || !(is_within_gap || has_stalled))
    }
}

#[cfg(test)]
mod tests {
    use shunter_ledger::Incumbent;

    use super::*;

    /// Returns a first level with the objective 100 and the bound 98, and a second one that has not begun.
    fn create_levels(running_seconds: f64, progress_seconds: f64) -> [Level; 2] {
        let incumbent = Some(Incumbent { objective: 100.0, ..Incumbent::default() });
        let level = Level::new(0.0);
        [Level { incumbent, bound: 98.0, running_seconds, progress_seconds, ..level }, level]
    }

    fn create_policy(levels: &[Level]) -> LevelPolicy<'_> {
        let remaining_seconds = f64::INFINITY;
        LevelPolicy { levels, current_index: 0, gap: 0.0, remaining_seconds, nonzero_count: 1000 }
    }

    #[test]
    fn level_without_a_solution_keeps_all_the_time() {
        let levels = [Level { running_seconds: 99.0, ..Level::new(0.0) }, Level::new(0.0)];
        let policy = LevelPolicy { remaining_seconds: 1.0, ..create_policy(&levels) };
        assert_eq!(policy.select_level(), 0);
    }

    #[test]
    fn unproven_level_gets_half_of_a_limit_and_returns_for_a_larger_one() {
        let levels = create_levels(30.0, 29.0);
        for (current_index, remaining_seconds, expected) in
            [(0, 31.0, 0), (0, 30.0, 1), (1, 31.0, 1), (1, 91.0, 0)]
        {
            let policy = LevelPolicy { current_index, remaining_seconds, ..create_policy(&levels) };
            assert_eq!(policy.select_level(), expected, "{current_index}, {remaining_seconds}");
        }
    }

    #[test]
    fn level_without_a_limit_ends_at_a_stall_or_within_the_gap() {
        for (seconds, progress_seconds, gap, nonzero_count, expected) in [
            (30.0, 20.0, 0.0, 1000, 0),
            (40.0, 20.0, 0.0, 1000, 1),
            (30.0, 20.0, 0.01, 1000, 0),
            (30.0, 20.0, 0.03, 1000, 1),
            (9.0, 1.0, 0.03, 1000, 0),
            (100.0, 1.0, 0.03, 2_000_000, 0),
            (140.0, 1.0, 0.0, 2_000_000, 1),
        ] {
            let levels = create_levels(seconds, progress_seconds);
            let policy = LevelPolicy { gap, nonzero_count, ..create_policy(&levels) };
            assert_eq!(policy.select_level(), expected, "{seconds}, {gap}, {nonzero_count}");
        }
    }

    #[test]
    fn guide_of_a_large_model_runs_until_its_gap_or_its_share() {
        let mut levels = create_levels(30.0, 29.0);
        assert!(!create_policy(&levels).is_guide_due());
        let policy = LevelPolicy { nonzero_count: 100_000, ..create_policy(&levels) };
        assert!(policy.is_guide_due());
        for (guide_gap, remaining_seconds, expected) in
            [(0.5, 8.0, true), (0.5, 7.0, false), (0.01, 99.0, false)]
        {
            assert_eq!(
                LevelPolicy { remaining_seconds, ..policy }.needs_guide_time(guide_gap),
                expected
            );
        }
        (levels[0].bound, levels[0].has_had_guide) = (100.0, true);
        let policy = LevelPolicy { nonzero_count: 100_000, ..create_policy(&levels) };
        assert!(!policy.is_guide_due() && !policy.needs_guide_time(0.5));
    }

    #[test]
    fn stalled_level_gets_a_bounded_time_for_a_new_start() {
        for (seconds, remaining_seconds, expected) in
            [(40.0, 5.0, 0), (45.0, 5.0, 1), (45.0, 99.0, 0), (51.0, 99.0, 1)]
        {
            let mut levels = create_levels(seconds, 1.0);
            levels[0].pending_start_seconds = Some(40.0);
            let policy = LevelPolicy { remaining_seconds, ..create_policy(&levels) };
            assert_eq!(policy.select_level(), expected, "{seconds}, {remaining_seconds}");
        }
    }

    #[test]
    fn job_without_a_gap_returns_to_prove_a_stalled_level() {
        let mut levels = create_levels(40.0, 1.0);
        levels[1].outcome = Some(JobStatus::Optimal);
        for (gap, expected) in [(0.0, 0), (0.01, 1)] {
            let policy = LevelPolicy { gap, current_index: 1, ..create_policy(&levels) };
            assert_eq!(policy.select_level(), expected);
        }
        levels[0].outcome = Some(JobStatus::Optimal);
        assert_eq!(create_policy(&levels).select_level(), 1);
    }
}
