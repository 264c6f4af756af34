//! Keeps the population of the combiner in the root state, so that a restart or `resume` continues with it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_lns::WorkingPoint;
use shunter_task::TaskKind;

use super::Update;
use crate::{message::PackedPoint, strategy::StrategyStatistics};

/// The time between two states is this share of the age of the search,
const INTERVAL_AGE_SHARE: f64 = 0.1;
/// within these limits. Each state is transferred to every process.
const INTERVAL_LIMITS: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(300));

#[derive(Serialize, Deserialize)]
struct PopulationState {
    /// The oldest first.
    donors: Vec<PackedPoint>,
    challenger: Option<PackedPoint>,
    statistics: StrategyStatistics,
}

#[derive(Default)]
pub(super) struct Archive {
    has_loaded_state: bool,
    next_state_at: Option<Instant>,
}

impl Archive {
    /// Adopts the first state that this process gets, and returns its challenger. Ignores a malformed one.
    pub fn load_state(&mut self, update: &Update) -> Option<WorkingPoint> {
        let published =
            update.job.get_state(TaskKind::Improve).filter(|_| !self.has_loaded_state)?;
        let Ok(state) = postcard::from_bytes::<PopulationState>(&published.payload) else {
            self.has_loaded_state = true;
            return None;
        };
        let is_newer =
            update.main.update_state(|main| main.strategies.restore_statistics(state.statistics));
        self.has_loaded_state = true;
        let donors = state
            .donors
            .iter()
            .chain(&state.challenger)
            .filter_map(|donor| donor.unpack_point(update.problem));
        donors.for_each(|donor| update.population.add_donor(donor.get_values()));
        state.challenger.filter(|_| is_newer)?.unpack_point(update.problem)
    }

    /// Does nothing unless this process is the combiner and the interval has passed.
    pub fn publish_state(&mut self, Update { population, job, main, now, .. }: &Update) {
        let strategies = main.get_strategies();
        let interval = strategies
            .get_age()
            .mul_f64(INTERVAL_AGE_SHARE)
            .clamp(INTERVAL_LIMITS.0, INTERVAL_LIMITS.1);
        if !job.get_assignment().is_combiner[TaskKind::Improve]
            || (now < self.next_state_at.get_or_insert(*now + interval)
                && !job.is_state_requested(TaskKind::Improve))
        {
            return;
        }
        (self.has_loaded_state, self.next_state_at) = (true, Some(*now + interval));
        let state = PopulationState {
            donors: population
                .get_donors()
                .iter()
                .rev()
                .map(|donor| PackedPoint::new(donor))
                .collect(),
            challenger: population
                .get_challenger()
                .map(|challenger| PackedPoint::new(challenger.lineage.get_point().get_values())),
            statistics: strategies.export_statistics(),
        };
        let payload = postcard::to_stdvec(&state).expect("postcard supports PopulationState");
        job.publish_state(TaskKind::Improve, f64::NEG_INFINITY, payload.into());
    }
}
