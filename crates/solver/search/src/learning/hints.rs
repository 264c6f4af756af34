//! The pseudocosts and short conflicts that the processes of a job exchange.

use serde::{Deserialize, Serialize};

use crate::{
    domain::{BoundChange, Conflict},
    pool::Shared,
};

const MAX_CONFLICT_LENGTH: usize = 6;
const MAX_CONFLICT_COUNT: usize = 500;

#[derive(Serialize, Deserialize)]
struct Hints {
    pseudocosts: Vec<u8>,
    /// The conflicts hold for the points with at most this objective.
    threshold: f64,
    /// The fields of each [`BoundChange`].
    conflicts: Vec<Vec<(u32, bool, f64)>>,
}

/// Includes conflicts only if a committed solution justifies their threshold.
pub(crate) fn export_hints(shared: &Shared) -> Option<Vec<u8>> {
    let pseudocosts = shared.pseudocosts.encode()?;
    let mut conflicts = shared.conflicts.export_conflicts(MAX_CONFLICT_LENGTH, MAX_CONFLICT_COUNT);
    // Read after the conflicts, because it only falls.
    let threshold = shared.lock_state().frontier.get_cutoff().threshold;
    if shared.job.as_ref().is_none_or(|job| threshold < job.get_committed_threshold()) {
        conflicts.clear();
    }
    let encode_literal = |bound: &BoundChange| (bound.column, bound.is_upper, bound.value);
    let conflicts = conflicts
        .iter()
        .map(|conflict| conflict.literals.iter().map(encode_literal).collect())
        .collect();
    postcard::to_stdvec(&Hints { pseudocosts, threshold, conflicts }).ok()
}

/// Ignores malformed `bytes`, and conflicts that assume a lower threshold than that of `shared`.
pub(crate) fn import_hints(shared: &Shared, bytes: &[u8]) {
    let Ok(hints) = postcard::from_bytes::<Hints>(bytes) else { return };
    shared.pseudocosts.merge_encoded(&hints.pseudocosts);
    let threshold = shared.lock_state().frontier.get_cutoff().threshold;
    let column_count = shared.prepared.get_problem().column_count();
    shared.conflicts.import_conflicts(hints.into_valid_conflicts(threshold, column_count));
}

impl Hints {
    fn into_valid_conflicts(self, threshold: f64, column_count: usize) -> Vec<Conflict> {
        let is_valid = |&(column, _, value): &(u32, bool, f64)| {
            (column as usize) < column_count && value.is_finite()
        };
        let decode_conflict = |literals: Vec<_>| Conflict {
            level_count: literals.len() as u32,
            literals: literals
                .into_iter()
                .map(|(column, is_upper, value)| BoundChange { column, is_upper, value })
                .collect(),
        };
        match threshold <= self.threshold && self.conflicts.iter().flatten().all(is_valid) {
            true => self.conflicts.into_iter().map(decode_conflict).collect(),
            false => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::learning::ConflictLog;

    fn decode_conflicts(threshold: f64, column_count: usize) -> Vec<Conflict> {
        let hints = Hints {
            pseudocosts: Vec::new(),
            threshold: 10.0,
            conflicts: vec![vec![(3, true, 0.0)]],
        };
        hints.into_valid_conflicts(threshold, column_count)
    }

    #[test]
    fn conflicts_need_their_threshold_and_their_columns() {
        assert_eq!(decode_conflicts(10.0, 4)[0].literals, [BoundChange::upper(3, 0.0)]);
        assert_eq!(decode_conflicts(11.0, 4), []);
        assert_eq!(decode_conflicts(10.0, 3), []);
    }

    #[test]
    fn circulating_conflict_is_imported_once() {
        let log = ConflictLog::default();
        log.import_conflicts(decode_conflicts(10.0, 4));
        log.import_conflicts(decode_conflicts(10.0, 4));
        assert_eq!(log.read_conflicts(&mut log.create_cursor()).len(), 1);
    }
}
