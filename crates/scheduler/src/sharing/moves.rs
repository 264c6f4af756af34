//! Collects the workers' moves, so that one commit takes in all that arrived since the last.

use std::time::Duration;

use bytes::Bytes;

use super::SharingTask;

/// Bounds the log entries and broadcasts of a stream of improvements.
const MIN_MERGE_INTERVAL: Duration = Duration::from_millis(120);
const MERGE_INTERVAL_PER_WORKER: Duration = Duration::from_micros(150);
/// Further moves are dropped. Their workers repeat those that still apply.
const MAX_QUEUED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct MoveQueue {
    batches: Vec<Bytes>,
    byte_count: usize,
    is_merging: bool,
    next_merge_at: Duration,
}

impl MoveQueue {
    pub fn push_moves(&mut self, moves: Bytes) {
        if self.byte_count < MAX_QUEUED_BYTES {
            self.byte_count += moves.len();
            self.batches.push(moves);
        }
    }

    pub fn start_merge(&mut self, worker_count: usize, now: Duration) -> Option<SharingTask> {
        self.poll_timeout().filter(|&timeout| now >= timeout)?;
        let interval = MIN_MERGE_INTERVAL + MERGE_INTERVAL_PER_WORKER * worker_count as u32;
        (self.is_merging, self.next_merge_at, self.byte_count) = (true, now + interval, 0);
        Some(SharingTask::MergeMoves(std::mem::take(&mut self.batches)))
    }

    pub fn finish_merge(&mut self) {
        self.is_merging = false;
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        (!self.is_merging && !self.batches.is_empty()).then_some(self.next_merge_at)
    }
}
