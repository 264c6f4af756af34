//! What the searchers of one process share: the formula, the best assignment, the bound and short clauses.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_task::{BoundOffer, Solution, Submission, TaskContext};

use crate::{
    certificate::encode_certificate,
    formula::{Formula, INFINITE_LIMIT},
    gossip::Gossip,
    literal::{Literal, Term},
    proof::{ProofLog, ProofStore, Rule},
    solver::{Outcome, Parameters, SharedClause, Solver},
    strategy::{Strategy, StrategyKind},
};

/// A searcher that falls further behind misses the oldest clauses.
const MAX_LOGGED_CLAUSE_COUNT: usize = 50_000;
/// A search polls its context and exchanges clauses after this much work.
const POLL_WORK: u64 = 5_000_000;
pub(crate) const NANOSECONDS_PER_WORK: usize = 2;

/// Each certificate is checked from its first step. Beyond this many steps, a bound that leaves a gap waits until their count has doubled.
const MAX_CHEAP_STEP_COUNT: u64 = 20_000;

/// The value of each variable of the formula.
#[derive(Clone)]
pub(crate) struct Assignment {
    pub cost: i64,
    pub values: Arc<[i32]>,
}

struct PortfolioState {
    pub best: Option<Assignment>,
    /// The highest cost of interest.
    pub cost_limit: i64,
    /// The highest bound that a searcher has derived.
    pub cost_bound: i64,
    /// That of the latest solution from outside.
    adopted_objective: f64,
    waiting_offer: Option<BoundOffer>,
    /// The number of proof steps at the latest offer.
    offered_step_count: u64,
    /// Each clause has the seed of its author. The first has the sequence number `dropped_clause_count`.
    clauses: VecDeque<(u64, SharedClause)>,
    dropped_clause_count: usize,
}

impl PortfolioState {
    /// Returns the clauses from the sequence number `read_count` on, and advances it.
    fn read_clauses(&self, read_count: &mut usize) -> impl Iterator<Item = &(u64, SharedClause)> {
        let start = std::mem::replace(read_count, self.dropped_clause_count + self.clauses.len());
        self.clauses.range(start.saturating_sub(self.dropped_clause_count)..)
    }
}

/// See the module documentation.
pub struct Portfolio {
    pub(crate) formula: Arc<Formula>,
    proofs: Arc<ProofStore>,
    state: Mutex<PortfolioState>,
    /// Only a formula that all processes have in common has it.
    pub(crate) gossip: Option<Mutex<Gossip>>,
    /// The first phases of the searchers, unless it is empty.
    phases: Vec<i32>,
    witness: Option<Assignment>,
}

impl Portfolio {
    pub fn new(formula: Arc<Formula>, proofs: Arc<ProofStore>) -> Self {
        let state = PortfolioState {
            best: None,
            cost_limit: INFINITE_LIMIT,
            cost_bound: -INFINITE_LIMIT,
            adopted_objective: f64::INFINITY,
            waiting_offer: None,
            offered_step_count: 0,
            clauses: VecDeque::new(),
            dropped_clause_count: 0,
        };
        Self {
            formula,
            proofs,
            state: state.into(),
            gossip: None,
            phases: Vec::new(),
            witness: None,
        }
    }

    pub(crate) fn with_gossip(self, gossip: Gossip) -> Self {
        Self { gossip: Some(gossip.into()), ..self }
    }

    /// Makes the searchers start near the point `columns`.
    pub fn with_phases(self, columns: &[f64]) -> Self {
        Self { phases: self.formula.convert_from_columns(columns), ..self }
    }

    /// Makes each searcher panic if it excludes the feasible point `columns`, unless that is no assignment.
    pub fn with_witness(self, columns: &[f64]) -> Self {
        let witness = self.formula.convert_exactly(columns).map(|values| Assignment {
            cost: self.formula.compute_cost(&values),
            values: values.into(),
        });
        Self { witness, ..self }
    }

    /// Restricts the search to the points whose objective is at most `threshold`.
    pub fn lower_threshold(&self, threshold: f64) {
        let cost_limit = &mut self.state.lock().cost_limit;
        *cost_limit = self.formula.convert_to_cost_limit(threshold).min(*cost_limit);
    }

    pub(crate) fn get_cost_limit(&self) -> i64 {
        self.state.lock().cost_limit
    }

    pub(crate) fn list_unread_clauses(&self, read_count: &mut usize) -> Vec<SharedClause> {
        self.state.lock().read_clauses(read_count).map(|entry| entry.1.clone()).collect()
    }

