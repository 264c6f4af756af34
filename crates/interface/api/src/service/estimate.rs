//! The estimate of a job's remaining running time.

use jiff::Timestamp;
use shunter_client::{JobState, JobStatus, ProgressPoint};

use super::status::compute_gap;

/// Before this time, the root's rapid progress says nothing about the search.
const MIN_ELAPSED_SECONDS: f64 = 10.0;

/// Returns the time until the first of the target gap, the time limit and the deadline.
pub fn estimate_completion(job: &JobStatus, progress: &[ProgressPoint]) -> Option<f64> {
    let options = &job.options;
    let estimates = [
        estimate_time_to_gap(progress, job.elapsed_seconds, options.gap).filter(|_| !options.count),
        options.time_limit.map(|limit| limit - job.elapsed_seconds),
    ];
    // While the job is paused, only the deadline approaches.
    let is_searching = job.assigned_worker_count > 0 && job.waiting_reason.is_none();
    let estimates = estimates.into_iter().flatten().filter(|_| is_searching);
    let until_deadline =
        options.deadline.map(|deadline| deadline.duration_since(Timestamp::now()).as_secs_f64());
    let seconds = estimates.chain(until_deadline).reduce(f64::min)?;
    (job.status == JobState::Running).then_some(seconds.max(0.0))
}

/// Continues the bound's gains in the last three quarters of the run as a geometric series, for at
/// most as long again as the run. Better solutions come in jumps, so they are not extrapolated.
fn estimate_time_to_gap(
    progress: &[ProgressPoint],
    elapsed_seconds: f64,
    target_gap: f64,
) -> Option<f64> {
    let objective = progress.last()?.objective;
    let quarter_seconds = elapsed_seconds / 4.0;
    let get_gap = |quarter: f64| {
        let point =
            progress.iter().rfind(|point| point.elapsed_seconds <= quarter * quarter_seconds)?;
        compute_gap(objective, point.bound)
    };
    let gaps = [get_gap(1.0)?, get_gap(2.0)?, get_gap(3.0)?, get_gap(4.0)?];
    let gains = [0, 1, 2].map(|index| gaps[index] - gaps[index + 1]);
    if elapsed_seconds < MIN_ELAPSED_SECONDS || gains.iter().any(|&gain| gain <= 0.0) {
        return None;
    }
    let ratio = (gains[1] / gains[0]).min(gains[2] / gains[1]).min(1.0);
    let (mut gain, mut remaining_gap) = (gains[2], (gaps[3] - target_gap).max(0.0));
    for quarter in 0..4 {
        gain *= ratio;
        if remaining_gap < gain {
            return Some((f64::from(quarter) + remaining_gap / gain) * quarter_seconds);
        }
        remaining_gap -= gain;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 100 s of progress toward an objective of 100.
    fn create_progress(get_bound: fn(f64) -> f64) -> Vec<ProgressPoint> {
        let create_point = |elapsed_seconds| {
            let bound = Some(get_bound(elapsed_seconds));
            ProgressPoint { elapsed_seconds, objective: Some(100.0), bound, node_count: 0 }
        };
        (1..=100).map(f64::from).map(create_point).collect()
    }

    #[test]
    fn steady_progress_is_extrapolated_until_it_stalls() {
        let progress = create_progress(|seconds| 85.0 + seconds / 10.0);
        let estimate = estimate_time_to_gap(&progress, 100.0, 0.01).unwrap();
        assert!((estimate - 40.0).abs() < 1e-9, "{estimate}");
        assert_eq!(estimate_time_to_gap(&progress, 125.0, 0.01), None);
    }

    #[test]
    fn diminishing_or_sudden_progress_gives_no_estimate() {
        let bounds: [fn(f64) -> f64; 3] = [
            |seconds| 94.0 + seconds.ln(),
            |seconds| 99.9 - 100.0 / seconds,
            |seconds| if seconds < 90.0 { 50.0 } else { 99.0 },
        ];
        for get_bound in bounds {
            assert_eq!(estimate_time_to_gap(&create_progress(get_bound), 100.0, 0.0), None);
        }
    }
}
