//! The tasks of message passing: one builds the graph, and each later one runs a dive.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::Instant;

use shunter_model::Problem;
use shunter_task::{Job, Solution, Submission, TaskContext, TaskKind, TaskSource};

use crate::{Coroutine, Dive, DivePoint, Equilibrium, FactorGraph, Relaxation, Stocks};

/// The peak memory while the graph is built.
const BYTES_PER_COLUMN: u64 = 1500;
const COLUMNS_PER_THREAD: usize = 4000;
/// Of successive dives: the further sweeps toward the equilibrium, and those of the dive.
const SWEEP_COUNTS: [[usize; 2]; 5] =
    [[250, 150], [400, 300], [600, 600], [800, 1200], [1200, 2400]];
/// In typical costs, without and with [`FactorGraph::has_choices`]. Dives and processes take turns.
const TEMPERATURES: [[f64; 4]; 2] = [[0.08, 0.1, 0.08, 0.05], [0.04, 0.05, 0.03, 0.04]];
/// One diver in so many always sets [`Equilibrium::has_tight_budgets`], and the others for one dive after a large excess.
const TIGHT_DIVER_INTERVAL: usize = 4;
/// The share of the threads for the first dive, and for the later ones.
const SHARES: [f32; 2] = [0.75, 0.5];
/// Below this gap, the share falls in proportion, down to this part of itself.
const FULL_SHARE_GAP: f64 = 0.06;
const MIN_SHARE_FACTOR: f64 = 0.2;
/// The first dive leaves one violated row in so many to the repair, and takes a quarter fewer sweeps.
const ROWS_PER_VIOLATION: usize = 7000;
/// A point is offered if it is at most this share of the gap above the incumbent.
const MAX_GAP_SHARE: f64 = 0.3;
/// The pause after a dive, as a multiple of its duration: if it beats the incumbent, if it is only
/// offered, and otherwise. The repair, the improvement and the bound need that time.
const PAUSE_FACTORS: [u32; 3] = [1, 3, 8];

/// `None` if the problem has no usable graph.
type DiveResult = Option<((FactorGraph, Equilibrium), DivePoint)>;

/// The work that continues across tasks.
#[derive(Default)]
struct Progress {
    /// Between dives.
    graph: Option<(FactorGraph, Equilibrium)>,
    dive: Option<Coroutine<DiveResult>>,
    dive_count: usize,
    /// Whether the next or current dive repeats one with a large excess.
    is_repetition: bool,
    /// Of the tasks of the current dive.
    duration: Duration,
}

/// The source of [`TaskKind::PassMessages`].
pub struct PassingSource {
    problem: Problem,
    job: Arc<Job>,
    stocks: Arc<Stocks>,
    progress: Mutex<Progress>,
    /// When the next task is due, and its share. `None` if the problem has no usable graph.
    next_task: Mutex<Option<(Instant, f32)>>,
}

impl PassingSource {
    /// Returns `None` if `problem` lacks stock chains, or the process lacks the memory.
    pub fn new(problem: &Problem, job: Arc<Job>) -> Option<Self> {
        let has_memory =
            BYTES_PER_COLUMN * problem.column_count() as u64 <= job.get_spare_memory_bytes() / 2;
        let stocks = has_memory.then(|| Stocks::detect_common_chains(problem)).flatten();
        let (problem, next_task) = (problem.clone(), Some((Instant::now(), SHARES[0])).into());
        Some(Self { problem, job, stocks: stocks?.into(), progress: Mutex::default(), next_task })
    }

    fn continue_dive(
        &self,
        context: &mut dyn TaskContext,
        progress: &mut Progress,
    ) -> Option<DivePoint> {
        let (index, job, started_at) = (progress.dive_count, self.job.clone(), Instant::now());
        let is_repetition = progress.is_repetition;
        let dive = progress.dive.get_or_insert_with(|| {
            let (problem, stocks, graph) =
                (self.problem.clone(), self.stocks.clone(), progress.graph.take());
            let mut random = Xoshiro256PlusPlus::from_rng(context.get_random());
            Coroutine::new(|mut threads| async move {
                let (graph, mut equilibrium) = match graph {
                    Some(pair) => pair,
                    None => {
                        let relaxation = Relaxation::solve_problem(&problem, None, &threads).await;
                        tracing::debug!(time = ?started_at.elapsed(), "relaxation");
                        let stocks = Stocks::clone(&stocks);
                        let graph =
                            FactorGraph::new(&problem, stocks, &relaxation, None, &mut threads)
                                .await?;
                        let equilibrium = Equilibrium::new(&graph, &mut random);
                        (graph, equilibrium)
                    }
                };
                // The first task starts before the first assignment.
                let diver_index = get_diver_index(&job).unwrap_or(0);
                let thread_count = threads.request_count().await;
                tracing::debug!(time = ?started_at.elapsed(), thread_count, diver_index, "graph");
                let temperatures = TEMPERATURES[usize::from(graph.has_choices)];
                let temperature = temperatures[(index + diver_index) % temperatures.len()];
                let sweep_counts =
                    SWEEP_COUNTS[(index + diver_index % 3).min(SWEEP_COUNTS.len() - 1)];
                equilibrium.has_tight_budgets =
                    is_repetition || (diver_index + 1).is_multiple_of(TIGHT_DIVER_INTERVAL);
                equilibrium.run_sweeps(&graph, sweep_counts[0], temperature, &mut threads).await;
                let thread_count = threads.request_count().await;
                tracing::debug!(time = ?started_at.elapsed(), thread_count, "equilibrium");
                let mut dive = Dive::new(&equilibrium, sweep_counts[1], &mut random);
                if index + diver_index % 3 == 0 {
                    dive.tolerated_count = problem.row_count() / ROWS_PER_VIOLATION;
                }
                let point = dive.find_point(&problem, &graph, &mut threads).await;
                let DivePoint { score, violation_count, sweep_count, .. } = point;
                tracing::debug!(
                    temperature,
                    ?sweep_counts,
                    sweep_count,
                    score,
                    violation_count,
                    point.has_large_excess,
                    equilibrium.has_tight_budgets,
                    "dive"
                );
                Some(((graph, equilibrium), point))
            })
        });
        let useful_count = self.problem.column_count().div_ceil(COLUMNS_PER_THREAD);
        let request_threads =
            || (!context.should_stop()).then(|| context.reserve_threads(useful_count));
        let (graph, point) = dive.resume_work(request_threads)?.unzip();
        (progress.graph, progress.dive, progress.dive_count) = (graph, None, index + 1);
        point
    }

