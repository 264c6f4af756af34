//! Finds the leader, and keeps the control connection to it alive.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_protocol::{
    Admission, AssumedState, LeaderIdentity, Pacing, Request, ToCoordinator, ToWorker,
};
use shunter_transport::{Connection, Endpoint, Input, Role, is_refusal};
use tokio::time::{Instant, sleep_until, timeout};

use crate::members::Members;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);

/// An admitted control connection.
pub(crate) struct Link {
    connection: Connection,
    pub leader_address: String,
    pub leader_identity: LeaderIdentity,
    /// What the leader has compared with its ledger, and the difference that it found.
    pub assumed_state: Option<Box<AssumedState>>,
    pub state_mismatch: Option<String>,
    pub received_at: Instant,
    sent_at: Instant,
    heartbeat_sent_at: Instant,
    has_unflushed_messages: bool,
}

impl Link {
    pub fn get_protocol_version(&self) -> u32 {
        self.connection.protocol_version
    }

    pub fn enqueue_message(
        &mut self,
        message: &impl serde::Serialize,
        now: Instant,
    ) -> io::Result<()> {
        (self.sent_at, self.has_unflushed_messages) = (now, true);
        self.connection.writer.enqueue(message)
    }

    /// Flushes the queued messages while it waits for the next one. Cancel safe.
    pub async fn receive_message(&mut self) -> io::Result<ToWorker> {
        loop {
            tokio::select! {
                biased;
                result = self.connection.writer.flush(), if self.has_unflushed_messages => {
                    result?;
                    self.has_unflushed_messages = false;
                }
                input = self.connection.reader.receive_input() => {
                    self.received_at = Instant::now();
                    if let Input::Message(message) = input? {
                        return Ok(message);
                    }
                }
            }
        }
    }

    pub async fn send_goodbye(mut self) -> io::Result<()> {
        self.connection.writer.send(&ToCoordinator::Goodbye).await?;
        // Closing with unread input resets the connection, which could discard the goodbye.
        loop {
            self.connection.reader.receive_payload().await?;
        }
    }

    /// Checkpoints and their acknowledgements make heartbeats unnecessary while they flow.
    pub fn get_heartbeat_time(&self, pacing: &Pacing) -> Instant {
        let quiet_since = self.sent_at.min(self.received_at).max(self.heartbeat_sent_at);
        quiet_since + pacing.heartbeat_interval * 9 / 8
    }

    pub fn send_due_heartbeat(&mut self, pacing: &Pacing, now: Instant) -> io::Result<()> {
        if now < self.get_heartbeat_time(pacing) {
            return Ok(());
        }
        self.heartbeat_sent_at = now;
        self.enqueue_message(&ToCoordinator::Heartbeat, now)
    }

    /// Returns when to start looking for another leader, without giving this one up.
    pub fn get_probe_time(&self, pacing: &Pacing) -> Instant {
        self.received_at + 2 * pacing.heartbeat_interval
    }
}

/// The handshake error of each address that has not completed a handshake since.
pub(crate) type Refusals = Arc<Mutex<BTreeMap<String, io::Error>>>;

/// One search for the leader.
pub(crate) struct LeaderSearch {
    pub endpoint: Endpoint,
    pub members: Members,
    pub assumed_state: Option<Box<AssumedState>>,
    pub commit_mark: Option<String>,
    pub previous_leader: Option<String>,
    /// Whether the connection to `previous_leader` is still open, but silent.
    pub is_probe: bool,
    pub pacing: Pacing,
    pub seed: u64,
    pub refusals: Refusals,
}

