//! Decides when the tree of the whole job starts again on the published root.

use std::time::Duration;

use shunter_clock::Instant;

use super::{exchange::estimate_gap, tree_size::TreeSizeEstimator};

/// The tree restarts if the root has closed these fractions of the gap of the tree's own root, and of
/// what the tree has closed.
const MIN_ROOT_GAINS: (f64, f64) = (0.15, 0.6);
/// The root has outgrown a tree that leads it by no more than at this fraction of its age, because a new tree
/// would catch up in that time. It must also have closed the given fraction of the gap, or lost that of its size.
const CATCH_UP_AGE_FRACTION: f64 = 0.25;
const MIN_OUTGROWN_CHANGES: (f64, f64) = (0.05, 0.5);
/// A tree that has closed this fraction of its gap is kept.
const MAX_CLOSED_FRACTION: f64 = 0.8;
/// A tree that needs less than this multiple of its age is kept.
const SMALL_TREE_FACTOR: f64 = 1.0;
/// A tree that needs this multiple of its age loses little by a restart. It restarts once the root and
/// the incumbent together leave at most the given fraction of the gap that it began with.
const LARGE_TREE_FACTOR: f64 = 100.0;
const LARGE_TREE_GAP_FRACTION: f64 = 0.5;
/// A tree that closed this fraction of its gap and then stalled has branched badly near its top.
const STALLED_TREE_FACTOR: f64 = 1e5;
const STALLED_TREE_CLOSED_FRACTION: f64 = 0.4;

/// The state of the job at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub root_objective: f64,
    /// The matrix entries of the unfixed columns of that root.
    pub root_size: usize,
    pub job_bound: f64,
    pub threshold: f64,
}

/// The history of the current tree.
pub(super) struct RestartPolicy {
    started_at: Instant,
    /// The age of the tree at `started_at`. The policy has no samples of that time.
    inherited_age: Duration,
    /// The age at which the previous tree was discarded. Until about then, the job has its bound.
    previous_age: Duration,
    /// The LP objective of the root that the tree began with.
    root_objective: f64,
    first_threshold: f64,
    /// The largest root of this tree.
    root_size: usize,
    size: TreeSizeEstimator,
    /// The history of the distance from the root to the bound of the job.
    leads: TreeSizeEstimator,
}

impl RestartPolicy {
    pub fn new(root_objective: f64, threshold: f64, now: Instant) -> Self {
        let size = TreeSizeEstimator::default();
        Self {
            started_at: now,
            inherited_age: Duration::ZERO,
            previous_age: Duration::ZERO,
            root_objective,
            first_threshold: threshold,
            root_size: 0,
            size,
            leads: TreeSizeEstimator::default(),
        }
    }

    /// Continues a tree of `inherited_age`, which is kept until it is twice as old.
    pub fn with_inherited_age(self, inherited_age: Duration) -> Self {
        Self { inherited_age, ..self }
    }

