//! `shunter solve` on this machine: one replica and one worker in this process.
//!
//! They are the same code as in a cluster, joined by an in-memory network, so no port is open.

use std::{
    fs::Permissions,
    num::NonZeroUsize,
    os::{fd::AsFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use shunter_api::{Service, Submission};
use shunter_client::{ApiError, ErrorCode, JobOptions, JobState, JobStatus};
use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_replication::{
    Disk, FileDisk, OverlayDisk, ReplicaOptions, has_earlier_format, list_replica_files,
};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role, run_blocking};
use shunter_worker::{SolverBackend, run_worker};
use tokio::{io::Interest, net::unix::pipe};
use tokio_util::sync::CancellationToken;

use crate::{
    CommandResult,
    arguments::{ResultArguments, SolveArguments},
    client_commands::{build_options, read_optional_files},
    file_commands::parse_model_file,
    node::{create_worker_config, open_data_directory},
    output::{Output, print_notice, print_warnings, quote_path},
    watch::JobWatcher,
};

/// A real cluster has a random id, so its data directories are refused here.
const CLUSTER_ID: ClusterId = ClusterId(0);
const REPLICA_ID: u64 = 1;
const ADDRESS: &str = "embedded:1";
/// A solve that finishes sooner never needs its temporary directory on disk.
const SYNC_DELAY: Duration = Duration::from_secs(1);
/// Only a stalled disk delays the only replica from becoming the leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// A submit that ends this soon after a stop signal still leads to the result `cancelled`.
const SUBMIT_STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// The Python client sets it, because a process that is killed cannot stop its solve.
const STOP_WITHOUT_READER_VARIABLE: &str = "SHUNTER_STOP_WITHOUT_READER";
/// The Python client sets it if it removes `--data-dir` after a solve that ends without an error.
const NO_RESUME_HINT_VARIABLE: &str = "SHUNTER_NO_RESUME_HINT";

pub async fn solve_locally(arguments: SolveArguments, output: Output) -> CommandResult {
    arguments.threads.inspect(|count| shunter_parallel::set_thread_limit(count.get()));
    let [start, fix, decomposition] = read_optional_files(&arguments.job)?;
    let mut directory = DataDirectory::create(arguments.data_dir.clone())?;
    let disk = directory.open_disk()?;
    let model_file = arguments.job.model.clone();
    let stop = crate::watch_stop_signals()?;
    if std::env::var_os(STOP_WITHOUT_READER_VARIABLE).is_some() {
        tokio::spawn(stop_without_reader(stop.clone()));
    }
    let network = Arc::new(MemoryNetwork::default());
    let startup = async {
        let read_submission = async {
            Ok(Submission {
                model: run_blocking(move || parse_model_file(&model_file)).await?,
                options: build_options(&arguments.job),
                start,
                fix,
                decomposition,
                variable_keys: None,
            })
        };
        let start_replica = start_coordinator(&directory.path, disk.clone(), network.clone());
        if directory.is_temporary || !has_earlier_format(&*disk).await {
            return tokio::try_join!(read_submission, start_replica);
        }
        let submission = read_submission.await?;
        check_submission(submission.clone(), &directory.path, disk.clone(), output).await?;
        Ok((submission, start_replica.await?))
    };
    let create_stop_error = || ApiError::failed("interrupted before the solve started");
    let (submission, (coordinator, service)) =
        stop.run_until_cancelled(startup).await.ok_or_else(create_stop_error)??;
    let stop_timeout = async {
        stop.cancelled().await;
        tokio::time::sleep(SUBMIT_STOP_TIMEOUT).await;
    };
    let submit = submit_or_resume(&service, submission, &directory.path, output);
    let job = tokio::select! {
        job = run_until_replica_fails(&coordinator, submit) => job?,
        () = stop_timeout => return Err(create_stop_error()),
    };
    print_warnings(&job.warnings);
    if job.options.audit && directory.is_temporary {
        print_notice(
            "warning: `shunter audit` can export a finished solve only from its --data-dir",
        );
    }
    if job.options.pool_size.is_some() && directory.is_temporary {
        print_notice(
            "warning: `shunter pool` can export a finished solve only from its --data-dir",
        );
    }
    directory.is_removable = false;
    let resume_hint =
        format!("To resume, repeat the command with --data-dir {}", quote_path(&directory.path));
    crate::out_of_memory::prepare_error(output, Some(&resume_hint));
    // The hint claims that the job is saved, so it waits for the first sync.
    let announce_directory = async {
        tokio::time::sleep(SYNC_DELAY).await;
        if end_sync_deferral(&disk).await.is_ok() {
            output.print_progress(&resume_hint);
        }
        std::future::pending().await
    };
    let add_resume_hint = async |mut error: ApiError| {
        // After a disk error the sync fails too, and the directory holds what was stored before it.
        end_sync_deferral(&disk).await.ok();
        error.message = format!("{}. {resume_hint}", error.message);
        error
    };
    let run =
        run_job(&service, &job.job_id, network, arguments.threads, &arguments.result, stop, output);
    let result = tokio::select! {
        result = announce_directory, if directory.is_temporary => result,
        result = run_until_replica_fails(&coordinator, run) => result,
    };
    let job = match result {
        Ok(job) => job,
        Err(error) => return Err(add_resume_hint(error).await),
    };
    if directory.is_temporary && job.is_resumable {
        end_sync_deferral(&disk).await?;
    }
    // The only copy of a temporary directory's name must not depend on `--quiet`.
    let is_hint_enabled = !output.is_quiet && std::env::var_os(NO_RESUME_HINT_VARIABLE).is_none();
    if job.is_resumable && (directory.is_temporary || is_hint_enabled) {
        print_notice(&format!("Stopped with the status {}. {resume_hint}", job.status));
    }
    let exit_code = match output.print_outcome(&job, arguments.result.require_solution) {
        Ok(exit_code) => exit_code,
        Err(error) => return Err(add_resume_hint(error).await),
    };
    directory.is_removable = directory.is_temporary && !job.is_resumable;
    coordinator.shutdown().await;
    Ok(exit_code)
}

/// Cancels `stop` once stdout is a pipe without a reader. Fails for a regular file.
async fn stop_without_reader(stop: CancellationToken) -> std::io::Result<()> {
    let descriptor = std::io::stdout().as_fd().try_clone_to_owned()?;
    // The checked conversion would make the writes to stdout non-blocking.
    pipe::Sender::from_owned_fd_unchecked(descriptor)?.ready(Interest::ERROR).await?;
    stop.cancel();
    Ok(())
}

/// Fails if the job on `disk` refuses `submission`. Does not write to `disk`.
async fn check_submission(
    submission: Submission,
    directory: &Path,
    disk: Arc<FileDisk>,
    output: Output,
) -> Result<(), ApiError> {
    let overlay = Arc::new(OverlayDisk::new(disk));
    let (coordinator, service) = start_coordinator(directory, overlay, Arc::default()).await?;
    let submit =
        submit_or_resume(&service, submission, directory, Output { is_quiet: true, ..output });
    let result = run_until_replica_fails(&coordinator, submit).await;
    coordinator.shutdown().await;
    result.map(drop)
}

/// Returns the cause once the only replica has stopped, where `operation` would wait for a quorum
/// or report its loss.
async fn run_until_replica_fails<T>(
    coordinator: &Coordinator,
    operation: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let replica = coordinator.get_replica();
    let result = tokio::select! {
        cause = replica.wait_for_failure() => Err(ApiError::failed(cause)),
        result = operation => result,
    };
    tokio::select! {
        biased;
        cause = replica.wait_for_failure(), if result.is_err() => Err(ApiError::failed(cause)),
        () = std::future::ready(()) => result,
    }
}

async fn end_sync_deferral(disk: &FileDisk) -> Result<(), ApiError> {
    // The first operation after a deferral syncs all files.
    disk.defer_syncs(Duration::ZERO);
    disk.list_files().await.map(drop).map_err(ApiError::failed)
}

/// Opens the data directory of an earlier solve without a worker. It writes nothing there.
pub async fn open_solve(path: &Path) -> Result<Service, ApiError> {
    if !path.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        let message =
            format!("{} is missing or empty; give the --data-dir of a solve", path.display());
        return Err(ApiError::bad_input(message));
    }
    let disk = open_data_directory(path)?;
    list_replica_files(&*disk).await.map_err(|error| {
        ApiError::bad_input(format!("{}: {error}; give the --data-dir of a solve", path.display()))
    })?;
    Ok(start_coordinator(path, Arc::new(OverlayDisk::new(disk)), Arc::default()).await?.1)
}

