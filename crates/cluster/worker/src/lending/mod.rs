//! Lets the small workers of one machine act as one large worker.
//!
//! The relaxation and the dives of a large model need many threads in one address space. So the first process
//! that binds the run's socket searches with the threads, cores and memory of all, and the others wait as its
//! lenders. Only processes of one cgroup and one user meet. No answer depends on any of this.

mod affinity;
mod identity;

use std::{collections::BTreeSet, io, sync::Weak, time::Duration};

use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shunter_protocol::JobDescription;
use shunter_transport::{FrameReader, FrameWriter};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

pub(crate) use affinity::BorrowedCores;

/// Late processes have to stay for this long to cause a restart. The delay doubles with each restart, so that one
/// that keeps crashing cannot stop the others.
const FIRST_RESTART_DELAY: Duration = Duration::from_secs(1);
/// The borrower starts once no process has arrived for this long.
const GATHERING_DELAY: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Timeouts are counts of heartbeat intervals, so that a pause of the whole machine counts as one.
const MAX_SILENT_INTERVAL_COUNT: u32 = 8;
/// How long a lender that could search waits for a borrower that lacks the leader or the model.
const MAX_BLOCKED_INTERVAL_COUNT: u32 = 20;
/// A paused or blocked borrower keeps its socket, so the others try the next name.
const SOCKET_COUNT: usize = 3;
/// A process that has failed on all names searches alone, and tries them again after this delay.
const RETRY_DELAY: Duration = Duration::from_secs(5);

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
    cores: BTreeSet<usize>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Heartbeat {
    verdict: Verdict,
    /// See [`Readiness::can_search`].
    can_search: bool,
}

/// The state of this process outside the lending.
#[derive(Clone)]
pub(crate) struct Readiness {
    /// Becomes true once this process has the model, and could start its search.
    pub has_model: watch::Receiver<bool>,
    pub has_leader: watch::Receiver<bool>,
}

