//! A bandit that chooses the method, the selection rule and the size of the next neighbourhood from
//! the gain per second of earlier ones.
//!
//! Each combination of method and selection rule has a series of levels. Each level doubles the size,
//! and with it the work limit. The next level opens when the smaller ones stop gaining more than it.

use std::time::Instant;

use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use shunter_heuristics::ChoiceMethod;
use shunter_lns::{ClassSet, RowStructure};

use crate::methods::Method;

/// The records remember about this share of all the time that was recorded.
const MEMORY_SHARE: f64 = 0.15;
const MIN_MEMORY_SECONDS: f64 = 5.0;
/// The prior of a record weighs as much as one attempt, and at least this share of the memory.
const PRIOR_SHARE: f64 = 0.002;
/// An attempt may be expected to take this share of the age of its table,
const MAX_AGE_SHARE: f64 = 0.4;
/// within these limits.
const ATTEMPT_SECONDS_LIMITS: (f64, f64) = (1.0, 600.0);
/// Raises the prior of a level before its first attempt. Gains on flows start abruptly at some size.
const UNTRIED_FACTOR: f64 = 1.7;
/// Further entries do not excuse a longer duration in the prior.
const MAX_EASY_SIZE: usize = 64_000;
const LEVEL_COUNT: usize = 12;
const CHOICE_METHODS: [ChoiceMethod; 3] = [
    ChoiceMethod::Wedelin,
    ChoiceMethod::BeliefPropagation { temperature: 0.045 },
    ChoiceMethod::BeliefPropagation { temperature: 0.015 },
];

/// How the free columns of a neighbourhood are selected.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Selection {
    /// A connected region in the rows of some classes.
    Region(ClassSet),
    /// Connected columns in which the point differs from the relaxation.
    RelaxationDifference,
    /// Connected columns in which it differs from other solutions of the population.
    PopulationDifference,
}

/// The indices of a series and of a level in it.
pub(crate) type StrategyIndex = (usize, usize);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Strategy {
    pub method: Method,
    pub selection: Selection,
    /// In matrix entries. Beyond the size of the problem it raises only the work limit.
    pub size: usize,
    pub index: StrategyIndex,
    pub expected_seconds: f64,
}

/// Sums over some attempts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub attempt_count: u64,
    pub gain: f64,
    pub seconds: f64,
}

impl Usage {
    fn add_usage(&mut self, other: Self) {
        self.attempt_count = self.attempt_count.saturating_add(other.attempt_count);
        self.gain += other.gain;
        self.seconds += other.seconds;
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Record {
    /// The gain and the seconds are discounted.
    usage: Usage,
    mean_seconds: f64,
}

/// The part of a [`StrategyTable`] that the processes share.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StrategyStatistics {
    /// For each series, the records of the levels that were tried.
    records: Vec<Vec<Record>>,
    total_seconds: f64,
}

#[derive(Clone)]
pub(crate) struct StrategyTable {
    series: Vec<(Method, Selection)>,
    statistics: StrategyStatistics,
    /// The attempts since [`Self::take_usage`].
    unreported: Vec<[Usage; LEVEL_COUNT]>,
    entry_count: usize,
    created_at: Instant,
}

/// The open strategies of a table, each with the share of the time that it is to get.
pub(crate) struct StrategyWeights {
    shares: Vec<(Strategy, f64)>,
    pub total_seconds: f64,
}

impl StrategyWeights {
    pub fn choose_strategy(
        &self,
        is_allowed: impl Fn(&Strategy) -> bool,
        random: &mut impl Rng,
    ) -> Option<Strategy> {
        let get_weight = |(strategy, share): &(Strategy, f64)| {
            if is_allowed(strategy) { share / strategy.expected_seconds } else { 0.0 }
        };
        self.shares.choose_weighted(random, get_weight).ok().map(|entry| entry.0)
    }
}

impl StrategyTable {
    pub fn new(structure: &RowStructure) -> Self {
        let mut series = vec![
            (Method::SubMip, Selection::RelaxationDifference),
            (Method::SubMip, Selection::PopulationDifference),
            (Method::Dive, Selection::RelaxationDifference),
            (Method::Dive, Selection::PopulationDifference),
            (Method::Restart, Selection::RelaxationDifference),
        ];
        let mut add_series = |method, sets: Vec<ClassSet>| {
            series.extend(sets.into_iter().map(|set| (method, Selection::Region(set))));
        };
        add_series(Method::SubMip, structure.list_class_sets());
        add_series(Method::Dive, structure.list_dive_class_sets());
        add_series(Method::Restart, vec![ClassSet::ALL]);
        for method in CHOICE_METHODS {
            add_series(Method::Choice(method), Vec::from_iter(structure.get_choice_classes()));
        }
        Self {
            statistics: StrategyStatistics {
                records: vec![Vec::new(); series.len()],
                total_seconds: 0.0,
            },
            unreported: vec![Default::default(); series.len()],
            series,
            entry_count: structure.get_entry_count(),
            created_at: Instant::now(),
        }
    }

