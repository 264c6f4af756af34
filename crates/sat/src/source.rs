//! Runs the searchers of a portfolio as tasks, and claims threads while they have the best prospects.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use shunter_presolve::Presolved;
use shunter_task::{Job, TaskContext, TaskKind, TaskSource};

use crate::{
    formula::Formula,
    portfolio::{Portfolio, Searcher},
    strategy::StrategyKind,
    suitability::{Progress, Suitability, classify_problem},
};

/// The work of one task.
const SLICE_WORK: u64 = 50_000_000;
/// This many searchers take turns even on one thread.
const MIN_SEARCHER_COUNT: usize = 3;
const MAX_PROOF_BYTES: u64 = 2 << 30;
/// The proofs take at most this fraction of the spare memory.
const PROOF_MEMORY_DIVISOR: u64 = 8;

enum Slot {
    Unused,
    Paused(Box<Searcher>),
    Running,
    Retired,
}

struct Searchers {
    slots: Vec<Slot>,
    work: u64,
    mean_lbd: f64,
    /// The objective of the latest incumbent that the portfolio has adopted.
    adopted_objective: f64,
    useful_thread_count: usize,
}

/// The source of [`TaskKind::Satisfy`].
pub struct SatisfySource {
    job: Arc<Job>,
    suitability: Suitability,
    portfolio: Portfolio,
    searchers: Mutex<Searchers>,
}

impl SatisfySource {
    /// Returns `None` for a problem that does not suit a conflict-driven search.
    pub fn new(presolved: &Presolved, job: Arc<Job>) -> Option<Self> {
        let suitability = classify_problem(presolved)?;
        let formula =
            Arc::new(Formula::compile(&presolved.problem, &presolved.is_implied_integer)?);
        let proof_bytes = MAX_PROOF_BYTES.min(job.get_spare_memory_bytes() / PROOF_MEMORY_DIVISOR);
        let slots = (0..job.thread_count.max(MIN_SEARCHER_COUNT)).map(|_| Slot::Unused).collect();
        let searchers = Searchers {
            slots,
            work: 0,
            mean_lbd: 0.0,
            adopted_objective: f64::INFINITY,
            useful_thread_count: 0,
        };
        let source = Self {
            job,
            suitability,
            portfolio: Portfolio::new(formula, proof_bytes as usize),
            searchers: searchers.into(),
        };
        source.claim_threads(&mut source.searchers.lock());
        Some(source)
    }

    fn claim_threads(&self, searchers: &mut Searchers) {
        if self.portfolio.is_exhausted() {
            searchers.slots.fill_with(|| Slot::Retired);
        }
        let progress = Progress {
            suitability: self.suitability,
            work: searchers.work,
            mean_lbd: searchers.mean_lbd,
            own_bound: self.portfolio.get_bound(),
            job_bound: self.job.get_bound().max(self.job.get_assignment().job_bound),
            relaxation_bound: self.job.get_relaxation().map(|relaxation| relaxation.bound),
            threshold: self.portfolio.get_threshold(),
        };
        let live_count =
            searchers.slots.iter().filter(|slot| !matches!(slot, Slot::Retired)).count();
        let share = if live_count > 0 { progress.compute_share() } else { 0.0 };
        searchers.useful_thread_count =
            live_count.min(1 + (2.0 * share * self.job.thread_count as f64) as usize);
        self.job.set_minimum_share(TaskKind::Satisfy, TaskKind::Satisfy, share as f32);
    }

    /// Takes one of the first searchers, so that fewer threads run fewer of them. The first three share their work as 6:4:2.
    fn take_slot(&self) -> Option<(usize, Slot)> {
        let slots = &mut self.searchers.lock().slots;
        let running_count = slots.iter().filter(|slot| matches!(slot, Slot::Running)).count();
        let live_slots = slots.iter().enumerate().filter(|entry| !matches!(entry.1, Slot::Retired));
        let rank_slot = |(index, slot): (usize, &Slot)| match slot {
            Slot::Unused => Some((0, index)),
            Slot::Paused(searcher) => {
                Some((searcher.solver.work * (2 + index.min(2).pow(2) as u64), index))
            }
            _ => None,
        };
        let (_, index) = live_slots
            .take(MIN_SEARCHER_COUNT.max(running_count + 1))
            .filter_map(rank_slot)
            .min()?;
        Some((index, std::mem::replace(&mut slots[index], Slot::Running)))
    }

    fn adopt_incumbent(&self) {
        let Some(incumbent) = self.job.get_incumbent() else { return };
        let adopted_objective =
            std::mem::replace(&mut self.searchers.lock().adopted_objective, incumbent.objective);
        if incumbent.objective < adopted_objective {
            self.portfolio
                .record_assignment(&self.portfolio.formula.convert_from_columns(&incumbent.values));
        }
    }
}

impl TaskSource for SatisfySource {
    fn get_demand(&self) -> usize {
        self.searchers.lock().useful_thread_count
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        let Some((index, slot)) = self.take_slot() else { return };
        self.portfolio.lower_threshold(context.get_improvement_threshold());
        self.adopt_incumbent();
        self.portfolio.gossip.lock().exchange_batches(
            &self.job,
            &self.portfolio,
            context.get_random(),
        );
        let mut searcher = match slot {
            Slot::Paused(searcher) => searcher,
            _ => {
                let kind = StrategyKind::select_kind(index);
                self.portfolio
                    .create_searcher(
                        kind,
                        index + self.job.get_assignment().process_index,
                        context.get_random().random(),
                    )
                    .into()
            }
        };
        let start_work = searcher.solver.work;
        searcher.run_slice(&self.portfolio, context, SLICE_WORK);
        tracing::trace!(
            index,
            conflict_count = searcher.count_conflicts(),
            "conflict-driven search"
        );
        let mut searchers = self.searchers.lock();
        searchers.work += searcher.solver.work - start_work;
        if index == 0 {
            searchers.mean_lbd = searcher.solver.search.restarts.mean_lbds[1];
        }
        searchers.slots[index] =
            if searcher.is_stalled() { Slot::Retired } else { Slot::Paused(searcher) };
        self.claim_threads(&mut searchers);
    }
}
