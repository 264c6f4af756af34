//! What each method has cost and gained.

use std::{collections::BTreeMap, ops::AddAssign};

use serde::{Deserialize, Serialize};

/// Bounds a stored table, whatever the versions of the workers call their methods.
const MAX_METHOD_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MethodTotals {
    pub call_count: u64,
    /// Without the time of the methods that it has called.
    pub thread_seconds: f64,
    /// Its reductions, cuts, improving solutions or raised bounds.
    pub result_count: u64,
    /// By how much it has moved the incumbent or the bound, in objective units.
    pub gain: f64,
}

impl AddAssign for MethodTotals {
    fn add_assign(&mut self, other: Self) {
        self.call_count = self.call_count.saturating_add(other.call_count);
        self.thread_seconds += other.thread_seconds;
        self.result_count = self.result_count.saturating_add(other.result_count);
        self.gain = (self.gain + other.gain).min(f64::MAX);
    }
}

/// The totals by the name of the method.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MethodStatistics(pub BTreeMap<String, MethodTotals>);

impl MethodStatistics {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_totals(&mut self, name: &str, totals: MethodTotals) {
        if let Some(sum) = self.0.get_mut(name) {
            *sum += totals;
        } else if self.0.len() < MAX_METHOD_COUNT {
            self.0.insert(name.to_owned(), totals);
        }
    }

    pub fn add_statistics(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &totals)| self.add_totals(name, totals));
    }
}
