//! Tells each worker where to fetch a blob, so that every finished transfer adds a source.
//!
//! One worker fetches for each cache, and each source serves few transfers at a time. The number of
//! copies therefore grows geometrically, and the leader sends only the first few.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shunter_ledger::BlobHash;
use shunter_protocol::{BlobSource, ToWorker, WorkerDescription};

use crate::{ConnectionId, SchedulerMetrics, outbox::Outbox};

/// The leader runs this many transfers at a time. It starts one only while fewer workers than this
/// hold or receive the blob for others, or for a cache that no peer could serve.
const LEADER_TRANSFER_LIMIT: usize = 6;
/// Setting up a connection takes much of a transfer's time, so several at once finish sooner.
const PEER_TRANSFER_LIMIT: u32 = 4;
/// Either end may be at fault for a failed transfer, so a single one excludes neither.
const FAILURE_LIMIT: u32 = 2;
/// After this many failed transfers of one blob, the worker that fetches it is at fault.
const REQUESTER_FAILURE_LIMIT: u32 = 16;
/// After a failover, workers register a root snapshot before its publisher names it again.
const UNLISTED_CALL_LIMIT: u32 = 50;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CacheId {
    Shared(u64),
    /// The worker did not find the blob in its cache, which is a copy of another's, or full.
    Private(ConnectionId),
}

/// The workers of one cache that wait for the blob.
#[derive(Default)]
struct Request {
    /// The first one fetches.
    connections: Vec<ConnectionId>,
    /// Whether the cache will become a source.
    has_peer_address: bool,
    failure_count: u32,
    /// The source of the transfer in progress.
    source: Option<Source>,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Leader,
    Peer(ConnectionId),
}

struct Peer {
    address: String,
    transfer_count: u32,
    failure_count: u32,
}

#[derive(Default)]
struct Distribution {
    requests: BTreeMap<CacheId, Request>,
    /// The workers that were told to read the blob from their cache, and have not stored it yet.
    cache_readers: BTreeSet<ConnectionId>,
    /// The caches in `requests` that have no transfer, in order of arrival. May hold stale entries.
    waiting_caches: VecDeque<CacheId>,
    /// The caches that the leader is sending the blob to.
    leader_transfers: BTreeSet<CacheId>,
    peers: BTreeMap<ConnectionId, Peer>,
    /// `peers` by their failure and transfer counts, except those at the transfer limit.
    free_peers: BTreeSet<(u32, u32, ConnectionId)>,
    finished_request_count: usize,
    /// The calls of [`BlobTracker::expire_blobs`] in a row that did not list the blob.
    unlisted_count: u32,
}

#[derive(Default)]
pub(crate) struct BlobTracker {
    distributions: BTreeMap<BlobHash, Distribution>,
}

impl BlobTracker {
    /// A repeated request reports that the previous source failed.
    pub fn handle_request(
        &mut self,
        hash: BlobHash,
        connection: ConnectionId,
        description: &WorkerDescription,
    ) {
        let distribution = self.distributions.entry(hash).or_default();
        let cache_id = distribution.get_cache_id(connection, description.cache_id);
        let request = distribution.requests.entry(cache_id).or_default();
        request.has_peer_address |= description.peer_address.is_some();
        if !request.connections.contains(&connection) {
            request.connections.push(connection);
        }
        if request.connections[0] != connection {
            return;
        }
        request.failure_count += u32::from(request.source.is_some());
        match distribution.finish_transfer(cache_id) {
            Some(Source::Peer(peer)) => {
                distribution.update_peer(peer, |peer| peer.failure_count += 1);
                distribution.waiting_caches.push_front(cache_id);
            }
            Some(Source::Leader) | None => distribution.waiting_caches.push_back(cache_id),
        }
    }

    /// Returns whether the worker's transfers of the blob keep failing, and then resets their count.
    pub fn take_repeated_failure(
        &mut self,
        hash: BlobHash,
        connection: ConnectionId,
        cache_id: u64,
    ) -> bool {
        let Some(distribution) = self.distributions.get_mut(&hash) else { return false };
        let request =
            distribution.requests.get_mut(&distribution.get_cache_id(connection, cache_id));
        let request = request.filter(|request| request.failure_count >= REQUESTER_FAILURE_LIMIT);
        request.map(|request| request.failure_count = 0).is_some()
    }

    pub fn handle_stored(
        &mut self,
        hash: BlobHash,
        connection: ConnectionId,
        description: &WorkerDescription,
        outbox: &mut Outbox,
    ) {
        let distribution = self.distributions.entry(hash).or_default();
        let cache_id = distribution.get_cache_id(connection, description.cache_id);
        distribution.cache_readers.remove(&connection);
        if let Some(Source::Peer(peer)) = distribution.finish_transfer(cache_id) {
            distribution.update_peer(peer, |peer| peer.failure_count = 0);
        }
        let request = distribution.requests.remove(&cache_id).unwrap_or_default();
        distribution.finished_request_count += usize::from(!request.connections.is_empty());
        for requester in request.connections.into_iter().filter(|&other| other != connection) {
            distribution.cache_readers.insert(requester);
            outbox.send_message(requester, ToWorker::BlobSource(hash, BlobSource::Cache));
        }
        if let Some(address) = description.peer_address.clone() {
            let peer = Peer { address, transfer_count: 0, failure_count: 0 };
            distribution.peers.entry(connection).or_insert(peer);
            distribution.update_peer(connection, |_| {});
        }
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, cache_id: u64) {
        for distribution in self.distributions.values_mut() {
            distribution.update_peer(connection, |peer| peer.failure_count = FAILURE_LIMIT);
            distribution.withdraw_request(connection, cache_id);
        }
    }

