//! Runs the searchers of two portfolios as tasks, and claims threads while they have the best prospects.
//!
//! The *plain* portfolio has the objective of the problem, and the *priced* one its reduced costs. The searchers
//! that only improve solutions use the plain one, but earn their threads separately.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use shunter_clock::Instant;
use shunter_presolve::Presolved;
use shunter_task::{Job, TaskContext, TaskKind, TaskSource};

use crate::{
    formula::{Formula, RowPrices},
    gossip::Gossip,
    portfolio::{NANOSECONDS_PER_WORK, Portfolio},
    pricing::{Pricer, Relaxation},
    proof::ProofStore,
    searcher_set::{SearcherSet, Turn},
    strategy::StrategyKind::{self, *},
    suitability::{
        Progress, Suitability, classify_problem, compute_local_share, compute_pricing_share,
    },
};

/// The work of one task.
const SLICE_WORK: u64 = 50_000_000;
const MAX_PROOF_BYTES: u64 = 2 << 30;
/// The proofs take at most this fraction of the spare memory.
const PROOF_MEMORY_DIVISOR: u64 = 8;
const TRIAL_KINDS: [StrategyKind; 5] = [CoreGuided, Descent, Descent, CoreGuided, Descent];
const LOCAL_KINDS: [StrategyKind; 3] = [Neighbourhood, Neighbourhood, Ejection];
/// A descent gains one term for each pass over a large formula.
const PREFERRED_KINDS: [StrategyKind; 7] =
    [CoreGuided, Ejection, CoreGuided, Ejection, Descent, CoreGuided, Ejection];
const PRICED_KINDS: [StrategyKind; 3] = [CoreGuided, CoreGuided, Descent];
const PLAIN: usize = 0;
const PRICED: usize = 1;
const LOCAL: usize = 2;
const PRICING: usize = 3;
/// A later relaxation discards the lemmas of the priced portfolio, and so has to gain this fraction of the gap.
const MIN_REPRICING_GAIN: f64 = 0.15;
const UNCUT_TRIAL_WORK: u64 = 800_000_000;
/// The source claims the largest share of an account, and this fraction of the others.
const MINOR_SHARE_FACTOR: f64 = 0.35;
/// A gap that falls to this fraction is progress.
const PROGRESS_GAP_RATIO: f64 = 0.8;

#[derive(Default)]
struct Account {
    searchers: Option<SearcherSet>,
    work: u64,
    /// `work` at the last progress, which is a solution for [`LOCAL`], and otherwise a smaller gap.
    progress_work: u64,
    progress_gap: Option<f64>,
    share: f64,
    /// The sum of each task's work over the share at that time. The account with the lowest one runs next.
    virtual_time: f64,
}

enum PricerSlot {
    Unused,
    Paused(Box<Pricer>),
    /// It is running or has finished.
    Absent,
}

struct SourceState {
    /// Indexed by [`PLAIN`], [`PRICED`], [`LOCAL`] and [`PRICING`], which has no searchers.
    accounts: [Account; 4],
    pricer: PricerSlot,
    /// The latest result of the pricer, until it is compiled.
    relaxation: Option<Relaxation>,
    /// The bound with which the priced portfolio has started.
    priced_start_bound: Option<f64>,
    useful_thread_count: usize,
}

enum Task {
    Search(usize, Turn),
    Price(Option<Box<Pricer>>),
    Compile(Relaxation),
}

impl SourceState {
    fn get_best_bound(&self) -> f64 {
        let sets = self.accounts.iter().flat_map(|account| &account.searchers);
        sets.map(|set| set.portfolio.get_bound()).fold(f64::NEG_INFINITY, f64::max)
    }

