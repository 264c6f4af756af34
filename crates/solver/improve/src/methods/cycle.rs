//! Cancels negative cycles of a flow network, and repairs what they violate by small sub-MIPs.
//!
//! One vehicle fewer is a cycle through the whole planning period. It is too long for a sub-MIP, and at a
//! local optimum a few of its arcs are blocked, each of which a local change may clear. A falling penalty
//! on blocked arcs yields the cycles with the highest gain for each such arc first.

use std::{
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::Duration,
};

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use shunter_clock::Instant;
use shunter_lns::{Move, ResidualArc, ResidualNetwork};

use super::TrialSearch;

/// The matrix entries of a network are log-uniform within these limits.
const NETWORK_SIZES: (f64, f64) = (10_000.0, 200_000.0);
/// The time limit for each matrix entry of the network, and for each one of a sub-MIP.
const SECONDS_PER_ENTRY: (f64, f64) = (2e-6, 1e-4);
const PENALTY_DECAY: f64 = 0.7;
/// The lowest penalty, relative to the highest gain of an arc.
const MIN_PENALTY_SHARE: f64 = 0.04;
/// The repairs may exceed the gain of the cycle by this share, which further sub-MIPs have to recover.
const EXCESS_COST_SHARE: f64 = 0.2;
/// Those end after this many have each recovered less than a tenth of the loss.
const MAX_RECOVERY_FAILURE_COUNT: usize = 6;

/// For each column and direction, how often its arc was the cause of a failed cycle.
pub(crate) struct ArcFailures(Vec<AtomicU8>);

impl ArcFailures {
    pub fn new(column_count: usize) -> Self {
        Self((0..2 * column_count).map(|_| 0.into()).collect())
    }

    fn get_counter(&self, arc: &ResidualArc) -> &AtomicU8 {
        &self.0[2 * arc.column as usize + usize::from(arc.is_increase)]
    }
}

