//! A bandit that chooses the method, the selection rule and the size of the next neighbourhood from
//! the gain per second of earlier ones.
//!
//! Each combination of method and selection rule has a series of levels. Each level multiplies the size,
//! and with it the work limit. The longest attempt grows with the age of the search, up to minutes.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_heuristics::ChoiceMethod;
use shunter_lns::{ClassSet, RowStructure};

use crate::{methods::Method, selection::Selection};

/// The records remember about this share of all the time that was recorded.
const MEMORY_SHARE: f64 = 0.15;
const MIN_MEMORY_SECONDS: f64 = 5.0;
/// The prior of a record weighs as much as one attempt, and at least this share of the memory.
const PRIOR_SHARE: f64 = 0.002;
/// The rate of that prior, relative to the mean.
const PRIOR_RATE: f64 = 0.3;
/// An attempt may be expected to take this share of the age of its table,
const MAX_AGE_SHARE: f64 = 0.4;
/// within these limits.
const ATTEMPT_SECONDS_LIMITS: (f64, f64) = (1.0, 600.0);

/// A level that is expected to take this share of all the time so far does not wait for the one below.
const CHEAP_SHARE: f64 = 0.002;

const ADJACENT_WEIGHT: f64 = 0.25;
/// Each family of methods gets up to this much time for exploration, relative to the time by gains.
const FAMILY_SHARE: f64 = 0.25;
/// That time is halved once the family has spent this share of the memory without a gain.
const FAMILY_PRIOR_SHARE: f64 = 0.02;
/// The range of the factor on that time for a dive of an untried size. Gains on flows start abruptly at
/// the size that spans the planning period.
const UNTRIED_FACTORS: (f64, f64) = (3.0, 12.0);
/// With more threads the factor falls, because it applies to all of them until the first attempt ends.
const UNTRIED_THREAD_COUNT: f64 = 4.0;
/// Up to these thread-seconds for each matrix entry, small neighbourhoods gain most, and no method gets
/// extra exploration.
const DESCENT_SECONDS_PER_ENTRY: f64 = 1.5e-4;
/// A sub-MIP that takes longer for each entry up to `MAX_EASY_SIZE` gets less of that time.
const EASY_SECONDS_PER_ENTRY: f64 = 5e-6;
const MAX_EASY_SIZE: usize = 32_000;
/// The weight of the gains that a forked table inherits.
const FORKED_SECONDS: f64 = 2.0;
const LEVEL_COUNT: usize = 12;
const CHOICE_METHODS: [ChoiceMethod; 3] = [
    ChoiceMethod::Wedelin,
    ChoiceMethod::BeliefPropagation { temperature: 0.045 },
    ChoiceMethod::BeliefPropagation { temperature: 0.015 },
];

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
    pub is_untried: bool,
}

/// Sums over some attempts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub attempt_count: u64,
    pub gain: f64,
    pub seconds: f64,
}

impl Usage {
    fn get_rate(self) -> f64 {
        (self.gain + 1e-9) / (self.seconds + 1e-9)
    }

    fn add_usage(&mut self, other: Self) {
        self.attempt_count = self.attempt_count.saturating_add(other.attempt_count);
        self.gain += other.gain;
        self.seconds += other.seconds;
    }
}

/// A [`Usage`], and how much of its gain was lost to repeats and conflicts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AttemptTotals {
    pub usage: Usage,
    /// At the points from which the attempts started.
    pub found_gain: f64,
    /// At the points into which their moves were merged. Unlike that of `usage`, it has no limit.
    pub merged_gain: f64,
}

