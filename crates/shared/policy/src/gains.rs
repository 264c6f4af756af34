//! Measures the gain and the thread time of each kind of task, for [`crate::rule`].

use std::time::Duration;

use shunter_assignment::{ByKind, Report, TaskKind};

use crate::rule;

/// The job counts as this much older, so that its first gains outlast a few reports.
const INITIAL_AGE_SECONDS: f64 = 5.0;
/// A tree is expected to gain half of [`rule::get_proof_gain`] at this many nodes per thread-second, or at this
/// relative gap.
const SLOW_NODE_RATE: f64 = 1.0;
const NEAR_PROOF_GAP: f64 = 0.03;
/// The relaxation leads while it is within this fraction of the gap of the best bound.
const MAX_RELAXATION_LAG: f64 = 0.03;
/// The first seconds of the neighbourhood search on another kind's plan have the best rate of all. So it is credited
/// with this share of that plan's gain.
const POLISHING_SHARE: f64 = 0.5;
/// A kind with less than this share of the recent thread time has no use for more.
const MIN_ACTIVE_SHARE: f64 = 0.005;
/// A thread is needed if it closes this fraction of the gap in a window.
const MIN_THREAD_GAIN: f64 = 2.5e-5;
/// A kind without gains needs this many threads to find out whether that changes.
const EXPLORATION_THREAD_COUNT: f64 = 32.0;
/// A kind that gains enough is expected to use this multiple of its threads.
const THREAD_GROWTH: f64 = 2.0;

/// Returns the total of `kind`. A cut gains only through the relaxation that takes it, so those two count as one.
fn sum_related_kinds(totals: &ByKind<f64>, kind: TaskKind) -> f64 {
    match kind {
        TaskKind::Relax | TaskKind::Separate => {
            totals[TaskKind::Relax] + totals[TaskKind::Separate]
        }
        _ => totals[kind],
    }
}

#[derive(Default)]
pub(crate) struct GainTracker {
    /// See [`shunter_assignment::Assignment::has_tree`].
    pub has_tree: bool,
    /// The user's cutoff. It defines a gap before the first solution.
    pub objective_limit: Option<f64>,
    /// In fractions of the gap at the time of each gain. This and the next three fields decay with the window.
    gains: ByKind<f64>,
    thread_seconds: ByKind<f64>,
    window_seconds: f64,
    node_count: f64,
    bound: Option<f64>,
    /// The kind that has raised `bound` last, unless that is the tree.
    leading_kind: Option<TaskKind>,
    relaxation_bound: Option<f64>,
    objective: Option<f64>,
    /// The times of the first and of the latest decay.
    times: Option<(Duration, Duration)>,
}

impl GainTracker {
    pub fn record_report(&mut self, report: &Report) {
        self.node_count += report.node_count as f64;
        for (kind, usage) in report.usage {
            self.thread_seconds[kind] += f64::from(usage.thread_seconds);
            self.record_gain(kind, usage.gain);
            if kind != TaskKind::Improve {
                self.record_gain(TaskKind::Improve, POLISHING_SHARE * usage.gain);
            }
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
            && self.leading_kind == Some(TaskKind::Decompose)
            && (self.bound.zip(self.objective))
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
                self.leading_kind = Some(kind);
            }
        }
    }

    fn record_gain(&mut self, kind: TaskKind, gain: f64) {
        if let Some(objective) = self.objective.filter(|_| gain > 0.0 && gain.is_finite()) {
            let gap = self.bound.map_or(objective.abs(), |bound| (objective - bound).max(0.0));
            self.gains[kind] += gain / (gap + gain);
        }
    }

    pub fn decay_history(&mut self, now: Duration) {
        let (started_at, decayed_at) = self.times.get_or_insert((now, now));
        let get_age = |time: Duration| INITIAL_AGE_SECONDS + (time - *started_at).as_secs_f64();
        let (previous_age, age) = (get_age(std::mem::replace(decayed_at, now)), get_age(now));
        let factor = rule::compute_retention(previous_age, age);
        self.window_seconds += age - previous_age;
        let totals = self.gains.values_mut().chain(self.thread_seconds.values_mut());
        totals
            .chain([&mut self.node_count, &mut self.window_seconds])
            .for_each(|total| *total *= factor);
    }

    /// Returns the fraction of the gap that each kind is expected to close in the next window.
    pub fn estimate_gains(&self) -> ByKind<f32> {
        let total_seconds = self.thread_seconds.values().sum::<f64>().max(f64::MIN_POSITIVE);
        let mut gains = ByKind::from_fn(|kind| match self.objective {
            Some(_) => rule::estimate_gain(
                sum_related_kinds(&self.gains, kind),
                sum_related_kinds(&self.thread_seconds, kind) / total_seconds,
            ),
            // No gain is measurable, and any kind may lead to the first solution.
            None => 0.5 * rule::get_proof_gain(),
        });
        let slow_count = SLOW_NODE_RATE * (self.thread_seconds[TaskKind::Tree] + 1.0);
        let speed = self.node_count / (self.node_count + slow_count);
        let nearness = NEAR_PROOF_GAP / (NEAR_PROOF_GAP + self.get_relative_gap().max(0.0));
        gains[TaskKind::Tree] +=
            rule::get_proof_gain() * speed.max(f64::from(self.has_tree) * nearness);
        gains.map(|_, gain| gain as f32)
    }

    /// See [`crate::Policy::estimate_useful_thread_count`].
    pub fn estimate_useful_thread_count(&self) -> f64 {
        let estimate_count = |(kind, seconds): (TaskKind, &f64)| {
            let count = THREAD_GROWTH * seconds / self.window_seconds.max(0.5);
            let gaining_count = sum_related_kinds(&self.gains, kind) / MIN_THREAD_GAIN;
            match (kind == TaskKind::Tree && self.has_tree) || self.objective.is_none() {
                true => count,
                false => count.min(gaining_count.max(EXPLORATION_THREAD_COUNT)),
            }
        };
        self.thread_seconds.iter().map(estimate_count).sum()
    }

    /// Returns for each kind whether it has had a noticeable part of the recent thread time.
    pub fn list_active_kinds(&self) -> ByKind<bool> {
        let total_seconds = self.thread_seconds.values().sum::<f64>();
        self.thread_seconds.map(|_, seconds| seconds > MIN_ACTIVE_SHARE * total_seconds)
    }

    /// Returns infinity without an objective or a bound.
    pub fn get_relative_gap(&self) -> f64 {
        let values = self.objective.zip(self.bound);
        values.map_or(f64::INFINITY, |(objective, bound)| {
            (objective - bound) / objective.abs().max(1.0)
        })
    }

    /// Returns whether there is no simplex tree, and no other kind is ahead of the relaxation in raising the bound.
    pub fn is_relaxation_leading(&self) -> bool {
        let values = self.relaxation_bound.zip(self.bound).zip(self.objective);
        !self.has_tree
            && values.is_none_or(|((relaxation_bound, bound), objective)| {
                bound - relaxation_bound <= MAX_RELAXATION_LAG * (objective - bound)
            })
    }
}
