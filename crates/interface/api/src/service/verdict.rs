//! What the statuses of two jobs prove about their optima. Bounds and objectives count as they are reported.

use shunter_client::{ComparedJob, JobState, JobStatus, Verdict};

/// The range that holds the optimum of one objective level, as a minimization.
#[derive(Clone, Copy, Debug)]
struct OptimumRange {
    lower: f64,
    upper: f64,
    /// -1 for a maximization.
    sign: f64,
    /// No further search narrows the range. It may still span the optimality tolerance.
    is_proven: bool,
}

impl OptimumRange {
    fn new(
        objective: Option<f64>,
        bound: Option<f64>,
        is_proven: bool,
        is_maximization: bool,
    ) -> Self {
        let sign = if is_maximization { -1.0 } else { 1.0 };
        let upper = objective.map_or(f64::INFINITY, |value| sign * value);
        let lower = bound.map_or(f64::NEG_INFINITY, |value| sign * value);
        Self { lower, upper, sign, is_proven: is_proven || lower == upper }
    }

    fn set_optimum(&mut self, optimum: f64) {
        (self.lower, self.upper, self.is_proven) = (optimum, optimum, true);
    }
}

fn list_ranges(job: &JobStatus) -> Vec<OptimumRange> {
    let is_optimal = job.status == JobState::Optimal;
    let mut ranges = Vec::from_iter(job.levels.iter().enumerate().map(|(index, level)| {
        // The last level may have stopped at the gap of the job.
        let is_proven = if index + 1 < job.levels.len() { level.is_proven } else { is_optimal };
        OptimumRange::new(level.objective, level.bound, is_proven, level.is_maximization)
    }));
    if ranges.is_empty() {
        let is_maximization = job.model.is_maximization;
        ranges.push(OptimumRange::new(job.objective, job.bound, is_optimal, is_maximization));
    }
    let has_empty_count = job.status == JobState::Counted && job.solution_count == Some(0);
    match (job.status, job.options.cutoff.filter(|_| has_empty_count)) {
        (_, Some(cutoff)) => ranges[0].lower = ranges[0].sign * cutoff,
        (status, None) if has_empty_count || status == JobState::Infeasible => {
            ranges.iter_mut().for_each(|range| range.set_optimum(f64::INFINITY));
        }
        (JobState::Unbounded, None) => {
            let index = job.levels.iter().position(|level| level.is_current).unwrap_or(0);
            ranges[index..].iter_mut().for_each(|range| range.set_optimum(f64::NEG_INFINITY));
        }
        _ => {}
    }
    ranges
}

/// The first level at which the optima are not proven equal decides.
fn judge_ranges(base: &[OptimumRange], other: &[OptimumRange]) -> Verdict {
    if !base.iter().map(|range| range.sign).eq(other.iter().map(|range| range.sign)) {
        return Verdict::Incomparable;
    }
    let judge_level = |(base, other): (&OptimumRange, &OptimumRange)| match () {
        () if other.upper < base.lower => Some(Verdict::Better),
        () if base.upper < other.lower => Some(Verdict::Worse),
        () => (!base.is_proven || !other.is_proven).then_some(Verdict::Unproven),
    };
    base.iter().zip(other).find_map(judge_level).unwrap_or(Verdict::Equal)
}

/// The search of the last level depends on the values of the others, so it bounds its optimum only if those are proven.
fn find_last_range(ranges: &[OptimumRange]) -> Option<OptimumRange> {
    let (last, earlier) = ranges.split_last()?;
    earlier.iter().all(|range| range.is_proven).then_some(*last)
}

pub fn compare_results(base: &JobStatus, job: JobStatus) -> ComparedJob {
    let (base_ranges, ranges) = (list_ranges(base), list_ranges(&job));
    let verdict = judge_ranges(&base_ranges, &ranges);
    let last_ranges = find_last_range(&base_ranges).zip(find_last_range(&ranges));
    let mut limits = [None; 2];
    if let Some((base, other)) = last_ranges.filter(|_| verdict != Verdict::Incomparable) {
        limits = [other.lower - base.upper, other.upper - base.lower]
            .map(|limit| limit.is_finite().then_some(other.sign * limit + 0.0));
        if other.sign < 0.0 {
            limits.reverse();
        }
    }
    // The solution of an unbounded job is arbitrary.
    let get_objective =
        |job: &JobStatus| job.objective.filter(|_| job.status != JobState::Unbounded);
    ComparedJob {
        difference: get_objective(&job).zip(get_objective(base)).map(|(value, base)| value - base),
        job,
        min_difference: limits[0],
        max_difference: limits[1],
        verdict,
        changed_variable_count: None,
        changed_variables: Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_disjoint_ranges_prove_a_difference() {
        let create_open = |lower, upper| OptimumRange::new(Some(upper), Some(lower), false, false);
        let create_proven = |lower, upper| OptimumRange::new(Some(upper), Some(lower), true, false);
        let create_exact = |optimum| create_open(optimum, optimum);
        let (base, infeasible) = (create_open(90.0, 100.0), create_exact(f64::INFINITY));
        let [zero, one, two, nine] = [0.0, 1.0, 2.0, 9.0].map(create_exact);
        let cases: [(&[_], &[_], _); 12] = [
            (&[base], &[create_open(80.0, 89.0)], Verdict::Better),
            (&[base], &[create_open(80.0, 90.0)], Verdict::Unproven),
            (&[base], &[create_open(95.0, 143.0)], Verdict::Unproven),
            (&[base], &[create_open(101.0, f64::INFINITY)], Verdict::Worse),
            (&[create_open(90.0, f64::INFINITY)], &[infeasible], Verdict::Unproven),
            (&[infeasible], &[infeasible], Verdict::Equal),
            (&[create_exact(7.0)], &[create_proven(7.0 - 1e-6, 7.0 + 1e-9)], Verdict::Equal),
            (&[create_exact(3e12)], &[create_exact(3e12 + 1.0)], Verdict::Worse),
            (&[create_exact(f64::NEG_INFINITY)], &[base], Verdict::Worse),
            (&[zero, nine], &[one, two], Verdict::Worse),
            (&[create_open(0.0, 1.0), nine], &[one, two], Verdict::Unproven),
            (&[zero, nine], &[nine], Verdict::Incomparable),
        ];
        for (base, other, expected) in cases {
            assert_eq!(judge_ranges(base, other), expected, "{base:?}, {other:?}");
        }
    }
}