    fn submit_point(&self, context: &mut dyn TaskContext, point: DivePoint) {
        if point.violation_count == 0
            && let Submission::Feasible { objective } = context.submit_solution(&point.values)
        {
            self.job.offer_candidate(Solution { objective, values: point.values.into() });
        } else {
            self.job.offer_plan(point.score, point.values);
        }
    }
}

/// Returns `None` if this process is not among those that dive.
fn get_diver_index(job: &Job) -> Option<usize> {
    let assignment = job.get_assignment();
    // All other processes wait for the relaxation.
    let is_excused = assignment.process_count > 2 && assignment.is_combiner[TaskKind::Relax];
    assignment.get_diver_index(TaskKind::PassMessages).filter(|_| !is_excused)
}

fn claim_share(job: &Job, share: f32) {
    job.set_minimum_share(TaskKind::PassMessages, TaskKind::PassMessages, share);
}

impl TaskSource for PassingSource {
    fn get_demand(&self) -> usize {
        let is_diver = get_diver_index(&self.job).is_some();
        let task = self.next_task.lock().filter(|task| is_diver && Instant::now() >= task.0);
        let factor = (self.job.get_relative_gap() / FULL_SHARE_GAP).clamp(MIN_SHARE_FACTOR, 1.0);
        claim_share(&self.job, task.map_or(0.0, |task| task.1 * factor as f32));
        usize::from(task.is_some())
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        let Some(mut progress) = self.progress.try_lock() else { return };
        let started_at = Instant::now();
        let point = self.continue_dive(context, &mut progress);
        progress.duration += started_at.elapsed();
        let Some(point) = point else {
            if !context.should_stop() {
                *self.next_task.lock() = None;
            }
            return;
        };
        let bound = self.job.get_bound().max(self.job.get_assignment().job_bound);
        let objective = self.job.get_incumbent().map_or(f64::INFINITY, |best| best.objective);
        let is_better = point.score < objective;
        let is_offered =
            is_better || point.score - objective <= MAX_GAP_SHARE * (objective - bound);
        // The other processes of a dedicated diver improve and bound meanwhile.
        let is_dedicated = self.job.get_assignment().has_dedicated_divers();
        // The repair of this point is likely to fail, so the next dive has to meet the budgets.
        let is_repeated = is_offered
            && point.has_large_excess
            && progress
                .graph
                .as_ref()
                .is_some_and(|(_, equilibrium)| !equilibrium.has_tight_budgets);
        progress.is_repetition = is_repeated;
        let has_pause = !is_offered || !(is_dedicated || is_repeated);
        let factor = PAUSE_FACTORS[usize::from(!is_better) + usize::from(!is_offered)];
        let pause = u32::from(has_pause) * factor * std::mem::take(&mut progress.duration);
        *self.next_task.lock() = Some((Instant::now() + pause, SHARES[usize::from(!is_repeated)]));
        progress.dive_count -= usize::from(is_repeated);
        if is_offered {
            self.submit_point(context, point);
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_task::{Assignment, Diver, testing::TestContext};

    use super::*;
    use crate::testing::build_circulation;

    #[test]
    fn finds_a_solution_although_every_task_is_preempted() {
        let (problem, job) = (build_circulation(1), Arc::new(Job::new(1, true, |_| {})));
        let source = PassingSource::new(&problem, job.clone()).unwrap();
        let mut context = TestContext::new(&problem, &job, 1);
        assert_eq!(source.get_demand(), 1);
        for _ in 0..20 {
            context.poll_limit.set(200);
            source.run_task(&mut context);
        }
        assert!(job.get_incumbent().is_some() && job.has_candidates());
    }

    #[test]
    fn only_the_elected_processes_of_a_large_cluster_dive() {
        let job = Arc::new(Job::new(1, false, |_| {}));
        let source = PassingSource::new(&build_circulation(1), job.clone()).unwrap();
        for (process_count, kind, expected) in [
            (4, None, 1),
            (125, None, 0),
            (125, Some(TaskKind::Construct), 0),
            (125, Some(TaskKind::PassMessages), 1),
        ] {
            let diver = kind.map(|kind| Diver { kind, index: 3 });
            job.set_assignment(Assignment { process_count, diver, ..job.get_assignment() });
            assert_eq!(source.get_demand(), expected);
        }
    }

    #[test]
    fn has_no_source_without_stocks_or_memory() {
        let (mut builder, job) =
            (shunter_model::ProblemBuilder::default(), Arc::new(Job::new(1, true, |_| {})));
        let entries =
            Vec::from_iter((0..9).map(|_| (builder.add_column(1.0, 0.0, 1.0, true), 1.0)));
        builder.add_row(1.0, 1.0, entries);
        assert!(PassingSource::new(&builder.build(), job.clone()).is_none());
        job.set_spare_memory_bytes(1000);
        assert!(PassingSource::new(&build_circulation(1), job).is_none());
    }
}
