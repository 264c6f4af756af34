//! Which workers hold which leaves.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use shunter_tree::LeafId;
use smallvec::SmallVec;

use crate::ConnectionId;

#[derive(Default)]
struct Claims {
    holders: SmallVec<[ConnectionId; 2]>,
    /// Uncommitted checkpoints that consume or release the leaf.
    pin_count: u32,
}

/// One map for each first byte of an id. A single map of 3 million leaves took 2 s to grow, while
/// commits waited.
struct ClaimMaps(Box<[FxHashMap<LeafId, Claims>; 256]>);

impl Default for ClaimMaps {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| FxHashMap::default())))
    }
}

impl ClaimMaps {
    fn get_claims(&self, id: LeafId) -> Option<&Claims> {
        self.0[usize::from(id.0[0])].get(&id)
    }

    fn get_entry(&mut self, id: LeafId) -> Entry<'_, LeafId, Claims> {
        self.0[usize::from(id.0[0])].entry(id)
    }
}

#[derive(Default)]
pub(super) struct Holdings {
    /// Has no entry without a holder or a pin.
    by_leaf: ClaimMaps,
    /// For each leaf, the number of the assignment that sent it, or 0 if the worker reported it.
    by_worker: FxHashMap<ConnectionId, FxHashMap<LeafId, u32>>,
}

impl Holdings {
    pub fn add_holder(&mut self, id: LeafId, connection: ConnectionId, assignment_number: u32) {
        if self.by_worker.entry(connection).or_default().insert(id, assignment_number).is_none() {
            self.by_leaf.get_entry(id).or_default().holders.push(connection);
        }
    }

    /// Returns the leaves that the worker held.
    pub fn remove_worker(&mut self, connection: ConnectionId) -> Vec<LeafId> {
        let leaves = self.by_worker.remove(&connection).unwrap_or_default();
        for &id in leaves.keys() {
            self.update_claims(id, |claims| claims.holders.retain(|holder| *holder != connection));
        }
        leaves.into_keys().collect()
    }

    /// Replaces the claim of `connection`, if it has one, with a pin.
    pub fn pin_leaves(&mut self, ids: &[LeafId], connection: ConnectionId) {
        // Short loops let the cache misses of successive leaves overlap.
        if let Some(leaves) = self.by_worker.get_mut(&connection) {
            ids.iter().for_each(|id| _ = leaves.remove(id));
        }
        for &id in ids {
            let claims = self.by_leaf.get_entry(id).or_default();
            claims.holders.retain(|holder| *holder != connection);
            claims.pin_count += 1;
        }
    }

    /// Returns whether the leaf is still claimed.
    pub fn unpin_leaf(&mut self, id: LeafId) -> bool {
        self.update_claims(id, |claims| claims.pin_count -= 1)
    }

    pub fn is_claimed(&self, id: LeafId) -> bool {
        self.by_leaf.get_claims(id).is_some()
    }

    pub fn get_holders(&self, id: LeafId) -> &[ConnectionId] {
        self.by_leaf.get_claims(id).map_or(&[], |claims| &claims.holders)
    }

    /// Iterates over a worker's leaves and their assignment numbers.
    pub fn iter_leaves(&self, connection: ConnectionId) -> impl Iterator<Item = (LeafId, u32)> {
        self.by_worker.get(&connection).into_iter().flatten().map(|(&id, &number)| (id, number))
    }

    pub fn count_leaves(&self, connection: ConnectionId) -> usize {
        self.by_worker.get(&connection).map_or(0, FxHashMap::len)
    }

    pub fn claimed_count(&self) -> usize {
        self.by_leaf.0.iter().map(FxHashMap::len).sum()
    }

    /// Returns whether the leaf is still claimed.
    fn update_claims(&mut self, id: LeafId, update: impl FnOnce(&mut Claims)) -> bool {
        let Entry::Occupied(mut entry) = self.by_leaf.get_entry(id) else { return false };
        update(entry.get_mut());
        let is_claimed = !entry.get().holders.is_empty() || entry.get().pin_count > 0;
        if !is_claimed {
            entry.remove();
        }
        is_claimed
    }
}
