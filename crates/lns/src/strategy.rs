//! Chooses the row classes and size of the next neighbourhood from the gain per work of earlier ones.

use rand::{Rng, seq::IndexedRandom};

use crate::{ClassSet, Region, RowStructure, Shape};

const SMALLEST_SIZE: usize = 2000;
const SIZE_LEVEL_COUNT: usize = 6;
/// A record forgets this share of its past at each of its successes.
const DISCOUNT: f64 = 0.05;
/// All records forget this share of their gain at each success.
const GLOBAL_DISCOUNT: f64 = 0.002;
/// The work of an attempt for each matrix entry, at 1,000 entries.
const WORK_PER_ENTRY: f64 = 40.0;

/// Returns the work limit of a neighbourhood with `size` matrix entries, in estimated microseconds.
pub fn get_work_limit(size: usize) -> f64 {
    WORK_PER_ENTRY * size as f64 * (size as f64 / 1000.0).powf(0.25)
}

#[derive(Clone, Copy, Debug)]
pub struct Strategy {
    pub region: Region,
    /// Whether local search on the binary columns takes the place of a sub-MIP.
    pub uses_local_search: bool,
    index: usize,
}

struct Record {
    strategy: Strategy,
    /// Discounted sums over the attempts.
    attempt_count: f64,
    gain: f64,
    work: f64,
}

pub struct StrategyTable {
    /// By size, then by kind: the row classes and the method.
    records: Vec<Record>,
    /// The moving average of the gain of a successful attempt.
    typical_gain: f64,
}

impl StrategyTable {
    pub fn new(structure: &RowStructure) -> Self {
        let class_sets = structure.list_class_sets();
        let kinds: Vec<_> = [false, true]
            .iter()
            .flat_map(|&uses_local_search| {
                let is_suitable =
                    move |classes: &&ClassSet| !uses_local_search || classes.suits_local_search();
                class_sets
                    .iter()
                    .filter(is_suitable)
                    .map(move |&classes| (classes, uses_local_search))
            })
            .collect();
        let create_record = |index: usize| {
            let ((classes, uses_local_search), size) =
                (kinds[index % kinds.len()], SMALLEST_SIZE << (index / kinds.len()));
            let region = Region { shape: Shape::Paths, classes, size };
            let strategy = Strategy { region, uses_local_search, index };
            Record { strategy, attempt_count: 0.0, gain: 0.0, work: 0.0 }
        };
        let records = (0..SIZE_LEVEL_COUNT * kinds.len()).map(create_record).collect();
        Self { records, typical_gain: 1.0 }
    }

    /// Gives each strategy a share of the work that grows with the square of its rate of gain.
    ///
    /// Each record starts with one imagined attempt that gained the typical amount, so an expensive
    /// strategy is tried only once the cheap ones gain too rarely.
    pub fn choose_strategy(&self, random: &mut impl Rng) -> Strategy {
        let get_weight = |record: &Record| {
            let work = record.work + 0.2 * get_work_limit(record.strategy.region.size);
            let rate = (record.gain / self.typical_gain + 1.0) / work;
            rate * rate * (record.attempt_count + 1.0) / work
        };
        let record =
            self.records.choose_weighted(random, get_weight).expect("the weights are positive");
        let mut strategy = record.strategy;
        strategy.region.shape = Shape::ALL[random.random_range(0..Shape::ALL.len())];
        strategy
    }

    pub fn record_attempt(&mut self, strategy: Strategy, gain: f64, work: f64) {
        // Only a success discounts the past, so the work of failed attempts keeps adding up.
        let retention = if gain > 0.0 { 1.0 - DISCOUNT } else { 1.0 };
        if gain > 0.0 {
            // A gain counts for less as the point improves, also in a record that is rarely used.
            self.records.iter_mut().for_each(|record| record.gain *= 1.0 - GLOBAL_DISCOUNT);
            self.typical_gain += 5.0 * GLOBAL_DISCOUNT * (gain - self.typical_gain);
        }
        let record = &mut self.records[strategy.index];
        let update = |sum: &mut f64, sample: f64| *sum = retention * *sum + sample;
        update(&mut record.attempt_count, 1.0);
        update(&mut record.gain, gain);
        update(&mut record.work, work);
    }
}
