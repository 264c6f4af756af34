//! The commands that call the HTTP API of a cluster.

use std::path::Path;

use clap::ValueEnum;
use serde_json::json;
use shunter_client::{
    ApiError, Client, JobOptions, JobStatus, JobUpdate, Upload, generate_request_id,
};
use shunter_transport::ClusterConfig;

use crate::{
    CommandResult,
    arguments::{ClusterCommand, JobArguments, ResultArguments, SolveArguments, UpdateArguments},
    file_commands::{check_result_paths, read_upload, write_file},
    output::{Output, describe_cluster, print_notice, print_warnings, quote_path},
    tables::{describe_comparison, describe_events, describe_job_list},
    watch::JobWatcher,
};

pub fn create_client(cluster_file: &Path) -> Result<Client, ApiError> {
    Client::new(&ClusterConfig::load(cluster_file)?)
}

pub async fn run_command(command: ClusterCommand, output: Output) -> CommandResult {
    match command {
        ClusterCommand::Submit { job, cluster } => {
            let job = submit_job(&create_client(&cluster.path)?, &job).await?;
            output.print_result(&job, &job.job_id)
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
            wait_for_job(&client, &target.cluster.path, &target.job, &result, output).await
        }
        ClusterCommand::Cancel(target) => {
            let client = create_client(&target.cluster.path)?;
            output.print_job(&client.cancel_job(&target.job, target.request_id.as_deref()).await?)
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
        ClusterCommand::Token(command) => crate::tokens::run_command(command, output).await,
        ClusterCommand::Solution { target, solution: path } => {
            let solution = create_client(&target.cluster.path)?.get_solution(&target.job).await?;
            write_file(&path, solution.text.as_bytes())?;
            output.print_job(&solution.job)
        }
        ClusterCommand::Update(arguments) => {
            let (target, update) = (&arguments.target, build_update(&arguments)?);
            let client = create_client(&target.cluster.path)?;
            let job = client.update_job(&target.job, &update, target.request_id.as_deref()).await?;
            print_warnings(&job.warnings);
            output.print_job(&job)
        }
        ClusterCommand::Resume(arguments) => {
            let (target, update) = (&arguments.target, build_update(&arguments)?);
            let client = create_client(&target.cluster.path)?;
            let job = client.resume_job(&target.job, &update, target.request_id.as_deref()).await?;
            print_warnings(&job.warnings);
            output.print_job(&job)
        }
        ClusterCommand::Delete(target) => {
            let client = create_client(&target.cluster.path)?;
            client.delete_job(&target.job, target.request_id.as_deref()).await?;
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
    let job = submit_job(&client, &solve.job).await?;
    output.print_progress(&format!("Submitted job {} to {}", job.job_id, cluster_file.display()));
    wait_for_job(&client, cluster_file, &job.job_id, &solve.result, output).await
}

async fn submit_job(client: &Client, arguments: &JobArguments) -> Result<JobStatus, ApiError> {
    let model = read_upload(&arguments.model.model)?;
    let [start, fix, decomposition] = read_optional_files(arguments)?;
    let job = client
        .submit_job(
            &model,
            &build_options(arguments),
            start.as_ref(),
            fix.as_ref(),
            decomposition.as_ref(),
        )
        .await?;
    print_warnings(&job.warnings);
    Ok(job)
}

async fn wait_for_job(
    client: &Client,
    cluster_file: &Path,
    job_id: &str,
    result: &ResultArguments,
    output: Output,
) -> CommandResult {
    let stop = crate::watch_stop_signals()?;
    let mut watcher = JobWatcher::new(job_id, result, output);
    if let Some(job) = stop.run_until_cancelled(watcher.wait_for_end(client)).await {
        return output.print_outcome(&job?, result.require_solution);
    }
    let last_status = watcher.last_status.take();
    drop(watcher);
    let cluster_file = quote_path(cluster_file);
    print_notice(&format!(
        "Detached. The job continues; follow it with: shunter wait {job_id} --cluster {cluster_file}"
    ));
    let job = last_status.ok_or_else(|| ApiError::failed("interrupted before the first status"))?;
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
