//! Writes jobs to files, once or periodically, and creates a job from such a file.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    time::Duration,
};

use clap::Args;
use futures::TryStreamExt;
use serde_json::json;
use shunter_client::{ApiError, Client, JobState, JobStatus};

use crate::{
    CommandResult,
    arguments::{CLUSTER_VARIABLE, ExportTarget},
    client_commands::{create_client, send_write},
    export::{Source, open_source},
    file_commands::{check_output_path, read_upload, write_file},
    output::{Output, print_notice},
};

#[derive(Args)]
pub struct ExportArguments {
    /// The job id
    #[arg(required_unless_present = "directory", requires = "output")]
    job: Option<String>,
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Export all active jobs to this directory instead
    #[arg(long, value_name = "DIR", conflicts_with_all = ["job", "output", "data_dir"])]
    directory: Option<PathBuf>,
    /// Repeat that until Ctrl-C, with this many seconds in between
    #[arg(long, value_name = "SECONDS", requires = "directory", conflicts_with = "job")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    every: Option<u64>,
    /// The cluster.toml of the cluster
    #[arg(long, value_name = "FILE", env = CLUSTER_VARIABLE, required_unless_present = "data_dir")]
    cluster: Option<PathBuf>,
    /// Read the job from the data directory of a local solve instead
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub async fn run_export(arguments: ExportArguments, output: Output) -> CommandResult {
    let ExportArguments { job, output: path, directory, every, cluster, data_dir } = arguments;
    let Some((job, path)) = job.zip(path) else {
        let (directory, cluster) = directory.zip(cluster).expect("clap requires them");
        return export_periodically(&create_client(&cluster)?, &directory, every, output).await;
    };
    check_output_path(&path)?;
    let (source, job_id) = open_source(ExportTarget { job, cluster, data_dir }).await?;
    let content = match source {
        Source::Cluster(client) => client.export_job(&job_id).await?,
        Source::Directory(service) => {
            service.export_job(&job_id).await?.try_collect::<Vec<_>>().await?.concat().into()
        }
    };
    write_file(&path, &content)?;
    let result = json!({ "job_id": job_id, "output": path.to_string_lossy() });
    output.print_result(&result, &format!("Wrote {}", path.display()))
}

/// With an interval, a failure keeps the earlier files, and the next pass tries again.
async fn export_periodically(
    client: &Client,
    directory: &Path,
    interval_seconds: Option<u64>,
    output: Output,
) -> CommandResult {
    std::fs::create_dir_all(directory).map_err(|error| {
        ApiError::bad_input(format!("cannot create {}: {error}", directory.display()))
    })?;
    let mut revisions = HashMap::new();
    let Some(seconds) = interval_seconds else {
        let names = export_changed_jobs(client, directory, &mut revisions).await?;
        return output.print_result(&json!({ "files": names }), &names.join("\n"));
    };
    loop {
        // A client refuses a job id that a restore has given to another job.
        match export_changed_jobs(&client.forget_jobs(), directory, &mut revisions).await {
            Ok(names) => {
                names.iter().for_each(|name| output.print_progress(&format!("Wrote {name}")))
            }
            Err(error) => print_notice(&format!("warning: the export has failed: {error}")),
        }
        tokio::time::sleep(Duration::from_secs(seconds)).await;
    }
}

/// Writes the active jobs, and the last state of those that have a file. `revisions` has the state of each
/// file that this process wrote. Returns the names of the new files, or the first error after all jobs.
async fn export_changed_jobs(
    client: &Client,
    directory: &Path,
    revisions: &mut HashMap<String, String>,
) -> Result<Vec<String>, ApiError> {
    let (mut names, mut first_error) = (Vec::new(), None);
    for job in client.list_jobs().await?.jobs {
        let name = format_file_name(&job);
        let path = directory.join(&name);
        let is_outdated = || path.exists() && revisions.get(&name) != Some(&job.revision);
        if matches!(job.status, JobState::Queued | JobState::Running) || is_outdated() {
            match client.export_job(&job.job_id).await.and_then(|file| write_file(&path, &file)) {
                Ok(()) => {
                    revisions.insert(name.clone(), job.revision);
                    names.push(name);
                }
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
    }
    first_error.map_or(Ok(names), Err)
}

/// A new cluster uses the ids again, and must not overwrite the files of the lost one.
fn format_file_name(job: &JobStatus) -> String {
    format!("job-{}-{}.shunter", job.job_id, job.submitted_at.strftime("%Y%m%dT%H%M%S%.3fZ"))
}

pub async fn run_import(
    path: &Path,
    request_id: &Option<String>,
    cluster: &Path,
    output: Output,
) -> CommandResult {
    let (client, file) = (create_client(cluster)?, read_upload(path)?.content);
    let import = async |id: &str| client.import_job(file.clone(), id).await;
    let (job, _) = send_write(request_id, import).await?;
    output.print_result(&job, &job.job_id)
}
