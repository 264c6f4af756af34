//! `shunter coordinator` and `shunter worker`: one node of a cluster.

use std::{
    io,
    net::IpAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use rustix::process::{Resource, getrlimit, setrlimit};
use serde_json::json;
use shunter_api::{ApiServer, Service};
use shunter_client::{ApiError, ErrorCode};
use shunter_coordinator::{Coordinator, CoordinatorConfig, derive_mark_key};
use shunter_ledger::BlobHash;
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterConfig, Endpoint, Reloading, Role, split_address};
use shunter_worker::{SolverBackend, WorkerConfig, WorkerError};

use crate::{
    CommandResult,
    address_limit::{find_max_thread_count, find_resident_limit, limit_thread_count},
    allocator,
    arguments::{CoordinatorArguments, WorkerArguments},
    out_of_memory,
    output::Output,
    restart::restart_process,
};

/// Lets workers that got the same signal, as from Ctrl-C on `shunter up`, commit their open nodes.
const STOP_DELAY: Duration = Duration::from_millis(300);

/// Returns the cores that the affinity mask and the cgroup's CPU quota allow.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, Into::into)
}

pub async fn run_coordinator(arguments: CoordinatorArguments, output: Output) -> CommandResult {
    let stop = crate::watch_stop_signals()?;
    let CoordinatorArguments { id, data_dir, cluster, listen, advertise, disk_replica_count } =
        arguments;
    // Read now: the path is no longer available once an upgrade has replaced the file.
    let program = std::env::current_exe();
    let config = ClusterConfig::load(&cluster.path)?;
    let listed_address = config.find_member(id).map(|member| member.address.clone());
    let address = advertise.or(listed_address).or(listen.clone()).ok_or_else(|| {
        let ids: Vec<_> = config.replicas.iter().map(|member| member.id).collect();
        ApiError::bad_input(format!(
            "{} lists the replicas {ids:?}, not {id}; for a new replica, pass --advertise HOST:PORT",
            cluster.path.display()
        ))
    })?;
    let listen_address = listen.unwrap_or_else(|| address.clone());
    let (host_name, _) = (parse_address(&address)?, parse_address(&listen_address)?);
    let open_file_limit = raise_open_file_limit();
    shunter_parallel::set_thread_limit(find_max_thread_count());

    let mut endpoint = Endpoint::new(&config, Role::Coordinator)?;
    let (disk, credentials) = (open_data_directory(&data_dir)?, config.get_credentials());
    shunter_api::FREE_MEMORY_HOOK.get_or_init(|| release_free_memory);
    let server = ApiServer::attach(&mut endpoint, host_name, &credentials, &data_dir)?;
    let mut replica = ReplicaOptions::new(id, &listen_address, endpoint, disk);
    replica.disk_replica_count = disk_replica_count;
    replica.configured_members = config.replicas.clone();
    replica.api_token_hash = Some(Reloading::new(&credentials, |credentials| {
        credentials.read_api_token().map(|token| BlobHash::hash_bytes(token.as_bytes()).0)
    })?);
    replica.accepted_token_hashes = Some(Reloading::new(&credentials, |credentials| {
        let hash_token = |token: &String| BlobHash::hash_bytes(token.as_bytes()).0;
        credentials.read_accepted_tokens().map(|tokens| tokens.iter().map(hash_token).collect())
    })?);
    let coordinator = Coordinator::start(CoordinatorConfig {
        mark_key: Some(derive_mark_key(&config)?),
        memory_limit_bytes: shunter_api::get_process_limit_bytes(),
        ..CoordinatorConfig::new(replica)
    });
    let coordinator = coordinator.await.map_err(explain_startup_error)?;
    let mut members = config.replicas;
    members
        .iter_mut()
        .filter(|member| member.id == id)
        .for_each(|member| member.address = address.clone());
    let service = Service::new(coordinator.clone(), members);
    tokio::spawn(service.clone().log_job_events());
    tokio::spawn(clear_caches_on_shortage(service.clone()));
    tokio::spawn(server.serve_requests(service));
    tracing::info!(
        id,
        listen_address,
        open_file_limit,
        dashboard = format!("https://{address}/"),
        "coordinator started"
    );

    if let Some(error) =
        stop.run_until_cancelled(coordinator.get_replica().wait_for_failure()).await
    {
        if coordinator.get_replica().is_restart_required() {
            tracing::warn!("{error}; restarting to pass the recovery barrier");
            crate::logging::close_logger();
            let cause = restart_process(program);
            return Err(ApiError::failed(format!(
                "{error}, and cannot restart: {cause}; start the replica again"
            )));
        }
        let data_dir = data_dir.display();
        // The other disks may be full too, and emptying them all would lose every job.
        let is_disk_full = [rustix::io::Errno::NOSPC, rustix::io::Errno::DQUOT]
            .iter()
            .any(|errno| error.to_string().contains(&errno.to_string()));
        return Err(ApiError::failed(match is_disk_full {
            true => format!(
                "{error}; keep {data_dir}, and free space on its disk, or start the replica again \
                 and remove jobs with `shunter delete`"
            ),
            false => format!("{error}; repair or empty {data_dir}, then start the replica again"),
        }));
    }
    coordinator.get_replica().announce_stop();
    if coordinator.get_replica().with_state(|state| state.0.iter_running_jobs().next().is_some()) {
        tokio::time::sleep(STOP_DELAY).await;
    }
    coordinator.shutdown().await;
    report_stop("coordinator", output)
}

