//! Repeats the proof with which an earlier version ended the job of a data directory.
//!
//! The second search runs in a temporary directory, so the stored job changes only if it is refuted.
//! A valid stored solution is never replaced by a worse one, or by none.

use std::{path::Path, sync::Arc};

use shunter_api::{Service, Submission};
use shunter_client::{ApiError, JobState, JobStatus, JobUpdate, format_objective};
use shunter_transport::MemoryNetwork;
use tokio_util::sync::CancellationToken;

use super::{DataDirectory, run_job, run_until_replica_fails, start_coordinator, submit_or_resume};
use crate::{
    arguments::{ResultArguments, SolveArguments},
    output::{Output, print_notice},
};

/// Returns `stored`, or the unfinished job that corrects it.
pub async fn check_inherited_proof(
    (service, directory): (&Service, &Path),
    stored: JobStatus,
    mut submission: Submission,
    arguments: &SolveArguments,
    stop: CancellationToken,
    output: Output,
) -> Result<JobStatus, ApiError> {
    let job_id = &stored.job_id;
    // A start that the job already lists is committed only by the restart, which it can refute.
    if stored.status == JobState::Failed && stored.is_resumable {
        return submit_or_resume(service, submission, directory, output).await;
    }
    if service.has_missing_bounds(job_id).await? {
        print_notice(
            "warning: the job of an earlier version lacks the bounds that --fix replaced; solving again",
        );
        return service.replace_job(job_id, submission).await;
    }
    if !service.has_inherited_proof(job_id).await? {
        return Ok(stored);
    }
    if service.has_invalid_solution(job_id).await? {
        print_notice("warning: the solution of an earlier version is invalid; solving again");
        return service.replace_job(job_id, submission).await;
    }
    output.print_progress(&format!(
        "An earlier version ended this job as {}. Repeating its proof; Ctrl-C skips that.",
        stored.status
    ));
    let start = fetch_start(service, &stored).await?;
    let mut repetition = submission.clone();
    (repetition.options.gap, repetition.options.audit) = (stored.gap.unwrap_or(0.0), false);
    repetition.options.relax_rows = service.list_stated_relaxations(job_id).await?;
    let (result, start) =
        solve_in_temporary_directory(repetition, start, arguments, stop.clone(), output).await?;
    if !service.is_proof_refuted(job_id, &result).await? {
        if result.is_resumable && result.status != JobState::GapLimit
            || result.status == JobState::Failed
        {
            print_notice(&format!(
                "warning: the result of an earlier version is unconfirmed; its check ended as {}",
                result.status
            ));
        }
        return Ok(stored);
    }
    if let Some(limit) = &mut submission.options.time_limit {
        *limit = (*limit - result.elapsed_seconds).max(0.0);
    }
    let convert = |objective| submission.model.model.sense.convert_objective(objective);
    let is_stored_solution_better = stored.solution_count.is_none()
        && stored.objective.map(convert).is_some_and(|objective| {
            result.objective.map(convert).is_none_or(|other| objective < other)
        });
    if is_stored_solution_better {
        {
            let outcome = match result.objective {
                Some(_) => format!("the objective {}", format_objective(result.objective)),
                None => "no solution".to_owned(),
            };
            print_notice(&format!(
                "warning: keeping the solution of an earlier version, which depends on the feasibility \
                 tolerance; a new search ended as {} with {outcome}",
                result.status
            ));
            return Ok(stored);
        }
    }
    print_notice("warning: the result of an earlier version is wrong; correcting the stored job");
    match service.restart_job(job_id, start).await?.is_resumable {
        true => submit_or_resume(service, submission, directory, output).await,
        false => service.replace_job(job_id, submission).await,
    }
}

/// Returns the final status, and its solution as a start.
async fn solve_in_temporary_directory(
    submission: Submission,
    start: JobUpdate,
    arguments: &SolveArguments,
    stop: CancellationToken,
    output: Output,
) -> Result<(JobStatus, JobUpdate), ApiError> {
    let (directory, network) = (DataDirectory::create(None)?, Arc::new(MemoryNetwork::default()));
    let (coordinator, service) =
        start_coordinator(&directory.path, directory.open_disk()?, network.clone()).await?;
    let solve = async {
        let job_id = service.submit_job(submission, None).await?.job_id;
        service.restart_job(&job_id, start).await?;
        let result =
            ResultArguments { absolute_gap: arguments.result.absolute_gap, ..Default::default() };
        let job =
            run_job(&service, &job_id, network, arguments.threads, &result, stop, output).await?;
        fetch_start(&service, &job).await.map(|start| (job, start))
    };
    let result = run_until_replica_fails(&coordinator, solve).await;
    coordinator.shutdown().await;
    result
}

async fn fetch_start(service: &Service, job: &JobStatus) -> Result<JobUpdate, ApiError> {
    if job.objective.is_none() {
        return Ok(JobUpdate::default());
    }
    let solution = service.get_solution(&job.job_id).await?;
    Ok(JobUpdate::default().with_start_file(Some(solution.text.as_bytes())))
}
