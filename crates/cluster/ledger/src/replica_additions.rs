//! The token behind each recent `replica add`. A learner becomes a voter only while that token is valid.

use serde::{Deserialize, Serialize};

use crate::{BlobHash, Ledger};

/// Far more than the learners that a cluster has at one time.
const MAX_ADDITION_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaAddition {
    replica_id: u64,
    address_hash: BlobHash,
    /// Of a user's token, or of the cluster's own.
    token_hash: BlobHash,
}

impl ReplicaAddition {
    pub fn new(replica_id: u64, address: &str, token_hash: BlobHash) -> Self {
        Self { replica_id, address_hash: BlobHash::hash_bytes(address.as_bytes()), token_hash }
    }
}

impl Ledger {
    /// Returns the hash of the token that last asked for replica `replica_id` at `address`.
    pub fn find_adding_token(&self, replica_id: u64, address: &str) -> Option<BlobHash> {
        let is_match = |addition: &&ReplicaAddition| {
            **addition == ReplicaAddition::new(replica_id, address, addition.token_hash)
        };
        self.replica_additions.iter().find(is_match).map(|addition| addition.token_hash)
    }

    pub(crate) fn record_addition(&mut self, addition: ReplicaAddition) {
        self.replica_additions.push_front(addition);
        self.replica_additions.truncate(MAX_ADDITION_COUNT);
    }
}