    pub fn withdraw_request(&mut self, hash: BlobHash, connection: ConnectionId, cache_id: u64) {
        if let Some(distribution) = self.distributions.get_mut(&hash) {
            distribution.withdraw_request(connection, cache_id);
        }
    }

    /// Returns whether most of the caches that have asked for the blob still wait for it.
    pub fn is_spreading(&self, hash: BlobHash) -> bool {
        (self.distributions.get(&hash))
            .is_some_and(|entry| entry.requests.len() > entry.finished_request_count)
    }

    pub fn retain_blobs(&mut self, hashes: &[BlobHash]) {
        self.distributions.retain(|hash, _| hashes.contains(hash));
    }

    /// Forgets the blobs that many calls in a row have not listed in `hashes`.
    pub fn expire_blobs(&mut self, hashes: &[BlobHash]) {
        self.distributions.retain(|hash, Distribution { unlisted_count, .. }| {
            *unlisted_count = if hashes.contains(hash) { 0 } else { *unlisted_count + 1 };
            *unlisted_count < UNLISTED_CALL_LIMIT
        });
    }

    pub fn start_transfers(&mut self, outbox: &mut Outbox, metrics: &mut SchedulerMetrics) {
        for (&hash, distribution) in &mut self.distributions {
            while let Some((connection, source)) = distribution.start_transfer() {
                *match source {
                    BlobSource::Leader => &mut metrics.leader_transfer_count,
                    _ => &mut metrics.peer_transfer_count,
                } += 1;
                outbox.send_message(connection, ToWorker::BlobSource(hash, source));
            }
        }
    }
}

impl Distribution {
    fn get_cache_id(&self, connection: ConnectionId, shared_id: u64) -> CacheId {
        match self.cache_readers.contains(&connection) {
            true => CacheId::Private(connection),
            false => CacheId::Shared(shared_id),
        }
    }

    fn withdraw_request(&mut self, connection: ConnectionId, shared_id: u64) {
        let cache_id = self.get_cache_id(connection, shared_id);
        self.cache_readers.remove(&connection);
        let Some(request) = self.requests.get_mut(&cache_id) else { return };
        let was_fetching = request.connections[0] == connection;
        request.connections.retain(|&other| other != connection);
        let is_abandoned = request.connections.is_empty();
        if was_fetching {
            self.finish_transfer(cache_id);
            self.waiting_caches.push_back(cache_id);
        }
        if is_abandoned {
            self.requests.remove(&cache_id);
        }
    }

    fn start_transfer(&mut self) -> Option<(ConnectionId, BlobSource)> {
        let is_waiting = |id| self.requests.get(id).is_some_and(|request| request.source.is_none());
        let stale_count = self.waiting_caches.iter().take_while(|id| !is_waiting(id)).count();
        self.waiting_caches.drain(..stale_count);
        let cache_id = *self.waiting_caches.front()?;
        let source = self.choose_source(&self.requests[&cache_id])?;
        self.waiting_caches.pop_front();
        let request = self.requests.get_mut(&cache_id).expect("the cache is waiting");
        request.source = Some(source);
        let connection = request.connections[0];
        Some(match source {
            Source::Leader => {
                self.leader_transfers.insert(cache_id);
                (connection, BlobSource::Leader)
            }
            Source::Peer(peer) => {
                self.update_peer(peer, |peer| peer.transfer_count += 1);
                (connection, BlobSource::Peer(self.peers[&peer].address.clone()))
            }
        })
    }

    fn choose_source(&self, request: &Request) -> Option<Source> {
        let is_leader_free = self.leader_transfers.len() < LEADER_TRANSFER_LIMIT;
        if request.failure_count >= FAILURE_LIMIT && is_leader_free {
            return Some(Source::Leader);
        }
        if let Some(&(.., peer)) = self.free_peers.first() {
            return Some(Source::Peer(peer));
        }
        let future_peers =
            self.leader_transfers.iter().filter(|id| self.requests[id].has_peer_address);
        (is_leader_free && self.peers.len() + future_peers.count() < LEADER_TRANSFER_LIMIT)
            .then_some(Source::Leader)
    }

    /// Frees and returns the source of the cache's transfer.
    fn finish_transfer(&mut self, cache_id: CacheId) -> Option<Source> {
        let source = self.requests.get_mut(&cache_id)?.source.take()?;
        match source {
            Source::Leader => _ = self.leader_transfers.remove(&cache_id),
            Source::Peer(peer) => self.update_peer(peer, |peer| {
                peer.transfer_count = peer.transfer_count.saturating_sub(1);
            }),
        }
        Some(source)
    }

