//! Tells each worker where to fetch a blob, so that every finished transfer adds a source.
//!
//! One worker fetches for each cache, and each source serves few transfers at a time. The number of
//! copies therefore grows geometrically, and the leader sends only a few of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shunter_ledger::BlobHash;
use shunter_protocol::{BlobSource, ToWorker, WorkerDescription};

use crate::{ConnectionId, outbox::Outbox};

const LEADER_TRANSFER_LIMIT: usize = 4;

#[derive(Default)]
struct Distribution {
    /// The workers that wait for the blob, by cache. The first one of each cache fetches.
    requests: BTreeMap<u64, Vec<ConnectionId>>,
    /// The caches in `requests` that have no transfer, in order of arrival. May hold stale entries.
    waiting_caches: VecDeque<u64>,
    /// The source of each cache's transfer. `None` is the leader.
    transfers: BTreeMap<u64, Option<ConnectionId>>,
    leader_transfer_count: usize,
    peer_addresses: BTreeMap<ConnectionId, String>,
    /// The peers in `peer_addresses` that serve no transfer.
    free_peers: BTreeSet<ConnectionId>,
}

#[derive(Default)]
pub(crate) struct BlobTracker {
    distributions: BTreeMap<BlobHash, Distribution>,
}

impl BlobTracker {
    pub fn handle_request(&mut self, hash: BlobHash, connection: ConnectionId, cache_id: u64) {
        let distribution = self.distributions.entry(hash).or_default();
        let requesters = distribution.requests.entry(cache_id).or_default();
        if !requesters.contains(&connection) {
            requesters.push(connection);
        }
        if requesters[0] == connection {
            if let Some(failed_peer) = distribution.finish_transfer(cache_id) {
                distribution.remove_peer(failed_peer);
            }
            distribution.waiting_caches.push_back(cache_id);
        }
    }

    pub fn handle_stored(
        &mut self,
        hash: BlobHash,
        connection: ConnectionId,
        description: &WorkerDescription,
        outbox: &mut Outbox,
    ) {
        let distribution = self.distributions.entry(hash).or_default();
        distribution.finish_transfer(description.cache_id);
        let requesters = distribution.requests.remove(&description.cache_id).unwrap_or_default();
        for requester in requesters.into_iter().filter(|&requester| requester != connection) {
            outbox.send_message(requester, ToWorker::BlobSource(hash, BlobSource::Cache));
        }
        if let Some(address) = &description.peer_address
            && distribution.peer_addresses.insert(connection, address.clone()).is_none()
        {
            distribution.free_peers.insert(connection);
        }
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, cache_id: u64) {
        for distribution in self.distributions.values_mut() {
            distribution.remove_peer(connection);
            let Some(requesters) = distribution.requests.get_mut(&cache_id) else { continue };
            let was_fetching = requesters[0] == connection;
            requesters.retain(|&requester| requester != connection);
            if requesters.is_empty() {
                distribution.requests.remove(&cache_id);
            }
            if was_fetching {
                distribution.finish_transfer(cache_id);
                distribution.waiting_caches.push_back(cache_id);
            }
        }
    }

    pub fn retain_blobs(&mut self, hashes: &[BlobHash]) {
        self.distributions.retain(|hash, _| hashes.contains(hash));
    }

    pub fn start_transfers(&mut self, outbox: &mut Outbox) {
        for (&hash, distribution) in &mut self.distributions {
            while let Some((connection, source)) = distribution.start_transfer() {
                outbox.send_message(connection, ToWorker::BlobSource(hash, source));
            }
        }
    }
}

impl Distribution {
    fn start_transfer(&mut self) -> Option<(ConnectionId, BlobSource)> {
        if self.free_peers.is_empty() && self.leader_transfer_count == LEADER_TRANSFER_LIMIT {
            return None;
        }
        let cache_id = std::iter::from_fn(|| self.waiting_caches.pop_front()).find(|cache_id| {
            self.requests.contains_key(cache_id) && !self.transfers.contains_key(cache_id)
        })?;
        let peer = self.free_peers.pop_first();
        self.transfers.insert(cache_id, peer);
        self.leader_transfer_count += usize::from(peer.is_none());
        let source = peer.map_or(BlobSource::Leader, |peer| {
            BlobSource::Peer(self.peer_addresses[&peer].clone())
        });
        Some((self.requests[&cache_id][0], source))
    }

    /// Frees the source of the cache's transfer, and returns it if it is a peer.
    fn finish_transfer(&mut self, cache_id: u64) -> Option<ConnectionId> {
        let peer = self.transfers.remove(&cache_id)?;
        self.leader_transfer_count -= usize::from(peer.is_none());
        self.free_peers.extend(peer.filter(|peer| self.peer_addresses.contains_key(peer)));
        peer
    }

    fn remove_peer(&mut self, peer: ConnectionId) {
        self.peer_addresses.remove(&peer);
        self.free_peers.remove(&peer);
    }
}
