//! The nodes of a frontier that wait for a thread.

use std::{cmp::Reverse, collections::BTreeMap};

use ordered_float::OrderedFloat;

use super::TaskId;

/// Which queued node a thread takes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    /// The lowest bound, and the newest among equal bounds.
    BestBound,
    /// The deepest node of the latest exploration: depth-first order, which keeps the queue short.
    Newest,
    /// The node that has waited longest, which tends to have the largest subtree.
    Oldest,
}

#[derive(Default)]
pub(super) struct NodeQueue {
    by_bound: BTreeMap<(OrderedFloat<f64>, Reverse<u64>), TaskId>,
    by_sequence: BTreeMap<u64, TaskId>,
    last_sequence: u64,
}

impl NodeQueue {
    pub fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    pub fn insert(&mut self, key: TaskId, bound: f64, sequence: u64) {
        self.by_bound.insert((bound.into(), Reverse(sequence)), key);
        self.by_sequence.insert(sequence, key);
    }

    pub fn remove(&mut self, bound: f64, sequence: u64) {
        self.by_bound.remove(&(bound.into(), Reverse(sequence)));
        self.by_sequence.remove(&sequence);
    }

    pub fn select_key(&self, selection: Selection) -> Option<TaskId> {
        match selection {
            Selection::BestBound => self.by_bound.values().next(),
            Selection::Newest => self.by_sequence.values().next_back(),
            Selection::Oldest => self.by_sequence.values().next(),
        }
        .copied()
    }

    /// Iterates in ascending order of bound.
    pub fn iter_keys(&self) -> impl DoubleEndedIterator<Item = TaskId> + ExactSizeIterator {
        self.by_bound.values().copied()
    }
}
