//! Weights each kind of task by the fraction of the gap that it recently closed per thread-second.

use std::time::Duration;

use crate::{ByKind, Report, TaskKind, placement::Schedule};

/// Gains and costs decay with this fraction of the job's age as their time constant.
const WINDOW_FRACTION: f64 = 0.12;
const MIN_WINDOW_SECONDS: f64 = 2.0;
/// The relaxation guides the heuristics, so it also gets this share of their rates.
const GUIDE_SHARE: f64 = 0.4;
/// At the rate at which all threads close this fraction of the gap in one window, the gains are worth
/// a total weight of 0.5. Far above it they are worth 1, and far below it only the base weights remain.
const REFERENCE_GAP_FRACTION: f64 = 0.02;
/// A tree can be near its end while its bound is constant, so its base weight follows its nodes per
/// thread-second instead: logarithmically between these two (rate, weight) points.
const TREE_WEIGHTS: [(f64, f64); 2] = [(0.5, 0.1), (20.0, 0.8)];
/// The source claims a larger share where blocks pay, and drops its demand where they do not
/// (`journal/decisions/decomposition.md`).
const DECOMPOSE_WEIGHT: f64 = 0.4;
/// A tree without a simplex root is far from its end, so it has to earn its threads by its gains.
const WINDOW_TREE_WEIGHT: f64 = 0.05;
/// While the simplex root has had these thread-seconds in a window without an end, the improvement gets
/// the threads that a tree would have (`journal/decisions/population.md`).
const LONG_ROOT_SECONDS: f64 = 3.0;
const TREELESS_IMPROVE_WEIGHT: f64 = 0.35;
/// Only the tree can finish a proof, so it gets up to this much more between these measured node rates.
const FAST_TREE_WEIGHT: f64 = 1.6;
const FAST_TREE_RATES: (f64, f64) = (2.0, 30.0);
/// A dive gains nothing before its end, but then replaces a trivial incumbent, such as one that
/// outsources every train. Between these relative gaps, it regains up to its initial weight.
const TRIVIAL_INCUMBENT_GAPS: (f64, f64) = (0.2, 0.5);
/// The plan of an earlier objective level ignores this objective, and dives rarely meet that level's row. So
/// between those gaps, the improvement gets up to this weight (`journal/decisions/objective-levels.md`).
const LATER_LEVEL_IMPROVE_WEIGHT: f64 = 5.0;
/// A tree with at least this node rate leads while no root gains more. It then gets this much more
/// weight, and the relaxation keeps this fraction of its own (`journal/decisions/one-machine.md`).
const MIN_LEADING_TREE_RATE: f64 = 0.3;
const LEADING_TREE_WEIGHT: f32 = 1.5;
const TRAILING_RELAXATION_FACTOR: f32 = 0.2;
/// Within this relative gap, a simplex tree gets that weight however slow its nodes are. Its bound rises with the
/// logarithm of the time, so its gains always look poor.
const NEAR_PROOF_GAP: f64 = 0.03;
const NEGLIGIBLE_GAP_FRACTION: f64 = 1e-4;
/// The regions of a round are due within seconds, and only a share of a whole thread preempts other
/// tasks. They get this weight while the relaxation is within that fraction of the gap of the best bound
/// (`journal/decisions/region-loops.md`).
const LEADING_SEPARATE_WEIGHT: f64 = 0.3;
const MAX_RELAXATION_LAG: f64 = 0.03;
/// Only a tree can finish a job, so it gets this part of the weight that no kind has earned.
const UNEARNED_TREE_SHARE: f64 = 0.6;
/// Beyond this cluster size, the threads of a heuristic without gains grow with its square root.
const EXPLORATION_THREAD_COUNT: f64 = 32.0;
/// A further thread is useful to a kind that closes this fraction of the gap for each thread in one window.
/// Gains grow with about the logarithm of the threads, so that is also the gain of the last thread.
const MIN_THREAD_GAIN: f64 = 2e-5;
/// A kind that gains enough is expected to use this multiple of its threads.
const THREAD_GROWTH: f64 = 2.0;

/// The rounds of cuts get half of their claims when the bound gains this fraction of what the heuristics gain.
const HALF_ROUND_GAIN_RATIO: f64 = 0.05;

/// The neighbourhood search has stalled once the heuristics have not closed this fraction of the gap in that
/// share of its thread time, plus these thread-seconds.
const SIGNIFICANT_GAP_FRACTION: f64 = 0.01;
const STALL_LIMITS: (f64, f64) = (0.33, 2.0);

/// Returns the weights before the first solution, when there is no gap to measure gains by.
pub(crate) fn get_initial_weights() -> ByKind<f32> {
    // The source of message passing claims a share for each dive.
    ByKind::from_fn(|kind| if kind == TaskKind::PassMessages { 0.04 } else { 1.0 })
}