    /// Keeps `free_peers` consistent, and removes a peer at the failure limit.
    fn update_peer(&mut self, connection: ConnectionId, update: impl FnOnce(&mut Peer)) {
        let Some(peer) = self.peers.get_mut(&connection) else { return };
        self.free_peers.remove(&(peer.failure_count, peer.transfer_count, connection));
        update(peer);
        if peer.failure_count >= FAILURE_LIMIT {
            self.peers.remove(&connection);
        } else if peer.transfer_count < PEER_TRANSFER_LIMIT {
            self.free_peers.insert((peer.failure_count, peer.transfer_count, connection));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Output;

    /// Workers 0 to `worker_count` ask for a blob. In each round, every transfer in progress ends.
    /// Returns the rounds until all have the blob, and the copies that the leader sent.
    fn distribute_blob(
        worker_count: u32,
        is_listening: bool,
        can_connect: impl Fn(u32, u32) -> bool,
    ) -> (u32, u64) {
        let describe_worker = |index: u32| WorkerDescription {
            process_id: index.into(),
            name: String::new(),
            thread_count: 1,
            cache_id: index.into(),
            peer_address: is_listening.then(|| index.to_string()),
            version: String::new(),
        };
        let (mut tracker, mut outbox) = (BlobTracker::default(), Outbox::default());
        let (hash, mut metrics) = (BlobHash::hash_bytes(b"model"), SchedulerMetrics::default());
        for index in 0..worker_count {
            tracker.handle_request(hash, ConnectionId(index), &describe_worker(index));
        }
        let (mut holders, mut round_count) = (BTreeSet::new(), 0);
        while holders.len() < worker_count as usize {
            assert_eq!(tracker.is_spreading(hash), 2 * holders.len() < worker_count as usize);
            round_count += 1;
            tracker.start_transfers(&mut outbox, &mut metrics);
            let outputs = Vec::from_iter(std::iter::from_fn(|| outbox.pop_output()));
            assert!(!outputs.is_empty(), "no transfer started in round {round_count}");
            for output in outputs {
                let Output::Send(connection, ToWorker::BlobSource(_, source)) = output else {
                    panic!("unexpected output {output:?}");
                };
                let description = describe_worker(connection.0);
                if let BlobSource::Peer(address) = source {
                    let peer = address.parse().unwrap();
                    assert!(holders.contains(&peer), "worker {peer} lacks the blob");
                    if !can_connect(connection.0, peer) {
                        tracker.handle_request(hash, connection, &description);
                        continue;
                    }
                }
                holders.insert(connection.0);
                tracker.handle_stored(hash, connection, &description, &mut outbox);
            }
        }
        (round_count, metrics.leader_transfer_count)
    }

    #[test]
    fn copies_grow_geometrically_and_the_leader_sends_only_the_first() {
        assert_eq!(distribute_blob(1000, true, |_, _| true), (5, LEADER_TRANSFER_LIMIT as u64));
    }

    #[test]
    fn unreachable_sources_cost_few_rounds_and_few_copies_from_the_leader() {
        let (round_count, leader_count) = distribute_blob(1000, true, |_, peer| peer % 20 != 0);
        assert!(round_count <= 8 && leader_count <= 10, "{round_count}, {leader_count}");
    }

    #[test]
    fn workers_that_miss_their_cache_fetch_concurrently() {
        let description = WorkerDescription {
            process_id: 0,
            name: String::new(),
            thread_count: 1,
            cache_id: 7,
            peer_address: None,
            version: String::new(),
        };
        let (mut tracker, mut outbox) = (BlobTracker::default(), Outbox::default());
        let (hash, mut metrics) = (BlobHash::hash_bytes(b"model"), SchedulerMetrics::default());
        (0..4).for_each(|index| tracker.handle_request(hash, ConnectionId(index), &description));
        tracker.start_transfers(&mut outbox, &mut metrics);
        assert_eq!(metrics.leader_transfer_count, 1);
        tracker.handle_stored(hash, ConnectionId(0), &description, &mut outbox);
        (1..4).for_each(|index| tracker.handle_request(hash, ConnectionId(index), &description));
        tracker.start_transfers(&mut outbox, &mut metrics);
        assert_eq!(metrics.leader_transfer_count, 4);
        tracker.handle_stored(hash, ConnectionId(1), &description, &mut outbox);
        tracker.withdraw_request(hash, ConnectionId(2), 7);
        tracker.remove_worker(ConnectionId(3), 7);
        assert!(tracker.distributions[&hash].leader_transfers.is_empty());
    }

    #[test]
    fn leader_serves_the_workers_that_no_peer_can() {
        assert_eq!(distribute_blob(30, false, |_, _| true), (5, 30));
        assert_eq!(distribute_blob(30, true, |_, _| false).1, 30);
    }
}
