//! The tasks of the search for crew models. Each continues one of several independent searches.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use shunter_clock::Instant;
use shunter_cover::{ElasticProblem, ElasticRoot, ElasticSearch, PartitionSearch};
use shunter_model::Problem;
use shunter_settings::define_switch;
use shunter_task::{Job, Solution, Submission, TaskContext};

use crate::attempt::compute_gap;

define_switch!(ELASTIC, "construct.elastic", true, "Lagrangian dives for partitioning rows");

/// The relaxation of a larger problem is too slow on one thread.
const MAX_ROW_COUNT: usize = 20_000;
const BYTES_PER_NONZERO: u64 = 64;
const TASK_DURATION: Duration = Duration::from_millis(100);
/// The claim right after a success. It halves once the searches have taken as many thread-seconds as before
/// that success, plus a trial. Below `FULL_CLAIM_GAP`, it is lower in proportion.
const MAX_SHARE: f64 = 0.65;
const FULL_CLAIM_GAP: f64 = 0.015;
/// A trial has the first number of thread-seconds, plus the second times the relative gap. The tree often
/// closes a small gap sooner.
const TRIAL_SECONDS: (f64, f64) = (1.0, 15.0);
/// With a higher claim, the other dives would only displace the searches.
const LEADING_SHARE: f32 = 0.2;
/// A success closes this share of the gap.
const MIN_GAP_SHARE: f64 = 0.02;

/// Above this relative gap, the relaxation is a poor guide, and this share of the tasks runs local searches
/// if the problem is a partitioning. They start after the first thread-second.
const WEAK_GAP: f64 = 0.25;
const PARTITION_SHARE: f64 = 0.85;

enum Search {
    Dives(ElasticSearch),
    Partition(PartitionSearch),
}

/// The thread-seconds of the searches: in all, and up to the latest success.
#[derive(Clone, Copy, Default)]
struct Usage {
    seconds: f64,
    success_seconds: f64,
}

enum Stage {
    Undetected,
    Interrupted(Box<ElasticRoot>),
    /// A task detects the structure or solves the relaxation.
    Preparing,
    Unsuitable,
    Searching {
        root: Arc<ElasticRoot>,
        idle_searches: Vec<Search>,
    },
}

pub struct ElasticTasks {
    problem: Problem,
    job: Arc<Job>,
    stage: Mutex<Stage>,
    usage: Mutex<Usage>,
}

impl ElasticTasks {
    pub fn new(problem: &Problem, job: Arc<Job>) -> Self {
        let is_suitable = ELASTIC.is_on()
            && problem.row_count() <= MAX_ROW_COUNT
            && BYTES_PER_NONZERO * problem.nonzero_count() as u64
                <= job.get_spare_memory_bytes() / 2;
        let stage = if is_suitable { Stage::Undetected } else { Stage::Unsuitable };
        Self { problem: problem.clone(), job, stage: stage.into(), usage: Mutex::default() }
    }