/// Returns the total of `kind`. A cut gains only through the relaxation that takes it, so those two count as one.
fn sum_related_kinds(totals: &ByKind<f64>, kind: TaskKind) -> f64 {
    match kind {
        TaskKind::Relax | TaskKind::Separate => {
            totals[TaskKind::Relax] + totals[TaskKind::Separate]
        }
        _ => totals[kind],
    }
}

/// The thread time of the neighbourhood search, without decay.
#[derive(Default)]
struct ImprovementRecord {
    total_seconds: f64,
    /// Since the latest significant gain of the heuristics.
    recent_seconds: f64,
    recent_gain: f64,
}

#[derive(Default)]
pub(crate) struct GainTracker {
    pub is_later_level: bool,
    /// See [`crate::Assignment::has_tree`].
    pub has_tree: bool,
    /// The user's cutoff. It defines a gap before the first solution.
    pub objective_limit: Option<f64>,
    pub cluster_thread_count: usize,
    /// The wall time in which `thread_seconds` were spent, with the same decay.
    window_seconds: f64,
    /// In fractions of the gap at the time of each gain.
    gains: ByKind<f64>,
    thread_seconds: ByKind<f64>,
    improvement: ImprovementRecord,
    node_count: f64,
    window_node_count: f64,
    bound: Option<f64>,
    /// Whether the decomposition has the best root bound.
    is_block_bound: bool,
    relaxation_bound: Option<f64>,
    objective: Option<f64>,
    /// The times of the first and of the latest decay.
    times: Option<(Duration, Duration)>,
}

impl GainTracker {
    pub fn record_report(&mut self, report: &Report) {
        self.node_count += report.node_count as f64;
        self.window_node_count += report.window_node_count as f64;
        let seconds = f64::from(report.usage[TaskKind::Improve].thread_seconds);
        self.improvement.total_seconds += seconds;
        self.improvement.recent_seconds += seconds;
        for (kind, usage) in report.usage {
            self.thread_seconds[kind] += f64::from(usage.thread_seconds);
            self.record_gain(kind, usage.gain);
            if kind == TaskKind::Relax {
                self.record_relaxation_bound(usage.bound);
            }
            self.record_bound(kind, usage.bound);
        }
    }

    /// Credits the tree with the part of `bound` that no report has claimed.
    pub fn record_progress(&mut self, bound: f64, objective: Option<f64>) {
        self.objective = objective.or(self.objective_limit);
        self.record_bound(TaskKind::Tree, bound);
    }

    /// Block bounds build on the root's cuts, so a rise close below them is worth a part of it.
    fn record_relaxation_bound(&mut self, bound: f64) {
        if bound.is_finite()
            && self.relaxation_bound.is_none_or(|previous| bound > previous)
            && let Some(previous) = self.relaxation_bound.replace(bound)
            && self.is_block_bound
            && self
                .bound
                .zip(self.objective)
                .is_some_and(|(best, objective)| bound < best && best - bound < objective - best)
        {
            self.record_gain(TaskKind::Relax, 0.5 * (bound - previous));
        }
    }

    fn record_bound(&mut self, kind: TaskKind, bound: f64) {
        if bound.is_finite()
            && self.bound.is_none_or(|previous| bound > previous)
            && let Some(previous) = self.bound.replace(bound)
        {
            self.record_gain(kind, bound - previous);
            if kind != TaskKind::Tree {
                self.is_block_bound = kind == TaskKind::Decompose;
            }
        }
    }

    fn record_gain(&mut self, kind: TaskKind, gain: f64) {
        let Some(objective) = self.objective.filter(|_| gain > 0.0 && gain.is_finite()) else {
            return;
        };
        let gap = self.bound.map_or(objective.abs(), |bound| (objective - bound).max(0.0));
        self.gains[kind] += gain / (gap + gain);
        if matches!(kind, TaskKind::Construct | TaskKind::Improve | TaskKind::PassMessages) {
            let record = &mut self.improvement;
            record.recent_gain += gain / (gap + gain);
            if record.recent_gain >= SIGNIFICANT_GAP_FRACTION {
                (record.recent_gain, record.recent_seconds) = (0.0, 0.0);
            }
        }
    }

    pub fn decay_history(&mut self, now: Duration) {
        let (started_at, decayed_at) = self.times.get_or_insert((now, now));
        let window = MIN_WINDOW_SECONDS.max(WINDOW_FRACTION * (now - *started_at).as_secs_f64());
        let seconds = (now - std::mem::replace(decayed_at, now)).as_secs_f64();
        let factor = (-seconds / window).exp();
        self.window_seconds += seconds;
        let totals = self.gains.values_mut().chain(self.thread_seconds.values_mut());
        totals
            .chain([&mut self.node_count, &mut self.window_node_count, &mut self.window_seconds])
            .for_each(|total| *total *= factor);
    }

