//! Runs searchers in turn, and verifies each solution and certificate.

use std::cell::RefCell;

use bytes::Bytes;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_model::Problem;
use shunter_sat::{Formula, Portfolio, ProofStore, RowPrices, StrategyKind, evaluate_certificate};
use shunter_task::{BoundOffer, SubMip, SubMipResult, Submission, TaskContext};

pub struct Context<'a> {
    problem: &'a Problem,
    random: Xoshiro256PlusPlus,
    pub objective: f64,
    pub has_rejection: bool,
    pub claims: RefCell<Vec<(f64, Bytes)>>,
}

pub fn evaluate_payload(problem: &Problem, payload: &[u8]) -> f64 {
    let compile_formula = |prices| Formula::compile(problem, &[], prices);
    evaluate_certificate(payload, compile_formula, 2, &|| false)
        .map_or(f64::NEG_INFINITY, |bound| bound.get_value())
}

impl<'a> Context<'a> {
    pub fn new(problem: &'a Problem, seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            problem,
            random,
            objective: f64::INFINITY,
            has_rejection: false,
            claims: RefCell::default(),
        }
    }

    pub fn get_bound(&self) -> f64 {
        self.claims.borrow().iter().map(|claim| claim.0).fold(f64::NEG_INFINITY, f64::max)
    }
}

impl TaskContext for Context<'_> {
    fn should_stop(&self) -> bool {
        false
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let Ok(objective) = accept_solution(self.problem, &mut values.to_vec()) else {
            self.has_rejection = true;
            return Submission::Rejected;
        };
        self.objective = self.objective.min(objective);
        Submission::Feasible { objective }
    }

    fn offer_bound(&self, offer: BoundOffer) {
        let (claim, payload) = offer.encode_claim();
        let bound = evaluate_payload(self.problem, &payload);
        assert!(bound >= claim, "the certificate of the claim {claim} proves only {bound}");
        self.claims.borrow_mut().push((bound, payload));
    }

    fn record_gain(&self, _gain: f64) {}

    fn solve_sub_mip(&mut self, _sub_mip: &SubMip) -> SubMipResult {
        unreachable!("a conflict-driven search solves no sub-MIP")
    }

    fn reserve_threads(&self, _thread_count: usize) -> usize {
        1
    }
}

/// Returns `None` if `problem` has no formula.
pub fn create_portfolio(
    problem: &Problem,
    prices: Option<RowPrices>,
    max_proof_bytes: usize,
) -> Option<Portfolio> {
    Some(Portfolio::new(
        Formula::compile(problem, &[], prices)?.into(),
        ProofStore::new(max_proof_bytes),
    ))
}

pub fn solve_problem<'a>(
    problem: &'a Problem,
    kinds: &[StrategyKind],
    max_proof_bytes: usize,
) -> Option<Context<'a>> {
    Some(run_portfolio(problem, &create_portfolio(problem, None, max_proof_bytes)?, kinds))
}

pub fn run_portfolio<'a>(
    problem: &'a Problem,
    portfolio: &Portfolio,
    kinds: &[StrategyKind],
) -> Context<'a> {
    let mut searchers = Vec::from_iter(kinds.iter().zip(0..).map(|(&kind, seed)| {
        portfolio.create_searcher(kind, problem.nonzero_count() + seed as usize, seed)
    }));
    let mut context = Context::new(problem, 0);
    for turn in (0..3000).take_while(|_| !portfolio.is_exhausted()) {
        searchers[turn % kinds.len()].run_slice(portfolio, &mut context, 2000 * (1 + turn as u64));
    }
    context
}