/// The state of a solve. Dropping it removes the directory if `is_removable`.
struct DataDirectory {
    path: PathBuf,
    is_temporary: bool,
    is_removable: bool,
}

impl DataDirectory {
    fn create(given_path: Option<PathBuf>) -> Result<Self, ApiError> {
        let is_temporary = given_path.is_none();
        let path = match given_path {
            Some(path) => path,
            None => (tempfile::Builder::new()
                .prefix("shunter-")
                .permissions(Permissions::from_mode(0o700))
                .tempdir())
            .map_err(|error| ApiError::failed(format!("{error}; pass --data-dir, or set TMPDIR")))?
            .keep(),
        };
        Ok(Self { path, is_temporary, is_removable: is_temporary })
    }

    fn open_disk(&self) -> Result<Arc<FileDisk>, ApiError> {
        let disk = open_data_directory(&self.path)?;
        if self.is_temporary {
            disk.defer_syncs(SYNC_DELAY);
        }
        Ok(disk)
    }
}

impl Drop for DataDirectory {
    fn drop(&mut self) {
        if self.is_removable {
            let _ = std::fs::remove_dir_all(&self.path);
        }
    }
}

async fn start_coordinator(
    directory: &Path,
    disk: Arc<dyn Disk>,
    network: Arc<MemoryNetwork>,
) -> Result<(Coordinator, Service), ApiError> {
    let endpoint = Endpoint::new_in_process(network, CLUSTER_ID, Role::Coordinator);
    let mut replica = ReplicaOptions::new(REPLICA_ID, ADDRESS, endpoint, disk);
    replica.is_standalone = true;
    let mut config = CoordinatorConfig::new(replica);
    config.scheduler.reclaim_delay = Duration::ZERO;
    let coordinator = Coordinator::start(config).await.map_err(|error| {
        let directory = directory.display();
        ApiError::bad_input(format!("cannot use {directory}: {error}; pass another --data-dir"))
    })?;
    let members = vec![Member { id: REPLICA_ID, address: ADDRESS.to_owned() }];
    let service = Service::create_local(coordinator.clone(), members);
    let wait_for_leader = async {
        match service.bootstrap_cluster().await {
            Err(error) if error.code != ErrorCode::Conflict => Err(ApiError::failed(error)),
            _ => service.wait_for_other_leader(LEADER_TIMEOUT).await.map_err(ApiError::failed),
        }
    };
    run_until_replica_fails(&coordinator, wait_for_leader).await?;
    Ok((coordinator, service))
}

