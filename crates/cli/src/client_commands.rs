//! The commands that call the HTTP API of a cluster.

use std::{path::Path, time::Duration};

use clap::ValueEnum;
use serde_json::json;
use shunter_client::{
    ApiError, Client, ErrorCode, JobOptions, JobStatus, JobUpdate, Upload, generate_request_id,
};
use shunter_transport::ClusterConfig;
use tokio_util::sync::CancellationToken;

use crate::{
    CommandResult,
    arguments::{ClusterCommand, JobArguments, ResultArguments, SolveArguments, UpdateArguments},
    file_commands::{check_result_paths, read_upload, write_file},
    output::{Output, describe_cluster, print_notice, print_warnings, quote_path},
    tables::{describe_comparison, describe_events, describe_job_list, describe_usage},
    watch::JobWatcher,
};

/// After a stop signal, a write has this long to return its result.
pub const WRITE_STOP_TIMEOUT: Duration = Duration::from_secs(2);

pub fn create_client(cluster_file: &Path) -> Result<Client, ApiError> {
    Client::new(&ClusterConfig::load(cluster_file)?)
}

pub async fn run_command(command: ClusterCommand, output: Output) -> CommandResult {
    match command {
        ClusterCommand::Submit { job, cluster } => {
            let (job, _) = submit_job(&create_client(&cluster.path)?, &job).await?;
            output.print_result(&job, &job.job_id).map_err(|error| name_new_job(error, &job))
        }
        ClusterCommand::Status { job: Some(job_id), cluster } => {
            output.print_job(&create_client(&cluster.path)?.get_job(&job_id).await?)
        }
        ClusterCommand::Status { job: None, cluster } => {
            let status = create_client(&cluster.path)?.get_cluster().await?;
            output.print_result(&status, &describe_cluster(&status))
        }
        ClusterCommand::Wait { target, result } => {
            check_result_paths(&result, &[])?;
            let client = create_client(&target.cluster.path)?;
            let (job, stop) = ((&*target.job, None), crate::watch_stop_signals()?);
            wait_for_job(&client, &target.cluster.path, job, &result, stop, output).await
        }
        ClusterCommand::Cancel(target) => {
            let client = create_client(&target.cluster.path)?;
            let cancel = async |id: &str| client.cancel_job(&target.job, Some(id)).await;
            output.print_job(&send_write(&target.request_id, cancel).await?.0)
        }
        ClusterCommand::Jobs { page, page_size, cluster } => {
            let client = create_client(&cluster.path)?;
            let list = match [page, page_size].map(|number| number.map(usize::from)) {
                [None, None] => client.list_jobs().await?,
                [page, page_size] => client.list_job_page(page, page_size).await?,
            };
            output.print_result(&list, &describe_job_list(&list))
        }
        ClusterCommand::Events(target) => {
            let events = create_client(&target.cluster.path)?.get_events(&target.job).await?;
            output.print_result(&events, &describe_events(&events))
        }
        ClusterCommand::Compare { base, jobs, limit, cluster } => {
            let comparison =
                create_client(&cluster.path)?.compare_jobs(&base, &jobs, limit).await?;
            output.print_result(&comparison, &describe_comparison(&comparison))
        }
        ClusterCommand::Usage { user, since, limit, cluster } => {
            let query = shunter_client::UsageQuery { user, since, limit };
            let usage = create_client(&cluster.path)?.get_usage(&query).await?;
            output.print_result(&usage, &describe_usage(&usage))
        }
        ClusterCommand::Import { file, request_id, cluster } => {
            crate::job_files::run_import(&file, &request_id, &cluster.path, output).await
        }
        ClusterCommand::Token(command) => crate::tokens::run_command(command, output).await,
        ClusterCommand::Solution { target, solution: path } => {
            let solution = create_client(&target.cluster.path)?.get_solution(&target.job).await?;
            write_file(&path, solution.text.as_bytes())?;
            output.print_job(&solution.job)
        }
        ClusterCommand::Update(arguments) => {
            let (target, update) = (&arguments.target, build_update(&arguments)?);
            let client = create_client(&target.cluster.path)?;
            let write = async |id: &str| client.update_job(&target.job, &update, Some(id)).await;
            let (job, _) = send_write(&target.request_id, write).await?;
            print_warnings(&job.warnings);
            output.print_job(&job)
        }
        ClusterCommand::Resume(arguments) => {
            let (target, update) = (&arguments.target, build_update(&arguments)?);
            let client = create_client(&target.cluster.path)?;
            let write = async |id: &str| client.resume_job(&target.job, &update, Some(id)).await;
            let (job, _) = send_write(&target.request_id, write).await?;
            print_warnings(&job.warnings);
            // The successor of a retired job has another id.
            output.print_job(&job).map_err(|error| match job.job_id == target.job {
                true => error,
                false => name_new_job(error, &job),
            })
        }
        ClusterCommand::Delete(target) => {
            let client = create_client(&target.cluster.path)?;
            let delete = async |id: &str| client.delete_job(&target.job, Some(id)).await;
            send_write(&target.request_id, delete).await?;
            let result = json!({ "job_id": target.job, "deleted": true });
            output.print_result(&result, &format!("Deleted job {}.", target.job))
        }
    }
}

pub async fn solve_on_cluster(
    cluster_file: &Path,
    solve: SolveArguments,
    output: Output,
) -> CommandResult {
    let client = create_client(cluster_file)?;
    let (job, stop) = submit_job(&client, &solve.job).await?;
    output.print_progress(&format!("Submitted job {} to {}", job.job_id, cluster_file.display()));
    wait_for_job(&client, cluster_file, (&job.job_id, Some(&job)), &solve.result, stop, output)
        .await
        .map_err(|error| name_new_job(error, &job))
}

