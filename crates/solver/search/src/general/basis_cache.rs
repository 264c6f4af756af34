//! Warm starts for nodes that have no basis for their root: that of the nearest node solved before.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shunter_relax::Basis;
use shunter_tree::Decision;

use super::sums::SumLayout;

/// A basis with the sum columns that it has.
type Start = (Arc<SumLayout>, Basis);

const MAX_BASIS_COUNT: usize = 400;

/// Identifies a node by the side of each decision, so that relatives sort next to each other.
pub(super) type NodeKey = Vec<u8>;

pub(super) fn compute_node_key(path: &[Decision]) -> NodeKey {
    path.iter().map(|decision| decision.side as u8).collect()
}

#[derive(Default)]
pub(crate) struct BasisCache(Mutex<BTreeMap<NodeKey, Start>>);

/// Returns the nearer of the two neighbours of `key`, and the number of tree edges to it.
fn find_neighbour<'a>(
    bases: &'a BTreeMap<NodeKey, Start>,
    key: &NodeKey,
) -> Option<(usize, &'a NodeKey)> {
    let neighbours =
        [bases.range::<NodeKey, _>(..key).next_back(), bases.range::<NodeKey, _>(key..).next()];
    let add_distance = |(other, _): (&'a NodeKey, _)| {
        let common_length =
            key.iter().zip(other).take_while(|(first, second)| first == second).count();
        (key.len() + other.len() - 2 * common_length, other)
    };
    neighbours.into_iter().flatten().map(add_distance).min()
}

impl BasisCache {
    /// Returns `None` if no cached node is nearer than the root.
    pub(super) fn find_basis(&self, key: &NodeKey) -> Option<Start> {
        let bases = self.0.lock();
        let (distance, nearest) = find_neighbour(&bases, key)?;
        (distance < key.len()).then(|| bases[nearest].clone())
    }

    pub(super) fn insert_basis(&self, key: NodeKey, basis: Start) {
        let mut bases = self.0.lock();
        if bases.len() >= MAX_BASIS_COUNT
            && let Some(nearest) = find_neighbour(&bases, &key).map(|(_, nearest)| nearest.clone())
        {
            bases.remove(&nearest);
        }
        bases.insert(key, basis);
    }
}
