//! Lets the small workers of one machine act as one large worker.
//!
//! The relaxation and the dives of a large model need many threads in one address space. So the first process
//! that binds the run's socket searches with the threads, cores and memory of all, and the others wait as its
//! lenders. Only processes of one cgroup and one user meet. No answer depends on any of this.

use std::{io, time::Duration};

use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use shunter_ledger::BlobHash;
use shunter_protocol::JobDescription;
use shunter_transport::{FrameReader, FrameWriter};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

/// Late processes have to stay for this long to cause a restart. The delay doubles with each restart, so that one
/// that keeps crashing cannot stop the others.
const FIRST_RESTART_DELAY: Duration = Duration::from_secs(1);
/// The borrower starts once no process has arrived for this long.
const GATHERING_DELAY: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// A paused borrower keeps its socket, so the others try the next name.
const SOCKET_COUNT: usize = 3;

/// What a search may use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Resources {
    pub thread_count: usize,
    pub memory_limit_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Grant {
    Pending,
    Lent,
    /// Only smaller resources can follow.
    Search(Resources),
}

impl Grant {
    pub fn get_resources(self) -> Option<Resources> {
        if let Self::Search(resources) = self { Some(resources) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Offer {
    resources: Resources,
    cores: Vec<usize>,
}

/// The borrower repeats it as its heartbeat.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Verdict {
    Pending,
    Borrowed,
    /// The search of the borrower has started, and cannot grow.
    Declined,
}

/// The part of one process in the lending of one run.
pub(crate) struct Lending {
    socket_prefix: String,
    offer: Offer,
    /// The limit of the cgroup, which is also the default limit of each of its processes.
    machine_memory_bytes: u64,
    /// Becomes true once this process has the model, and could start its search.
    is_ready: watch::Receiver<bool>,
    restart_delay: Duration,
    granted: watch::Sender<Grant>,
}

impl Lending {
    pub fn new(
        job: &JobDescription,
        resources: Resources,
        machine_memory_bytes: u64,
        restart_count: u32,
        is_ready: watch::Receiver<bool>,
        granted: watch::Sender<Grant>,
    ) -> Self {
        let cgroup = std::fs::read_to_string("/proc/self/cgroup").map_err(|_| std::process::id());
        let process =
            (cgroup, rustix::process::geteuid(), rustix::process::getpriority_process(None));
        let key = format!("{:?}", (process, job.job_hash, job.run_id));
        let socket_prefix = format!("\0shunter-{}", BlobHash::hash_bytes(key.as_bytes()));
        Self {
            socket_prefix,
            machine_memory_bytes,
            offer: Offer { resources, cores: list_allowed_cores() },
            is_ready,
            restart_delay: FIRST_RESTART_DELAY * (1 << restart_count.min(12)),
            granted,
        }
    }

    /// Returns when a search that was granted has to be discarded, so that the processes can meet again.
    pub async fn run_lending(self) {
        let mut index = 0;
        while index < SOCKET_COUNT && self.granted.borrow().get_resources().is_none() {
            let name = format!("{}-{index}", self.socket_prefix);
            let result = match UnixListener::bind(&name) {
                Ok(listener) => self.borrow_resources(listener).await,
                Err(_) => self.lend_resources(&name).await,
            };
            if let Err(error) = result {
                tracing::debug!(%error, "cannot share the threads of this machine");
                index += 1;
            } else if self.granted.borrow().get_resources().is_some() {
                return;
            }
        }
        self.grant_resources([]);
        std::future::pending().await
    }

    /// Succeeds when the borrower closes the connection.
    async fn lend_resources(&self, name: &str) -> io::Result<()> {
        let exchange_messages = async {
            let (mut reader, mut writer) = split_stream(UnixStream::connect(name).await?)?;
            writer.send(&self.offer).await?;
            let mut previous = Verdict::Pending;
            loop {
                let verdict = timeout(SILENCE_TIMEOUT, reader.receive()).await??;
                match verdict {
                    _ if std::mem::replace(&mut previous, verdict) == verdict => {}
                    Verdict::Declined => self.grant_resources([]),
                    _ => {
                        tracing::info!("lending the threads to another worker of this machine");
                        self.granted.send_replace(Grant::Lent);
                    }
                }
            }
        };
        let Err(error): io::Result<std::convert::Infallible> = exchange_messages.await;
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
            .then_some(())
            .ok_or(error)
    }

    /// Succeeds when a restart would double the threads of the search.
    async fn borrow_resources(&self, listener: UnixListener) -> io::Result<()> {
        let (mut arrivals, mut departures) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut processes = Vec::<(Offer, watch::Sender<Verdict>)>::new();
        let (mut is_ready, mut start_at) =
            (self.is_ready.clone(), Some(Instant::now() + GATHERING_DELAY));
        let mut restart_at = None;
        loop {
            let wait_for_start = async {
                sleep_until(start_at?).await;
                is_ready.wait_for(|&is_ready| is_ready).await.ok().map(drop)
            };
            tokio::select! {
                biased;
                result = listener.accept() => arrivals.push(receive_offer(result?.0)),
                Some(result) = arrivals.next() => {
                    let Ok((offer, connection)) = result else { continue };
                    start_at = start_at.map(|_| Instant::now() + GATHERING_DELAY);
                    let (sender, verdicts) = watch::channel(start_at.map_or(Verdict::Declined, |_| Verdict::Pending));
                    processes.push((offer, sender));
                    departures.push(send_verdicts(connection, verdicts));
                }
                Some(()) = departures.next() => processes.retain(|(_, verdict)| !verdict.is_closed()),
                Some(()) = OptionFuture::from(restart_at.map(sleep_until)) => {
                    // The others bind the name as soon as their connections close.
                    drop(listener);
                    return Ok(());
                }
                Some(()) = wait_for_start => {
                    start_at = None;
                    processes.iter().for_each(|(_, verdict)| _ = verdict.send(Verdict::Borrowed));
                }
            }
            let iter_offers = |verdict| {
                processes
                    .iter()
                    .filter(move |process| *process.1.borrow() == verdict)
                    .map(|process| &process.0)
            };
            let count_threads = |verdict| {
                iter_offers(verdict).map(|offer| offer.resources.thread_count).sum::<usize>()
            };
            let would_double = count_threads(Verdict::Declined)
                >= self.offer.resources.thread_count + count_threads(Verdict::Borrowed);
            restart_at =
                would_double.then(|| restart_at.unwrap_or(Instant::now() + self.restart_delay));
            if start_at.is_none() {
                self.grant_resources(iter_offers(Verdict::Borrowed));
            }
        }
    }

    fn grant_resources<'a>(&self, borrowed: impl IntoIterator<Item = &'a Offer>) {
        let Offer { resources: mut total, mut cores } = self.offer.clone();
        for offer in borrowed {
            total.thread_count += offer.resources.thread_count;
            let limits = total.memory_limit_bytes.zip(offer.resources.memory_limit_bytes);
            total.memory_limit_bytes = limits.map(|(first, second)| first.saturating_add(second));
            cores.extend(&offer.cores);
        }
        total.memory_limit_bytes =
            total.memory_limit_bytes.map(|sum| sum.min(self.machine_memory_bytes));
        set_allowed_cores(&cores);
        self.granted.send_if_modified(|granted| {
            std::mem::replace(granted, Grant::Search(total)) != *granted
        });
    }
}

impl Drop for Lending {
    fn drop(&mut self) {
        set_allowed_cores(&self.offer.cores);
    }
}

/// Any user can bind or connect to an abstract socket.
fn split_stream(stream: UnixStream) -> io::Result<(FrameReader, FrameWriter)> {
    if stream.peer_cred()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let (reader, writer) = stream.into_split();
    Ok((FrameReader::new(reader), FrameWriter::new(writer)))
}

async fn receive_offer(stream: UnixStream) -> io::Result<(Offer, (FrameReader, FrameWriter))> {
    let mut connection = split_stream(stream)?;
    Ok((timeout(SILENCE_TIMEOUT, connection.0.receive()).await??, connection))
}

/// Returns when the other process has left.
async fn send_verdicts(
    (mut reader, mut writer): (FrameReader, FrameWriter),
    mut verdicts: watch::Receiver<Verdict>,
) {
    loop {
        let verdict = *verdicts.borrow_and_update();
        if writer.send(&verdict).await.is_err() {
            return;
        }
        tokio::select! {
            _ = reader.receive_payload() => return,
            Ok(()) = verdicts.changed() => {}
            () = sleep(HEARTBEAT_INTERVAL) => {}
        }
    }
}

fn list_allowed_cores() -> Vec<usize> {
    let cores = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// Applies to all threads of this process.
fn set_allowed_cores(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    if sched_getaffinity(None).is_ok_and(|current| current != set) {
        let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        for thread in
            entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        {
            // The thread may have ended.
            _ = sched_setaffinity(Some(thread), &set);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio_util::task::AbortOnDropHandle;

    use super::*;

    struct Process {
        grants: watch::Receiver<Grant>,
        task: AbortOnDropHandle<()>,
    }

    impl Process {
        fn start(test_name: &str) -> Self {
            let (granted, grants) = watch::channel(Grant::Pending);
            let lending = Lending {
                socket_prefix: create_prefix(test_name),
                offer: Offer {
                    resources: Resources { thread_count: 1, memory_limit_bytes: Some(100) },
                    cores: list_allowed_cores(),
                },
                machine_memory_bytes: 250,
                is_ready: watch::channel(true).1,
                restart_delay: Duration::ZERO,
                granted,
            };
            Self { grants, task: AbortOnDropHandle::new(tokio::spawn(lending.run_lending())) }
        }

        async fn wait_for_grant(&mut self, expected: Grant) {
            let grant = self.grants.wait_for(|&grant| grant == expected);
            assert!(
                matches!(timeout(Duration::from_secs(60), grant).await, Ok(Ok(_))),
                "expected {expected:?}"
            );
        }
    }

    fn create_prefix(test_name: &str) -> String {
        format!("\0shunter-test-{}-{test_name}", std::process::id())
    }

    fn create_grant(thread_count: usize, memory_bytes: u64) -> Grant {
        Grant::Search(Resources { thread_count, memory_limit_bytes: Some(memory_bytes) })
    }

    #[tokio::test]
    async fn resources_follow_the_departures_of_lenders_and_borrowers() {
        let [mut first, mut second, third] = ["departures"; 3].map(Process::start);
        first.wait_for_grant(create_grant(3, 250)).await;
        second.wait_for_grant(Grant::Lent).await;
        drop(third);
        first.wait_for_grant(create_grant(2, 200)).await;
        drop(first);
        second.wait_for_grant(create_grant(1, 100)).await;
    }

    #[tokio::test]
    async fn late_processes_search_alone_until_they_would_double_the_threads() {
        let [mut first, _second] = ["arrivals"; 2].map(Process::start);
        first.wait_for_grant(create_grant(2, 200)).await;
        let mut third = Process::start("arrivals");
        third.wait_for_grant(create_grant(1, 100)).await;
        assert!(!first.task.is_finished());
        let _fourth = Process::start("arrivals");
        tokio::try_join!(first.task, third.task).unwrap();
    }

    #[tokio::test]
    async fn silent_borrower_is_replaced() {
        let _listener = UnixListener::bind(create_prefix("silence") + "-0").unwrap();
        Process::start("silence").wait_for_grant(create_grant(1, 100)).await;
    }
}