impl AttemptTotals {
    pub fn add_totals(&mut self, other: Self) {
        self.usage.add_usage(other.usage);
        self.found_gain += other.found_gain;
        self.merged_gain += other.merged_gain;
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
    /// The age of the table that exported them.
    age: Duration,
}

#[derive(Clone)]
pub(crate) struct StrategyTable {
    series: Vec<(Method, Selection)>,
    statistics: StrategyStatistics,
    /// The attempts since [`Self::take_totals`].
    unreported: BTreeMap<StrategyIndex, AttemptTotals>,
    entry_count: usize,
    /// The time at which the table had the age of `statistics`.
    updated_at: Instant,
}

impl StrategyTable {
    pub fn new(structure: &RowStructure) -> Self {
        let mut series = vec![
            (Method::SubMip, Selection::RelaxationDifference),
            (Method::SubMip, Selection::PopulationDifference),
            (Method::Dive, Selection::PopulationDifference),
            (Method::Annealing, Selection::RelaxationDifference),
            (Method::Restart, Selection::RelaxationDifference),
        ];
        series.extend(
            structure.has_network().then_some((Method::Cycle, Selection::RelaxationDifference)),
        );
        let mut add_series = |method, sets: Vec<ClassSet>| {
            series.extend(sets.into_iter().map(|set| (method, Selection::Region(set))));
        };
        add_series(Method::SubMip, structure.list_class_sets());
        add_series(Method::Dive, structure.list_dive_class_sets());
        add_series(Method::Restart, vec![ClassSet::ALL]);
        add_series(
            Method::Alternation,
            Vec::from_iter(structure.has_common_links().then_some(ClassSet::ALL)),
        );
        let trial_sets = Vec::from_iter(structure.list_dive_class_sets().into_iter().take(2));
        if structure.has_network() {
            add_series(Method::Cycle, trial_sets.clone());
        }
        add_series(Method::Annealing, trial_sets);
        for method in CHOICE_METHODS {
            add_series(Method::Choice(method), Vec::from_iter(structure.get_choice_classes()));
        }
        series.extend(structure.stations.as_ref().map(|_| (Method::Passing, Selection::Stations)));
        Self {
            statistics: StrategyStatistics {
                records: vec![Vec::new(); series.len()],
                total_seconds: 0.0,
                age: Duration::ZERO,
            },
            unreported: BTreeMap::new(),
            series,
            entry_count: structure.get_entry_count(),
            updated_at: Instant::now(),
        }
    }

    /// Returns a table for another lineage, which knows the durations and soon forgets the gains.
    pub fn fork_table(&self) -> Self {
        let mut table = self.clone();
        table.discount_records(FORKED_SECONDS / self.sum_usage().seconds.max(FORKED_SECONDS));
        table.statistics.total_seconds = 0.0;
        table.unreported.clear();
        table
    }

    pub fn get_age(&self) -> Duration {
        self.statistics.age.saturating_add(self.updated_at.elapsed())
    }

    /// Returns the thread-seconds of all attempts.
    pub fn get_total_seconds(&self) -> f64 {
        self.statistics.total_seconds
    }

    /// Divides one part of the time by the square of the rate of gain, and the rest among the families.
    pub fn choose_strategy(
        &self,
        age: Duration,
        is_allowed: impl Fn(&Strategy) -> bool,
        random: &mut impl Rng,
    ) -> Option<Strategy> {
        let total = self.sum_usage();
        let strategies = (0..self.series.len())
            .flat_map(|index| self.list_open_levels(index, age))
            .filter(is_allowed);
        let weigh_strategy = |strategy: Strategy| {
            (
                strategy,
                self.estimate_rate(&strategy, total).powi(2),
                self.get_exploration_weight(&strategy),
            )
        };
        let candidates: Vec<_> = strategies.map(weigh_strategy).collect();
        let (mut rate_sum, mut exploration_sums) = (0.0, [0.0; Method::FAMILY_COUNT]);
        for (strategy, rate, weight) in &candidates {
            rate_sum += rate;
            exploration_sums[strategy.method.get_family_index()] += weight;
        }
        let mean_thread_count = self.get_total_seconds() / (age.as_secs_f64() + 1.0);
        let seconds_per_entry = self.get_total_seconds() / self.entry_count.max(1) as f64;
        let max_exploration_factor = (seconds_per_entry / DESCENT_SECONDS_PER_ENTRY).max(1.0);
        let family_shares = self.compute_family_shares(total);
        let get_probability = |(strategy, rate, weight): &(Strategy, f64, f64)| {
            let family_index = strategy.method.get_family_index();
            let exploration = strategy.method.get_exploration_factor().min(max_exploration_factor)
                * family_shares[family_index]
                * weight
                / exploration_sums[family_index];
            let is_untried =
                matches!(strategy.method, Method::Dive | Method::Restart) && strategy.is_untried;
            let affordable_count =
                FAMILY_SHARE * self.get_total_seconds() / strategy.expected_seconds;
            let factor = if is_untried {
                (affordable_count.clamp(UNTRIED_FACTORS.0, UNTRIED_FACTORS.1)
                    / (mean_thread_count / UNTRIED_THREAD_COUNT).max(1.0))
                .max(1.0)
            } else {
                1.0
            };
            (rate / rate_sum + factor * exploration) / strategy.expected_seconds
        };
        candidates.choose_weighted(random, get_probability).ok().map(|entry| entry.0)
    }