/// For an error that follows the creation of `job`, whose id the user would otherwise not get.
fn name_new_job(mut error: ApiError, job: &JobStatus) -> ApiError {
    error.message += &format!("; the model was submitted as job {}", job.job_id);
    error
}

/// Calls `write` with `request_id`, or with a random one. A stop signal makes its outcome unknown, unless the
/// reply follows soon. Also returns the token that the signals cancel.
pub async fn send_write<T>(
    request_id: &Option<String>,
    write: impl AsyncFnOnce(&str) -> Result<T, ApiError>,
) -> Result<(T, CancellationToken), ApiError> {
    let request_id = request_id.clone().unwrap_or_else(generate_request_id);
    let message = "interrupted before the reply, so the request may still commit";
    let error = ApiError::new(ErrorCode::OutcomeUnknown, message).with_request_id(&request_id);
    let stop = crate::watch_stop_signals()?;
    let stop_timeout = async {
        stop.cancelled().await;
        // A second signal ends the process at once.
        print_notice(&format!("Waiting for the reply to the request with the id {request_id}"));
        tokio::time::sleep(WRITE_STOP_TIMEOUT).await;
    };
    tokio::select! {
        result = write(&request_id) => Ok((result?, stop.clone())),
        () = stop_timeout => Err(error),
    }
}

async fn submit_job(
    client: &Client,
    arguments: &JobArguments,
) -> Result<(JobStatus, CancellationToken), ApiError> {
    let model = read_upload(&arguments.model.model)?;
    let [start, fix, decomposition] = read_optional_files(arguments)?;
    let options = build_options(arguments);
    let submit = async |_: &str| {
        client
            .submit_job(&model, &options, start.as_ref(), fix.as_ref(), decomposition.as_ref())
            .await
    };
    let (job, stop) = send_write(&options.request_id, submit).await?;
    print_warnings(&job.warnings);
    Ok((job, stop))
}

/// `submitted_job` is the reply to the submit, which can have warnings that no later status has.
async fn wait_for_job(
    client: &Client,
    cluster_file: &Path,
    (job_id, submitted_job): (&str, Option<&JobStatus>),
    result: &ResultArguments,
    stop: CancellationToken,
    output: Output,
) -> CommandResult {
    let mut watcher = JobWatcher::new(job_id, result, output);
    let final_status = stop.run_until_cancelled(watcher.wait_for_end(client)).await.transpose()?;
    let last_status = watcher.last_status.take();
    drop(watcher);
    if final_status.is_none() {
        let cluster_file = quote_path(cluster_file);
        print_notice(&format!(
            "Detached. The job continues; follow it with: shunter wait {job_id} --cluster {cluster_file}"
        ));
    }
    // The status of a job that has ended would claim result files that are not written.
    let mut job = (final_status.or(last_status))
        .or_else(|| submitted_job.filter(|job| !job.status.is_finished()).cloned())
        .ok_or_else(|| {
            ApiError::failed(format!("interrupted before the first status of job {job_id}"))
        })?;
    for warning in submitted_job.iter().flat_map(|job| &job.warnings) {
        if !job.warnings.contains(warning) {
            job.warnings.push(warning.clone());
        }
    }
    output.print_outcome(&job, result.require_solution)
}

/// Returns the start, the fixings and the decomposition.
pub fn read_optional_files(job: &JobArguments) -> Result<[Option<Upload>; 3], ApiError> {
    let [start, fix, decomposition] = [&job.limits.start, &job.fix, &job.decomposition]
        .map(|path| path.as_deref().map(read_upload).transpose());
    Ok([start?, fix?, decomposition?])
}

pub fn build_options(job: &JobArguments) -> JobOptions {
    let format = job.model.format.and_then(|format| format.to_possible_value());
    JobOptions {
        request_id: Some(job.request_id.clone().unwrap_or_else(generate_request_id)),
        name: job.name.clone(),
        format: format.map(|format| format.get_name().to_owned()),
        gap: job.limits.gap.unwrap_or(0.0),
        time_limit: job.limits.time_limit,
        deadline: job.limits.deadline,
        start_job: job.start_job.clone(),
        replace: job.replace,
        pool_size: job.pool_size,
        min_distance: job.min_distance,
        after: job.after.clone(),
        stall_time: job.limits.stall_time,
        priority: job.limits.priority.unwrap_or(0),
        max_threads: job.limits.max_threads,
        cutoff: job.cutoff,
        count: job.count,
        audit: job.audit,
        seed: job.seed,
        settings: job.settings.iter().cloned().map(|(name, value)| (name, value.into())).collect(),
        relax_rows: job.relax_rows.clone(),
        change_penalty: job.change_penalty,
        feasibility_tolerance: job.tolerance.feasibility_tolerance,
    }
}

fn build_update(arguments: &UpdateArguments) -> Result<JobUpdate, ApiError> {
    let limits = &arguments.limits;
    let start = limits.start.as_deref().map(read_upload).transpose()?;
    let update = JobUpdate {
        gap: limits.gap,
        time_limit: limits.time_limit,
        deadline: limits.deadline,
        remove_time_limit: arguments.no_time_limit,
        remove_deadline: arguments.no_deadline,
        priority: limits.priority,
        max_threads: limits.max_threads,
        remove_max_threads: arguments.no_max_threads,
        stall_time: limits.stall_time,
        remove_stall_time: arguments.no_stall_time,
        ..JobUpdate::default()
    };
    Ok(update.with_start_file(start.as_ref().map(|start| &*start.content)))
}