    /// The priced portfolio rounds costs more coarsely, so the plain one can close the gap that it leaves.
    fn retire_exhausted_searchers(&mut self) {
        let is_exhausted = |set: &SearcherSet| set.portfolio.is_exhausted();
        let [plain, priced] = [PLAIN, PRICED]
            .map(|index| self.accounts[index].searchers.as_ref().filter(|set| is_exhausted(set)));
        let accounts = match (plain, priced) {
            (None, None) => return,
            (None, Some(set)) if set.portfolio.formula.has_rounded_costs() => {
                &mut self.accounts[PRICED..=PRICED]
            }
            _ => &mut self.accounts[..],
        };
        accounts
            .iter_mut()
            .flat_map(|account| &mut account.searchers)
            .for_each(SearcherSet::retire_searchers);
        (self.pricer, self.relaxation) = (PricerSlot::Absent, None);
    }

    /// Returns whether the relaxation proves enough more than all cores so far.
    fn is_relaxation_due(&self) -> bool {
        let bound = self.get_best_bound();
        let priced = self.accounts[PRICED].searchers.as_ref();
        let gap = priced
            .map_or(0.0, |set| (set.portfolio.get_threshold() - bound).min(bound.abs() + 10.0));
        self.relaxation.as_ref().is_some_and(|relaxation| {
            relaxation.bound > bound + (MIN_REPRICING_GAIN * gap).max(1e-6)
        })
    }

    /// Cuts wait until the search has tried the duals without them.
    fn is_pricer_due(&self) -> bool {
        let is_in_trial =
            self.count_tasks(PRICED) > 0 && self.accounts[PRICED].work < UNCUT_TRIAL_WORK;
        !is_in_trial && !matches!(self.pricer, PricerSlot::Absent)
    }

    fn count_tasks(&self, index: usize) -> usize {
        let searcher_count =
            self.accounts[index].searchers.as_ref().map_or(0, SearcherSet::count_live_searchers);
        match index {
            PRICING => usize::from(self.is_pricer_due()),
            PRICED => searcher_count.max(usize::from(self.is_relaxation_due())),
            _ => searcher_count,
        }
    }

    fn start_task(&mut self, index: usize) -> Option<Task> {
        match index {
            PRICING if !self.is_pricer_due() => None,
            PRICING => match std::mem::replace(&mut self.pricer, PricerSlot::Absent) {
                PricerSlot::Unused => Some(Task::Price(None)),
                PricerSlot::Paused(pricer) => Some(Task::Price(Some(pricer))),
                PricerSlot::Absent => None,
            },
            PRICED if self.is_relaxation_due() => self.relaxation.take().map(Task::Compile),
            _ => Some(Task::Search(index, self.accounts[index].searchers.as_mut()?.start_turn()?)),
        }
    }

    /// A task is charged one slice at its start, so that concurrent threads divide by the shares too.
    fn charge_work(&mut self, index: usize, work: f64) {
        let account = &mut self.accounts[index];
        account.virtual_time += work / account.share.max(1e-3);
    }

    fn record_work(&mut self, index: usize, work: u64) {
        self.accounts[index].work += work;
        self.charge_work(index, work as f64 - SLICE_WORK as f64);
    }
}

/// The source of [`TaskKind::Satisfy`].
pub struct SatisfySource {
    job: Arc<Job>,
    presolved: Arc<Presolved>,
    witness: Option<Arc<[f64]>>,
    suitability: Suitability,
    proofs: Arc<ProofStore>,
    state: Mutex<SourceState>,
}