    pub fn compute_weights(&self) -> ByKind<f32> {
        let mut weights = self.weigh_gains();
        if self.is_tree_leading() || self.is_tree_near_proof() {
            let tree_gain = self.gains[TaskKind::Tree] + REFERENCE_GAP_FRACTION;
            // A slow tree does not close a large gap.
            let position = self.objective.map_or(0.0, |objective| self.get_gap_position(objective));
            let other_gain = self.gains[TaskKind::Improve] + self.gains[TaskKind::Relax];
            let share = (1.0 - position) * tree_gain / (tree_gain + other_gain);
            weights[TaskKind::Tree] +=
                share as f32 * (LEADING_TREE_WEIGHT + 0.5 * weights[TaskKind::Construct]);
        }
        if self.is_tree_leading() {
            for kind in [TaskKind::Relax, TaskKind::Separate] {
                weights[kind] *= TRAILING_RELAXATION_FACTOR;
            }
        }
        weights
    }

    /// See [`crate::Policy::estimate_useful_thread_count`].
    pub fn estimate_useful_thread_count(&self) -> f64 {
        let estimate_count = |(kind, seconds): (TaskKind, &f64)| {
            let count = THREAD_GROWTH * seconds / self.window_seconds.max(0.5);
            let gaining_count = sum_related_kinds(&self.gains, kind) / MIN_THREAD_GAIN;
            match kind == TaskKind::Tree || self.objective.is_none() {
                true => count,
                false => count.min(gaining_count.max(EXPLORATION_THREAD_COUNT)),
            }
        };
        self.thread_seconds.iter().map(estimate_count).sum()
    }

    /// Returns the recent nodes per thread-second of the tree.
    fn get_node_rate(&self) -> f64 {
        self.node_count / (self.thread_seconds[TaskKind::Tree] + 1.0)
    }

    /// Returns whether no other kind is ahead of the relaxation in raising the bound.
    pub fn is_relaxation_leading(&self) -> bool {
        let is_known = self.relaxation_bound.is_some() && self.objective.is_some();
        !self.is_tree_leading() && (!is_known || self.is_relaxation_bound_best())
    }

    /// A leading tree has heuristics of its own.
    pub fn is_improvement_gaining(&self) -> bool {
        let (ImprovementRecord { total_seconds, recent_seconds, .. }, (share, seconds)) =
            (&self.improvement, STALL_LIMITS);
        *recent_seconds < share * total_seconds + seconds && !self.is_tree_leading()
    }

    /// Compares the gap with the [`TRIVIAL_INCUMBENT_GAPS`].
    pub fn rate_schedule(&self) -> Schedule {
        match self.objective.map_or(1.0, |objective| self.get_gap_position(objective)) {
            1.0 => Schedule::MissingOrTrivial,
            0.0 => Schedule::Good,
            _ => Schedule::Poor,
        }
    }

    fn is_tree_near_proof(&self) -> bool {
        let values = self.objective.zip(self.bound).filter(|_| self.has_tree);
        values
            .is_some_and(|(objective, bound)| objective - bound <= NEAR_PROOF_GAP * objective.abs())
    }

    fn is_tree_leading(&self) -> bool {
        let rate = self.get_node_rate();
        let relaxation_gain = self.gains[TaskKind::Relax] + self.gains[TaskKind::Decompose];
        rate > MIN_LEADING_TREE_RATE
            && relaxation_gain <= self.gains[TaskKind::Tree] + NEGLIGIBLE_GAP_FRACTION
    }

    fn weigh_gains(&self) -> ByKind<f32> {
        let Some(objective) = self.objective else {
            let mut weights = get_initial_weights();
            weights[TaskKind::Tree] += self.get_fast_tree_weight() as f32;
            return weights;
        };
        let total_seconds = self.thread_seconds.values().sum::<f64>() + 1e-3;
        let mut rates = ByKind::from_fn(|kind| {
            let sum = |totals| sum_related_kinds(totals, kind);
            // The second term keeps one gain of a rarely run kind from taking all threads.
            sum(&self.gains) / (sum(&self.thread_seconds) + 0.1 * total_seconds)
        });
        let total_rate = rates.values().sum::<f64>() + REFERENCE_GAP_FRACTION / total_seconds;
        rates[TaskKind::Relax] +=
            GUIDE_SHARE * (rates[TaskKind::Construct] + rates[TaskKind::Improve]);
        rates[TaskKind::Tree] += UNEARNED_TREE_SHARE
            * f64::from(self.has_tree)
            * (1.0 - self.get_gap_position(objective))
            * (REFERENCE_GAP_FRACTION / total_seconds);
        let mut weights = rates.map(|kind, rate| {
            (self.get_exploration_factor(kind) * self.get_base_weight(kind) + rate / total_rate)
                as f32
        });
        weights[TaskKind::Construct] += self.get_regained_share(objective);
        if self.is_later_level {
            weights[TaskKind::Improve] +=
                (LATER_LEVEL_IMPROVE_WEIGHT * self.get_gap_position(objective)) as f32;
        }
        weights
    }

