//! Follows the challenger of the group's head.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_task::Recipient;

use super::{Challenger, Update};
use crate::{exchange::Outbox, message::PopulationMessage};

/// Without a move to send.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// A challenger ends when this many of the head's broadcasts in a row are missing.
const MAX_MISSED_BROADCAST_COUNT: u32 = 5;

#[derive(Default)]
pub(super) struct GroupMember {
    /// The head's point, unverified. After a lost update it may be infeasible until the next broadcast.
    head_values: Vec<f64>,
    is_changed: bool,
    outbox: Outbox,
    next_report_at: Option<Instant>,
    expires_at: Option<Instant>,
}

impl GroupMember {
    pub fn handle_message(&mut self, update: &Update, message: PopulationMessage) {
        let get_challenger =
            |id| update.population.get_challenger().filter(|current| current.terms.id == id);
        match message {
            PopulationMessage::Challenger { terms, evaluation_count, point, interval } => {
                let Some(point) = point.unpack_point(update.problem) else { return };
                self.expires_at =
                    update.now.checked_add(interval.saturating_mul(MAX_MISSED_BROADCAST_COUNT));
                (self.head_values, self.is_changed) = (point.get_values().to_vec(), true);
                if let Some(challenger) = get_challenger(terms.id) {
                    return challenger.set_evaluation_count(evaluation_count);
                }
                let challenger = Challenger::new(point, update.main, terms);
                challenger.lineage.update_state(|state| state.unsent_moves = Some(Vec::new()));
                self.outbox = Outbox::default();
                update.population.replace_challenger(Some(challenger));
            }
            PopulationMessage::ChallengerUpdate { id, update } if get_challenger(id).is_some() => {
                self.is_changed |= update.apply_changes(&mut self.head_values).is_some();
            }
            _ => {}
        }
    }

    /// Continues from the head's latest point, and reports the own moves and attempts.
    pub fn report_to_head(&mut self, update: &mut Update, head_index: usize) {
        let Some(challenger) = update.population.get_challenger() else { return };
        let (moves, usages) = challenger.lineage.update_state(|state| {
            self.outbox.add_moves(state.unsent_moves.replace(Vec::new()).into_iter().flatten());
            if std::mem::take(&mut self.is_changed) {
                let previous = state.merger.get_point().clone();
                state.merger.set_values(&self.head_values);
                match state.merger.get_point().is_feasible() {
                    true => self.outbox.replay_moves(&mut state.merger, &previous, update.random),
                    false => state.merger.set_values(previous.get_values()),
                }
            }
            let moves = self.outbox.take_due_moves(update.job, update.now);
            let is_due = !moves.is_empty() || Some(update.now) >= self.next_report_at;
            (moves, is_due.then(|| state.strategies.take_report()))
        });
        if Some(update.now) >= self.expires_at {
            update.population.replace_challenger(None);
        } else if let Some(usages) = usages {
            self.next_report_at = Some(update.now + REPORT_INTERVAL);
            update.send_message(
                PopulationMessage::Report { id: challenger.terms.id, moves, usages },
                [Recipient::Process(head_index)],
            );
        }
    }
}
