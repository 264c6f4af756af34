//! Solves a problem in this process, without a ledger: for repeated leaves, tests and engine benchmarks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::{Duration, Instant},
};

use shunter_assignment::get_report_interval;
use shunter_model::Problem;
use shunter_policy::Policy;
use shunter_task::Job;
use shunter_tree::{CutoffRule, Frontier, Leaf, LeafId, Statistics, SubtreeNode};

use crate::{PoolConfig, PrepareOptions, SearchEvent, SearchPool, Settings, prepare};

/// The options of [`solve`]. Objective values are those of the minimization problem.
#[derive(Clone, Debug)]
pub struct SolveOptions {
    pub thread_count: usize,
    pub seed: u64,
    pub gap: f64,
    pub objective_limit: Option<f64>,
    pub is_counting: bool,
    pub time_limit: Option<Duration>,
    pub start_solution: Option<Vec<Option<f64>>>,
    pub max_open_node_count: usize,
    pub settings: Settings,
}

impl Default for SolveOptions {
    fn default() -> Self {
        Self {
            thread_count: 1,
            seed: 0,
            gap: 0.0,
            objective_limit: None,
            is_counting: false,
            time_limit: None,
            start_solution: None,
            max_open_node_count: 1_000_000,
            settings: Settings::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SolveStatus {
    Optimal,
    GapLimit,
    TimeLimit,
    /// No feasible point exists, or none within `objective_limit`.
    Infeasible,
    Unbounded,
    InfeasibleOrUnbounded,
    Counted,
    /// Only unsolvable leaves are left, or a thread panicked.
    Failed,
}

#[derive(Clone, Debug)]
pub struct SolveResult {
    pub status: SolveStatus,
    pub objective: Option<f64>,
    pub values: Option<Arc<[f64]>>,
    pub bound: f64,
    pub solution_count: u128,
    pub statistics: Statistics,
}

/// Presolves and searches `problem`, which is exact data, on a [`SearchPool`].
pub fn solve(problem: &Problem, options: &SolveOptions) -> SolveResult {
    solve_until(problem, options, &AtomicBool::new(false))
}

/// As [`solve`]. `stop` has the effect of the time limit, and also shortens presolve.
pub(crate) fn solve_until(
    problem: &Problem,
    options: &SolveOptions,
    stop: &AtomicBool,
) -> SolveResult {
    let start = Instant::now();
    let SolveOptions { thread_count, is_counting, gap, objective_limit, .. } = *options;
    let prepare_options = PrepareOptions { is_counting };
    let prepared = Arc::new(prepare(problem, &prepare_options, stop));
    let (column_count, row_count) =
        (prepared.get_problem().column_count(), prepared.get_problem().row_count());
    tracing::debug!(column_count, row_count, lattice = ?prepared.get_lattice(), "presolved");
    let rule = CutoffRule {
        lattice: prepared.get_lattice(),
        gap,
        objective_limit,
        is_counting,
        ..CutoffRule::default()
    };
    let (restart_sender, restart_requests) = mpsc::channel();
    let on_job_event = move |event| {
        if matches!(event, shunter_task::JobEvent::RestartTree) {
            _ = restart_sender.send(());
        }
    };
    let config = PoolConfig {
        job: Some(Arc::new(Job::new(thread_count, true, on_job_event))),
        original: problem.clone(),
        prepared,
        cutoff_rule: rule,
        thread_count,
        seed: options.seed,
        settings: options.settings.clone(),
        max_open_node_count: options.max_open_node_count,
    };
    let (sender, events) = mpsc::channel();
    let mut pool = SearchPool::start(config, move |event| _ = sender.send(event));
    if let Some(values) = &options.start_solution {
        pool.repair_start_solution(values.clone());
    }
    pool.with_frontier(add_root_leaf);
    let mut result = SolveResult::create_unfinished();
    let time_limit = options.time_limit.unwrap_or(Duration::MAX);
    let (mut policy, mut report_at) = (Policy::new(Duration::ZERO), get_report_interval(1));
    policy.record_objective_limit(rule.objective_limit);
    let mut committed_objective = None;
    while start.elapsed() < time_limit && !stop.load(Relaxed) {
        let now = start.elapsed();
        if now >= report_at {
            report_at = now + get_report_interval(1);
            pool.confirm_offered_bound();
            pool.take_report().inspect(|report| policy.handle_report((), report, now));
            let bound = pool.with_frontier(|frontier| frontier.get_lowest_bound());
            for ((), assignment) in policy.poll_assignments(bound, result.objective, now) {
                pool.set_assignment(assignment);
            }
        }
        if restart_requests.try_recv().is_ok() {
            // No checkpoint was taken, so the only held leaf is the root.
            pool.with_frontier(|frontier| {
                if !rule.get_cutoff(result.objective).prunes(frontier.get_lowest_bound()) {
                    result.bound = result.bound.max(frontier.get_lowest_open_bound());
                    frontier.discard_provisional_subtrees();
                }
            });
        }
        if let Ok(event) = events.recv_timeout(report_at.min(time_limit).saturating_sub(now))
            && (matches!(event, SearchEvent::Drained | SearchEvent::GapReached)
                || !result.apply_event(event))
        {
            break;
        }
        // Without a ledger, a reported solution counts as committed.
        if result.objective != committed_objective {
            committed_objective =
                result.objective.inspect(|&objective| pool.set_incumbent(objective, None));
        }
    }
    pool.stop();
    events.try_iter().for_each(|event| _ = result.apply_event(event));
    result.statistics = pool.take_statistics();
    if result.status == SolveStatus::TimeLimit {
        pool.with_frontier(|frontier| result.conclude_search(frontier, rule));
    }
    result
}

pub(crate) fn add_root_leaf(frontier: &mut Frontier) {
    let root = Leaf { id: LeafId::derive_root(&[]), path: Vec::new(), bound: f64::NEG_INFINITY };
    frontier.add_leaf(root, None);
}

impl SolveResult {
    fn create_unfinished() -> Self {
        Self {
            status: SolveStatus::TimeLimit,
            objective: None,
            values: None,
            bound: f64::NEG_INFINITY,
            solution_count: 0,
            statistics: Statistics::default(),
        }
    }

    /// Returns whether the search goes on.
    fn apply_event(&mut self, event: SearchEvent) -> bool {
        match event {
            SearchEvent::Solution { objective, values } => {
                tracing::debug!(objective, "solution");
                (self.objective, self.values) = (Some(objective), Some(values));
            }
            SearchEvent::Unbounded { is_feasible: true } => self.status = SolveStatus::Unbounded,
            SearchEvent::Unbounded { .. } => self.status = SolveStatus::InfeasibleOrUnbounded,
            SearchEvent::Failed { .. } => self.status = SolveStatus::Failed,
            _ => {}
        }
        self.status == SolveStatus::TimeLimit
    }

    /// Derives the bound and the status from the tree of a stopped pool.
    fn conclude_search(&mut self, frontier: &mut Frontier, rule: CutoffRule) {
        let is_drained = frontier.queued_count() == 0;
        let open_bound = frontier.get_lowest_open_bound().max(self.bound);
        let checkpoint = frontier.take_checkpoint();
        for node in checkpoint.refinements.iter().flat_map(|refinement| refinement.subtree.nodes())
        {
            if let SubtreeNode::Closed { solution_count } = *node {
                self.solution_count = self.solution_count.saturating_add(solution_count);
            }
        }
        self.bound = rule.round_bound(open_bound.min(frontier.get_cutoff().value));
        let cutoff = rule.get_cutoff(self.objective);
        // Rounding to the lattice can pass the objective by an ulp.
        if let Some(objective) =
            self.objective.filter(|&value| !shunter_tree::is_bound_undercut(self.bound, value))
        {
            self.bound = self.bound.min(objective);
        }
        self.status = match self.objective {
            _ if !cutoff.prunes(open_bound) && is_drained => SolveStatus::Failed,
            _ if !cutoff.prunes(open_bound) => SolveStatus::TimeLimit,
            _ if rule.is_counting => SolveStatus::Counted,
            None => SolveStatus::Infeasible,
            Some(objective) if rule.proves_optimal(objective, self.bound) => SolveStatus::Optimal,
            Some(_) => SolveStatus::GapLimit,
        };
    }
}
