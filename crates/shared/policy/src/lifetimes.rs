//! Predicts from the lost processes what a process of a given age can still finish (`journal/decisions/worker-churn.md`).

use std::{collections::VecDeque, time::Duration};

use crate::ByKind;

/// About the work that a lost combiner has not published, and the start of its successor.
const HANDOVER_COST: Duration = Duration::from_secs(10);
const MAX_LOSS_COUNT: usize = 32;
/// Fewer losses with an unfinished stage say nothing about the stages that fit into a lifetime.
const MIN_LOSS_COUNT: usize = 3;
/// A stage is unfinished if the lost process had claimed threads for it during this share of its life.
const UNFINISHED_LIFE_SHARE: f64 = 0.7;

struct Loss {
    lifetime: Duration,
    /// How long each claim had lasted.
    claim_durations: ByKind<Duration>,
    has_finished_stage: ByKind<bool>,
}

#[derive(Default)]
pub(crate) struct Lifetimes {
    /// The latest one first.
    losses: VecDeque<Loss>,
}

impl Lifetimes {
    pub fn record_loss(
        &mut self,
        lifetime: Duration,
        claim_durations: ByKind<Duration>,
        has_finished_stage: ByKind<bool>,
    ) {
        self.losses.truncate(MAX_LOSS_COUNT - 1);
        self.losses.push_front(Loss { lifetime, claim_durations, has_finished_stage });
    }

    /// Returns the share of its time in a new role that a process of `age` is expected to spend on new work.
    /// One that is much older than all lost ones is taken for a stable one.
    pub fn estimate_efficiency(&self, age: Duration) -> f64 {
        let Some(longest) = self.get_longest_lifetime() else { return 1.0 };
        let remaining = self.losses.iter().filter_map(|loss| loss.lifetime.checked_sub(age));
        let duration = match remaining.clone().count() {
            0 => age.saturating_sub(2 * longest),
            count => remaining.sum::<Duration>() / count as u32,
        };
        (duration + HANDOVER_COST / 10).div_duration_f64(duration + HANDOVER_COST)
    }

    /// Returns for each kind whether a process of `age` is likely to be lost before the end of its claimed stage.
    /// Each loss counts with its lifetime, unless the process had other work than the stage.
    pub fn find_long_stages(&self, age: Duration) -> ByKind<bool> {
        ByKind::from_fn(|kind| {
            let is_unfinished = |loss: &&Loss| {
                loss.claim_durations[kind] >= loss.lifetime.mul_f64(UNFINISHED_LIFE_SHARE)
            };
            let mut unfinished = self.losses.iter().filter(is_unfinished).map(|loss| loss.lifetime);
            let finished = self.losses.iter().filter(|loss| loss.has_finished_stage[kind]);
            unfinished.clone().count() >= MIN_LOSS_COUNT
                && unfinished.clone().sum::<Duration>() >= finished.map(|loss| loss.lifetime).sum()
                && unfinished.any(|lifetime| age < lifetime)
        })
    }

    fn get_longest_lifetime(&self) -> Option<Duration> {
        self.losses.iter().map(|loss| loss.lifetime).max()
    }
}
