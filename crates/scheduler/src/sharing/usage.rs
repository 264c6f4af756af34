//! Sums the workers' counters, so that each can choose its heuristics by the experience of all.

use std::collections::BTreeMap;

use crate::ConnectionId;

const MAX_COUNTER_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct UsageTotals {
    totals: Vec<f64>,
    /// `totals` as of each worker's latest report.
    reported_totals: BTreeMap<ConnectionId, Vec<f64>>,
}

impl UsageTotals {
    /// Adds `usage`, and returns what the other workers have added since the last call for `connection`.
    pub fn exchange_usage(&mut self, connection: ConnectionId, usage: &[f64]) -> Vec<f64> {
        self.totals.resize(self.totals.len().max(usage.len().min(MAX_COUNTER_COUNT)), 0.0);
        let known = self.reported_totals.entry(connection).or_default();
        known.resize(self.totals.len(), 0.0);
        let others = self.totals.iter().zip(&*known).map(|(total, known)| total - known).collect();
        self.totals.iter_mut().zip(usage).for_each(|(total, increment)| *total += increment);
        known.clone_from(&self.totals);
        others
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        self.reported_totals.remove(&connection);
    }
}