pub async fn run_worker(arguments: WorkerArguments, output: Output) -> CommandResult {
    let stop = crate::watch_stop_signals()?;
    let program = std::env::current_exe();
    let cluster = ClusterConfig::load(&arguments.cluster.path)?;
    let endpoint = Endpoint::new(&cluster, Role::Worker)?;
    let coordinators = cluster.replicas.into_iter().map(|member| member.address).collect();
    let defaults = create_worker_config(coordinators, arguments.threads);
    let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let listen_host = arguments.listen.as_deref().map(parse_address).transpose()?;
    let peer_advertise = choose_peer_address(listen_host, arguments.advertise, &host_name)?;
    let cache_directory = arguments.cache_dir.map_or_else(find_default_cache_directory, Ok)?;
    let mut config = WorkerConfig {
        name: arguments.name.unwrap_or(host_name),
        cluster_file: Some(arguments.cluster.path),
        cache_directory: Some(cache_directory),
        peer_listen: arguments.listen,
        peer_advertise,
        memory_limit_bytes: arguments
            .memory_limit
            .or(arguments.default_memory_limit)
            .map(|limit| limit.as_u64())
            .or(defaults.memory_limit_bytes)
            .map(|limit| limit.min(find_resident_limit().unwrap_or(u64::MAX))),
        is_memory_limit_enforced: arguments.memory_limit.is_some(),
        lends_threads: !arguments.isolated,
        machine_memory_bytes: defaults.memory_limit_bytes,
        waits_for_leader: arguments.wait_for_leader,
        exit_when_idle: arguments.exit_when_idle.map(|seconds| Duration::from_secs(seconds.into())),
        max_thread_count: find_max_thread_count(),
        record_attempt: out_of_memory::record_attempt,
        ..defaults
    };
    let stated_limit_bytes = config.memory_limit_bytes.filter(|_| config.is_memory_limit_enforced);
    config.failed_attempt = out_of_memory::prepare_worker(stated_limit_bytes);
    raise_open_file_limit();
    let shutdown = stop.child_token();
    let restart = shutdown.clone();
    tokio::spawn(async move {
        let reason = tokio::select! {
            () = shunter_worker::wait_for_unstoppable_thread() => "a thread of an earlier search does not stop",
            () = allocator::wait_for_exhaustion() => "an allocation exceeds the memory limit",
        };
        tracing::error!("{reason}; restarting the process");
        restart.cancel();
    });
    let worker =
        shunter_worker::run_worker(config, endpoint, SolverBackend::default(), shutdown.clone());
    worker.await.map_err(|error| match error {
        WorkerError::PeerListener(error) => explain_startup_error(error),
        WorkerError::CacheDirectory { .. } => {
            ApiError::failed(format!("{error}; pass another --cache-dir"))
        }
        WorkerError::MemoryLimit { .. } => ApiError::bad_input(format!("{error}; raise it")),
        WorkerError::Refused { .. } => ApiError::new(
            ErrorCode::Unauthorized,
            format!("{error}; use this cluster's cluster.toml, ca.pem and worker.pem, and its version of shunter"),
        ),
        error => ApiError::failed(error),
    })?;
    if shutdown.is_cancelled() && !stop.is_cancelled() {
        crate::logging::close_logger();
        let (reason, cause) = match allocator::is_exhausted() {
            true => ("the memory is exhausted", out_of_memory::restart_worker()),
            false => ("a thread does not stop", restart_process(program)),
        };
        return Err(ApiError::failed(format!(
            "{reason}, and the worker cannot restart: {cause}; start it again"
        )));
    }
    report_stop("worker", output)
}

async fn clear_caches_on_shortage(service: Service) {
    loop {
        allocator::wait_for_shortage().await;
        // The lock of a cache can belong to the waiting thread.
        _ = service.clear_caches().now_or_never();
    }
}

