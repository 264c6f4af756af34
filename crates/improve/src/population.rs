//! The solutions of a process other than the incumbent: donors for recombination, and one challenger
//! at a time. The incumbent takes the better parts of each of them.

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use crossbeam_queue::ArrayQueue;
use parking_lot::Mutex;
use rand::Rng;
use shunter_lns::{Guide, RowStructure, WorkingPoint, find_fusion_move};
use shunter_task::{Job, Recipient, Solution, TaskKind};

use crate::{
    challenger::{Challenger, project_objective},
    lineage::{Lineage, Proposal},
    message::ImproveMessage,
};

const MAX_DONOR_COUNT: usize = 8;
/// The share of the time for a candidate that is better than all before it,
const BEST_CANDIDATE_SHARE: f64 = 0.75;
/// and for any other challenger.
const CHALLENGER_SHARE: f64 = 0.3;
/// The next priced challenger waits for this multiple of the effort of the main lineage so far.
const PRICING_EFFORT_GROWTH: f64 = 2.0;

/// It starts if that effort closed less than this share of the gap,
const STALLED_GAP_SHARE: f64 = 0.15;
/// and amounts to these thread-seconds for each matrix entry.
const MIN_PRICING_EFFORT: f64 = 2e-4;

#[derive(Default)]
struct Schedule {
    /// The best candidate that has not been a challenger.
    next_candidate: Option<WorkingPoint>,
    /// The lowest objective of a candidate.
    best_start_objective: Option<f64>,
    /// The challenger's objective at its start and at its last evaluation.
    challenger_objectives: [f64; 2],
    /// The thread-seconds of the main lineage from which a priced challenger is due.
    next_pricing_seconds: f64,
    /// The objective of the main lineage when one was last due.
    pricing_objective: Option<f64>,
}

pub(crate) struct Population {
    /// The newest first.
    donors: ArcSwap<Vec<Solution>>,
    challenger: ArcSwapOption<Challenger>,
    /// The improved solutions that other processes sent.
    immigrants: ArrayQueue<Solution>,
    schedule: Mutex<Schedule>,
}

impl Population {
    pub fn new() -> Self {
        Self {
            donors: ArcSwap::default(),
            challenger: ArcSwapOption::empty(),
            immigrants: ArrayQueue::new(MAX_DONOR_COUNT),
            schedule: Mutex::default(),
        }
    }

    pub fn get_donors(&self) -> Arc<Vec<Solution>> {
        self.donors.load_full()
    }

    pub fn get_challenger(&self) -> Option<Arc<Challenger>> {
        self.challenger.load_full()
    }

    pub fn add_immigrant(&self, point: &WorkingPoint) {
        self.immigrants.force_push(convert_to_solution(point));
    }

    /// Replaces the oldest donor.
    pub fn add_donor(&self, donor: Solution) {
        self.donors.rcu(|donors| {
            let others = donors.iter().filter(|other| other.values != donor.values);
            std::iter::once(&donor).chain(others).take(MAX_DONOR_COUNT).cloned().collect::<Vec<_>>()
        });
    }

    /// Takes in new solutions, and evaluates or replaces the challenger when that is due.
    pub fn update_members(
        &self,
        job: &Job,
        main: &Lineage,
        (guide, structure): (&Guide, &RowStructure),
        random: &mut impl Rng,
    ) {
        let Some(schedule) = &mut self.schedule.try_lock() else { return };
        if let Some(immigrant) = self.immigrants.pop() {
            fuse_solution(main, &immigrant.values, random);
            self.add_donor(immigrant);
        }
        for candidate in job.take_candidates() {
            self.add_candidate(schedule, job, main, candidate, random);
        }
        let main_seconds = main.get_strategies().get_total_seconds();
        if let Some(challenger) = self.get_challenger() {
            self.evaluate_challenger(schedule, job, &challenger, main, random);
        } else if let Some(point) = schedule.next_candidate.take() {
            if is_within_gap(point.get_objective(), job, main) {
                self.set_challenger(
                    schedule,
                    Challenger::new(point, main, CHALLENGER_SHARE, false),
                );
            }
        } else if main_seconds > schedule.next_pricing_seconds {
            schedule.next_pricing_seconds = PRICING_EFFORT_GROWTH * main_seconds;
            let start = main.get_point();
            let (objective, gap) = (start.get_objective(), start.get_objective() - job.get_bound());
            let previous = schedule.pricing_objective.replace(objective);
            if previous.is_some_and(|previous| previous - objective < STALLED_GAP_SHARE * gap)
                && main_seconds > MIN_PRICING_EFFORT * start.get_problem().nonzero_count() as f64
                && let Some(priced) = guide.price_linking_rows(start.get_problem(), structure)
            {
                let point = WorkingPoint::new(&priced, start.get_values().to_vec());
                self.set_challenger(schedule, Challenger::new(point, main, CHALLENGER_SHARE, true));
            }
        }
    }