    /// Returns whether no assignment of interest is left.
    pub fn is_exhausted(&self) -> bool {
        let state = self.state.lock();
        state.cost_bound > state.cost_limit
    }

    /// Returns the best bound on the objective, for decisions that prove nothing.
    pub(crate) fn get_bound(&self) -> f64 {
        let cost_bound = self.state.lock().cost_bound;
        if cost_bound > -INFINITE_LIMIT {
            self.formula.convert_to_bound(cost_bound).get_value()
        } else {
            f64::NEG_INFINITY
        }
    }

    /// Returns the bound that would leave no assignment of interest.
    pub(crate) fn get_threshold(&self) -> f64 {
        self.formula.convert_to_bound(self.state.lock().cost_limit + 1).get_value()
    }

    pub(crate) fn adopt_solution(&self, Solution { objective, values }: &Solution) {
        let previous_objective =
            std::mem::replace(&mut self.state.lock().adopted_objective, *objective);
        if *objective < previous_objective {
            self.record_assignment(&self.formula.convert_from_columns(values));
        }
    }

    /// Keeps `values` as the guide of the searchers, if it is the cheapest.
    fn record_assignment(&self, values: &[i32]) {
        let (cost, best) = (self.formula.compute_cost(values), &mut self.state.lock().best);
        if best.as_ref().is_none_or(|best| cost < best.cost) {
            *best =
                Some(Assignment { cost, values: values[..self.formula.count_variables()].into() });
        }
    }

    fn take_due_offer(&self) -> Option<BoundOffer> {
        let (mut state, step_count) = (self.state.lock(), self.proofs.count_steps());
        let is_due = state.cost_bound > state.cost_limit
            || step_count <= MAX_CHEAP_STEP_COUNT
            || step_count >= 2 * state.offered_step_count
            || self.proofs.is_full();
        state.waiting_offer.take_if(|_| is_due).inspect(|_| state.offered_step_count = step_count)
    }

    /// `variant` selects the parameters of the solver. Each searcher needs its own `seed`.
    pub fn create_searcher(&self, kind: StrategyKind, variant: usize, seed: u64) -> Searcher {
        let proof = if self.formula.can_prove_bounds() {
            ProofLog::new(&self.proofs)
        } else {
            ProofLog::default()
        };
        let (mut solver, mut random) =
            (Solver::new(&self.formula, proof), Xoshiro256PlusPlus::seed_from_u64(seed));
        self.witness.iter().for_each(|witness| solver.set_witness(witness));
        // Frequent restarts slow the moves of an ejection.
        let variant = if kind == StrategyKind::Ejection { 0 } else { variant };
        solver.set_parameters(Parameters::select_variant(variant));
        solver.set_phases(&self.phases);
        solver.rotate_order(&mut random);
        Searcher {
            strategy: kind.create_strategy(&mut solver),
            solver,
            random,
            seed,
            read_clause_count: 0,
        }
    }
}

/// A solver with a strategy. Any thread can continue it.
pub struct Searcher {
    pub(crate) solver: Solver,
    strategy: Box<dyn Strategy>,
    random: Xoshiro256PlusPlus,
    seed: u64,
    read_clause_count: usize,
}

impl Searcher {
    /// Continues for about `work` units, or until `context` stops it. Returns whether it has found a solution.
    pub fn run_slice(
        &mut self,
        portfolio: &Portfolio,
        context: &mut dyn TaskContext,
        work: u64,
    ) -> bool {
        let Self { solver, strategy, random, seed, read_clause_count } = self;
        if portfolio.proofs.is_full() {
            solver.discard_proof();
        }
        let work_limit = solver.work + work;
        let mut slice = Slice {
            solver,
            random,
            portfolio,
            context,
            seed: *seed,
            read_clause_count,
            work_limit,
            solution: None,
        };
        while slice.solver.work < work_limit && !slice.should_stop() {
            strategy.advance_search(&mut slice);
            if slice.solver.is_infeasible() {
                slice.offer_bound(&portfolio.formula.list_objective_terms());
                break;
            }
        }
        let submission = slice.solution.map(|values| context.submit_solution(&values));
        // Rounded rows can admit a point that is no solution.
        solver.search.is_stalled |= submission == Some(Submission::Rejected);
        portfolio.lower_threshold(context.get_improvement_threshold());
        portfolio.take_due_offer().into_iter().for_each(|offer| context.offer_bound(offer));
        submission.is_some()
    }

    pub fn count_conflicts(&self) -> u64 {
        self.solver.search.restarts.conflict_count
    }

