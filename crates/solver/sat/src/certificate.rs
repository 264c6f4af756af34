//! Encodes the steps that a bound depends on, and derives the bound from them again.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shunter_relax::CertifiedBound;

use crate::{
    formula::{Formula, INFINITE_LIMIT, RowPrices},
    literal::{Term, View},
    proof::{PackedClause, ProofLog, Rule, Step},
    solver::Solver,
};

const FORMAT_TAG: [u8; 8] = *b"SHRUPP01";
/// The checker removes the clauses that are past their last use after this many steps.
const REMOVAL_INTERVAL: usize = 500;
/// The threads of the checker claim this many consecutive steps at a time.
const BATCH_SIZE: usize = 128;
const MIN_STEPS_PER_THREAD: usize = 2000;

#[derive(Serialize, Deserialize)]
struct Certificate {
    /// For the audit export. The evaluation ignores it.
    claimed_bound: f64,
    prices: Option<RowPrices>,
    cost_limit: i64,
    /// Each rule, and the number of steps until its last use.
    steps: Vec<(Rule, u32)>,
}

/// `conclusion` has a [`Rule::Cost`], and no step of its proof assumes a limit below `cost_limit`.
pub(crate) fn encode_certificate(
    formula: &Formula,
    conclusion: &Step,
    cost_limit: i64,
    claimed_bound: f64,
) -> Bytes {
    let (mut steps, mut last_uses) =
        (vec![conclusion], FxHashMap::from_iter([(conclusion.id, conclusion.id)]));
    let mut visited_count = 0;
    while let Some(&step) = steps.get(visited_count) {
        visited_count += 1;
        for antecedent in &step.antecedents {
            let last_use = last_uses.entry(antecedent.id).or_insert_with(|| {
                steps.push(antecedent);
                step.id
            });
            *last_use = step.id.max(*last_use);
        }
    }
    steps.retain(|step| step.rule.is_some());
    steps.sort_by_cached_key(|step| step.id);
    let ids = Vec::from_iter(steps.iter().map(|step| step.id));
    let mut sum_variables = FxHashMap::default();
    let encode_step = |(position, step): (usize, &&Step)| {
        let mut rename_view = |view: View| {
            let (variable, next_variable) =
                (view.get_variable(), formula.count_variables() + sum_variables.len());
            match variable < formula.count_variables() {
                true => view,
                false => view.replace_variable(
                    *sum_variables.entry((step.solver_id, variable)).or_insert(next_variable),
                ),
            }
        };
        let rule = match step.rule.as_ref()? {
            Rule::Clause(clause) => {
                let mut literals = clause.unpack_literals(usize::MAX)?;
                literals.iter_mut().for_each(|literal| literal.view = rename_view(literal.view));
                Rule::Clause(PackedClause::pack_literals(&literals))
            }
            Rule::Sum(views) => Rule::Sum(views.map(rename_view)),
            Rule::Cost(terms) => Rule::Cost(
                terms.iter().map(|&term| Term { view: rename_view(term.view), ..term }).collect(),
            ),
        };
        Some((rule, (ids.partition_point(|&id| id < last_uses[&step.id]) - position) as u32))
    };
    let certificate = Certificate {
        claimed_bound,
        prices: formula.prices.clone(),
        cost_limit,
        steps: steps.iter().enumerate().filter_map(encode_step).collect(),
    };
    postcard::to_extend(&certificate, FORMAT_TAG.to_vec())
        .expect("postcard supports the type")
        .into()
}

/// Returns the bound that the author of the certificate `payload` has derived.
pub fn read_claimed_bound(payload: &[u8]) -> Option<f64> {
    postcard::from_bytes(payload.strip_prefix(&FORMAT_TAG)?).ok()
}

