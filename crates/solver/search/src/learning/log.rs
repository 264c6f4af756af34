//! The short conflicts of a pool, in the presolved columns. They hold under the pool's threshold.

use std::{
    collections::VecDeque,
    hash::{Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rustc_hash::{FxHashSet, FxHasher};

use crate::domain::Conflict;

/// A reader receives at most this many of the latest conflicts, apart from global bounds.
const MAX_RECENT_COUNT: usize = 2000;
const MAX_EXCHANGED_COUNT: usize = 1 << 20;

#[derive(Default)]
struct Entries {
    /// The conflicts with fewer than two literals. They are never dropped.
    units: Vec<Arc<Conflict>>,
    /// Each with the id of its writer.
    recent: VecDeque<(usize, Arc<Conflict>)>,
    dropped_count: usize,
    /// The hashes of the conflicts that were sent to or received from other processes.
    exchanged: FxHashSet<u64>,
}

impl Entries {
    /// Returns whether `conflict` is new.
    fn mark_exchanged(&mut self, conflict: &Conflict) -> bool {
        if self.exchanged.len() > MAX_EXCHANGED_COUNT {
            self.exchanged.clear();
        }
        let mut hasher = FxHasher::default();
        for literal in &conflict.literals {
            (literal.column, literal.is_upper, literal.value.to_bits()).hash(&mut hasher);
        }
        self.exchanged.insert(hasher.finish())
    }
}

#[derive(Default)]
pub(crate) struct ConflictLog {
    entries: Mutex<Entries>,
    appended_count: AtomicUsize,
    cursor_count: AtomicUsize,
}

/// Identifies a reader and writer, and what it has read.
pub(super) struct LogCursor {
    id: usize,
    unit_count: usize,
    other_count: usize,
}

impl ConflictLog {
    pub(super) fn create_cursor(&self) -> LogCursor {
        LogCursor { id: self.cursor_count.fetch_add(1, Relaxed), unit_count: 0, other_count: 0 }
    }

    pub(super) fn append_conflicts(
        &self,
        cursor: &LogCursor,
        conflicts: impl Iterator<Item = Conflict>,
    ) {
        let conflicts: Vec<_> = conflicts.map(Arc::new).collect();
        let mut entries = self.entries.lock();
        self.appended_count.fetch_add(conflicts.len(), Relaxed);
        for conflict in conflicts {
            match conflict.literals.len() {
                0 | 1 => entries.units.push(conflict),
                _ => entries.recent.push_back((cursor.id, conflict)),
            }
        }
        let excess = entries.recent.len().saturating_sub(MAX_RECENT_COUNT);
        entries.recent.drain(..excess);
        entries.dropped_count += excess;
    }

    /// Returns the latest `max_count` global bounds, and as many conflicts of at most `max_length`.
    pub(super) fn export_conflicts(
        &self,
        max_length: usize,
        max_count: usize,
    ) -> Vec<Arc<Conflict>> {
        let entries = &mut *self.entries.lock();
        let recent = entries.recent.iter().rev().map(|(_, conflict)| conflict);
        let short = recent.filter(|conflict| conflict.literals.len() <= max_length).take(max_count);
        let conflicts =
            Vec::from_iter(entries.units.iter().rev().take(max_count).chain(short).cloned());
        conflicts.iter().for_each(|conflict| _ = entries.mark_exchanged(conflict));
        conflicts
    }

    /// Appends the conflicts of another process, unless they were exchanged before.
    pub(super) fn import_conflicts(&self, mut conflicts: Vec<Conflict>) {
        let mut entries = self.entries.lock();
        conflicts.retain(|conflict| entries.mark_exchanged(conflict));
        drop(entries);
        self.append_conflicts(&self.create_cursor(), conflicts.into_iter());
    }

    /// Returns the new global bounds, and the new conflicts of other writers.
    pub(super) fn read_conflicts(&self, cursor: &mut LogCursor) -> Vec<Arc<Conflict>> {
        if self.appended_count.load(Relaxed) == cursor.unit_count + cursor.other_count {
            return Vec::new();
        }
        let entries = self.entries.lock();
        let recent =
            entries.recent.range(cursor.other_count.saturating_sub(entries.dropped_count)..);
        let foreign =
            recent.filter(|(writer, _)| *writer != cursor.id).map(|(_, conflict)| conflict);
        let conflicts = entries.units[cursor.unit_count..].iter().chain(foreign).cloned().collect();
        cursor.unit_count = entries.units.len();
        cursor.other_count = entries.dropped_count + entries.recent.len();
        conflicts
    }
}