    /// Returns whether to restart, and then begins the history of the new tree.
    pub fn poll_restart(&mut self, progress: Progress, now: Instant) -> bool {
        let Progress { root_objective, root_size, job_bound, threshold } = progress;
        let age = self.inherited_age + (now - self.started_at);
        self.size.record_bound(age.as_secs_f64(), job_bound);
        let remaining_factor = self.size.estimate_remaining_factor(threshold);
        let [root_gain, tree_gain] =
            [root_objective, job_bound].map(|bound| bound - self.root_objective);
        let gap = estimate_gap(threshold, self.root_objective, root_gain);
        let is_root_stronger = root_gain >= MIN_ROOT_GAINS.0 * gap
            && root_gain >= MIN_ROOT_GAINS.1 * tree_gain
            && tree_gain <= root_gain.max(MAX_CLOSED_FRACTION * gap)
            && remaining_factor.is_none_or(|factor| factor > SMALL_TREE_FACTOR);
        let lead = (job_bound - root_objective).max(0.0);
        // Until then, the job may have the bound of the previous tree.
        if age >= self.previous_age.mul_f64(CATCH_UP_AGE_FRACTION) {
            self.leads.record_bound(age.as_secs_f64(), lead);
        }
        self.root_size = self.root_size.max(root_size);
        let is_outgrown = (self.leads.find_earlier_bound(CATCH_UP_AGE_FRACTION))
            .is_some_and(|earlier_lead| lead <= earlier_lead)
            && (root_gain >= MIN_OUTGROWN_CHANGES.0 * gap
                || root_size as f64 <= (1.0 - MIN_OUTGROWN_CHANGES.1) * self.root_size as f64)
            && remaining_factor.is_none_or(|factor| factor > SMALL_TREE_FACTOR);
        let is_tree_large = remaining_factor.is_some_and(|factor| factor >= LARGE_TREE_FACTOR)
            && threshold - root_objective
                < LARGE_TREE_GAP_FRACTION * (self.first_threshold - self.root_objective);
        let is_stalled = remaining_factor.is_some_and(|factor| factor >= STALLED_TREE_FACTOR)
            && age >= 4 * self.previous_age
            && tree_gain >= STALLED_TREE_CLOSED_FRACTION * gap;
        let is_due = age >= 2 * self.inherited_age
            && (is_root_stronger || is_outgrown || is_tree_large || is_stalled);
        if is_due {
            tracing::debug!(
                ?progress,
                remaining_factor,
                is_root_stronger,
                is_outgrown,
                "requesting a restart of the tree"
            );
            *self = Self { previous_age: age, ..Self::new(root_objective, threshold, now) };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tree begins with a root at 0 and a threshold of 100, and gains `step` with each doubling of
    /// its age. After 32 s the job has `root_objective` and `threshold`.
    fn count_restarts(step: f64, root_objective: f64, threshold: f64) -> usize {
        let start = Instant::now();
        let mut policy = RestartPolicy::new(0.0, 100.0, start);
        let poll_restart = |&seconds: &u32| {
            let job_bound = step * f64::from(seconds).log2();
            let (root_objective, threshold) =
                if seconds < 32 { (0.0, 100.0) } else { (root_objective, threshold) };
            let now = start + Duration::from_secs(seconds.into());
            policy
                .poll_restart(Progress { root_objective, root_size: 1, job_bound, threshold }, now)
        };
        (1..64).filter(poll_restart).count()
    }

    #[test]
    fn root_that_approaches_the_bound_of_the_tree_restarts_it_once() {
        assert_eq!(count_restarts(12.0, 40.0, 100.0), 1);
        assert_eq!(count_restarts(12.0, 20.0, 100.0), 0);
    }

    /// The root changes after 32 s, by less than the other rules need.
    #[test]
    fn tree_restarts_once_if_a_younger_one_had_as_large_a_lead() {
        for (step, root_objective, root_size, expected) in [
            (0.0, 0.0, 100, 0),
            (0.0, 0.0, 40, 1),
            (0.0, 8.0, 100, 1),
            (3.0, 8.0, 100, 1),
            (5.0, 8.0, 100, 0),
            (3.0, 0.0, 40, 0),
        ] {
            let start = Instant::now();
            let mut policy = RestartPolicy::new(0.0, 100.0, start);
            let poll_restart = |&seconds: &u32| {
                let (root_objective, root_size) =
                    if seconds < 32 { (0.0, 100) } else { (root_objective, root_size) };
                let job_bound = (step * f64::from(seconds).log2()).max(root_objective);
                let progress = Progress { root_objective, root_size, job_bound, threshold: 100.0 };
                policy.poll_restart(progress, start + Duration::from_secs(seconds.into()))
            };
            assert_eq!(
                (1..500).filter(poll_restart).count(),
                expected,
                "{step} {root_objective} {root_size}"
            );
        }
    }

    #[test]
    fn better_incumbent_restarts_only_a_tree_that_is_far_from_its_end() {
        assert_eq!(count_restarts(1.0, 0.0, 49.0), 1);
        assert_eq!(count_restarts(8.0, 0.0, 49.0), 0);
        assert_eq!(count_restarts(0.0, 0.0, 49.0), 0);
        assert_eq!(count_restarts(1.0, 0.0, 90.0), 0);
    }

    /// The tree gains 3.6 with each doubling of its age, so it needs about 60 times its age.
    #[test]
    fn inherited_tree_is_judged_by_its_real_age() {
        let (start, inherited_seconds) = (Instant::now(), 36_000);
        let has_restart = |inherited_age| {
            let mut policy = RestartPolicy::new(0.0, 76.0, start).with_inherited_age(inherited_age);
            (1..10 * inherited_seconds).any(|seconds| {
                let job_bound = 3.6 * ((inherited_seconds + seconds) as f64).log2();
                let progress =
                    Progress { root_objective: 0.0, root_size: 1, job_bound, threshold: 76.0 };
                policy.poll_restart(progress, start + Duration::from_secs(seconds))
            })
        };
        assert!(has_restart(Duration::ZERO));
        assert!(!has_restart(Duration::from_secs(inherited_seconds)));
    }

    #[test]
    fn tree_that_stalls_after_fast_progress_restarts_once() {
        let start = Instant::now();
        let mut policy = RestartPolicy::new(0.0, 100.0, start);
        let mut job_bound = 0.0;
        let mut restart_count = 0;
        for seconds in 1..1000 {
            job_bound += if seconds <= 6 { 10.0 } else { 0.01 * f64::from(restart_count == 0) };
            let progress =
                Progress { root_objective: 0.0, root_size: 1, job_bound, threshold: 100.0 };
            restart_count +=
                u32::from(policy.poll_restart(progress, start + Duration::from_secs(seconds)));
        }
        assert_eq!(restart_count, 1);
    }
}
