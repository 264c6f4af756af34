//! Asks the workers with the heaviest nodes to release some, as demand requires.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use shunter_protocol::ToWorker;

use super::{Context, Run, balancing::may_push_leaves, searchers::ReleaseRequest};
use crate::ConnectionId;

/// The pool keeps one bundle for this many workers, whatever the recent demand.
const WORKERS_PER_RESERVE_BUNDLE: usize = 64;
/// Demand comes in bursts, so the reserve covers several refill times.
const RESERVE_FACTOR: usize = 4;
/// A worker that runs out of work needs half of a frontier, which may be thousands of small nodes.
/// See `journal/decisions/collecting.md`.
const MAX_RELEASED_LEAVES: u32 = 1024;
const MAX_BUNDLES_PER_RELEASE: u32 = 4;
/// Bounds the releases under way, whose checkpoints grow with the donor's threads. More would only
/// queue at the leader, and would come from lighter donors.
const IN_FLIGHT_THREAD_LIMIT: usize = 2560;
const MIN_IN_FLIGHT_LIMIT: usize = 64;
const MAX_IN_FLIGHT_LIMIT: usize = 1024;
const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(7);
/// A donor in a long node says nothing about the next donor, so it must not stretch the timeout.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Collector {
    /// When each release request becomes overdue, with its donor and serial number.
    reply_timeouts: BinaryHeap<Reverse<(Duration, ConnectionId, u32)>>,
    /// Moving averages.
    reply_time: Duration,
    /// Without the limit [`MAX_REPLY_TIMEOUT`] on each reply.
    pub full_reply_time: Duration,
    /// Those for a demand.
    pub assignments_per_second: f64,
    assigned_count: usize,
    /// The bundles that balancing has taken from the reserve, and that only a demand puts back. A refill halves
    /// a frontier, and would be pushed at once again.
    pushed_count: usize,
    is_size_turn: bool,
}

impl Collector {
    pub fn record_reply(&mut self, reply_time: Duration) {
        self.reply_time = (self.reply_time * 15 + reply_time.min(MAX_REPLY_TIMEOUT)) / 16;
        self.full_reply_time = (self.full_reply_time * 15 + reply_time) / 16;
    }

    pub fn record_assignment(&mut self) {
        self.assigned_count += 1;
        self.pushed_count = self.pushed_count.saturating_sub(1);
    }

    pub fn record_push(&mut self, reserve_count: usize) {
        self.pushed_count += usize::from(reserve_count > 0);
    }

    /// Returns the assignments per second.
    pub fn update_rate(&mut self, interval: Duration) -> f64 {
        let rate = std::mem::take(&mut self.assigned_count) as f64 / interval.as_secs_f64();
        self.assignments_per_second = 0.5 * (self.assignments_per_second + rate);
        self.assignments_per_second
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.reply_timeouts.peek().map(|Reverse((timeout, ..))| *timeout)
    }
}

impl Run {
    /// Returns the pool size that serves the demand that arises while a release is under way.
    pub(super) fn get_reserve_count(&self) -> usize {
        let searcher_count = self.searchers.searcher_count();
        if searcher_count < 2 {
            return 0;
        }
        let refill_seconds = (self.collector.reply_time + MIN_REPLY_TIMEOUT).as_secs_f64();
        let refill_demand = (self.collector.assignments_per_second * refill_seconds) as usize;
        let full_count = 1
            + searcher_count / WORKERS_PER_RESERVE_BUNDLE
            + (RESERVE_FACTOR * refill_demand).min(searcher_count / 2);
        full_count.saturating_sub(self.collector.pushed_count)
    }

    pub(super) fn request_releases(&mut self, context: &mut Context) {
        self.expire_requests(context.now);
        let has_demand =
            self.searchers.starved_count() > 0 || self.collector.assignments_per_second >= 1.0;
        if self.searchers.searcher_count() < 2 || !(has_demand || may_push_leaves(context)) {
            return;
        }
        let supply = self.pool.bundle_count()
            + self.commits.bundle_count
            + self.searchers.expected_bundle_count();
        let demand = self.searchers.starved_count() + self.get_reserve_count();
        let in_flight_count = self.commits.bundle_count + self.searchers.expected_bundle_count();
        let threads_per_worker =
            self.searchers.thread_count().div_ceil(self.searchers.searcher_count());
        let in_flight_limit = (IN_FLIGHT_THREAD_LIMIT / threads_per_worker)
            .clamp(MIN_IN_FLIGHT_LIMIT, MAX_IN_FLIGHT_LIMIT);
        let mut deficit =
            demand.saturating_sub(supply).min(in_flight_limit.saturating_sub(in_flight_count));
        while deficit > 0
            && let Some(donor) = self.choose_donor()
        {
            let share = deficit.div_ceil(self.searchers.donor_count()) as u32;
            let bundle_count = share.min(MAX_BUNDLES_PER_RELEASE);
            deficit = deficit.saturating_sub(bundle_count as usize);
            self.request_release(donor, MAX_RELEASED_LEAVES, bundle_count, context);
        }
    }

    pub(super) fn request_release(
        &mut self,
        donor: ConnectionId,
        leaf_count: u32,
        bundle_count: u32,
        context: &mut Context,
    ) {
        let serial = self.searchers.update_searcher(donor, |searcher| {
            searcher.release_serial += 1;
            searcher.release_request = Some(ReleaseRequest {
                sent_at: context.now,
                bundle_count,
                is_overdue: false,
                has_backup: false,
            });
            searcher.release_serial
        });
        let serial = serial.expect("a donor is a searcher");
        let reply_timeout =
            (2 * self.collector.reply_time).clamp(MIN_REPLY_TIMEOUT, MAX_REPLY_TIMEOUT);
        self.collector.reply_timeouts.push(Reverse((context.now + reply_timeout, donor, serial)));
        let heaviness = context.config.heaviness;
        context.outbox.send_message(donor, ToWorker::Release { serial, leaf_count, heaviness });
    }

    /// Neither the bound nor the size of a frontier predicts its work on all trees, so they take
    /// turns. By bound alone, one small set of the best nodes is halved again and again.
    fn choose_donor(&mut self) -> Option<ConnectionId> {
        self.collector.is_size_turn = !self.collector.is_size_turn;
        let largest = self.searchers.find_largest_donor().filter(|_| self.collector.is_size_turn);
        largest.or_else(|| self.searchers.find_heaviest_donor())
    }

    /// An overdue request stays with its donor, but the pool stops counting on it.
    fn expire_requests(&mut self, now: Duration) {
        while let Some(&Reverse((timeout, donor, serial))) = self.collector.reply_timeouts.peek()
            && timeout <= now
        {
            self.collector.reply_timeouts.pop();
            self.searchers.update_searcher(donor, |searcher| {
                if let Some(request) = &mut searcher.release_request
                    && searcher.release_serial == serial
                {
                    request.is_overdue = true;
                }
            });
        }
    }
}