/// Creates the directory's job, or continues it under the options of this run.
async fn submit_or_resume(
    service: &Service,
    mut submission: Submission,
    directory: &Path,
    output: Output,
) -> Result<JobStatus, ApiError> {
    let Some(previous) = service.list_jobs().await?.jobs.pop() else {
        return service.submit_job(submission, None).await;
    };
    let settings = &submission.options.settings;
    if !settings.is_empty() && *settings != previous.options.settings {
        return Err(ApiError::bad_input(format!(
            "{} holds a solve with other settings than those of --set; omit --set, or pass another --data-dir",
            directory.display()
        )));
    }
    if previous.earlier_result.is_some() {
        inherit_options(&mut submission.options, previous.options.clone());
    }
    // The ledger compares a submission with the job that has the same request id.
    submission.options.request_id = previous.options.request_id;
    let job = service.submit_job(submission.clone(), None).await.map_err(|error| match error.code {
        ErrorCode::Conflict => ApiError::bad_input(format!(
            "{} holds the solve of a different model ({}), or of this model with another --fix, \
             --decomposition, --cutoff, --count, --relax-rows, --change-penalty or \
             --feasibility-tolerance, or without --audit, \
             or of an earlier version that read the file differently; pass another --data-dir. \
             `shunter recover --data-dir {} --solution FILE` writes the stored solution, for --start",
            directory.display(),
            previous.model.name,
            quote_path(directory),
        )),
        _ => error,
    })?;
    if job.job_id != previous.job_id {
        // It is the successor of a retired job.
        return Ok(job);
    }
    let options = &submission.options;
    let has_search_left = job.is_resumable || !job.status.is_finished();
    let is_gap_too_large = job.status == JobState::GapLimit && job.gap > Some(options.gap);
    let reason = if has_search_left || !(is_gap_too_large || job.status == JobState::Failed) {
        match service.restart_job(&job.job_id, options, submission.start.clone()).await {
            Err(error) if error.code == ErrorCode::Conflict => {
                let has_lost_blob = service.has_lost_blob(&job.job_id)?;
                if has_lost_blob {
                    "has lost a part of its state"
                } else {
                    "pruned with a larger gap"
                }
            }
            result => {
                if has_search_left {
                    output.print_progress(&format!("Resuming after {:.1} s", job.elapsed_seconds));
                }
                return result.map(|job| warn_about_pool(job, options));
            }
        }
    } else if is_gap_too_large {
        "pruned with a larger gap"
    } else {
        "failed"
    };
    output.print_progress(&format!("The earlier run {reason}. Restarting from its solution."));
    inherit_options(&mut submission.options, job.options);
    service.replace_job_keeping_solution(&job.job_id, submission).await
}

