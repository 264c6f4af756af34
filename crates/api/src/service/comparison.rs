//! Compares the results of jobs with that of a base job.

use std::collections::HashMap;

use shunter_client::{
    ApiError, ChangedVariable, ComparedJob, JobComparison, JobState, JobStatus, Verdict,
};
use shunter_ledger::{JobRecord, Ledger, LedgerError};
use shunter_model::MAX_ALLOWANCE;
use shunter_reformulate::JobModel;
use shunter_transport::run_blocking;
use shunter_tree::get_optimality_tolerance;

use super::{Service, error::convert_error, parse_job_id, solution::SOLUTION_PERMITS};

const MAX_JOB_COUNT: usize = 100;
/// In all jobs of one comparison.
const MAX_LISTED_CHANGE_COUNT: usize = 2_000_000;

/// The range that holds the optimum of one objective level, as a minimization.
#[derive(Clone, Copy, Debug)]
struct OptimumRange {
    lower: f64,
    upper: f64,
    /// -1 for a maximization.
    sign: f64,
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
        let lower =
            if is_proven { upper } else { bound.map_or(f64::NEG_INFINITY, |value| sign * value) };
        Self { lower, upper, sign }
    }

    fn is_below(self, other: Self) -> bool {
        self.upper.is_finite() && self.upper + get_optimality_tolerance(self.upper) < other.lower
    }
}

fn list_ranges(job: &JobStatus) -> Vec<OptimumRange> {
    let is_proven = matches!(job.status, JobState::Optimal | JobState::Infeasible);
    if job.levels.is_empty() {
        return vec![OptimumRange::new(
            job.objective,
            job.bound,
            is_proven,
            job.model.is_maximization,
        )];
    }
    Vec::from_iter(job.levels.iter().enumerate().map(|(index, level)| {
        // The last level may have stopped at the gap of the job.
        let is_proven = is_proven || (level.is_proven && index + 1 < job.levels.len());
        OptimumRange::new(level.objective, level.bound, is_proven, level.is_maximization)
    }))
}

/// The first level at which the optima are not proven equal decides.
fn judge_ranges(base: &[OptimumRange], other: &[OptimumRange]) -> Verdict {
    if !base.iter().map(|range| range.sign).eq(other.iter().map(|range| range.sign)) {
        return Verdict::Incomparable;
    }
    let judge_level = |(&base, &other): (&OptimumRange, &OptimumRange)| match () {
        () if other.is_below(base) => Some(Verdict::Better),
        () if base.is_below(other) => Some(Verdict::Worse),
        () => (base.lower < base.upper || other.lower < other.upper).then_some(Verdict::Unproven),
    };
    base.iter().zip(other).find_map(judge_level).unwrap_or(Verdict::Equal)
}

pub fn compare_results(base: &JobStatus, job: JobStatus) -> ComparedJob {
    let (base_ranges, ranges) = (list_ranges(base), list_ranges(&job));
    let verdict = judge_ranges(&base_ranges, &ranges);
    let (base_range, range) = (base_ranges[base_ranges.len() - 1], ranges[ranges.len() - 1]);
    let mut limits =
        [range.lower - base_range.upper, range.upper - base_range.lower].map(|limit| {
            (limit.is_finite() && verdict != Verdict::Incomparable)
                .then_some(range.sign * limit + 0.0)
        });
    if range.sign < 0.0 {
        limits.reverse();
    }
    ComparedJob {
        difference: job.objective.zip(base.objective).map(|(value, base_value)| value - base_value),
        job,
        min_difference: limits[0],
        max_difference: limits[1],
        verdict,
        changed_variable_count: None,
        changed_variables: Vec::new(),
    }
}

/// Returns the number of changed variables, and the first `limit` of them. A missing variable counts as 0.
fn list_changes(
    base: (&JobModel, &[f64]),
    other: (&JobModel, &[f64]),
    limit: usize,
) -> (usize, Vec<ChangedVariable>) {
    let [base, other] = [base, other].map(|(model, values)| {
        model.linear.column_names[..model.get_user_column_count()]
            .iter()
            .zip(values.iter().copied())
    });
    let mut base_values: HashMap<_, _> = base.clone().collect();
    let mut pairs =
        Vec::from_iter(other.map(|(name, value)| (name, base_values.remove(name), Some(value))));
    pairs.extend(
        base.filter(|(name, _)| base_values.contains_key(name))
            .map(|(name, value)| (name, Some(value), None)),
    );
    pairs.retain(|(_, base_value, value)| {
        (base_value.unwrap_or(0.0) - value.unwrap_or(0.0)).abs() > MAX_ALLOWANCE
    });
    let changes = pairs.iter().take(limit).map(|&(name, base_value, value)| ChangedVariable {
        name: name.clone(),
        base_value,
        value,
    });
    (pairs.len(), changes.collect())
}