    /// Returns the time for exploration, which shrinks for a family that gains less than `total`.
    fn compute_family_shares(&self, total: Usage) -> [f64; Method::FAMILY_COUNT] {
        let mut usages = [Usage::default(); Method::FAMILY_COUNT];
        for ((method, _), records) in self.series.iter().zip(&self.statistics.records) {
            records
                .iter()
                .for_each(|record| usages[method.get_family_index()].add_usage(record.usage));
        }
        let prior_seconds = FAMILY_PRIOR_SHARE * total.seconds + MIN_MEMORY_SECONDS;
        let get_rate = |usage: Usage| {
            (usage.gain / total.get_rate() + prior_seconds) / (usage.seconds + prior_seconds)
        };
        usages.map(|usage| FAMILY_SHARE * get_rate(usage).min(1.0))
    }

    /// Returns the levels of a series that are tried, follow a tried one or are cheap, and take not too long.
    fn list_open_levels(
        &self,
        series_index: usize,
        age: Duration,
    ) -> impl Iterator<Item = Strategy> {
        let ((method, selection), records) =
            (self.series[series_index], &self.statistics.records[series_index]);
        let max_seconds = (MAX_AGE_SHARE * age.as_secs_f64())
            .clamp(ATTEMPT_SECONDS_LIMITS.0, ATTEMPT_SECONDS_LIMITS.1);
        let cheap_seconds = CHEAP_SHARE * self.get_total_seconds();
        let sizes = method.list_sizes(selection, self.entry_count).take(LEVEL_COUNT).enumerate();
        let (mut expected_seconds, mut untried_count) = (0.0, 0);
        let strategies = sizes.map_while(move |(level, size)| {
            let record = records.get(level).filter(|record| record.usage.attempt_count > 0);
            untried_count = if record.is_some() { 0 } else { untried_count + 1 };
            expected_seconds = match record {
                Some(record) => record.mean_seconds,
                None if level == 0 => method.estimate_seconds(size),
                None => (1 + method.get_size_growth()) as f64 * expected_seconds,
            };
            let (index, is_untried) = ((series_index, level), record.is_none());
            (untried_count < 2 || (untried_count == 2 && expected_seconds <= cheap_seconds))
                .then_some(Strategy {
                    method,
                    selection,
                    size,
                    index,
                    expected_seconds,
                    is_untried,
                })
        });
        strategies.filter(move |strategy| {
            (strategy.index.1 == 0 && !method.is_nested())
                || strategy.expected_seconds <= max_seconds
        })
    }

    fn get_usage(&self, (series_index, level): StrategyIndex) -> Usage {
        self.statistics.records[series_index]
            .get(level)
            .map(|record| record.usage)
            .unwrap_or_default()
    }

    /// Returns the rate of gain relative to that of `total`. Gains are rare, so adjacent levels count too.
    fn estimate_rate(&self, strategy: &Strategy, total: Usage) -> f64 {
        let (series_index, level) = strategy.index;
        let mut seconds =
            strategy.expected_seconds.max(PRIOR_SHARE * (total.seconds + MIN_MEMORY_SECONDS));
        let (mut gain, mean_rate) = (PRIOR_RATE * seconds, total.get_rate());
        for (level, weight) in
            [(level.wrapping_sub(1), ADJACENT_WEIGHT), (level, 1.0), (level + 1, ADJACENT_WEIGHT)]
        {
            let usage = self.get_usage((series_index, level));
            gain += weight * usage.gain / mean_rate;
            seconds += weight * usage.seconds;
        }
        gain / seconds
    }

    fn get_exploration_weight(&self, strategy: &Strategy) -> f64 {
        let easy_seconds =
            EASY_SECONDS_PER_ENTRY * strategy.size.min(self.entry_count).min(MAX_EASY_SIZE) as f64;
        match strategy.method {
            Method::SubMip => (easy_seconds / strategy.expected_seconds).min(1.0).sqrt(),
            _ => 1.0,
        }
    }

    fn sum_usage(&self) -> Usage {
        let mut total = Usage::default();
        self.statistics.records.iter().flatten().for_each(|record| total.add_usage(record.usage));
        total
    }

    fn discount_records(&mut self, retention: f64) {
        for record in self.statistics.records.iter_mut().flatten() {
            record.usage.gain *= retention;
            record.usage.seconds *= retention;
        }
    }