/// A collection alone does not reach the free pages of other threads.
fn release_free_memory(is_memory_low: bool) {
    let delay_ms = if is_memory_low { 0 } else { crate::PURGE_DELAY_MS };
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay_ms);
    if is_memory_low {
        allocator::release_free_pages();
    }
}

/// Returns the settings of a worker that stays within the limits of this process and its cgroup.
pub fn create_worker_config(
    coordinators: Vec<String>,
    thread_count: Option<NonZeroUsize>,
) -> WorkerConfig {
    let thread_count = limit_thread_count(thread_count.map_or_else(count_cores, Into::into));
    shunter_parallel::set_thread_limit(thread_count);
    WorkerConfig {
        memory_limit_bytes: shunter_api::find_memory_limit()
            .into_iter()
            .chain(find_resident_limit())
            .min(),
        release_free_memory,
        ..WorkerConfig::new(coordinators, thread_count, rand::random())
    }
}

/// Returns the address that other workers dial, if it is not the bound one. Its port 0 stands for
/// the bound port. A wildcard address cannot be dialed, so the host name replaces it.
fn choose_peer_address(
    listen_host: Option<&str>,
    advertise: Option<String>,
    host_name: &str,
) -> Result<Option<String>, ApiError> {
    let is_wildcard = listen_host
        .and_then(|host| host.parse().ok())
        .is_some_and(|ip: IpAddr| ip.is_unspecified());
    let address = match advertise {
        Some(host) if host.parse::<std::net::Ipv6Addr>().is_ok() => format!("[{host}]:0"),
        Some(address) if split_address(&address).is_some() => address,
        Some(host) => format!("{host}:0"),
        None if is_wildcard => format!("{host_name}:0"),
        None => return Ok(None),
    };
    parse_address(&address)?;
    Ok(Some(address))
}

/// Creates `path` if necessary, and locks it.
pub fn open_data_directory(path: &Path) -> Result<Arc<FileDisk>, ApiError> {
    FileDisk::open(path).map(Arc::new).map_err(explain_directory_error)
}

fn explain_directory_error(error: io::Error) -> ApiError {
    use io::ErrorKind::*;
    match error.kind() {
        ResourceBusy => {
            ApiError::bad_input(format!("{error}; stop it, or pass another --data-dir"))
        }
        AlreadyExists | InvalidFilename | InvalidInput | NotADirectory | NotFound
        | PermissionDenied | ReadOnlyFilesystem => {
            ApiError::bad_input(format!("{error}; pass another --data-dir"))
        }
        _ => ApiError::failed(format!("{error}; repair the disk, or pass another --data-dir")),
    }
}

/// Returns the host of `address`.
fn parse_address(address: &str) -> Result<&str, ApiError> {
    let describe =
        || ApiError::bad_input(format!("the address is {address:?}; expected HOST:PORT"));
    split_address(address).map(|(host, _)| host).ok_or_else(describe)
}

fn explain_startup_error(error: io::Error) -> ApiError {
    let remedy = match error.kind() {
        io::ErrorKind::AddrInUse => {
            "; stop the process that uses the port, or choose another with --listen"
        }
        io::ErrorKind::AddrNotAvailable => {
            "; pass an address of this machine with --listen, such as 0.0.0.0:PORT"
        }
        io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput => {
            "; check --id, --data-dir and the version of shunter"
        }
        _ => "",
    };
    ApiError::failed(format!("{error}{remedy}"))
}

fn report_stop(role: &str, output: Output) -> CommandResult {
    tracing::info!("{role} stopped");
    match output.is_json {
        true => output.print_result(&json!({ "role": role, "stopped": true }), ""),
        false => Ok(ExitCode::SUCCESS),
    }
}

/// A node needs one descriptor per connection, and the usual soft limit is 1024.
fn raise_open_file_limit() -> Option<u64> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the open file limit");
    }
    getrlimit(Resource::Nofile).current
}

fn find_default_cache_directory() -> Result<PathBuf, ApiError> {
    let directory = dirs::cache_dir().map(|directory| directory.join("shunter"));
    directory
        .ok_or_else(|| ApiError::bad_input("this user has no home directory; pass --cache-dir"))
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn disk_error_is_no_bad_input() {
        let get_code = |errno: Errno| explain_directory_error(errno.into()).code;
        assert_eq!([Errno::IO, Errno::NOSPC, Errno::STALE].map(get_code), [ErrorCode::Failed; 3]);
        assert_eq!([Errno::NOTDIR, Errno::ACCESS].map(get_code), [ErrorCode::BadInput; 2]);
    }
}
