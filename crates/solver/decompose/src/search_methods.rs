//! The kinds of searches of adjacent blocks, and the choice between them by their recent gain per second.

use rand::{Rng, seq::IndexedRandom};

use crate::neighbourhood::{NeighbourhoodSize, SearchKind};

/// The share of the history that each result keeps.
const DECAY: f64 = 0.99;
/// Each method counts as having gained this share of all gains too, so that it is tried again.
const EXPLORATION_SHARE: f64 = 0.04;
/// The points of each block that guide a search around the LP solution, and the most for a crossover.
const REFERENCE_COUNT: usize = 4;
const MAX_PARENT_COUNT: f64 = 30.0;
const METHODS: [SearchMethod; 7] = [
    SearchMethod { block_count: 1, kind: SearchKind::Relaxation, seconds_per_size: 25e-6 },
    SearchMethod { block_count: 2, kind: SearchKind::Relaxation, seconds_per_size: 25e-6 },
    SearchMethod { block_count: 3, kind: SearchKind::Crossover, seconds_per_size: 10e-6 },
    SearchMethod { block_count: 6, kind: SearchKind::Crossover, seconds_per_size: 10e-6 },
    SearchMethod { block_count: 14, kind: SearchKind::Crossover, seconds_per_size: 10e-6 },
    SearchMethod { block_count: 1, kind: SearchKind::Restart, seconds_per_size: 150e-6 },
    SearchMethod { block_count: 2, kind: SearchKind::Restart, seconds_per_size: 150e-6 },
];

#[derive(Clone, Copy)]
pub(crate) struct SearchMethod {
    pub block_count: usize,
    pub kind: SearchKind,
    pub seconds_per_size: f64,
}

impl SearchMethod {
    /// Returns how many points of each block a search gets besides its start.
    pub fn get_reference_count(self, size: NeighbourhoodSize) -> usize {
        if self.kind == SearchKind::Crossover {
            (size.free_fraction * MAX_PARENT_COUNT) as usize
        } else {
            REFERENCE_COUNT
        }
    }
}

#[derive(Default)]
struct Record {
    size: NeighbourhoodSize,
    gain: f64,
    seconds: f64,
    task_count: f64,
}

#[derive(Default)]
pub(crate) struct SearchMethods([Record; METHODS.len()]);

impl SearchMethods {
    /// Gives each method time in proportion to its gain per second. Also returns its index.
    pub fn choose_method(&self, random: &mut impl Rng) -> (usize, SearchMethod, NeighbourhoodSize) {
        let exploration_gain =
            EXPLORATION_SHARE * self.0.iter().map(|record| record.gain).sum::<f64>() + f64::EPSILON;
        let prior_seconds =
            EXPLORATION_SHARE * self.0.iter().map(|record| record.seconds).sum::<f64>() + 1.0;
        let get_weight = |&index: &usize| {
            let Record { gain, seconds, task_count, .. } = self.0[index];
            (gain + exploration_gain) / (seconds + prior_seconds) * (task_count + 1.0)
                / (seconds + 1.0)
        };
        let indices: [usize; METHODS.len()] = std::array::from_fn(|index| index);
        let index = indices.choose_weighted(random, get_weight).map_or(0, |&index| index);
        (index, METHODS[index], self.0[index].size)
    }

    pub fn record_result(&mut self, index: usize, gain: f64, seconds: f64, is_exhausted: bool) {
        for Record { gain, seconds, task_count, .. } in &mut self.0 {
            [gain, seconds, task_count].into_iter().for_each(|total| *total *= DECAY);
        }
        let record = &mut self.0[index];
        record.size.record_result(is_exhausted, 10);
        record.gain += gain.sqrt();
        record.seconds += seconds;
        record.task_count += 1.0;
        tracing::trace!(index, gain, seconds, record.size.free_fraction, "search");
    }
}
