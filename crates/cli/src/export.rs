//! `shunter log`, `report` and `audit`, from a cluster or from the directory of a local solve.

use std::path::Path;

use futures::TryStreamExt;
use serde_json::json;
use shunter_api::Service;
use shunter_client::ApiError;

use crate::{
    CommandResult,
    arguments::{ExportCommand, ExportTarget},
    client_commands::create_client,
    embedded::open_solve,
    file_commands::{check_output_path, write_file},
    output::Output,
    tables::describe_log,
};

/// Denotes the latest run of a local solve.
const LOCAL_SOLVE_JOB_ID: &str = "1";

#[derive(Clone, Copy)]
enum Export {
    Report,
    Audit,
}

pub async fn run_command(command: ExportCommand, output: Output) -> CommandResult {
    let (export, target, path) = match command {
        ExportCommand::Log(target) => return print_log(target, output).await,
        ExportCommand::Report { target, output: path } => {
            let path = path.unwrap_or_else(|| format!("job-{}.html", target.job).into());
            (Export::Report, target, path)
        }
        ExportCommand::Audit { target, output: path } => (Export::Audit, target, path),
    };
    check_output_path(&path)?;
    let ExportTarget { mut job, cluster, data_dir } = target;
    let content = match data_dir {
        Some(directory) => {
            let service = open_local_job(&directory, &mut job).await?;
            create_export(export, &service, &job).await?
        }
        None => {
            download_export(export, &cluster.expect("clap requires one of the two"), &job).await?
        }
    };
    write_file(&path, &content)?;
    let result = json!({ "job_id": job, "output": path.to_string_lossy() });
    output.print_result(&result, &format!("Wrote {}", path.display()))
}

async fn print_log(mut target: ExportTarget, output: Output) -> CommandResult {
    let log = match target.data_dir {
        Some(directory) => {
            open_local_job(&directory, &mut target.job).await?.get_log(&target.job).await?
        }
        None => {
            create_client(&target.cluster.expect("clap requires one of the two"))?
                .get_log(&target.job)
                .await?
        }
    };
    output.print_result(&log, &describe_log(&log))
}

/// A local solve that restarts its search continues as a new job, so this updates `job_id`.
async fn open_local_job(directory: &Path, job_id: &mut String) -> Result<Service, ApiError> {
    let service = open_solve(directory).await?;
    if job_id == LOCAL_SOLVE_JOB_ID
        && let Some(latest) = service.list_jobs().await?.jobs.pop()
    {
        *job_id = latest.job_id;
    }
    Ok(service)
}

async fn download_export(
    export: Export,
    cluster_file: &Path,
    job_id: &str,
) -> Result<Vec<u8>, ApiError> {
    let client = create_client(cluster_file)?;
    match export {
        Export::Report => client.get_report(job_id).await.map(Into::into),
        Export::Audit => client.get_audit(job_id).await.map(Into::into),
    }
}

async fn create_export(
    export: Export,
    service: &Service,
    job_id: &str,
) -> Result<Vec<u8>, ApiError> {
    match export {
        Export::Report => shunter_api::render_report(service, job_id).await.map(Into::into),
        Export::Audit => service.export_audit(job_id).await?.try_concat().await,
    }
}