    /// See [`TRIVIAL_INCUMBENT_GAPS`]. A job with a tree has dives of its own.
    fn get_regained_share(&self, objective: f64) -> f32 {
        (self.get_gap_position(objective) / (1.0 + self.node_count)) as f32
    }

    /// Maps the gap of `objective` from [`TRIVIAL_INCUMBENT_GAPS`] to `0..=1`.
    fn get_gap_position(&self, objective: f64) -> f64 {
        let (low_gap, high_gap) = TRIVIAL_INCUMBENT_GAPS;
        let gap =
            self.bound.map_or(high_gap, |bound| (objective - bound) / objective.abs().max(1.0));
        ((gap - low_gap) / (high_gap - low_gap)).clamp(0.0, 1.0)
    }

    fn is_relaxation_bound_best(&self) -> bool {
        let values = self.relaxation_bound.zip(self.bound).zip(self.objective);
        values.is_some_and(|((relaxation_bound, bound), objective)| {
            bound - relaxation_bound <= MAX_RELAXATION_LAG * (objective - bound)
        })
    }

    fn get_fast_tree_weight(&self) -> f64 {
        let (low_rate, high_rate) = FAST_TREE_RATES;
        let rate = self.get_node_rate();
        FAST_TREE_WEIGHT * ((rate / low_rate).ln() / (high_rate / low_rate).ln()).clamp(0.0, 1.0)
    }

    /// Returns the share of a process that the regions of a round preempt, beyond the claim of the relaxation.
    pub fn compute_separation_share(&self) -> f64 {
        (1.0 - self.get_exploration_factor(TaskKind::Improve)) * self.rate_rounds(0.0)
    }

    /// Returns a value from 0, if only the heuristics gain, to 1, if the rounds gain a considerable part as much. The
    /// heuristics are expected to close a further fraction `pending_gain` of the gap.
    pub fn rate_rounds(&self, pending_gain: f64) -> f64 {
        let bound_gain = sum_related_kinds(&self.gains, TaskKind::Relax) + NEGLIGIBLE_GAP_FRACTION;
        let ratio =
            HALF_ROUND_GAIN_RATIO * (self.gains[TaskKind::Improve] + pending_gain) / bound_gain;
        1.0 / (1.0 + ratio * ratio)
    }

    /// See [`EXPLORATION_THREAD_COUNT`].
    fn get_exploration_factor(&self, kind: TaskKind) -> f64 {
        match kind {
            TaskKind::Construct | TaskKind::Improve | TaskKind::PassMessages => {
                (EXPLORATION_THREAD_COUNT / self.cluster_thread_count as f64).sqrt().min(1.0)
            }
            TaskKind::Separate => {
                self.rate_rounds(0.0).max(self.get_exploration_factor(TaskKind::Improve))
            }
            _ => 1.0,
        }
    }

    fn get_base_weight(&self, kind: TaskKind) -> f64 {
        match kind {
            TaskKind::Tree if self.window_node_count > 1.0 + self.node_count => WINDOW_TREE_WEIGHT,
            TaskKind::Tree => {
                let [(low_rate, low_weight), (high_rate, high_weight)] = TREE_WEIGHTS;
                let rate = (self.node_count + high_rate) / (self.thread_seconds[kind] + 1.0);
                let position = (rate / low_rate).ln() / (high_rate / low_rate).ln();
                low_weight
                    + position.clamp(0.0, 1.0) * (high_weight - low_weight)
                    + self.get_fast_tree_weight()
            }
            TaskKind::Improve
                if !self.has_tree && self.thread_seconds[TaskKind::Tree] > LONG_ROOT_SECONDS =>
            {
                TREELESS_IMPROVE_WEIGHT
            }
            TaskKind::Improve => 0.1,
            TaskKind::Separate if self.is_relaxation_bound_best() => LEADING_SEPARATE_WEIGHT,
            TaskKind::Relax | TaskKind::Separate => 0.05,
            TaskKind::Decompose => DECOMPOSE_WEIGHT,
            TaskKind::Construct | TaskKind::PassMessages | TaskKind::Satisfy => 0.04,
        }
    }
}