/// Returns the bound that `payload` proves for the result of `compile_formula`, or `None` if it is no
/// certificate of this crate. An invalid or interrupted proof gives the trivial bound.
pub fn evaluate_certificate(
    payload: &[u8],
    compile_formula: impl FnOnce(Option<RowPrices>) -> Option<Formula>,
    thread_count: usize,
    should_stop: &(dyn Fn() -> bool + Sync),
) -> Option<CertifiedBound> {
    let mut certificate: Certificate =
        postcard::from_bytes(payload.strip_prefix(&FORMAT_TAG)?).ok()?;
    let (formula, batch_count) =
        (Arc::new(compile_formula(certificate.prices.take())?), AtomicUsize::new(0));
    let check_batches =
        || Checker::new(&formula).check_certificate(&certificate, &batch_count, should_stop);
    let thread_count = thread_count.min(certificate.steps.len() / MIN_STEPS_PER_THREAD);
    let cost = std::thread::scope(|scope| {
        let threads = Vec::from_iter((1..thread_count).map(|_| scope.spawn(check_batches)));
        // The minimum is `None` if any thread has failed.
        threads
            .into_iter()
            .fold(check_batches(), |cost, thread| cost.min(thread.join().ok().flatten()))
    });
    tracing::debug!(step_count = certificate.steps.len(), cost, "checked a clause proof");
    Some(cost.map_or(CertifiedBound::TRIVIAL, |cost| formula.convert_to_bound(cost)))
}

/// It trusts the propagation of its solver, but no explanation, analysis or strategy.
struct Checker<'a> {
    formula: &'a Formula,
    solver: Solver,
    sums: Vec<[View; 3]>,
}

impl<'a> Checker<'a> {
    fn new(formula: &'a Arc<Formula>) -> Self {
        Self { formula, solver: Solver::new(formula, ProofLog::default()), sums: Vec::new() }
    }

    /// Applies all steps, and checks the clauses of the batches that it claims from `batch_count`. Returns
    /// a bound on the cost, which holds if the threads with the other batches succeed too.
    fn check_certificate(
        mut self,
        certificate: &Certificate,
        batch_count: &AtomicUsize,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<i64> {
        self.solver.lower_cost_limit(certificate.cost_limit.max(-INFINITE_LIMIT));
        let (mut batch, mut cost_bound, mut clauses) =
            (batch_count.fetch_add(1, Relaxed), None, Vec::new());
        for (position, (rule, lifetime)) in certificate.steps.iter().enumerate() {
            if position / BATCH_SIZE > batch {
                batch = (!should_stop()).then(|| batch_count.fetch_add(1, Relaxed))?;
            }
            match rule {
                Rule::Clause(clause) => {
                    let literals = clause.unpack_literals(self.solver.count_variables())?;
                    if position / BATCH_SIZE == batch
                        && !self.solver.is_clause_implied(self.formula, &literals)
                    {
                        return None;
                    }
                    let index = self.solver.add_clause(&literals, 0, None);
                    clauses.extend(index.map(|index| (position + *lifetime as usize, index)));
                }
                &Rule::Sum(views @ [sum, first, second]) => {
                    let is_defined = self.has_view(first)
                        && self.has_view(second)
                        && self.solver.define_sum(first, second) == Some(sum);
                    self.sums.push(is_defined.then_some(views)?);
                }
                Rule::Cost(terms) => {
                    self.solver.limit_cost_terms(self.equals_cost(terms).then_some(terms)?);
                    cost_bound = cost_bound.max(Some(self.solver.compute_cost_bound(terms)));
                }
            }
            if self.solver.is_infeasible() {
                return Some(self.solver.get_cost_limit() + 1);
            } else if position % REMOVAL_INTERVAL == 0 {
                self.solver.remove_clauses(
                    clauses.extract_if(.., |clause| clause.0 <= position).map(|clause| clause.1),
                );
            }
        }
        cost_bound
    }

    fn has_view(&self, view: View) -> bool {
        view.get_variable() < self.solver.count_variables()
    }

    /// Returns whether `terms` become the objective of the formula when all sum variables are expanded.
    fn equals_cost(&self, terms: &[Term]) -> bool {
        if !terms.iter().all(|term| term.weight > 0 && self.has_view(term.view)) {
            return false;
        }
        let mut weights = vec![0i64; self.solver.count_variables()];
        let add_term = |weights: &mut [i64], view: View, weight: i64| {
            let total = &mut weights[view.get_variable()];
            weight
                .checked_mul(view.get_sign().into())
                .and_then(|weight| total.checked_add(weight))
                .map(|sum| *total = sum)
                .is_some()
        };
        terms.iter().all(|term| add_term(&mut weights, term.view, term.weight))
            && self.sums.iter().rev().all(|&[sum, first, second]| {
                let weight = std::mem::take(&mut weights[sum.get_variable()]);
                add_term(&mut weights, first, weight) && add_term(&mut weights, second, weight)
            })
            && (self.formula.list_objective_terms().iter())
                .all(|term| add_term(&mut weights, -term.view, term.weight))
            && weights.iter().all(|&weight| weight == 0)
    }
}