impl SatisfySource {
    /// Returns `None` for a problem that does not suit a conflict-driven search. A task panics if it learns
    /// a clause that excludes the feasible point `witness`.
    pub fn new(
        presolved: Arc<Presolved>,
        job: Arc<Job>,
        witness: Option<Arc<[f64]>>,
    ) -> Option<Self> {
        let suitability = classify_problem(&presolved)?;
        let proof_bytes = MAX_PROOF_BYTES.min(job.get_spare_memory_bytes() / PROOF_MEMORY_DIVISOR);
        let state = SourceState {
            accounts: Default::default(),
            pricer: PricerSlot::Absent,
            relaxation: None,
            priced_start_bound: None,
            useful_thread_count: 0,
        };
        let proofs = ProofStore::new(proof_bytes as usize);
        let source = Self { job, presolved, witness, suitability, proofs, state: state.into() };
        let portfolio = Arc::new(source.create_portfolio(None)?.with_gossip(Gossip::default()));
        let mut state = source.state.lock();
        let is_trial = suitability != Suitability::Preferred;
        let has_costs = !portfolio.formula.list_objective_terms().is_empty();
        if is_trial && has_costs {
            if portfolio.formula.can_prove_bounds() {
                state.pricer = PricerSlot::Unused;
            }
            state.accounts[LOCAL].searchers =
                Some(SearcherSet::new(portfolio.clone(), &LOCAL_KINDS, source.job.thread_count));
        }
        let kinds: &[_] = if is_trial { &TRIAL_KINDS } else { &PREFERRED_KINDS };
        state.accounts[PLAIN].searchers =
            Some(SearcherSet::new(portfolio, kinds, source.job.thread_count));
        source.claim_threads(&mut state);
        drop(state);
        Some(source)
    }

    fn create_portfolio(&self, prices: Option<RowPrices>) -> Option<Portfolio> {
        let formula =
            Formula::compile(&self.presolved.problem, &self.presolved.is_implied_integer, prices)?;
        let portfolio = Portfolio::new(formula.into(), self.proofs.clone());
        Some(match &self.witness {
            Some(witness) => portfolio.with_witness(witness),
            None => portfolio,
        })
    }

    fn claim_threads(&self, state: &mut SourceState) {
        state.retire_exhausted_searchers();
        let plain = state.accounts[PLAIN].searchers.as_ref().expect("the plain portfolio exists");
        let threshold = plain.portfolio.get_threshold();
        let job_bound = self.job.get_bound().max(self.job.get_assignment().job_bound);
        let job_bound = job_bound.max(state.get_best_bound());
        let task_counts = [PLAIN, PRICED, LOCAL, PRICING].map(|index| state.count_tasks(index));
        let priced_lbd = state.accounts[PRICED].searchers.as_ref().map_or(0.0, |set| set.mean_lbd);
        for (index, account) in state.accounts.iter_mut().enumerate() {
            let set = account.searchers.as_ref();
            let own_bound = set.map_or(f64::NEG_INFINITY, |set| set.portfolio.get_bound());
            let gap = threshold - own_bound;
            if index != LOCAL
                && account.progress_gap.is_none_or(|previous| gap < PROGRESS_GAP_RATIO * previous)
            {
                (account.progress_work, account.progress_gap) = (account.work, Some(gap));
            }
            let progress = Progress {
                suitability: self.suitability,
                stagnant_work: account.work - account.progress_work,
                mean_lbd: set.map_or(0.0, |set| set.mean_lbd),
                start_bound: state.priced_start_bound.filter(|_| index == PRICED),
                own_bound,
                job_bound,
                relaxation_bound: self.job.get_relaxation().map(|relaxation| relaxation.bound),
                threshold,
            };
            account.share = match index {
                _ if task_counts[index] == 0 => 0.0,
                LOCAL => compute_local_share(progress.stagnant_work),
                PRICING => compute_pricing_share(account.work, priced_lbd),
                _ => progress.compute_share(),
            };
        }
        let shares = state.accounts.each_ref().map(|account| account.share);
        let max_share = shares.into_iter().fold(0.0, f64::max);
        let share = max_share + MINOR_SHARE_FACTOR * (shares.iter().sum::<f64>() - max_share);
        state.useful_thread_count = task_counts
            .iter()
            .sum::<usize>()
            .min(1 + (2.0 * share * self.job.thread_count as f64) as usize);
        self.job.set_minimum_share(TaskKind::Satisfy, TaskKind::Satisfy, share as f32);
    }

