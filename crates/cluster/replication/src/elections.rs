//! Decides when a replica campaigns, and when it supports another's campaign.
//!
//! openraft has one fixed duration for the leader's lease, without which it refuses writes, and for
//! the followers' election timeout. Slow links need a long lease, and a quick failover needs a short
//! timeout. So openraft gets the long one, and this module holds a timer and a pre-vote that follow
//! the round trip. No read relies on a lease, so none of this affects safety.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{select_all, unfold};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ServerState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::barrier::is_majority;
use crate::health::has_heard_from_quorum;
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::round_trips::CONNECT_ROUND_TRIP_COUNT;
use crate::types::{LogId, Raft, Vote};

const MIN_LEASE: Duration = Duration::from_millis(750);
/// A follower campaigns after its lease plus a random delay: 1.05 to 1.5 s on fast links.
pub(crate) const ELECTION_DELAY_MS: std::ops::Range<u64> = 300..750;
/// Well below the shortest election delay.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PRE_VOTE_INTERVAL: Duration = Duration::from_millis(300);
/// This many terms without a leader are ordinary split votes.
const UNDELAYED_TERM_COUNT: u32 = 2;
const MAX_BACKOFF: Duration = Duration::from_secs(128);
/// The request of a handover, and then the vote requests of its target, need new connections.
const HANDOVER_ROUND_TRIP_COUNT: u32 = 2 * (CONNECT_ROUND_TRIP_COUNT + 1);

/// Returns how long a contact keeps a leader in office. An acknowledgement counts from the sending
/// of its heartbeat, so it is two round trips old when the next one arrives.
pub(crate) fn compute_lease(round_trip: Duration) -> Duration {
    MIN_LEASE.max(round_trip * 9 / 4)
}

/// Returns whether this replica leads, or follows a leader, within the lease.
pub(crate) fn has_valid_lease(node: &Node, raft: &Raft) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    if metrics.state == ServerState::Leader {
        return has_heard_from_quorum(&metrics, compute_lease(node.round_trips.get_maximum()));
    }
    let lease = compute_lease(node.round_trips.get_round_trip(metrics.vote.leader_id().node_id));
    metrics.last_leader_contact.is_some_and(|time| time.elapsed() < lease)
}

/// Answers the pre-vote of a replica whose log ends at `last_log_id`.
pub(crate) fn would_grant_vote(node: &Node, raft: &Raft, last_log_id: Option<LogId>) -> bool {
    !has_valid_lease(node, raft)
        && !*node.disk.is_stalled.borrow()
        && !node.storage.log.is_saving_vote()
        && node.storage.log.with_image(|image| image.get_last_log_id() <= last_log_id)
}

/// Keeps this leader from campaigning against its successor. A repeated handover of one term keeps
/// the first deadline, so that retries cannot prolong a failed one.
pub(crate) fn set_handover_deadline(node: &Node, raft: &Raft) {
    let term = raft.metrics().borrow_watched().current_term;
    let timeout = HANDOVER_ROUND_TRIP_COUNT * node.round_trips.get_maximum();
    let mut deadline = node.handover_deadline.lock();
    if deadline.is_none_or(|(previous_term, _)| previous_term != term) {
        *deadline = Some((term, Instant::now() + timeout));
    }
}

/// Campaigns whenever the timer has expired and a quorum would grant the vote. Never returns.
pub(crate) async fn run_elections(node: &Arc<Node>, raft: &Raft) {
    let mut timer = ElectionTimer::new(node, raft);
    loop {
        while !timer.check_expiry() {
            let (now, deadline) = (Instant::now(), timer.deadline);
            let next_check = now + CHECK_INTERVAL;
            sleep_until(if deadline > now { deadline.min(next_check) } else { next_check }).await;
        }
        let wait_for_reset = async {
            while timer.check_expiry() {
                sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_reset => continue,
            () = collect_pre_votes(node, raft) => {}
        }
        if timer.check_expiry() {
            raft.trigger().elect(false).await.ok();
            timer.reset_deadline();
        }
    }
}

/// Returns when the latest answers of a quorum are grants.
async fn collect_pre_votes(node: &Arc<Node>, raft: &Raft) {
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let membership = stored.membership();
    let peer_ids: BTreeSet<_> = membership.voter_ids().filter(|id| *id != node.id).collect();
    let peers = membership.nodes().filter(|(id, _)| peer_ids.contains(id));
    let mut answers = select_all(peers.map(|(&id, member)| {
        let client = PeerClient::new(node.clone(), id, member.address.clone());
        Box::pin(unfold((client, Instant::now()), move |(mut client, send_time)| async move {
            sleep_until(send_time).await;
            let is_granted = client.request_pre_vote().await;
            Some(((id, is_granted), (client, Instant::now() + PRE_VOTE_INTERVAL)))
        }))
    }));
    let mut granted_ids = vec![node.id];
    while !membership.get_joint_config().iter().all(|voters| is_majority(&granted_ids, voters))
        && let Some((id, is_granted)) = answers.next().await
    {
        granted_ids.retain(|other| *other != id);
        granted_ids.extend(is_granted.then_some(id));
    }
}

struct ElectionTimer<'a> {
    node: &'a Node,
    raft: &'a Raft,
    generator: StdRng,
    deadline: Instant,
    /// A change of either resets `deadline`.
    vote: Option<Vote>,
    leader_contact: Option<openraft::TokioInstant>,
    /// The terms since an entry of the current term was last applied.
    failed_term_count: u32,
    backoff_end: Instant,
}