impl Service {
    pub async fn compare_jobs(
        &self,
        base_id: &str,
        job_ids: &[&str],
        limit: usize,
    ) -> Result<JobComparison, ApiError> {
        let job_count = job_ids.len();
        if job_count > MAX_JOB_COUNT || limit.saturating_mul(job_count) > MAX_LISTED_CHANGE_COUNT {
            return Err(ApiError::bad_input(format!(
                "there are {job_count} jobs, and limit is {limit}; expected at most {MAX_JOB_COUNT} jobs, \
                 and {MAX_LISTED_CHANGE_COUNT} variables in all"
            )));
        }
        let mut records =
            self.read_records([base_id].iter().chain(job_ids).copied().collect()).await?;
        let base_record = records.remove(0);
        let _permit = SOLUTION_PERMITS.acquire().await;
        let (base, mut jobs) = (self.build_status(&base_record).await?, Vec::new());
        let (base_values, base_model) =
            (self.load_values(&base_record).await?, self.load_model(&base_record).await?);
        for record in records {
            let mut job = compare_results(&base, self.build_status(&record).await?);
            if let Some((base_values, values)) =
                base_values.clone().zip(self.load_values(&record).await?)
            {
                let (base_model, model) = (base_model.clone(), self.load_model(&record).await?);
                let (count, changes) = run_blocking(move || {
                    list_changes((&base_model, &base_values), (&model, &values), limit)
                })
                .await;
                (job.changed_variable_count, job.changed_variables) = (Some(count), changes);
            }
            jobs.push(job);
        }
        Ok(JobComparison { base, jobs })
    }

    /// Reads all jobs at one instant.
    async fn read_records(&self, job_ids: Vec<&str>) -> Result<Vec<JobRecord>, ApiError> {
        let ids: Vec<_> = job_ids.into_iter().map(parse_job_id).collect::<Result<_, _>>()?;
        let clone_records = |ledger: &Ledger| -> Result<Vec<_>, LedgerError> {
            ids.iter().map(|&id| Ok(ledger.get_job(id)?.record.clone())).collect()
        };
        loop {
            let records = self
                .coordinator
                .read(clone_records)
                .await
                .map_err(convert_error)?
                .map_err(convert_error)?;
            match records.iter().find(|record| record.is_unchecked()) {
                Some(record) => self.check_converted_job(record.id).await?,
                None => return Ok(records),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_disjoint_ranges_prove_a_difference() {
        let create_ranges = |ranges: &[(f64, f64)]| {
            Vec::from_iter(ranges.iter().map(|&(lower, upper)| OptimumRange {
                lower,
                upper,
                sign: 1.0,
            }))
        };
        let infeasible = (f64::INFINITY, f64::INFINITY);
        let cases: [(&[_], &[_], _); 9] = [
            (&[(90.0, 100.0)], &[(80.0, 89.0)], Verdict::Better),
            (&[(90.0, 100.0)], &[(80.0, 90.0)], Verdict::Unproven),
            (&[(90.0, 100.0)], &[(95.0, 143.0)], Verdict::Unproven),
            (&[(90.0, 100.0)], &[(101.0, f64::INFINITY)], Verdict::Worse),
            (&[(90.0, f64::INFINITY)], &[infeasible], Verdict::Unproven),
            (&[(7.0, 7.0)], &[(7.0 + 1e-9, 7.0 + 1e-9)], Verdict::Equal),
            (&[(0.0, 0.0), (9.0, 9.0)], &[(1.0, 1.0), (2.0, 2.0)], Verdict::Worse),
            (&[(0.0, 1.0), (9.0, 9.0)], &[(1.0, 1.0), (2.0, 2.0)], Verdict::Unproven),
            (&[(0.0, 0.0), (9.0, 9.0)], &[(9.0, 9.0)], Verdict::Incomparable),
        ];
        for (base, other, expected) in cases {
            assert_eq!(
                judge_ranges(&create_ranges(base), &create_ranges(other)),
                expected,
                "{base:?}, {other:?}"
            );
        }
    }
}