impl LeaderSearch {
    /// Dials one replica at a time, and adds another whenever one is slow to answer.
    ///
    /// Returns `None` if every replica refuses a worker that has never joined. One that has joined
    /// may hold uncommitted work, so it keeps trying.
    pub async fn find_leader(self) -> Option<Link> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut addresses = self.members.list_addresses();
        addresses.shuffle(&mut random);
        let mut candidates = VecDeque::from(addresses);
        let mut reloading = std::pin::pin!(self.members.follow_cluster_file().fuse());
        let (mut avoided, mut preferred) = (None, self.previous_leader.clone());
        let mut dialed = BTreeSet::new();
        if self.is_probe {
            dialed.extend(preferred.clone());
            avoided = preferred.take();
        }
        let mut attempts = FuturesUnordered::new();
        let (mut retry_delay, mut reported_errors) = (MIN_RETRY_DELAY, BTreeSet::new());
        // A new worker cannot tell a dead replica from one that thousands of workers are joining.
        let mut hedge_delay = if self.previous_leader.is_some() {
            self.pacing.heartbeat_interval
        } else {
            MAX_HEDGE_DELAY
        };
        // The jitter spreads the handshakes of a large cluster.
        let spread = self.pacing.load_interval
            - Pacing::default().load_interval.min(self.pacing.load_interval);
        let mut dial_at = Instant::now() + spread.mul_f64(random.random_range(0.0..0.5));
        loop {
            tokio::select! {
                biased;
                Some((address, result)) = attempts.next() => {
                    dialed.remove(&address);
                    let result: io::Result<(Connection, Admission)> = result;
                    if let Ok((_, admission)) = &result {
                        self.refusals.lock().remove(&address);
                        self.members.add_addresses(admission.member_addresses.iter().cloned());
                    }
                    match result {
                        Ok((connection, Admission { leader_identity: Some(identity), state_mismatch, .. })) => {
                            let link = create_link(connection, address, identity, self.assumed_state.clone());
                            return Some(Link { state_mismatch, ..link });
                        }
                        Ok((_, admission)) => preferred = admission.leader_address,
                        Err(error) => {
                            report_failure(&address, &error, retry_delay, &mut reported_errors);
                            let mut refusals = self.refusals.lock();
                            if is_refusal(&error) {
                                refusals.insert(address.clone(), error);
                            }
                            if self.previous_leader.is_none() && refusals.len() == candidates.len() {
                                return None;
                            }
                            avoided = Some(address);
                        }
                    }
                    let is_redirected = preferred.is_some() && preferred != avoided;
                    let delay = if is_redirected { retry_delay / 8 } else { retry_delay };
                    dial_at = Instant::now() + delay.mul_f64(random.random_range(0.5..1.0));
                    retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
                }
                () = sleep_until_due(dial_at) => {
                    let address = preferred.take().filter(|address| !dialed.contains(address));
                    let address = address.or_else(|| choose_candidate(&mut candidates, &self.members, &dialed));
                    if let Some(address) = address {
                        dialed.insert(address.clone());
                        let (endpoint, assumed_state) = (&self.endpoint, self.assumed_state.clone());
                        let request = Request::Join { avoided_address: avoided.clone(), assumed_state, commit_mark: self.commit_mark.clone() };
                        attempts.push(async move {
                            let result = request_admission(endpoint, &address, &request).await;
                            (address, result)
                        });
                    }
                    dial_at = Instant::now() + hedge_delay;
                    hedge_delay = (2 * hedge_delay).min(MAX_HEDGE_DELAY);
                }
                () = &mut reloading => {}
            }
        }
    }
}

/// Rotates `candidates` past the next address that is not in `dialed`. New `members` come first.
fn choose_candidate(
    candidates: &mut VecDeque<String>,
    members: &Members,
    dialed: &BTreeSet<String>,
) -> Option<String> {
    for address in members.list_addresses() {
        if !candidates.contains(&address) {
            candidates.push_front(address);
        }
    }
    let index = candidates.iter().position(|address| !dialed.contains(address))?;
    candidates.rotate_left(index + 1);
    candidates.back().cloned()
}

/// Unlike a timer, it does not round a time that has passed up to the next millisecond.
pub(crate) async fn sleep_until_due(time: Instant) {
    if Instant::now() < time {
        sleep_until(time).await;
    }
}

async fn request_admission(
    endpoint: &Endpoint,
    address: &str,
    request: &Request,
) -> io::Result<(Connection, Admission)> {
    let mut connection = endpoint.connect(address, Role::Coordinator).await?;
    connection.writer.send(request).await?;
    let admission = timeout(ADMISSION_TIMEOUT, connection.reader.receive()).await??;
    Ok((connection, admission))
}

fn create_link(
    connection: Connection,
    leader_address: String,
    leader_identity: LeaderIdentity,
    assumed_state: Option<Box<AssumedState>>,
) -> Link {
    let now = Instant::now();
    Link {
        connection,
        leader_address,
        leader_identity,
        assumed_state,
        state_mismatch: None,
        received_at: now,
        sent_at: now,
        heartbeat_sent_at: now,
        has_unflushed_messages: false,
    }
}

/// After more than a short outage, warns once for each address and kind of error.
fn report_failure(
    address: &str,
    error: &io::Error,
    retry_delay: Duration,
    reported_errors: &mut BTreeSet<(String, io::ErrorKind)>,
) {
    if retry_delay >= MAX_RETRY_DELAY / 8
        && reported_errors.insert((address.to_owned(), error.kind()))
    {
        tracing::warn!(address, %error, "cannot join a coordinator; retrying");
    } else {
        tracing::debug!(address, %error, "cannot join a coordinator");
    }
}
