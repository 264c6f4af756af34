//! Logs how much of the gain that all attempts find reaches the combiner's point.

use std::time::Duration;

use shunter_clock::Instant;

use crate::{
    methods::Method,
    strategy::{AttemptTotals, StrategyTable},
};

const LOG_INTERVAL: Duration = Duration::from_secs(2);

/// The sums since the previous log line.
#[derive(Default)]
pub(super) struct LossLog {
    logged_at: Option<Instant>,
    exchanged_at: Option<Instant>,
    move_count: usize,
    busy_time: Duration,
    longest_pause: Duration,
}

impl LossLog {
    pub fn record_exchange(&mut self, move_count: usize, duration: Duration, now: Instant) {
        let previous = self.exchanged_at.replace(now).unwrap_or(now);
        self.longest_pause = self.longest_pause.max(now - previous);
        self.move_count += move_count;
        self.busy_time += duration;
    }

    /// A move counts once in `found_gain`, however often it is sent. `methods` has the thread-seconds, the found
    /// gain and the merged gain of each family.
    pub fn log_losses(&mut self, strategies: &mut StrategyTable, objective: f64, now: Instant) {
        if now < *self.logged_at.get_or_insert(now) + LOG_INTERVAL {
            return;
        }
        let (mut total, mut families) = (AttemptTotals::default(), [None; Method::FAMILY_COUNT]);
        for (index, totals) in strategies.take_totals() {
            let method = strategies.get_method(index);
            total.add_totals(totals);
            let family = &mut families[method.get_family_index()];
            family.get_or_insert((method, AttemptTotals::default())).1.add_totals(totals);
        }
        let describe_family = |(method, totals): (Method, AttemptTotals)| {
            let AttemptTotals { usage, found_gain, merged_gain } = totals;
            let name: String =
                format!("{method:?}").chars().take_while(|c| c.is_alphabetic()).collect();
            format!("{name}:{:.0}/{found_gain:.3e}/{merged_gain:.3e}", usage.seconds)
        };
        tracing::debug!(
            objective,
            attempt_count = total.usage.attempt_count,
            thread_seconds = total.usage.seconds,
            found_gain = total.found_gain,
            merged_gain = total.merged_gain,
            move_count = self.move_count,
            busy_seconds = self.busy_time.as_secs_f64(),
            pause_seconds = self.longest_pause.as_secs_f64(),
            methods = Vec::from_iter(families.into_iter().flatten().map(describe_family)).join(" "),
            "merged moves"
        );
        *self = Self { logged_at: Some(now), exchanged_at: Some(now), ..Self::default() };
    }
}