impl<'a> ElectionTimer<'a> {
    fn new(node: &'a Node, raft: &'a Raft) -> Self {
        let mut timer = Self {
            node,
            raft,
            generator: StdRng::seed_from_u64(node.seed),
            deadline: Instant::now(),
            vote: node.storage.log.with_image(|image| image.vote),
            leader_contact: None,
            failed_term_count: 0,
            backoff_end: Instant::now(),
        };
        timer.reset_deadline();
        timer
    }

    fn reset_deadline(&mut self) {
        let round_trips = &self.node.round_trips;
        let wait = match self.vote.filter(Vote::is_committed) {
            Some(vote) => compute_lease(round_trips.get_round_trip(vote.leader_id().node_id)),
            // The votes, and the first heartbeats of the winner, need new connections.
            None => (CONNECT_ROUND_TRIP_COUNT + 1) * round_trips.get_maximum(),
        };
        let delay = Duration::from_millis(self.generator.random_range(ELECTION_DELAY_MS));
        let age = self.leader_contact.map_or(Duration::ZERO, |time| time.elapsed());
        self.deadline = Instant::now() + wait.saturating_sub(age) + delay;
    }

    /// Updates the timer from the state of Raft, and returns whether this replica may campaign.
    fn check_expiry(&mut self) -> bool {
        let (is_leader, is_voter, leader_contact, applied_term) = {
            let metrics = self.raft.metrics();
            let metrics = metrics.borrow_watched();
            let mut voter_ids = metrics.membership_config.membership().voter_ids();
            (
                metrics.state == ServerState::Leader,
                voter_ids.any(|id| id == self.node.id),
                metrics.last_leader_contact.map(|time| *time),
                metrics.last_applied.map(|log_id| log_id.leader_id.term),
            )
        };
        // openraft's own timer ends a handover that its target does not complete.
        let is_handover_pending = self
            .node
            .handover_deadline
            .lock()
            .is_some_and(|(_, deadline)| Instant::now() < deadline);
        self.raft.runtime_config().elect(is_leader && !is_handover_pending);
        let vote = self.node.storage.log.with_image(|image| image.vote);
        let get_term = |vote: Option<Vote>| vote.map(|vote| vote.leader_id().term);
        if get_term(vote) != get_term(self.vote) {
            self.extend_backoff();
        }
        if applied_term >= get_term(vote) {
            (self.failed_term_count, self.backoff_end) = (0, Instant::now());
        }
        // While Raft syncs a vote, it sends no reply and receives no heartbeat.
        let is_voting = Arc::strong_count(&self.node.pending_votes) > 1
            || self.node.storage.log.is_saving_vote();
        if is_voting || (vote, leader_contact) != (self.vote, self.leader_contact) {
            (self.vote, self.leader_contact) = (vote, leader_contact);
            self.reset_deadline();
        }
        is_voter
            && !is_leader
            && !*self.node.disk.is_stalled.borrow()
            && Instant::now() >= self.deadline.max(self.backoff_end)
    }

    /// Doubles the wait with each term that ends without a leader, since a vote needs an fsync.
    fn extend_backoff(&mut self) {
        let delay = match self.failed_term_count.checked_sub(UNDELAYED_TERM_COUNT) {
            Some(exponent) => Duration::from_secs(2u64.saturating_pow(exponent + 1)),
            None => Duration::ZERO,
        };
        self.failed_term_count += 1;
        self.backoff_end = Instant::now() + delay.min(MAX_BACKOFF);
    }
}