    fn start_task(&self) -> Option<Task> {
        let state = &mut *self.state.lock();
        let mut indices = [PLAIN, PRICED, LOCAL, PRICING];
        indices.sort_by(|&first, &second| {
            state.accounts[first].virtual_time.total_cmp(&state.accounts[second].virtual_time)
        });
        let (index, task) =
            indices.into_iter().find_map(|index| Some((index, state.start_task(index)?)))?;
        // An account without a task earns no credit.
        let now = state.accounts[index].virtual_time;
        state
            .accounts
            .iter_mut()
            .for_each(|account| account.virtual_time = account.virtual_time.max(now));
        state.charge_work(index, SLICE_WORK as f64);
        Some(task)
    }

    fn run_turn(&self, context: &mut dyn TaskContext, account_index: usize, mut turn: Turn) {
        let Turn { portfolio, index, kind, searcher } = &mut turn;
        portfolio.lower_threshold(context.get_improvement_threshold());
        self.job.get_incumbent().inspect(|incumbent| portfolio.adopt_solution(incumbent));
        if let Some(gossip) = &portfolio.gossip {
            gossip.lock().exchange_batches(&self.job, portfolio, context.get_random());
        }
        let searcher = searcher.get_or_insert_with(|| {
            let variant = *index + self.job.get_assignment().process_index;
            portfolio.create_searcher(*kind, variant, context.get_random().random()).into()
        });
        let start_work = searcher.solver.work;
        let has_solution = searcher.run_slice(portfolio, context, SLICE_WORK);
        let (work, conflict_count) =
            (searcher.solver.work - start_work, searcher.count_conflicts());
        tracing::trace!(
            account_index,
            index,
            conflict_count,
            bound = portfolio.get_bound(),
            "conflict-driven search"
        );
        let state = &mut *self.state.lock();
        state.record_work(account_index, work);
        if has_solution && account_index == LOCAL {
            state.accounts[account_index].progress_work = state.accounts[account_index].work;
        }
        if let Some(searchers) = &mut state.accounts[account_index].searchers {
            searchers.finish_turn(turn);
        }
        self.claim_threads(state);
    }

    fn run_pricer(&self, context: &mut dyn TaskContext, pricer: Option<Box<Pricer>>) {
        let started_at = Instant::now();
        let mut pricer = pricer.unwrap_or_else(|| Pricer::new(&self.presolved).into());
        let relaxation = pricer.advance_stage(&self.presolved, &|| context.should_stop());
        let work = (started_at.elapsed().as_nanos() / NANOSECONDS_PER_WORK as u128) as u64;
        let state = &mut *self.state.lock();
        state.record_work(PRICING, work);
        state.relaxation = relaxation.or(state.relaxation.take());
        if !pricer.is_finished {
            state.pricer = PricerSlot::Paused(pricer);
        }
        self.claim_threads(state);
    }

    fn replace_priced_portfolio(&self, Relaxation { bound, prices, values }: Relaxation) {
        tracing::debug!(bound, "pricing the objective of the conflict-driven search");
        let portfolio =
            self.create_portfolio(Some(prices)).map(|portfolio| portfolio.with_phases(&values));
        let state = &mut *self.state.lock();
        if let Some(portfolio) = portfolio {
            // With a fraction of a thread, only a single searcher gets far enough.
            let searchers =
                SearcherSet::new(portfolio.into(), &PRICED_KINDS, self.job.thread_count)
                    .with_min_count(1);
            (state.accounts[PRICED].searchers, state.priced_start_bound) =
                (Some(searchers), Some(bound));
        }
        self.claim_threads(state);
    }
}

impl TaskSource for SatisfySource {
    fn get_demand(&self) -> usize {
        self.state.lock().useful_thread_count
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        match self.start_task() {
            Some(Task::Search(account_index, turn)) => self.run_turn(context, account_index, turn),
            Some(Task::Price(pricer)) => self.run_pricer(context, pricer),
            Some(Task::Compile(relaxation)) => self.replace_priced_portfolio(relaxation),
            None => self.claim_threads(&mut self.state.lock()),
        }
    }
}