impl TrialSearch<'_> {
    /// Searches a random part of the network, up to the first cycle that gains after a repair.
    pub fn cancel_cycles(self, failures: &ArcFailures) -> Move {
        self.cancel_cycles_with_timeout(failures, Duration::ZERO)
    }

    fn cancel_cycles_with_timeout(mut self, failures: &ArcFailures, min_timeout: Duration) -> Move {
        let random = self.context.get_random();
        let size = NETWORK_SIZES.0 * (NETWORK_SIZES.1 / NETWORK_SIZES.0).powf(random.random());
        let network =
            &mut ResidualNetwork::new(self.start, self.selector.structure, size as usize, random);
        let seconds = SECONDS_PER_ENTRY.0 * size + SECONDS_PER_ENTRY.1 * self.size as f64;
        let deadline = Instant::now() + Duration::from_secs_f64(seconds).max(min_timeout);
        network.evaluate_arcs(self.start, self.selector.structure, self.selector.guide);
        let max_penalty = network.arcs.iter().fold(0.0, |largest, arc| (-arc.cost).max(largest));
        let mut penalty = max_penalty;
        self.set_penalties(network, failures, penalty);
        while penalty > MIN_PENALTY_SHARE * max_penalty
            && Instant::now() < deadline
            && !self.context.should_stop()
        {
            let Some(cycle) = network.find_negative_cycle(|| Instant::now() > deadline) else {
                penalty *= PENALTY_DECAY;
                self.set_penalties(network, failures, penalty);
                continue;
            };
            let is_blocked = cycle.iter().any(|&index| network.arcs[index].violation_count > 0);
            let costliest_index = self.apply_cycle(&network.arcs, cycle);
            if !self.trial.finish_trial() {
                let arc = &mut network.arcs[costliest_index];
                arc.penalty = f64::INFINITY;
                _ = failures
                    .get_counter(arc)
                    .fetch_update(Relaxed, Relaxed, |count| count.checked_add(1));
            } else if is_blocked {
                break;
            } else {
                network.evaluate_arcs(
                    self.trial.get_point(),
                    self.selector.structure,
                    self.selector.guide,
                );
                self.set_penalties(network, failures, penalty);
            }
        }
        Move::from_difference(self.start.get_values(), self.trial.get_point().get_values())
    }

    /// The random factors make the threads find different cycles.
    fn set_penalties(
        &mut self,
        network: &mut ResidualNetwork,
        failures: &ArcFailures,
        penalty: f64,
    ) {
        for arc in &mut network.arcs {
            let failure_count = f64::from(failures.get_counter(arc).load(Relaxed));
            let weight = f64::from(arc.violation_count).sqrt() * (1.0 + failure_count);
            arc.penalty = penalty * weight * self.context.get_random().random_range(0.7..1.3);
        }
        network.restart_search();
    }

    /// Applies and repairs `cycle`. Returns the index of the arc whose repair failed or cost most.
    fn apply_cycle(&mut self, arcs: &[ResidualArc], mut cycle: Vec<usize>) -> usize {
        let changes = cycle.iter().map(|&index| (arcs[index].column, arcs[index].get_change()));
        self.trial.force_move(&Move(changes.collect()));
        let estimated_gain: f64 = cycle.iter().map(|&index| -arcs[index].cost).sum();
        // The gain in a priced row arrives only with the sub-MIP that frees its auxiliary columns.
        let max_loss =
            (estimated_gain - self.trial.get_gain()).max(0.0) + EXCESS_COST_SHARE * estimated_gain;
        cycle.shuffle(self.context.get_random());
        let mut costliest = (f64::NEG_INFINITY, cycle[0]);
        for index in cycle {
            let column = arcs[index].column;
            while let Some(violation) = self.trial.find_violation(column as usize) {
                let (gain, subproblem) =
                    (self.trial.get_gain(), self.create_subproblem(column, Some(violation)));
                self.apply_best_solution(&subproblem, gain + max_loss);
                if self.trial.find_violation(column as usize).is_some_and(|next| next <= violation)
                {
                    return index;
                } else if gain - self.trial.get_gain() > costliest.0 {
                    costliest = (gain - self.trial.get_gain(), index);
                }
            }
        }
        self.recover_loss();
        costliest.1
    }

    fn recover_loss(&mut self) {
        let (columns, mut failure_count) = (self.trial.list_changed_columns(), 0);
        while self.trial.get_gain() < -1e-6 && failure_count < MAX_RECOVERY_FAILURE_COUNT {
            let column = *columns.choose(self.context.get_random()).expect("a cycle has arcs");
            let gain = self.trial.get_gain();
            self.search_around_column(column, 0.0);
            failure_count += usize::from(self.trial.get_gain() <= 0.9 * gain);
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_lns::{ClassSet, Guide, RowStructure, TrialPoint, WorkingPoint};
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::selection::{Selection, Selector};

    const RING_LENGTH: usize = 3000;

    /// One vehicle at cost 1,000 waits in a ring of stock arcs, and makes three trips. Each trip can be
    /// hired at `hire_cost` instead. Returns the objective after the first gain.
    fn search_ring(hire_cost: f64, attempt_count: usize) -> f64 {
        let (mut builder, mut values) = (ProblemBuilder::default(), Vec::new());
        let mut balances = vec![Vec::new(); RING_LENGTH];
        for node in 0..RING_LENGTH {
            let has_trip = node % 1000 == 500;
            let mut arcs =
                vec![builder.add_column(if node == 0 { 1000.0 } else { 0.0 }, 0.0, 9.0, true)];
            values.push(f64::from(!has_trip));
            if has_trip {
                let [trip, hire] =
                    [0.0, hire_cost].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
                builder.add_row(1.0, 1.0, [(trip, 1.0), (hire, 1.0)]);
                values.extend([1.0, 0.0]);
                arcs.push(trip);
            }
            balances[node].extend(arcs.iter().map(|&column| (column, -1.0)));
            balances[(node + 1) % RING_LENGTH].extend(arcs.iter().map(|&column| (column, 1.0)));
        }
        for (node, entries) in balances.into_iter().enumerate() {
            let sign = if node % 3 == 0 { -1.0 } else { 1.0 };
            builder.add_row(
                0.0,
                0.0,
                entries.into_iter().map(|(column, value)| (column, sign * value)),
            );
        }
        let problem = builder.build();
        let (structure, guide) =
            (&RowStructure::new(&problem), &Guide::from_point(&problem, values.clone()));
        let mut point = WorkingPoint::new(&problem, values);
        shunter_search::run_with_task_context(0, |context| {
            for _ in 0..attempt_count {
                if point.get_version() > 0 {
                    break;
                }
                let trial = TrialPoint::new(point.clone());
                let search = TrialSearch {
                    context,
                    selector: Selector { structure, guide, donors: &[], owned_columns: &[] },
                    start: &point,
                    trial,
                    selection: Selection::Region(ClassSet::ALL),
                    size: 800,
                };
                // The load of the machine must not end an attempt.
                let (failures, min_timeout) =
                    (ArcFailures::new(problem.column_count()), Duration::from_secs(600));
                point.apply_move(&search.cancel_cycles_with_timeout(&failures, min_timeout));
            }
        });
        shunter_acceptance::accept_solution(&problem, &mut point.get_values().to_vec()).unwrap()
    }

    #[test]
    fn vehicle_is_removed_only_if_its_repairs_cost_less() {
        assert_eq!(search_ring(300.0, 20), 900.0);
        assert_eq!(search_ring(350.0, 20), 1000.0);
    }
}
