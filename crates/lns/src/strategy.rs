//! Chooses the method, row classes and size of the next neighbourhood from the gain per second of
//! earlier ones.

use rand::{Rng, seq::IndexedRandom};

use crate::{ClassSet, Region, RowStructure, Shape};

/// The work of a sub-MIP for each matrix entry, at 1,000 entries.
const WORK_PER_ENTRY: f64 = 40.0;
/// The records remember about this share of all the time that was recorded.
const MEMORY_SHARE: f64 = 0.15;
const MIN_MEMORY_SECONDS: f64 = 5.0;
/// Each record starts with at least this much time at the mean rate of gain.
const MIN_PRIOR_SECONDS: f64 = 0.2;
/// A size is open once the size below has had this many attempts.
const OPENING_ATTEMPT_COUNT: u64 = 2;
/// It closes while the size below gains less than this share of the rate of the size below that.
const CLOSING_RATE_SHARE: f64 = 0.6;

/// Returns the work limit of a sub-MIP with `size` matrix entries, in estimated microseconds.
pub fn get_work_limit(size: usize) -> f64 {
    WORK_PER_ENTRY * size as f64 * (size as f64 / 1000.0).powf(0.25)
}

/// How a neighbourhood is searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    SubMip,
    /// Wedelin's heuristic, for choice rows.
    Wedelin,
    /// The rounding of a first-order solution.
    Dive,
}

impl Method {
    /// Returns the sizes in matrix entries.
    fn get_sizes(self) -> &'static [usize] {
        match self {
            Self::SubMip => &[2000, 4000, 8000, 16_000, 32_000],
            Self::Wedelin => &[80_000, 160_000, 320_000],
            Self::Dive => &[12_000, 40_000, 150_000, 700_000],
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Strategy {
    pub method: Method,
    pub region: Region,
    /// The indices of its record in [`StrategyTable::kinds`].
    indices: (usize, usize),
}

struct Record {
    strategy: Strategy,
    attempt_count: u64,
    mean_seconds: f64,
    /// Discounted sums over the attempts.
    gain: f64,
    seconds: f64,
    /// The attempts since [`StrategyTable::take_usage`].
    unreported: Usage,
}

/// The count, gain and seconds of some attempts.
type Usage = [f64; 3];

pub struct StrategyTable {
    /// For each combination of method and row classes, its records by increasing size.
    kinds: Vec<Vec<Record>>,
    total_seconds: f64,
}

impl StrategyTable {
    pub fn new(structure: &RowStructure) -> Self {
        let sub_mips = structure.list_class_sets().into_iter().map(|set| (Method::SubMip, set));
        let dives = structure.list_dive_class_sets().into_iter().map(|set| (Method::Dive, set));
        let wedelin = structure.get_choice_classes().map(|set| (Method::Wedelin, set));
        let create_records = |(kind, (method, classes)): (usize, (Method, ClassSet))| {
            let sizes = method.get_sizes();
            let create_record = |level: usize| {
                let region = Region { shape: Shape::Paths, classes, size: sizes[level] };
                let strategy = Strategy { method, region, indices: (kind, level) };
                let mean_seconds = 1e-6 * region.size as f64;
                Record {
                    strategy,
                    attempt_count: 0,
                    mean_seconds,
                    gain: 0.0,
                    seconds: 0.0,
                    unreported: [0.0; 3],
                }
            };
            let is_useful = |&level: &usize| level == 0 || sizes[level - 1] < structure.entry_count;
            (0..sizes.len()).filter(is_useful).map(create_record).collect()
        };
        let kinds = sub_mips.chain(wedelin).chain(dives).enumerate().map(create_records).collect();
        Self { kinds, total_seconds: 0.0 }
    }

    /// Gives each open strategy a share of the time that grows with the cube of its rate of gain.
    pub fn choose_strategy(&self, random: &mut impl Rng) -> Strategy {
        let records = || self.kinds.iter().flatten();
        let mean_rate = (records().map(|record| record.gain).sum::<f64>() + 1e-9)
            / (records().map(|record| record.seconds).sum::<f64>() + 1e-9);
        let mut candidates = Vec::new();
        for records in &self.kinds {
            let mut smaller_rate = 0.0;
            for record in records {
                let prior_seconds = record.mean_seconds.max(MIN_PRIOR_SECONDS);
                let rate =
                    (record.gain / mean_rate + prior_seconds) / (record.seconds + prior_seconds);
                candidates.push((record.strategy, rate.powi(3) / record.mean_seconds));
                if record.attempt_count < OPENING_ATTEMPT_COUNT
                    || rate < CLOSING_RATE_SHARE * smaller_rate
                {
                    break;
                }
                smaller_rate = rate;
            }
        }
        let chosen = candidates.choose_weighted(random, |candidate| candidate.1);
        let mut strategy = chosen.expect("the weights are positive").0;
        strategy.region.shape = *Shape::ALL.choose(random).expect("there is a shape");
        strategy
    }

    pub fn record_attempt(&mut self, strategy: Strategy, gain: f64, seconds: f64) {
        let ((kind, level), usage) = (strategy.indices, [1.0, gain, seconds]);
        let unreported = &mut self.kinds[kind][level].unreported;
        unreported.iter_mut().zip(usage).for_each(|(sum, term)| *sum += term);
        self.discount_records(seconds);
        self.add_attempts(strategy.indices, usage);
    }

    /// Returns the attempts since the previous call. The results of tables for one problem add up
    /// element by element.
    pub fn take_usage(&mut self) -> Vec<f64> {
        let records = self.kinds.iter_mut().flatten();
        records.flat_map(|record| std::mem::take(&mut record.unreported)).collect()
    }

    /// Records a sum of the results of [`Self::take_usage`] of other tables.
    pub fn add_usage(&mut self, usage: &[f64]) {
        let (usages, _) = usage.as_chunks::<3>();
        self.discount_records(usages.iter().map(|[.., seconds]| seconds).sum());
        let records = self.kinds.iter().flatten();
        let indices: Vec<_> = records.map(|record| record.strategy.indices).collect();
        for (indices, &usage) in indices.into_iter().zip(usages).filter(|(_, usage)| usage[0] > 0.5)
        {
            self.add_attempts(indices, usage);
        }
    }

    fn discount_records(&mut self, seconds: f64) {
        self.total_seconds += seconds;
        let memory_seconds = MIN_MEMORY_SECONDS + MEMORY_SHARE * self.total_seconds;
        let retention = (-seconds / memory_seconds).exp();
        for record in self.kinds.iter_mut().flatten() {
            record.gain *= retention;
            record.seconds *= retention;
        }
    }

    fn add_attempts(&mut self, (kind, level): (usize, usize), [count, gain, seconds]: Usage) {
        let record = &mut self.kinds[kind][level];
        record.attempt_count += count.round() as u64;
        let weight = (count / record.attempt_count.min(20) as f64).min(1.0);
        record.mean_seconds += weight * ((seconds / count).max(1e-6) - record.mean_seconds);
        record.gain += gain;
        record.seconds += seconds;
        let larger_seconds = 3.0 * record.mean_seconds;
        if let Some(larger) = self.kinds[kind].get_mut(level + 1)
            && larger.attempt_count == 0
        {
            larger.mean_seconds = larger_seconds;
        }
    }
}