    /// Ignores an index that is out of range. The gain of a move can arrive apart from its attempt.
    pub fn record_attempts(&mut self, index: StrategyIndex, totals: AttemptTotals) {
        let ((series_index, level), usage) = (index, totals.usage);
        if series_index >= self.series.len() || level >= LEVEL_COUNT {
            return;
        }
        self.unreported.entry(index).or_default().add_totals(totals);
        self.statistics.total_seconds += usage.seconds;
        let memory_seconds = MIN_MEMORY_SECONDS + MEMORY_SHARE * self.statistics.total_seconds;
        self.discount_records((-usage.seconds / memory_seconds).exp());
        let records = &mut self.statistics.records[series_index];
        records.resize(records.len().max(level + 1), Record::default());
        let (record, attempt_count) = (&mut records[level], usage.attempt_count as f64);
        record.usage.add_usage(usage);
        if usage.attempt_count > 0 {
            let weight = (attempt_count / record.usage.attempt_count.min(20) as f64).min(1.0);
            record.mean_seconds +=
                weight * ((usage.seconds / attempt_count).max(1e-6) - record.mean_seconds);
        }
    }

    /// Returns the attempts since the previous call.
    pub fn take_totals(&mut self) -> BTreeMap<StrategyIndex, AttemptTotals> {
        std::mem::take(&mut self.unreported)
    }

    /// As [`Self::take_totals`], without the gains that the recipient credits when it merges their moves.
    pub fn take_report(&mut self) -> Vec<(StrategyIndex, AttemptTotals)> {
        let mut report = Vec::from_iter(self.take_totals());
        report
            .iter_mut()
            .for_each(|(_, totals)| (totals.usage.gain, totals.merged_gain) = (0.0, 0.0));
        report
    }

    pub fn get_method(&self, (series_index, _): StrategyIndex) -> Method {
        self.series[series_index].0
    }

    pub fn export_statistics(&self) -> StrategyStatistics {
        StrategyStatistics { age: self.get_age(), ..self.statistics.clone() }
    }

    /// Ignores the `statistics` of a table with other series.
    pub fn import_statistics(&mut self, statistics: StrategyStatistics) {
        if statistics.records.len() == self.series.len() {
            (self.statistics, self.updated_at) = (statistics, Instant::now());
        }
    }

    /// Imports stored `statistics` if they cover more attempts than the own ones. Returns whether they do.
    pub fn restore_statistics(&mut self, statistics: StrategyStatistics) -> bool {
        let is_newer = statistics.total_seconds >= self.statistics.total_seconds;
        if is_newer {
            self.import_statistics(statistics);
        }
        is_newer
    }
}

#[cfg(test)]
mod tests {

    use rand::SeedableRng;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::testing::build_assignment_problem;

    /// Returns the attempts of a table of the age `age`, in which each takes a microsecond per entry.
    fn simulate_attempts(age: Duration, get_rate: impl Fn(&Strategy) -> f64) -> Vec<Strategy> {
        let mut table = StrategyTable::new(&RowStructure::new(&build_assignment_problem(100_000)));
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let run_attempt = |_| {
            let strategy = table.choose_strategy(age, |_| true, random).unwrap();
            let seconds = 1e-6 * strategy.size as f64;
            let usage = Usage { attempt_count: 1, gain: seconds * get_rate(&strategy), seconds };
            table.record_attempts(strategy.index, AttemptTotals { usage, ..Default::default() });
            strategy
        };
        (0..5000).map(run_attempt).collect()
    }

    #[test]
    fn only_series_that_gains_gets_a_third_of_the_time() {
        let is_gaining = |strategy: &Strategy| strategy.index.0 == 0;
        let attempts = simulate_attempts(Duration::ZERO, |strategy| is_gaining(strategy).into());
        let gaining_size: usize =
            attempts.iter().copied().filter(is_gaining).map(|attempt| attempt.size).sum();
        assert!(3 * gaining_size > attempts.iter().map(|attempt| attempt.size).sum());
    }

    #[test]
    fn sizes_grow_with_the_age_when_nothing_gains() {
        let find_largest_size = |seconds| {
            simulate_attempts(Duration::from_secs(seconds), |_| 0.0)
                .iter()
                .map(|attempt| attempt.size)
                .max()
        };
        assert_eq!(find_largest_size(0), Some(768_000));
        assert!(find_largest_size(600) >= Some(4 * 768_000));
    }
}
