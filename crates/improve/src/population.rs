//! The solutions of a process other than the incumbent.
//!
//! A candidate, such as a new dive, cannot be compared with an incumbent that has been improved for
//! minutes. So one candidate at a time becomes the challenger: a lineage of its own, whose effort
//! doubles for as long as it is projected to pass the incumbent. At each doubling the incumbent takes
//! its better parts. Candidates and former challengers remain as donors for recombination.

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use crossbeam_queue::ArrayQueue;
use parking_lot::Mutex;
use rand::Rng;
use shunter_lns::{RowStructure, WorkingPoint, find_fusion_move};
use shunter_model::Problem;
use shunter_task::{Job, Recipient, Solution, TaskKind};

use crate::{
    exchange::is_better,
    lineage::{Lineage, Proposal},
    message::ImproveMessage,
    strategy::StrategyTable,
};

const MAX_DONOR_COUNT: usize = 8;
/// The thread-seconds before the first evaluation of a challenger, for each matrix entry.
const FIRST_EFFORT_PER_NONZERO: f64 = 5e-6;
/// A challenger is projected to gain this multiple of what the last doubling of its effort gained.
const PROJECTION_FACTOR: f64 = 4.0;
/// The share of the time for a challenger that started better than all before it, and for any other.
const CHALLENGER_SHARES: (f64, f64) = (0.8, 0.15);

struct Challenger {
    lineage: Arc<Lineage>,
    time_share: f64,
}

#[derive(Default)]
struct Schedule {
    /// The best candidate that has not been a challenger.
    next_candidate: Option<Solution>,
    /// The lowest objective at which a candidate became a lineage.
    best_start_objective: Option<f64>,
    /// The challenger's objective at its last evaluation, and its thread-seconds at the next.
    evaluated_objective: f64,
    next_evaluation_seconds: f64,
}

pub(crate) struct Population {
    /// The newest first.
    donors: ArcSwap<Vec<Solution>>,
    challenger: ArcSwapOption<Challenger>,
    /// The improved solutions that other processes sent.
    immigrants: ArrayQueue<Solution>,
    schedule: Mutex<Schedule>,
    strategies: ArcSwap<StrategyTable>,
}

impl Population {
    pub fn new(structure: &RowStructure) -> Self {
        Self {
            donors: ArcSwap::default(),
            challenger: ArcSwapOption::empty(),
            immigrants: ArrayQueue::new(MAX_DONOR_COUNT),
            schedule: Mutex::default(),
            strategies: ArcSwap::from_pointee(StrategyTable::new(structure)),
        }
    }

    pub fn get_donors(&self) -> Arc<Vec<Solution>> {
        self.donors.load_full()
    }

    /// Returns the challenger, with the probability of its share of the time.
    pub fn choose_challenger(&self, random: &mut impl Rng) -> Option<Arc<Lineage>> {
        let challenger = self.challenger.load_full()?;
        random.random_bool(challenger.time_share).then(|| challenger.lineage.clone())
    }

    pub fn add_immigrant(&self, point: &WorkingPoint) {
        self.immigrants.force_push(convert_to_solution(point));
    }

    /// Takes in new solutions, and evaluates or replaces the challenger when that is due.
    pub fn update_members(
        &self,
        (problem, job): (&Problem, &Job),
        main: &Lineage,
        random: &mut impl Rng,
    ) {
        let Some(mut schedule) = self.schedule.try_lock() else { return };
        if let Some(immigrant) = self.immigrants.pop() {
            fuse_solution(main, &immigrant.values, random);
            self.add_donor(immigrant);
        }
        for candidate in job.take_candidates() {
            tracing::debug!(
                objective = candidate.objective,
                main = main.get_objective(),
                "candidate"
            );
            if !is_better(main.get_objective(), candidate.objective) {
                schedule.best_start_objective = Some(candidate.objective);
            } else if schedule
                .next_candidate
                .as_ref()
                .is_none_or(|next| candidate.objective < next.objective)
            {
                schedule.next_candidate = Some(candidate.clone());
            }
            fuse_solution(main, &candidate.values, random);
            self.add_donor(candidate);
        }
        if let Some(challenger) = self.challenger.load_full() {
            self.evaluate_challenger(&mut schedule, job, &challenger.lineage, main, random);
        } else if let Some(candidate) = schedule.next_candidate.take() {
            let point = WorkingPoint::new(problem, candidate.values.to_vec());
            if !point.is_feasible() {
                return;
            }
            let is_within_gap =
                candidate.objective - main.get_objective() < main.get_objective() - job.get_bound();
            let is_best =
                schedule.best_start_objective.is_none_or(|best| candidate.objective < best);
            if is_best {
                schedule.best_start_objective = Some(candidate.objective);
            }
            let time_share =
                if is_best && is_within_gap { CHALLENGER_SHARES.0 } else { CHALLENGER_SHARES.1 };
            schedule.evaluated_objective = point.get_objective();
            schedule.next_evaluation_seconds =
                FIRST_EFFORT_PER_NONZERO * problem.nonzero_count() as f64;
            let lineage = Lineage::new(point, self.create_strategy_table()).into();
            self.challenger.store(Some(Challenger { lineage, time_share }.into()));
        }
    }

