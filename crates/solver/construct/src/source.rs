//! The tasks that construct solutions: one attempt of one method each.

use std::{
    cell::Cell,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_first_order::count_rounding_threads;
use shunter_model::Problem;
use shunter_task::{Job, StartPlan, TaskContext, TaskKind, TaskSource};

use crate::{
    attempt::{Attempt, MAX_THREAD_COUNT, NONZEROS_PER_THREAD, compute_gap, get_urgent_gap},
    chain::{ChainStructure, RepairState},
    dive::RepairedDive,
    dive_variants::create_dive,
    elastic::ElasticTasks,
    nearest_point::NearestPoint,
    portfolio::{JobStatus, Method, Outcome, Plan, Portfolio},
    soft_rows::SoftRows,
};

/// Once a start has waited this long for a thread, the running attempts stop. A dive continues later.
const START_TIMEOUT: Duration = Duration::from_millis(500);
/// For the second dive after [`RepairedDive::has_infeasible_start`].
const LONG_WARM_UP_FACTOR: usize = 4;
/// The expected time of the first round of the relaxation.
const RELAXATION_TIME_PER_NONZERO: Duration = Duration::from_nanos(800);
const MIN_RELAXATION_TIME: Duration = Duration::from_millis(600);
/// The other kind of dive waits this many times as long, in the only process and in one of several.
const SECOND_DIVE_FACTORS: [u32; 2] = [2, 4];
/// A dive runs for this many times as long before it yields to a waiting one.
const TURN_FACTOR: u32 = 2;
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The first careful dive waits this many times as long for its rounds of cuts.
const CUT_TIMEOUT_FACTOR: u32 = 20;
/// A repair without a dive that progresses more slowly frees its threads for the dives.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(300);
const STALL_TIMEOUT_PER_NONZERO: Duration = Duration::from_nanos(300);
/// Once there is an incumbent, this many processes of a small cluster dive, and the combiner.
const DIVER_COUNT: usize = 4;
/// Polishing does not let a dive pass an incumbent whose gap is smaller by more than this factor.
const MAX_DIVE_GAP_RATIO: f64 = 2.0;
/// From this size on, a process finds its first schedule little sooner with all its threads than with a third
/// (`journal/decisions/dedicated-divers.md`).
const MIN_WIDE_THREAD_COUNT: usize = 16;
/// The threads of each other attempt while the careful dive runs within a thread budget.
const SECONDARY_THREAD_COUNT: usize = 2;
/// The claim of that careful dive. The other kinds of its rank leave it about half of this share.
const BUDGETED_CAREFUL_DIVE_SHARE: f32 = 0.9;

/// The source of [`TaskKind::Construct`].
pub struct ConstructionSource {
    problem: Problem,
    job: Arc<Job>,
    soft_rows: Option<SoftRows>,
    /// For the problem, and for the strict problem of `soft_rows`.
    structures: [OnceLock<ChainStructure>; 2],
    nearest_points: [NearestPoint<RepairState>; 2],
    /// Whether the strict problem has turned out infeasible, or too hard.
    needs_slacks: AtomicBool,
    portfolio: Mutex<Portfolio<RepairedDive>>,
    elastic_tasks: ElasticTasks,
    /// That of the latest careful dive, or of the latest point of the first one.
    dive_objective: Mutex<Option<f64>>,
    created_at: Instant,
}

impl ConstructionSource {
    pub fn new(problem: &Problem, job: Arc<Job>) -> Self {
        Self {
            problem: problem.clone(),
            elastic_tasks: ElasticTasks::new(problem, job.clone()),
            job,
            soft_rows: SoftRows::detect_slacks(problem),
            structures: Default::default(),
            nearest_points: Default::default(),
            needs_slacks: false.into(),
            portfolio: Mutex::default(),
            dive_objective: Mutex::default(),
            created_at: Instant::now(),
        }
    }

    fn is_strict(&self) -> bool {
        self.soft_rows.is_some() && !self.needs_slacks.load(Relaxed)
    }

    fn is_slack_used(&self) -> bool {
        let root = self.job.get_relaxation().filter(|root| root.round_count > 0);
        self.soft_rows
            .as_ref()
            .zip(root)
            .is_some_and(|(soft, root)| soft.is_slack_used(&root.values))
    }

    fn get_useful_thread_count(&self) -> usize {
        (self.problem.nonzero_count() / NONZEROS_PER_THREAD).clamp(1, MAX_THREAD_COUNT)
    }

    /// Returns the threads that still shorten a dive which has the process to itself.
    fn count_usable_threads(&self) -> usize {
        count_rounding_threads(&self.problem)
    }

    /// Returns the threads that the search for a first solution takes in a wide process, beside other claims.
    fn estimate_thread_budget(&self) -> Option<usize> {
        let claims = self.job.get_claims();
        let (own_claim, claim_sum) = (claims[TaskKind::Construct], claims.values().sum::<f32>());
        let is_shared = own_claim > 0.0 && claim_sum > own_claim;
        let is_wide = self.job.thread_count >= MIN_WIDE_THREAD_COUNT;
        (is_shared && is_wide && self.job.get_incumbent().is_none()).then(|| {
            (own_claim / claim_sum.max(1.0) * self.job.thread_count as f32).ceil() as usize
        })
    }

    /// Within a thread budget, each lane needs all its useful threads.
    fn count_lanes(&self) -> usize {
        let useful_count = self.get_useful_thread_count();
        match self.estimate_thread_budget() {
            Some(budget) => (budget / useful_count).max(1),
            None => self.job.thread_count.div_ceil(useful_count),
        }
    }

    /// The multithreaded attempts divide the threads of the process evenly. Within a thread budget, the careful
    /// dive gets most of them, because its point is the easiest to repair.
    fn get_thread_limit(&self, method: Method) -> usize {
        if method.is_single_threaded() {
            return 1;
        }
        let budget = self.estimate_thread_budget();
        let (status, portfolio) = (self.get_status(), self.portfolio.lock());
        let [single_count, count] = portfolio.count_running_attempts();
        // An attempt that is due needs a free thread to start on.
        let due_count = usize::from(portfolio.get_demand(status) > single_count + count);
        let thread_count = budget.unwrap_or(self.job.thread_count);
        let available_count = thread_count.saturating_sub(single_count + due_count + count - 1);
        let limit = if status.has_incumbent || method == Method::CarefulDive {
            self.count_usable_threads()
        } else {
            self.get_useful_thread_count()
        };
        let even_count = available_count.div_ceil(count).min(limit);
        if budget.is_none() || !portfolio.is_careful_dive_running() {
            even_count
        } else if method == Method::CarefulDive {
            let secondary_count = (SECONDARY_THREAD_COUNT - 1) * (count - 1);
            available_count.saturating_sub(secondary_count).clamp(even_count, limit)
        } else {
            even_count.min(SECONDARY_THREAD_COUNT)
        }
    }

    fn is_dive_promising(&self) -> bool {
        let (objective, bound) = (*self.dive_objective.lock(), self.job.get_bound());
        objective.zip(self.job.get_incumbent()).is_none_or(|(objective, best)| {
            objective - bound <= MAX_DIVE_GAP_RATIO * (best.objective - bound)
        })
    }

    fn estimate_relaxation_time(&self) -> Duration {
        MIN_RELAXATION_TIME + RELAXATION_TIME_PER_NONZERO * self.problem.nonzero_count() as u32
    }

    fn get_status(&self) -> JobStatus {
        let assignment = self.job.get_assignment();
        let age = self.created_at.elapsed();
        let timeout = self.estimate_relaxation_time();
        let round_count = self.job.get_relaxation().map(|root| root.round_count);
        let round_count = round_count.filter(|&count| count > 0 || age >= timeout);
        // Without its index, each process would start with the same variant.
        let is_unassigned = assignment.process_count == 1
            && !assignment.is_combiner[TaskKind::Relax]
            && age < ASSIGNMENT_TIMEOUT;
        JobStatus {
            has_incumbent: self.job.get_incumbent().is_some(),
            gap: compute_gap(&self.job),
            urgent_gap: get_urgent_gap(&self.job),
            are_cuts_expected: age < CUT_TIMEOUT_FACTOR * timeout,
            round_count,
            lane_count: self.count_lanes(),
            is_second_dive_due: age
                > timeout * SECOND_DIVE_FACTORS[usize::from(assignment.process_count > 1)],
            is_early: is_unassigned,
            first_dive: [Method::QuickDive, Method::FeasibilityDive][assignment.process_index % 2],
            violation_count: self.nearest_points[usize::from(self.is_strict())]
                .get_violation_count(),
            has_tree: assignment.has_tree,
            is_dive_promising: self.is_dive_promising(),
            has_start: self.job.has_start(),
            diver_index: (assignment.get_diver_index(TaskKind::Construct))
                .filter(|&index| {
                    assignment.has_dedicated_divers()
                        || assignment.is_combiner[TaskKind::Construct]
                        || index < DIVER_COUNT
                })
                .filter(|_| !self.elastic_tasks.is_leading()),
            is_dedicated: assignment.has_dedicated_divers(),
            age,
        }
    }
}

impl TaskSource for ConstructionSource {
    fn get_demand(&self) -> usize {
        let (status, budget) = (self.get_status(), self.estimate_thread_budget());
        let portfolio = self.portfolio.lock();
        let useful_share = self.count_usable_threads() as f32 / self.job.thread_count as f32;
        let mut share = portfolio.get_dive_share(status);
        if share > 0.0 && budget.is_some() && portfolio.is_careful_dive_running() {
            share = BUDGETED_CAREFUL_DIVE_SHARE;
        }
        let share = share.min(useful_share);
        let (elastic_demand, elastic_share) = self.elastic_tasks.get_request();
        self.job.set_minimum_share(
            TaskKind::Construct,
            TaskKind::Construct,
            share.max(elastic_share),
        );
        let is_incremental = elastic_share > share && self.elastic_tasks.is_searching();
        self.job.set_claim_incremental(TaskKind::Construct, is_incremental);
        let (demand, running_count) =
            (portfolio.get_demand(status), portfolio.count_running_attempts().iter().sum());
        // A due dive asks for its threads at once, because the other kinds release none for a single task.
        elastic_demand
            + if demand > running_count {
                demand.max((share * self.job.thread_count as f32) as usize)
            } else {
                demand
            }
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        if self.elastic_tasks.is_preparation_due() && !self.job.has_start() {
            return self.elastic_tasks.run_task(context);
        }
        let (job, status) = (&self.job, self.get_status());
        let Some(mut plan) = self.portfolio.lock().start_attempt(status) else {
            return self.elastic_tasks.run_task(context);
        };
        let Plan { method, effort, index: attempt_index, .. } = plan;
        // The structure can take seconds, in which the start must not count as overdue.
        let start = (method == Method::Start).then(|| job.take_start()).flatten();
        let _span = tracing::debug_span!("construction", ?method).entered();
        // The second careful dive changes only its margin.
        let is_strict_retry = method == Method::CarefulDive && attempt_index == 1;
        let has_failed = plan.failed_dive_count % 2 == 1 && !is_strict_retry;
        self.needs_slacks.store(self.is_slack_used() || has_failed, Relaxed);
        let strict = self.soft_rows.as_ref().filter(|_| self.is_strict());
        let problem = strict.map_or(&self.problem, |soft| &soft.strict_problem);
        let index = usize::from(strict.is_some());
        let structure = self.structures[index].get_or_init(|| ChainStructure::new(problem));
        let ends_at_incumbent = !method.follows_objective();
        let has_round = || job.get_relaxation().is_some_and(|root| root.round_count > 0);
        let is_cold = method == Method::QuickDive
            && self.soft_rows.is_none()
            && plan.state.as_ref().map_or(!has_round(), RepairedDive::is_cold);
        let turn_end = Instant::now() + TURN_FACTOR * self.estimate_relaxation_time();
        let is_displaced = Cell::new(false);
        let mut attempt = Attempt {
            is_displaced: &|| {
                is_displaced.set(is_displaced.get() || job.is_start_overdue(START_TIMEOUT));
                is_displaced.get()
            },
            effort,
            ends_at_incumbent,
            is_urgent: !matches!(method, Method::CarefulDive | Method::Start)
                && status.gap > status.urgent_gap,
            is_start_outdated: &|| {
                (strict.is_some() && self.is_slack_used())
                    || (is_cold && has_round() && job.get_incumbent().is_some())
            },
            is_superseded: &|| {
                let status = self.get_status();
                method == Method::QuickDive
                    && self.portfolio.lock().is_quick_dive_superseded(status)
            },
            is_dive_waiting: &|| {
                let status = self.get_status();
                method != Method::Start
                    && Instant::now() >= turn_end
                    && self.portfolio.lock().is_dive_waiting(status)
            },
            get_thread_limit: &|| self.get_thread_limit(method),
            on_dive_objective: &|objective| {
                if method == Method::CarefulDive && attempt_index == 0 {
                    *self.dive_objective.lock() = Some(objective);
                }
            },
            nearest_point: Some(&self.nearest_points[index]),
            capped_problem: self
                .soft_rows
                .as_ref()
                .filter(|_| strict.is_none())
                .map(|soft| &soft.capped_problem),
            ..Attempt::new(context, job, problem, structure)
        };
        let objective = shunter_settings::run_timed(method.get_name(), || match start {
            Some(start) => run_start_repair(&mut attempt, start, &mut plan.state),
            None => run_method(&mut attempt, &mut plan),
        });
        tracing::debug!(effort, objective, time = ?attempt.started_at.elapsed(), "end");
        if method == Method::CarefulDive && objective.is_some() {
            *self.dive_objective.lock() = objective;
        }
        let outcome = match objective {
            None if attempt.is_dive_obsolete() => Outcome::Interrupted(None),
            None if attempt.should_stop() || attempt.has_yielded => {
                Outcome::Interrupted(plan.state)
            }
            None => Outcome::Finished(attempt.fewest_violations.max(1)),
            Some(_) => Outcome::Finished(0),
        };
        self.portfolio.lock().finish_attempt(method, attempt.started_at.elapsed(), outcome);
    }
}

/// Offers an interrupted `start` again, and leaves its state in `dive`.
fn run_start_repair(
    attempt: &mut Attempt,
    mut start: StartPlan,
    dive: &mut Option<RepairedDive>,
) -> Option<f64> {
    let objective = shunter_task::run_as_start_repair(|| attempt.repair_start(&mut start, dive));
    let is_interrupted = attempt.should_stop() || attempt.is_dive_obsolete();
    if objective.is_none() && is_interrupted && !attempt.job.has_start() {
        attempt.job.offer_start(start);
    } else {
        *dive = None;
        start.report_outcome(objective.is_some());
    }
    objective
}

/// Returns the objective of the solution that `plan` finds. A dive leaves its state in `plan`.
fn run_method(attempt: &mut Attempt, plan: &mut Plan<RepairedDive>) -> Option<f64> {
    let problem = attempt.problem;
    let assignment = attempt.job.get_assignment();
    let variant = match plan.method {
        Method::CarefulDive => {
            assignment.get_diver_index(TaskKind::Construct).unwrap_or(0) / 4
                + usize::from(plan.effort > 1.0)
        }
        _ => plan.index + assignment.process_index / 2,
    };
    if matches!(plan.method, Method::Origin | Method::Propagation | Method::Rounding) {
        let timeout =
            MIN_STALL_TIMEOUT + STALL_TIMEOUT_PER_NONZERO * problem.nonzero_count() as u32;
        attempt.stall_timeout = timeout.mul_f64(attempt.effort);
    }
    let values = match plan.method {
        Method::QuickDive | Method::CarefulDive | Method::FeasibilityDive => {
            let dive = plan.state.take().unwrap_or_else(|| create_dive(attempt, plan, variant, 1));
            let dive = plan.state.insert(dive);
            let objective = dive.find_solution(attempt);
            // A long warm-up would take the threads of the relaxation, and only repeat its work.
            let awaits_relaxation = plan.method == Method::QuickDive
                && plan.index == 0
                && dive.is_cold()
                && attempt.capped_problem.is_none()
                && attempt.job.get_assignment().process_count == 1;
            if objective.is_some() || !dive.has_infeasible_start() || awaits_relaxation {
                return objective;
            }
            (plan.state, attempt.fewest_violations) = (None, problem.row_count());
            let dive = create_dive(attempt, plan, variant, LONG_WARM_UP_FACTOR);
            return plan.state.insert(dive).find_solution(attempt);
        }
        // The state of an earlier start has outlasted it.
        Method::Start => return None,
        Method::Rounding => attempt.job.get_relaxation()?.values.clone(),
        Method::Continuation => {
            attempt.ends_at_incumbent = attempt.job.get_incumbent().is_none();
            return attempt.continue_nearest_repair();
        }
        Method::Origin => vec![0.0; problem.column_count()],
        Method::Propagation => return attempt.fix_and_propagate(variant),
    };
    attempt.repair_point(&values)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestContext, build_circulation_problem, solve_relaxation};

    #[test]
    fn finds_a_solution_although_every_task_is_preempted() {
        let (problem, job) = (build_circulation_problem(2), Arc::new(Job::new(1, true, |_| {})));
        let root = solve_relaxation(&problem);
        let bound = problem.compute_objective(&root.values);
        job.set_relaxation(root.into());
        let source = ConstructionSource::new(&problem, job.clone());
        let mut context = TestContext::new(&problem, &job, 1);
        for _ in 0..100 {
            context.poll_limit.set(30);
            source.run_task(&mut context);
        }
        let objective = job.get_incumbent().unwrap().objective;
        assert!(objective < 1.25 * bound, "{objective} against a bound of {bound}");
        assert!(!job.take_candidates().is_empty());
    }

    #[test]
    fn a_wide_process_leaves_lanes_to_the_other_claims() {
        for (thread_count, relax_claim, expected) in [(32, 0.75, 16), (32, 0.0, 32), (8, 0.75, 8)] {
            let job = Arc::new(Job::new(thread_count, true, |_| {}));
            let source = ConstructionSource::new(&build_circulation_problem(2), job.clone());
            job.set_minimum_share(TaskKind::Construct, TaskKind::Construct, 0.75);
            job.set_minimum_share(TaskKind::Relax, TaskKind::Relax, relax_claim);
            assert_eq!(source.count_lanes(), expected);
        }
    }

    #[test]
    fn the_feasibility_dive_needs_no_relaxation() {
        let (problem, job) = (build_circulation_problem(3), Job::new(1, true, |_| {}));
        let (structure, mut context) =
            (ChainStructure::new(&problem), TestContext::new(&problem, &job, 1));
        let attempt = &mut Attempt::new(&mut context, &job, &problem, &structure);
        let plan = &mut Plan {
            method: Method::FeasibilityDive,
            index: 0,
            failed_dive_count: 0,
            effort: 1.0,
            state: None,
        };
        assert!(run_method(attempt, plan).is_some());
    }
}
