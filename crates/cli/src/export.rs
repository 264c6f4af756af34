//! The commands that read a job from a cluster, or from the directory of a local solve.

use std::path::Path;

use futures::TryStreamExt;
use serde_json::json;
use shunter_api::Service;
use shunter_client::{ApiError, Client, JobPool};

use crate::{
    CommandResult,
    arguments::{ExportCommand, ExportTarget},
    client_commands::create_client,
    embedded::open_solve,
    explanations::{describe_conflict, describe_duals, describe_pool},
    file_commands::{check_output_path, write_file},
    output::Output,
    tables::describe_log,
};

/// Denotes the latest run of a local solve.
const LOCAL_SOLVE_JOB_ID: &str = "1";

pub enum Source {
    Cluster(Client),
    Directory(Box<Service>),
}

/// Calls a method that the client and the service share, with the job id of `$target`.
macro_rules! read_job {
    ($target:expr, $method:ident($($argument:expr),*)) => {
        match open_source($target).await? {
            (Source::Cluster(client), job_id) => client.$method(&job_id, $($argument),*).await?,
            (Source::Directory(service), job_id) => service.$method(&job_id, $($argument),*).await?,
        }
    };
}

pub async fn run_command(command: ExportCommand, output: Output) -> CommandResult {
    match command {
        ExportCommand::Log(target) => {
            let log = read_job!(target, get_log());
            output.print_result(&log, &describe_log(&log))
        }
        ExportCommand::Duals { target, relaxation, time_limit } => {
            let duals = read_job!(target, get_duals(relaxation, time_limit));
            output.print_result(&duals, &describe_duals(&duals))
        }
        ExportCommand::Conflict(target) => {
            let conflict = read_job!(target, get_conflict());
            output.print_result(&conflict, &describe_conflict(&conflict))
        }
        ExportCommand::Pool { target, output: directory } => {
            let pool = read_job!(target, get_pool());
            directory.iter().try_for_each(|directory| write_pool(&pool, directory))?;
            output.print_result(&pool, &describe_pool(&pool))
        }
        ExportCommand::Report { target, output: path } => {
            let path = path.unwrap_or_else(|| format!("job-{}.html", target.job).into());
            write_export(Export::Report, target, &path, output).await
        }
        ExportCommand::Export(arguments) => crate::job_files::run_export(arguments, output).await,
        ExportCommand::Audit { target, output: path } => {
            write_export(Export::Audit, target, &path, output).await
        }
    }
}

/// Also returns the job id.
pub async fn open_source(
    ExportTarget { mut job, cluster, data_dir }: ExportTarget,
) -> Result<(Source, String), ApiError> {
    let Some(directory) = data_dir else {
        return Ok((
            Source::Cluster(create_client(&cluster.expect("clap requires one of the two"))?),
            job,
        ));
    };
    let service = open_solve(&directory).await?;
    // A local solve that restarts its search continues as a new job.
    if job == LOCAL_SOLVE_JOB_ID
        && let Some(latest) = service.list_jobs().await?.jobs.pop()
    {
        job = latest.job_id;
    }
    Ok((Source::Directory(Box::new(service)), job))
}

enum Export {
    Report,
    Audit,
}

async fn write_export(
    export: Export,
    target: ExportTarget,
    path: &Path,
    output: Output,
) -> CommandResult {
    check_output_path(path)?;
    let (source, job_id) = open_source(target).await?;
    let content: Vec<u8> = match (export, source) {
        (Export::Report, Source::Cluster(client)) => client.get_report(&job_id).await?.into(),
        (Export::Report, Source::Directory(service)) => {
            shunter_api::render_report(&service, &job_id).await?.into()
        }
        (Export::Audit, Source::Cluster(client)) => client.get_audit(&job_id).await?.into(),
        (Export::Audit, Source::Directory(service)) => {
            service.export_audit(&job_id).await?.try_concat().await?
        }
    };
    write_file(path, &content)?;
    let result = json!({ "job_id": job_id, "output": path.to_string_lossy() });
    output.print_result(&result, &format!("Wrote {}", path.display()))
}

fn write_pool(pool: &JobPool, directory: &Path) -> Result<(), ApiError> {
    let name = directory.display();
    if directory.join("1.sol").exists() {
        return Err(ApiError::bad_input(format!(
            "{name} already has 1.sol; give another --output"
        )));
    }
    std::fs::create_dir_all(directory)
        .map_err(|error| ApiError::bad_input(format!("cannot create {name}: {error}")))?;
    let mut solutions = pool.solutions.iter().zip(1..);
    solutions.try_for_each(|(solution, rank)| {
        write_file(&directory.join(format!("{rank}.sol")), solution.text.as_bytes())
    })
}
