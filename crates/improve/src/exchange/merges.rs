//! Merges the moves that the combiner receives, and logs how much of their gain survives.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_lns::{Move, MoveMerger};

/// One exchange merges the moves with the highest gain, up to this many entries. The senders repeat the other
/// moves that still apply.
const MAX_MERGED_ENTRY_COUNT: usize = 100_000;

#[derive(Default)]
pub(super) struct MergeRecord {
    move_count: usize,
    offered_gain: f64,
    merged_gain: f64,
    duration: Duration,
    merged_at: Option<Instant>,
    longest_pause: Duration,
}

impl MergeRecord {
    pub fn merge_moves(&mut self, merger: &mut MoveMerger, moves: Vec<Move>, now: Instant) {
        let started_at = Instant::now();
        self.longest_pause =
            self.longest_pause.max(now - self.merged_at.replace(now).unwrap_or(now));
        let mut moves = Vec::from_iter(
            moves.into_iter().map(|step| (merger.get_point().estimate_gain(&step), step)),
        );
        moves.sort_by(|first, second| second.0.total_cmp(&first.0));
        self.move_count += moves.len();
        let mut entry_count = 0;
        for (gain, step) in moves {
            let is_tried = entry_count <= MAX_MERGED_ENTRY_COUNT;
            let merged_gain = is_tried.then(|| merger.merge_move(&step)).flatten().unwrap_or(0.0);
            entry_count += step.0.len();
            self.offered_gain += gain.max(merged_gain);
            self.merged_gain += merged_gain;
        }
        self.duration += started_at.elapsed();
    }

    pub fn finish_interval(&mut self, is_combiner: bool, objective: f64) {
        let Self { move_count, offered_gain, merged_gain, duration, merged_at, longest_pause } =
            std::mem::take(self);
        self.merged_at = merged_at;
        if is_combiner {
            let (seconds, pause_seconds) = (duration.as_secs_f64(), longest_pause.as_secs_f64());
            tracing::debug!(
                objective,
                move_count,
                offered_gain,
                merged_gain,
                seconds,
                pause_seconds,
                "merged moves"
            );
        }
    }
}