    /// Gives each open strategy a share of the time that grows with the cube of its rate of gain.
    pub fn compute_weights(&self) -> StrategyWeights {
        let mut total = Usage::default();
        self.statistics.records.iter().flatten().for_each(|record| total.add_usage(record.usage));
        let gain_rate = (total.gain + 1e-9) / (total.seconds + 1e-9);
        let max_seconds = (MAX_AGE_SHARE * self.created_at.elapsed().as_secs_f64())
            .clamp(ATTEMPT_SECONDS_LIMITS.0, ATTEMPT_SECONDS_LIMITS.1);
        let mut shares = Vec::new();
        for (series_index, &(method, selection)) in self.series.iter().enumerate() {
            let records = &self.statistics.records[series_index];
            let mut expected_seconds = 0.0;
            for (level, size) in method.list_sizes(self.entry_count).take(LEVEL_COUNT).enumerate() {
                let Record { usage, mean_seconds } =
                    records.get(level).copied().unwrap_or_default();
                expected_seconds = match usage.attempt_count {
                    0 => f64::max(3.0 * expected_seconds, 1e-6 * size as f64),
                    _ => mean_seconds,
                };
                if level > 0 && expected_seconds > max_seconds {
                    break;
                }
                let prior_seconds =
                    expected_seconds.max(PRIOR_SHARE * (total.seconds + MIN_MEMORY_SECONDS));
                let prior_gain = prior_seconds
                    * method.get_prior_rate(
                        expected_seconds
                            / size.min(self.entry_count / 4).clamp(1, MAX_EASY_SIZE) as f64,
                    );
                let prior_gain =
                    prior_gain * if usage.attempt_count == 0 { UNTRIED_FACTOR } else { 1.0 };
                let rate = (usage.gain / gain_rate + prior_gain) / (usage.seconds + prior_seconds);
                let index = (series_index, level);
                let strategy = Strategy { method, selection, size, index, expected_seconds };
                shares.push((strategy, rate.powi(3)));
                if usage.attempt_count == 0 {
                    break;
                }
            }
        }
        StrategyWeights { shares, total_seconds: self.statistics.total_seconds }
    }

    /// Ignores an index that is out of range.
    pub fn record_usage(&mut self, (series_index, level): StrategyIndex, usage: Usage) {
        if series_index >= self.series.len() || level >= LEVEL_COUNT || usage.attempt_count == 0 {
            return;
        }
        self.unreported[series_index][level].add_usage(usage);
        let StrategyStatistics { records, total_seconds } = &mut self.statistics;
        *total_seconds += usage.seconds;
        let retention =
            (-usage.seconds / (MIN_MEMORY_SECONDS + MEMORY_SHARE * *total_seconds)).exp();
        for record in records.iter_mut().flatten() {
            record.usage.gain *= retention;
            record.usage.seconds *= retention;
        }
        let records = &mut records[series_index];
        records.resize(records.len().max(level + 1), Record::default());
        let (record, attempt_count) = (&mut records[level], usage.attempt_count as f64);
        record.usage.add_usage(usage);
        let weight = (attempt_count / record.usage.attempt_count.min(20) as f64).min(1.0);
        record.mean_seconds +=
            weight * ((usage.seconds / attempt_count).max(1e-6) - record.mean_seconds);
    }

    /// Returns the attempts since the previous call.
    pub fn take_usage(&mut self) -> Vec<(StrategyIndex, Usage)> {
        let series = self.unreported.iter_mut().map(std::mem::take).enumerate();
        let usages = series.flat_map(|(series_index, levels)| {
            levels.into_iter().enumerate().map(move |(level, usage)| ((series_index, level), usage))
        });
        usages.filter(|(_, usage)| usage.attempt_count > 0).collect()
    }

    pub fn export_statistics(&self) -> StrategyStatistics {
        self.statistics.clone()
    }

    /// Ignores the `statistics` of a table with other series.
    pub fn import_statistics(&mut self, statistics: StrategyStatistics) {
        if statistics.records.len() == self.series.len() {
            self.statistics = statistics;
        }
    }
}