/// Gives a job that repeats the search of the directory's job the options that a resumed job would keep.
fn inherit_options(options: &mut JobOptions, stored: JobOptions) {
    options.audit |= stored.audit;
    (options.seed, options.name) = (stored.seed, stored.name);
    options.settings = stored.settings;
    if options.pool_size.is_none() {
        (options.pool_size, options.min_distance) = (stored.pool_size, stored.min_distance);
    }
}

/// A job that cannot resume does not take the pool options of `options`.
fn warn_about_pool(mut job: JobStatus, options: &JobOptions) -> JobStatus {
    let get_pool = |options: &JobOptions| (options.pool_size, options.min_distance.unwrap_or(1));
    if options.pool_size.is_some() && get_pool(options) != get_pool(&job.options) {
        let warning = "the search has ended, so --pool-size and --min-distance have no effect; pass another --data-dir";
        job.warnings.push(warning.to_owned());
    }
    job
}

/// Runs the worker until the job ends. After `stop`, it commits the frontier and cancels the job.
async fn run_job(
    service: &Service,
    job_id: &str,
    network: Arc<MemoryNetwork>,
    threads: Option<NonZeroUsize>,
    result: &ResultArguments,
    stop: CancellationToken,
    output: Output,
) -> Result<JobStatus, ApiError> {
    let config = create_worker_config(vec![ADDRESS.to_owned()], threads);
    let thread_count = config.thread_count;
    let endpoint = Endpoint::new_in_process(network, CLUSTER_ID, Role::Worker);
    let work_until_stopped = async {
        run_worker(config, endpoint, SolverBackend::default(), stop)
            .await
            .map_err(ApiError::failed)?;
        service.cancel_job(job_id, None).await?;
        std::future::pending().await
    };
    let mut watcher = JobWatcher::new(job_id, result, output);
    tokio::select! {
        // The worker is part of this process, also when it has just stopped.
        result = watcher.wait_for_end(service) => Ok(JobStatus { worker_count: 1, thread_count, ..result? }),
        result = work_until_stopped => result,
    }
}
