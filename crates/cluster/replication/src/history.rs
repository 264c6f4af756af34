//! Histories: which bootstrap and which overrides a log comes from.
//!
//! Terms and log indices are counters that a lost disk issues again, so they compare only within
//! one history. Histories are ordered by ancestry alone.

use std::fmt;

use serde::{Deserialize, Serialize};
use shunter_defects::{Defect, is_enabled};

use crate::types::LogId;

/// Identifies the bootstrap or the override that began a history. Random, and so not ordered.
/// The history of a data directory of format 2 or 3 has the id 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

impl fmt::Display for HistoryId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fork {
    id: HistoryId,
    /// The last entry of the parent history that the override kept.
    last_log_id: Option<LogId>,
}

/// A history with all its ancestors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    bootstrap_id: HistoryId,
    /// One for each override, oldest first.
    forks: Vec<Fork>,
}

impl History {
    pub fn new(bootstrap_id: HistoryId) -> Self {
        if is_enabled(Defect::IgnoreHistories) {
            return Self::default();
        }
        Self { bootstrap_id, forks: Vec::new() }
    }

    /// Returns the history `id`, which continues this one after `last_log_id`.
    pub fn create_child(&self, id: HistoryId, last_log_id: Option<LogId>) -> Self {
        let mut child = self.clone();
        child
            .forks
            .extend((!is_enabled(Defect::IgnoreHistories)).then_some(Fork { id, last_log_id }));
        child
    }

    pub fn get_id(&self) -> HistoryId {
        self.forks.last().map_or(self.bootstrap_id, |fork| fork.id)
    }

    /// Returns the id of this history, and then those of its ancestors.
    pub fn list_ids(&self) -> Vec<HistoryId> {
        self.forks.iter().rev().map(|fork| fork.id).chain([self.bootstrap_id]).collect()
    }

    /// Returns the last entry that the override of this history kept. A bootstrap has none.
    pub fn get_fork_log_id(&self) -> Option<LogId> {
        self.forks.last()?.last_log_id
    }

    /// Returns whether `other` is this history or one of its ancestors.
    pub fn is_continuation_of(&self, other: &Self) -> bool {
        self.bootstrap_id == other.bootstrap_id && self.forks.starts_with(&other.forks)
    }

    pub fn is_descendant_of(&self, other: &Self) -> bool {
        self != other && self.is_continuation_of(other)
    }

    /// Returns whether this history keeps every committed entry of a log of `other` that ends at
    /// `last_log_id`.
    pub fn includes_log(&self, other: &Self, last_log_id: Option<LogId>) -> bool {
        let is_before = |fork: &Fork| last_log_id <= fork.last_log_id;
        self.is_continuation_of(other) && self.forks.get(other.forks.len()).is_none_or(is_before)
    }
}
