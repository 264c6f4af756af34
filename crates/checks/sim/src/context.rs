//! What every part of one simulation shares: the true time, the random numbers and the verdict.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHasher;

/// The result of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first failed check.
    pub violation: Option<String>,
    /// A hash of every byte sent and its time. Equal hashes mean that a run was replayed.
    pub trace_hash: u64,
    pub simulated_ms: u64,
    /// The time from the last repair to the next commit, if one was needed.
    pub recovery_ms: u64,
    /// How often each fault and each notable event occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
}

struct State {
    generator: Xoshiro256PlusPlus,
    hasher: FxHasher,
    outcome: Outcome,
}

#[derive(Clone)]
pub struct Context(Arc<Mutex<State>>);

impl Context {
    pub fn new(seed: u64) -> Self {
        let generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        let state = State { generator, hasher: FxHasher::default(), outcome: Outcome::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn get_time_ms(&self) -> u64 {
        self.0.lock().outcome.simulated_ms
    }

    pub fn advance_time(&self, duration_ms: u64) {
        self.0.lock().outcome.simulated_ms += duration_ms;
    }

    pub fn draw_number(&self, range: Range<u64>) -> u64 {
        self.0.lock().generator.random_range(range)
    }

    pub fn draw_seed(&self) -> u64 {
        self.0.lock().generator.random()
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.lock().generator.random_bool(probability)
    }

    pub fn draw_item<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items: Vec<_> = items.into_iter().collect();
        items.into_iter().choose(&mut self.0.lock().generator)
    }

    /// Draws a number whose logarithm is uniform, so that small and large ones are both common.
    pub fn draw_log_uniform(&self, range: Range<u64>) -> u64 {
        let exponents = (range.start as f64).ln()..(range.end as f64).ln();
        self.0.lock().generator.random_range(exponents).exp() as u64
    }

    pub fn add_to_trace(&self, value: impl Hash) {
        let state = &mut *self.0.lock();
        (state.outcome.simulated_ms, value).hash(&mut state.hasher);
    }

    pub fn count_event(&self, name: &'static str) {
        *self.0.lock().outcome.event_counts.entry(name).or_default() += 1;
    }

    /// Records a violation unless `condition` holds.
    pub fn check_condition(&self, condition: bool, describe: impl FnOnce() -> String) {
        if !condition {
            self.report_violation(describe());
        }
    }

    pub fn report_violation(&self, description: String) {
        tracing::error!(description, "violation");
        let outcome = &mut self.0.lock().outcome;
        outcome.violation.get_or_insert(format!("at {} ms: {description}", outcome.simulated_ms));
    }

    pub fn has_violation(&self) -> bool {
        self.0.lock().outcome.violation.is_some()
    }

    pub fn get_outcome(&self) -> Outcome {
        let state = self.0.lock();
        Outcome { trace_hash: state.hasher.finish(), ..state.outcome.clone() }
    }
}