impl Readiness {
    fn can_search(&self) -> bool {
        *self.has_model.borrow() && *self.has_leader.borrow()
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Verdict {
    Pending,
    Borrowed,
    /// The search of the borrower has started or has its most threads, and cannot grow.
    Declined,
}

/// The part of one process in the lending of one run.
pub(crate) struct Lending {
    socket_prefix: String,
    offer: Offer,
    /// The threads that fit into one address space, and the limit of the cgroup, which is also the default limit
    /// of each of its processes.
    max_resources: Resources,
    readiness: Readiness,
    /// Its owner restores the mask before the next run reads it, which an aborted task would do too late.
    borrowed_cores: Weak<Mutex<BorrowedCores>>,
    restart_delay: Duration,
    granted: watch::Sender<Grant>,
}

impl Lending {
    pub fn new(
        job: &JobDescription,
        resources: Resources,
        max_resources: Resources,
        restart_count: u32,
        readiness: Readiness,
        borrowed_cores: Weak<Mutex<BorrowedCores>>,
        granted: watch::Sender<Grant>,
    ) -> Self {
        Self {
            socket_prefix: identity::derive_socket_prefix(job),
            max_resources,
            offer: Offer { resources, cores: affinity::list_allowed_cores() },
            readiness,
            borrowed_cores,
            restart_delay: FIRST_RESTART_DELAY * (1 << restart_count.min(12)),
            granted,
        }
    }

    /// Returns when a search that was granted has to be discarded, so that the processes can meet again.
    pub async fn run_lending(self) {
        let (mut index, mut failure_count) = (0, 0);
        loop {
            let (name, started_at) = (format!("{}-{index}", self.socket_prefix), Instant::now());
            let result = match UnixListener::bind(&name) {
                Ok(listener) => self.borrow_resources(listener).await,
                Err(_) => self.lend_resources(&name).await,
            };
            let error = match result {
                Ok(()) if self.is_searching() => return,
                Ok(()) => continue,
                Err(error) => error,
            };
            tracing::debug!(%error, "cannot share the threads of this machine");
            // Only consecutive failures count, and a borrower that has worked for a while ends a series.
            let has_worked =
                started_at.elapsed() > 2 * MAX_BLOCKED_INTERVAL_COUNT * HEARTBEAT_INTERVAL;
            failure_count = if has_worked { 1 } else { failure_count + 1 };
            // The borrower has just exited, or has not begun to listen.
            if error.kind() == io::ErrorKind::ConnectionRefused && failure_count == 1 {
                sleep(GATHERING_DELAY / 10).await;
                continue;
            }
            index = (index + 1) % SOCKET_COUNT;
            if failure_count > SOCKET_COUNT {
                self.grant_resources([]);
                (index, failure_count) = (0, 0);
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn is_searching(&self) -> bool {
        self.granted.borrow().get_resources().is_some()
    }

    /// Succeeds when the borrower closes the connection.
    async fn lend_resources(&self, name: &str) -> io::Result<()> {
        let exchange_messages = async {
            let (mut reader, mut writer) = split_stream(UnixStream::connect(name).await?)?;
            writer.send(&self.offer).await?;
            let (mut previous, mut blocked_count) = (Verdict::Pending, 0);
            loop {
                let Heartbeat { verdict, can_search } = receive_message(&mut reader).await?;
                let is_blocked = !can_search && self.readiness.can_search();
                blocked_count = if is_blocked { blocked_count + 1 } else { 0 };
                if blocked_count > MAX_BLOCKED_INTERVAL_COUNT {
                    return Err(io::Error::other("the borrower lacks the leader or the model"));
                }
                match verdict {
                    _ if std::mem::replace(&mut previous, verdict) == verdict => {}
                    Verdict::Declined => self.grant_resources([]),
                    // A process that searches alone joins a new borrower by a restart.
                    _ if self.is_searching() => return Ok(()),
                    _ => {
                        tracing::info!("lending the threads to another worker of this machine");
                        self.granted.send_replace(Grant::Lent);
                    }
                }
            }
        };
        let Err(error) = exchange_messages.await else { return Ok(()) };
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
            .then_some(())
            .ok_or(error)
    }

    /// Succeeds when a restart would double the threads of the search.
    async fn borrow_resources(&self, listener: UnixListener) -> io::Result<()> {
        let (mut arrivals, mut departures) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut processes = Vec::<(Offer, watch::Sender<Verdict>)>::new();
        let mut is_ready = self.readiness.has_model.clone();
        let mut start_at = (!self.is_searching()).then(|| Instant::now() + GATHERING_DELAY);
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
                    departures.push(send_verdicts(connection, verdicts, &self.readiness));
                }
                Some(()) = departures.next() => processes.retain(|(_, verdict)| !verdict.is_closed()),
                Some(()) = OptionFuture::from(restart_at.map(sleep_until)) => {
                    // The others bind the name as soon as their connections close.
                    drop(listener);
                    return Ok(());
                }
                Some(()) = wait_for_start => {
                    start_at = None;
                    let mut thread_count = self.offer.resources.thread_count;
                    for (offer, verdict) in &processes {
                        let sum = self.add_fitting_threads(thread_count, offer);
                        thread_count = sum.unwrap_or(thread_count);
                        _ = verdict.send(sum.map_or(Verdict::Declined, |_| Verdict::Borrowed));
                    }
                }
            }
            let iter_offers = |verdict| {
                processes
                    .iter()
                    .filter(move |process| *process.1.borrow() == verdict)
                    .map(|process| &process.0)
            };
            let thread_count = iter_offers(Verdict::Borrowed)
                .chain([&self.offer])
                .map(|offer| offer.resources.thread_count)
                .sum();
            let fitting_count = iter_offers(Verdict::Declined)
                .fold(thread_count, |count, offer| {
                    self.add_fitting_threads(count, offer).unwrap_or(count)
                });
            let would_double = fitting_count >= 2 * thread_count;
            restart_at =
                would_double.then(|| restart_at.unwrap_or(Instant::now() + self.restart_delay));
            if start_at.is_none() {
                self.grant_resources(iter_offers(Verdict::Borrowed));
            }
        }
    }

    /// Returns `thread_count` with the threads of `offer`, if those fit into this process.
    fn add_fitting_threads(&self, thread_count: usize, offer: &Offer) -> Option<usize> {
        Some(thread_count + offer.resources.thread_count)
            .filter(|&sum| sum <= self.max_resources.thread_count)
    }

    fn grant_resources<'a>(&self, borrowed: impl IntoIterator<Item = &'a Offer>) {
        let (mut total, mut cores) = (self.offer.resources, Vec::new());
        for offer in borrowed {
            total.thread_count += offer.resources.thread_count;
            let limits = total.memory_limit_bytes.zip(offer.resources.memory_limit_bytes);
            total.memory_limit_bytes = limits.map(|(first, second)| first.saturating_add(second));
            cores.extend(&offer.cores);
        }
        total.memory_limit_bytes = total
            .memory_limit_bytes
            .map(|sum| sum.min(self.max_resources.memory_limit_bytes.unwrap_or(u64::MAX)));
        self.borrowed_cores.upgrade().inspect(|borrowed| borrowed.lock().set_cores(cores));
        self.granted.send_if_modified(|granted| {
            std::mem::replace(granted, Grant::Search(total)) != *granted
        });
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
    Ok((receive_message(&mut connection.0).await?, connection))
}

async fn receive_message<T: DeserializeOwned>(reader: &mut FrameReader) -> io::Result<T> {
    let mut message = std::pin::pin!(reader.receive());
    for _ in 0..MAX_SILENT_INTERVAL_COUNT {
        if let Ok(result) = timeout(HEARTBEAT_INTERVAL, &mut message).await {
            return result;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Returns when the other process has left.
async fn send_verdicts(
    (mut reader, mut writer): (FrameReader, FrameWriter),
    mut verdicts: watch::Receiver<Verdict>,
    readiness: &Readiness,
) {
    loop {
        let verdict = *verdicts.borrow_and_update();
        if writer.send(&Heartbeat { verdict, can_search: readiness.can_search() }).await.is_err() {
            return;
        }
        tokio::select! {
            _ = reader.receive_payload() => return,
            Ok(()) = verdicts.changed() => {}
            () = sleep(HEARTBEAT_INTERVAL) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::select_all;
    use tokio_util::task::AbortOnDropHandle;

    use super::*;

    struct Process {
        grants: watch::Receiver<Grant>,
        task: AbortOnDropHandle<()>,
    }

    impl Process {
        fn start(test_name: &str) -> Self {
            Self::start_with_model(test_name, true)
        }

        fn start_with_model(test_name: &str, has_model: bool) -> Self {
            let (granted, grants) = watch::channel(Grant::Pending);
            let lending = Lending {
                socket_prefix: create_prefix(test_name),
                offer: Offer {
                    resources: Resources { thread_count: 1, memory_limit_bytes: Some(100) },
                    cores: affinity::list_allowed_cores(),
                },
                max_resources: Resources { thread_count: 4, memory_limit_bytes: Some(250) },
                readiness: Readiness {
                    has_model: watch::channel(has_model).1,
                    has_leader: watch::channel(true).1,
                },
                borrowed_cores: Weak::new(),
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
    async fn process_beyond_the_thread_limit_searches_alone() {
        let [mut first, _second, _third, _fourth, mut fifth] = ["limit"; 5].map(Process::start);
        first.wait_for_grant(create_grant(4, 250)).await;
        fifth.wait_for_grant(create_grant(1, 100)).await;
        assert!(!first.task.is_finished());
    }

    #[tokio::test]
    async fn borrower_without_the_model_is_replaced() {
        let _borrower = Process::start_with_model("loading", false);
        let [first, second] = ["loading"; 2].map(Process::start);
        let mut grants = [first.grants.clone(), second.grants.clone()];
        let waits = grants.iter_mut().map(|grants| {
            Box::pin(async {
                grants.wait_for(|&grant| grant == create_grant(2, 200)).await.is_ok()
            })
        });
        assert!(timeout(Duration::from_secs(60), select_all(waits)).await.unwrap().0);
    }

    #[tokio::test]
    async fn silent_borrower_is_replaced() {
        let _listener = UnixListener::bind(create_prefix("silence") + "-0").unwrap();
        Process::start("silence").wait_for_grant(create_grant(1, 100)).await;
    }
}