    fn evaluate_challenger(
        &self,
        schedule: &mut Schedule,
        job: &Job,
        challenger: &Lineage,
        main: &Lineage,
        random: &mut impl Rng,
    ) {
        let (point, seconds) = (challenger.get_point(), challenger.get_weights().total_seconds);
        let (objective, main_objective) = (point.get_objective(), main.get_objective());
        let has_won = objective < main_objective;
        if !has_won && seconds < schedule.next_evaluation_seconds {
            return;
        }
        fuse_solution(main, point.get_values(), random);
        let projection = project_objective(schedule.evaluated_objective, objective);
        tracing::debug!(objective, projection, main_objective, seconds, "challenger");
        (schedule.evaluated_objective, schedule.next_evaluation_seconds) =
            (objective, 2.0 * seconds);
        if !has_won && projection < main_objective {
            return;
        }
        self.challenger.store(None);
        self.record_strategies(challenger);
        self.add_donor(convert_to_solution(&point));
        let assignment = job.get_assignment();
        let message = ImproveMessage::from_solution(point.get_values());
        if !assignment.is_combiner[TaskKind::Improve] {
            // As a move, so large a change would conflict with whatever is merged meanwhile.
            message.send_to(job, Recipient::Combiner);
        }
        let peer_index = random.random_range(0..assignment.process_count.max(1));
        if peer_index != assignment.process_index {
            message.send_to(job, Recipient::Process(peer_index));
        }
    }

    /// Replaces the oldest donor.
    pub fn add_donor(&self, donor: Solution) {
        self.donors.rcu(|donors| {
            let others = donors.iter().filter(|other| other.values != donor.values);
            std::iter::once(&donor).chain(others).take(MAX_DONOR_COUNT).cloned().collect::<Vec<_>>()
        });
    }

    /// Returns a table that knows what has paid on earlier new solutions.
    pub fn create_strategy_table(&self) -> StrategyTable {
        StrategyTable::clone(&self.strategies.load())
    }

    /// Adds the attempts of `lineage` to what [`Self::create_strategy_table`] knows.
    pub fn record_strategies(&self, lineage: &Lineage) {
        let usages = lineage.try_update(|state| state.strategies.take_usage()).unwrap_or_default();
        self.strategies.rcu(|table| {
            let mut table = StrategyTable::clone(table);
            usages.iter().for_each(|&(index, usage)| table.record_usage(index, usage));
            table.take_usage();
            table
        });
    }
}

/// Estimates the final objective of a search from its objectives before and after a doubling of effort.
pub(crate) fn project_objective(previous: f64, current: f64) -> f64 {
    current - PROJECTION_FACTOR * (previous - current)
}

fn convert_to_solution(point: &WorkingPoint) -> Solution {
    Solution { objective: point.get_objective(), values: point.get_values().into() }
}

/// Gives `lineage` the better parts of `values`.
fn fuse_solution(lineage: &Lineage, values: &[f64], random: &mut impl Rng) {
    let start = lineage.get_point();
    let step = find_fusion_move(&start, values, random);
    lineage.submit_proposal(Proposal { step, attempt: None });
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::testing::*;

    #[test]
    fn costlier_candidate_gives_up_its_better_parts_and_becomes_a_donor() {
        let (problem, job) = (build_assignment_problem(10), Job::new(1, true, |_| {}));
        let (structure, random) =
            (RowStructure::new(&problem), &mut Xoshiro256PlusPlus::seed_from_u64(0));
        let point =
            WorkingPoint::new(&problem, create_solution(&problem, |task| task < 6).values.to_vec());
        let (main, population) =
            (Lineage::new(point, StrategyTable::new(&structure)), Population::new(&structure));
        job.offer_candidate(create_solution(&problem, |task| task > 7));
        population.update_members((&problem, &job), &main, random);
        let expected = create_solution(&problem, |task| !(6..=7).contains(&task));
        assert_eq!(main.get_point().get_values(), &expected.values[..]);
        assert_eq!(population.get_donors().len(), 1);
    }
}