    /// Returns whether further slices would have no effect.
    pub fn is_stalled(&self) -> bool {
        self.solver.search.is_stalled
    }
}

/// The services of a searcher's strategy during one [`Searcher::run_slice`].
pub(crate) struct Slice<'a> {
    pub solver: &'a mut Solver,
    pub random: &'a mut Xoshiro256PlusPlus,
    portfolio: &'a Portfolio,
    context: &'a mut dyn TaskContext,
    seed: u64,
    read_clause_count: &'a mut usize,
    work_limit: u64,
    solution: Option<Vec<f64>>,
}

impl Slice<'_> {
    pub fn should_stop(&self) -> bool {
        self.solver.search.is_stalled || self.portfolio.is_exhausted() || self.context.should_stop()
    }

    pub fn get_best_assignment(&self) -> Option<Assignment> {
        self.portfolio.state.lock().best.clone()
    }

    pub fn get_cost_limit(&self) -> i64 {
        self.portfolio.get_cost_limit()
    }

    /// Returns a clause that another process has derived.
    pub fn take_hint(&self) -> Option<Vec<Literal>> {
        self.portfolio.gossip.as_ref()?.lock().take_hint(self.portfolio.formula.count_variables())
    }

    /// Continues the search of the solver until the slice ends.
    pub fn continue_search(&mut self) -> Outcome {
        self.run_search(self.work_limit.saturating_sub(self.solver.work))
    }

    /// Continues the search of the solver for `work`, also beyond the end of the slice.
    pub fn run_search(&mut self, work: u64) -> Outcome {
        let work_limit = self.solver.work + work;
        loop {
            let start_work = self.solver.work;
            let outcome = self.solver.run_search(work_limit.min(start_work + POLL_WORK));
            shunter_clock::count_work(
                NANOSECONDS_PER_WORK * (self.solver.work - start_work) as usize,
            );
            self.exchange_clauses();
            if !matches!(outcome, Outcome::Unknown)
                || self.solver.work >= work_limit
                || self.solver.has_reached_conflict_limit()
                || self.should_stop()
            {
                return outcome;
            }
        }
    }

    fn exchange_clauses(&mut self) {
        self.solver.work += 100;
        let (state, search) = (&mut *self.portfolio.state.lock(), &mut self.solver.search);
        if self.portfolio.proofs.is_full()
            && state.clauses.front().is_some_and(|entry| entry.1.step.is_some())
        {
            state.clauses.iter_mut().for_each(|entry| entry.1.step = None);
        }
        let unread = state.read_clauses(self.read_clause_count);
        search
            .imports
            .extend(unread.filter(|entry| entry.0 != self.seed).map(|entry| entry.1.clone()));
        state.clauses.extend(search.exports.drain(..).map(|clause| (self.seed, clause)));
        *self.read_clause_count = state.dropped_clause_count + state.clauses.len();
        state.dropped_clause_count += state
            .clauses
            .drain(..state.clauses.len().saturating_sub(MAX_LOGGED_CLAUSE_COUNT))
            .len();
    }

    /// Keeps the result of a search if it is of interest. Only the best of a slice is verified, since that can take longer than the search.
    pub fn submit_assignment(&mut self, values: &[i32]) {
        let cost = self.portfolio.formula.compute_cost(values);
        self.portfolio.record_assignment(values);
        let cost_limit = &mut self.portfolio.state.lock().cost_limit;
        if cost <= *cost_limit {
            *cost_limit = self.portfolio.formula.round_cost_down(cost - 1);
            self.solution = Some(self.portfolio.formula.convert_to_columns(values));
        }
    }

    /// Offers the bound of `terms`, whose sum equals the cost, if it is the best so far.
    pub fn offer_bound(&mut self, terms: &[Term]) {
        let (cost_bound, cost_limit) =
            (self.solver.compute_cost_bound(terms), self.solver.get_cost_limit());
        let cost_bound = self.portfolio.formula.round_cost_up(cost_bound);
        let mut state = self.portfolio.state.lock();
        if cost_bound <= state.cost_bound {
            return;
        }
        state.cost_bound = cost_bound;
        let conclusion = self.solver.proof.create_step(Some(Rule::Cost(terms.into())));
        let Some(conclusion) = conclusion.filter(|_| !self.portfolio.proofs.is_full()) else {
            return;
        };
        let formula = self.portfolio.formula.clone();
        let bound = formula.convert_to_bound(cost_bound).get_value();
        state.waiting_offer = Some(BoundOffer::new(bound, move || {
            (bound, encode_certificate(&formula, &conclusion, cost_limit, bound))
        }));
    }
}
