//! Follows the challenger of the group's head. A lost move is not sent again.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_lns::Move;
use shunter_task::Recipient;

use super::{Challenger, Update};
use crate::message::PopulationMessage;

const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// A challenger ends when this many of the head's broadcasts in a row are missing.
const MAX_MISSED_BROADCAST_COUNT: u32 = 5;

#[derive(Default)]
pub(super) struct GroupMember {
    /// The reported moves that the head's latest point lacks.
    pending_moves: Vec<Move>,
    next_report_at: Option<Instant>,
    expires_at: Option<Instant>,
}

impl GroupMember {
    pub fn handle_message(&mut self, update: &Update, message: PopulationMessage) {
        let PopulationMessage::Challenger { terms, evaluation_count, point, interval } = message
        else {
            return;
        };
        let Some(point) = point.unpack_point(update.problem) else { return };
        self.expires_at =
            update.now.checked_add(interval.saturating_mul(MAX_MISSED_BROADCAST_COUNT));
        if let Some(challenger) =
            update.population.get_challenger().filter(|current| current.terms.id == terms.id)
        {
            challenger.set_evaluation_count(evaluation_count);
            challenger.lineage.try_update(|state| {
                state.merger.set_values(point.get_values());
                self.pending_moves.retain(|step| state.merger.merge_move(step).is_some());
                state
                    .unsent_moves
                    .iter()
                    .flatten()
                    .for_each(|step| _ = state.merger.merge_move(step));
            });
            return;
        }
        let challenger = Challenger::new(point, update.main, terms);
        challenger.lineage.try_update(|state| state.unsent_moves = Some(Vec::new()));
        self.pending_moves.clear();
        update.population.replace_challenger(Some(challenger));
    }

    pub fn report_to_head(&mut self, update: &Update, head_index: usize) {
        let Some(challenger) = update.population.get_challenger() else { return };
        if Some(update.now) >= self.expires_at {
            update.population.replace_challenger(None);
        } else if Some(update.now) >= self.next_report_at {
            self.next_report_at = Some(update.now + REPORT_INTERVAL);
            challenger.lineage.try_update(|state| {
                let moves = state.unsent_moves.replace(Vec::new()).unwrap_or_default();
                self.pending_moves.extend_from_slice(&moves);
                let (id, usages) = (challenger.terms.id, state.strategies.take_usage());
                update.send_message(
                    PopulationMessage::Report { id, moves, usages },
                    [Recipient::Process(head_index)],
                );
            });
        }
    }
}