    fn add_candidate(
        &self,
        schedule: &mut Schedule,
        job: &Job,
        main: &Lineage,
        candidate: Solution,
        random: &mut impl Rng,
    ) {
        let (objective, current) = (candidate.objective, main.get_point());
        tracing::debug!(objective, main_objective = current.get_objective(), "candidate");
        let is_best = schedule.best_start_objective.is_none_or(|best| objective < best);
        if is_best {
            schedule.best_start_objective = Some(objective);
        }
        let point = WorkingPoint::new(current.get_problem(), candidate.values.to_vec());
        let is_new =
            objective > current.get_objective() && !current.is_similar_to(&candidate.values);
        fuse_solution(main, &candidate.values, random);
        if !is_new || !point.is_feasible() {
            if is_best {
                self.challenger.store(None);
            }
            return;
        }
        self.add_donor(candidate);
        if is_best && is_within_gap(objective, job, main) {
            self.set_challenger(
                schedule,
                Challenger::new(point, main, BEST_CANDIDATE_SHARE, false),
            );
        } else if schedule
            .next_candidate
            .as_ref()
            .is_none_or(|next| objective < next.get_objective())
        {
            schedule.next_candidate = Some(point);
        }
    }

    fn set_challenger(&self, schedule: &mut Schedule, challenger: Challenger) {
        schedule.challenger_objectives = [challenger.lineage.get_objective(); 2];
        if let Some(previous) = self.challenger.swap(Some(challenger.into())) {
            self.add_donor(convert_to_solution(&previous.lineage.get_point()));
        }
    }

    fn evaluate_challenger(
        &self,
        schedule: &mut Schedule,
        job: &Job,
        challenger: &Challenger,
        main: &Lineage,
        random: &mut impl Rng,
    ) {
        let (point, current) = (challenger.lineage.get_point(), main.get_point());
        let (objective, main_objective) = (point.get_objective(), current.get_objective());
        let has_won = !challenger.is_priced && objective < main_objective;
        if !has_won && !challenger.take_evaluation() {
            return;
        }
        let [start_objective, previous_objective] = schedule.challenger_objectives;
        schedule.challenger_objectives[1] = objective;
        let projection = project_objective(previous_objective, objective);
        tracing::debug!(objective, projection, main_objective, challenger.is_priced, "challenger");
        fuse_solution(main, point.get_values(), random);
        if challenger.is_priced {
            if previous_objective - objective <= 0.5 * (start_objective - previous_objective) {
                let point = WorkingPoint::new(current.get_problem(), point.get_values().to_vec());
                self.set_challenger(
                    schedule,
                    Challenger::new(point, main, BEST_CANDIDATE_SHARE, false),
                );
            }
        } else if has_won || projection >= main_objective {
            self.challenger.store(None);
            self.add_donor(convert_to_solution(if has_won { &current } else { &point }));
            send_solution(job, &point, random);
        } else if !challenger.is_isolated() {
            self.add_donor(convert_to_solution(&current));
        }
    }
}

/// Returns whether `objective` is closer to the incumbent than the bound is.
fn is_within_gap(objective: f64, job: &Job, main: &Lineage) -> bool {
    objective - main.get_objective() < main.get_objective() - job.get_bound()
}

/// Sends `point` to the combiner and to a random process. As a move, so large a change would conflict
/// with whatever is merged meanwhile.
fn send_solution(job: &Job, point: &WorkingPoint, random: &mut impl Rng) {
    let (assignment, message) =
        (job.get_assignment(), ImproveMessage::from_solution(point.get_values()));
    if !assignment.is_combiner[TaskKind::Improve] {
        message.send_to(job, Recipient::Combiner);
    }
    let peer_index = random.random_range(0..assignment.process_count.max(1));
    if peer_index != assignment.process_index {
        message.send_to(job, Recipient::Process(peer_index));
    }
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
    use crate::{strategy::StrategyTable, testing::*};

    #[test]
    fn costlier_candidate_gives_up_its_better_parts_and_becomes_a_donor() {
        let (problem, job) = (build_assignment_problem(10), Job::new(1, true, |_| {}));
        let (structure, random) =
            (RowStructure::new(&problem), &mut Xoshiro256PlusPlus::seed_from_u64(0));
        let point =
            WorkingPoint::new(&problem, create_solution(&problem, |task| task < 6).values.to_vec());
        let (main, population) =
            (Lineage::new(point, StrategyTable::new(&structure)), Population::new());
        job.offer_candidate(create_solution(&problem, |task| task > 7));
        let guide = Guide::from_point(&problem, vec![0.0; 20]);
        population.update_members(&job, &main, (&guide, &structure), random);
        let expected = create_solution(&problem, |task| !(6..=7).contains(&task));
        assert_eq!(main.get_point().get_values(), &expected.values[..]);
        assert_eq!(population.get_donors().len(), 1);
    }
}