    /// Returns whether a task has to detect the structure or continue the relaxation.
    pub fn is_preparation_due(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Undetected | Stage::Interrupted(_))
    }

    pub fn is_searching(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Searching { .. })
    }

    pub fn is_leading(&self) -> bool {
        self.get_request().1 > LEADING_SHARE
    }

    /// Returns the number of tasks that can run, and the share of the threads that they claim.
    pub fn get_request(&self) -> (usize, f32) {
        let demand = match *self.stage.lock() {
            Stage::Unsuitable => return (0, 0.0),
            Stage::Undetected | Stage::Interrupted(_) | Stage::Preparing => 1,
            Stage::Searching { .. } => self.job.thread_count,
        };
        let Usage { seconds, success_seconds } = *self.usage.lock();
        let gap = compute_gap(&self.job).clamp(0.0, 1.0);
        let trial_seconds = TRIAL_SECONDS.0 + TRIAL_SECONDS.1 * gap;
        let ratio = (seconds - success_seconds) / (success_seconds + trial_seconds);
        let factor = (gap / FULL_CLAIM_GAP).min(1.0);
        (demand, (factor * MAX_SHARE / (1.0 + ratio * ratio)) as f32)
    }

    pub fn run_task(&self, context: &mut dyn TaskContext) {
        let mut stage = self.stage.lock();
        match &mut *stage {
            Stage::Preparing | Stage::Unsuitable => {}
            Stage::Undetected | Stage::Interrupted(_) => {
                let previous = std::mem::replace(&mut *stage, Stage::Preparing);
                drop(stage);
                let next = self.prepare_search(previous, context);
                *self.stage.lock() = next;
            }
            Stage::Searching { root, .. } => {
                let root = root.clone();
                drop(stage);
                let mut search = self.select_search(root, context);
                ELASTIC.run_method(|| self.continue_search(&mut search, context));
                if let Stage::Searching { idle_searches, .. } = &mut *self.stage.lock() {
                    idle_searches.push(search);
                }
            }
        }
    }

    fn select_search(&self, root: Arc<ElasticRoot>, context: &mut dyn TaskContext) -> Search {
        let (seconds, seed) = (self.usage.lock().seconds, context.get_random().random());
        let is_weak = compute_gap(&self.job) > WEAK_GAP
            && seconds > TRIAL_SECONDS.0
            && context.get_random().random_bool(PARTITION_SHARE);
        let create_partition = || PartitionSearch::new(root.clone(), seed).map(Search::Partition);
        (is_weak.then(|| self.take_idle_search(true).or_else(create_partition)).flatten())
            .or_else(|| self.take_idle_search(false))
            .unwrap_or_else(|| Search::Dives(ElasticSearch::new(root, seed)))
    }

    fn take_idle_search(&self, is_partition: bool) -> Option<Search> {
        let Stage::Searching { idle_searches, .. } = &mut *self.stage.lock() else { return None };
        let is_match = |search: &Search| matches!(search, Search::Partition(_)) == is_partition;
        Some(idle_searches.remove(idle_searches.iter().rposition(is_match)?))
    }

    fn prepare_search(&self, stage: Stage, context: &dyn TaskContext) -> Stage {
        let mut root = match stage {
            Stage::Interrupted(root) => root,
            _ => match ElasticProblem::detect_structure(&self.problem) {
                Some(problem) => Box::new(ElasticRoot::new(problem)),
                None => return Stage::Unsuitable,
            },
        };
        if !root.solve_relaxation(&|| context.should_stop()) {
            return Stage::Interrupted(root);
        }
        tracing::debug!("solved the elastic relaxation");
        Stage::Searching { root: root.into(), idle_searches: Vec::new() }
    }

    fn continue_search(&self, search: &mut Search, context: &mut dyn TaskContext) {
        let (started_at, mut best, mut is_success) = (Instant::now(), None, false);
        while started_at.elapsed() < TASK_DURATION && !context.should_stop() {
            let incumbent = self.job.get_incumbent();
            if let (Search::Dives(search), Some(incumbent)) = (&mut *search, &incumbent) {
                search.set_incumbent(incumbent.objective, &incumbent.values);
            }
            let previous = incumbent.map_or(f64::MAX, |incumbent| incumbent.objective);
            let threshold = context.get_improvement_threshold().min(previous);
            let values = match search {
                Search::Dives(search) => search.run_step(threshold, &|| context.should_stop()),
                Search::Partition(search) => search.run_steps(threshold),
            };
            let Some(values) = values else { continue };
            let objective = self.problem.compute_objective(&values);
            if objective < previous && context.submit_solution(&values) != Submission::Rejected {
                tracing::debug!(objective, "elastic dive");
                let gap = (previous - self.job.get_bound()).min(previous.abs());
                is_success |= previous - objective >= MIN_GAP_SHARE * gap;
                best = Some(Solution { objective, values: values.into() });
            }
        }
        if let Some(solution) = best {
            self.job.offer_candidate(solution);
        }
        let mut usage = self.usage.lock();
        usage.seconds += started_at.elapsed().as_secs_f64();
        if is_success {
            usage.success_seconds = usage.seconds;
        }
    }
}
