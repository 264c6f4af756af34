//! The moves of a process that the shared point of their lineage still lacks.
//!
//! No move is acknowledged: one that no longer applies to the shared point was either merged or in conflict.
//! Only a limited number is in transit, so a recipient that falls behind slows its senders. Meanwhile the newer
//! points remove the waiting moves that other processes have found too.

use std::time::Duration;

use rand::Rng;
use shunter_clock::Instant;
use shunter_lns::{MoveMerger, WorkingPoint, find_fusion_move};
use shunter_task::{Job, TaskKind};

use crate::lineage::SharedMove;

/// A move that the shared point lacks after this time was lost or refused.
pub(super) const RESEND_DELAY: Duration = Duration::from_millis(1500);
/// A move of this size has too many conflicts to be replayed, so fusion recovers it.
const MIN_FUSED_ENTRY_COUNT: usize = 100;
const MAX_MOVE_COUNT: usize = 4096;
/// For all processes together. It is half of what one exchange merges, because a move that the recipient skips keeps its
/// sender waiting for [`RESEND_DELAY`] (`journal/decisions/merging-at-scale.md`).
const MAX_ENTRIES_IN_TRANSIT: usize = 48 << 10;

/// Each move with the time at which it was last sent.
#[derive(Default)]
pub(crate) struct Outbox(Vec<(SharedMove, Option<Instant>)>);

impl Outbox {
    pub fn add_moves(&mut self, moves: impl IntoIterator<Item = SharedMove>) {
        self.0.extend(moves.into_iter().map(|shared| (shared, None)));
        self.0.drain(..self.0.len().saturating_sub(MAX_MOVE_COUNT));
    }

    /// Returns the moves that are to be sent now, for the first time or again.
    pub fn take_due_moves(&mut self, job: &Job, now: Instant) -> Vec<SharedMove> {
        if self.0.is_empty() || job.is_congested(TaskKind::Improve) {
            return Vec::new();
        }
        let (due, in_transit): (Vec<_>, Vec<_>) = (self.0.iter_mut())
            .partition(|(_, sent_at)| sent_at.is_none_or(|time| now >= time + RESEND_DELAY));
        let mut entry_count: usize = in_transit.iter().map(|(shared, _)| shared.step.0.len()).sum();
        let max_entry_count = MAX_ENTRIES_IN_TRANSIT / job.get_assignment().process_count.max(1);
        let send_move = |(shared, sent_at): &mut (SharedMove, Option<Instant>)| {
            (entry_count < max_entry_count).then(|| {
                entry_count += shared.step.0.len();
                *sent_at = Some(now);
                shared.clone()
            })
        };
        due.into_iter().map_while(send_move).collect()
    }

    /// Adds the gains of `previous` to the new shared point of `merger`, and forgets the moves that do not apply.
    pub fn replay_moves(
        &mut self,
        merger: &mut MoveMerger,
        previous: &WorkingPoint,
        random: &mut impl Rng,
    ) {
        let sizes = self.0.iter().map(|(shared, _)| (shared.step.0.len(), shared.credit));
        let largest = sizes.max_by_key(|(entry_count, _)| *entry_count);
        self.0.retain(|(shared, _)| merger.merge_move(&shared.step).is_some());
        if let Some((MIN_FUSED_ENTRY_COUNT.., credit)) = largest {
            let step = find_fusion_move(merger.get_point(), previous.get_values(), random);
            if merger.merge_move(&step).is_some() {
                self.add_moves([SharedMove { step, credit }]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_lns::Move;
    use shunter_task::Assignment;

    use super::*;

    #[test]
    fn moves_in_transit_stay_within_the_share_of_the_process() {
        let (job, mut outbox, now) =
            (Job::new(1, false, |_| {}), Outbox::default(), Instant::now());
        job.set_assignment(Assignment { process_count: 1024, ..job.get_assignment() });
        let shared = SharedMove { step: Move(vec![(0, 1.0); 12]), credit: None };
        outbox.add_moves(vec![shared; 100]);
        let counts =
            [now, now, now + RESEND_DELAY].map(|now| outbox.take_due_moves(&job, now).len());
        assert_eq!(counts, [4, 0, 4]);
    }
}
