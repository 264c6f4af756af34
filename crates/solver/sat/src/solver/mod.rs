//! A conflict-driven clause-learning solver over bound literals, with assumptions.

mod analysis;
mod clauses;
mod cycles;
mod explanation;
mod order;
mod parameters;
mod propagation;
mod restarts;
mod search;
mod trail;
mod vivification;
mod watches;
mod witness;

use std::{collections::VecDeque, sync::Arc};

use self::{
    analysis::Analysis,
    clauses::{Clauses, Lemma},
    cycles::CycleSearch,
    order::VariableOrder,
    propagation::RowState,
    search::SearchState,
    trail::{Reason, Trail},
    watches::{TRIPLE_THRESHOLD, Watch},
    witness::Witness,
};
pub(crate) use self::{parameters::Parameters, restarts::compute_luby_term, search::Outcome};
use crate::{
    formula::{Formula, INFINITE_LIMIT, OBJECTIVE_ROW},
    literal::{Literal, MAX_BOUND, Term, View},
    proof::{ProofLog, Rule, StepReference},
};

/// A clause over the variables of the formula, which holds for the assignments up to `cost_limit`.
#[derive(Clone)]
pub(crate) struct SharedClause {
    pub literals: Arc<[Literal]>,
    pub lbd: u32,
    pub cost_limit: i64,
    pub step: StepReference,
}

/// All that it derives holds for the assignments that cost at most [`Self::get_cost_limit`].
pub(crate) struct Solver {
    pub formula: Arc<Formula>,
    pub proof: ProofLog,
    /// In units of one scanned literal.
    pub work: u64,
    pub search: SearchState,
    trail: Trail,
    propagated_count: usize,
    clauses: Clauses,
    rows: Vec<RowState>,
    /// By row: its [`RowState::trigger_slack`] while it is not queued.
    trigger_slacks: Vec<i64>,
    row_queue: VecDeque<u32>,
    /// The sum of each is at most 0. Two of them define a sum variable.
    triples: Vec<[View; 3]>,
    order: VariableOrder,
    analysis: Analysis,
    cycles: CycleSearch,
    /// Scratch space of an explanation: `(entry index, weight)`.
    raised_terms: Vec<(usize, i64)>,
    cost_limit: i64,
    is_infeasible: bool,
    witness: Option<Witness>,
}

impl Solver {
    pub fn new(formula: &Arc<Formula>, proof: ProofLog) -> Self {
        let (mut trail, mut order) = (Trail::default(), VariableOrder::new());
        for &upper in &formula.upper_bounds {
            trail.add_variable(0, upper);
            order.add_variable(0);
        }
        let create_row_state = |(row, limit): (usize, &i64)| {
            let terms = formula.rows.get_list(row).iter();
            let activity: i64 =
                terms.map(|term| term.weight * i64::from(trail.get_lower(term.view))).sum();
            RowState { slack: limit - activity, trigger_slack: i64::MIN }
        };
        let mut solver = Self {
            formula: formula.clone(),
            proof,
            work: 0,
            search: SearchState::default(),
            rows: formula.row_limits.iter().enumerate().map(create_row_state).collect(),
            trigger_slacks: vec![i64::MAX; formula.row_limits.len()],
            row_queue: (0..formula.row_limits.len() as u32).collect(),
            trail,
            propagated_count: 0,
            clauses: Clauses::new(formula),
            triples: Vec::new(),
            order,
            analysis: Analysis::default(),
            cycles: CycleSearch::default(),
            raised_terms: Vec::new(),
            cost_limit: INFINITE_LIMIT,
            is_infeasible: false,
            witness: None,
        };
        solver.propagate_root();
        solver
    }

    pub fn is_infeasible(&self) -> bool {
        self.is_infeasible
    }

    pub fn get_cost_limit(&self) -> i64 {
        self.cost_limit
    }

    pub fn count_variables(&self) -> usize {
        self.trail.count_variables()
    }

    pub fn get_root_lower(&self, view: View) -> i32 {
        self.trail.get_root_lower(view)
    }

    pub fn get_root_upper(&self, view: View) -> i32 {
        -self.trail.get_root_lower(-view)
    }

    /// Returns a lower bound on the cost of all assignments. The sum of `terms` equals the cost.
    pub fn compute_cost_bound(&self, terms: &[Term]) -> i64 {
        let slack = if self.is_infeasible { -1 } else { self.compute_cost_slack(terms).max(-1) };
        (i128::from(self.cost_limit) - slack).max(-i128::from(INFINITE_LIMIT)) as i64
    }

    fn compute_cost_slack(&self, terms: &[Term]) -> i128 {
        let products = terms
            .iter()
            .map(|term| i128::from(term.weight) * i128::from(self.get_root_lower(term.view)));
        i128::from(self.cost_limit) - products.sum::<i128>()
    }

    /// Applies the cost limit once to `terms`, whose sum equals the cost (hardening).
    pub fn limit_cost_terms(&mut self, terms: &[Term]) {
        self.backtrack(0);
        let slack = self.compute_cost_slack(terms);
        if self.is_infeasible {
            return;
        }
        self.is_infeasible = slack < 0;
        for &Term { view, weight } in terms.iter().filter(|_| slack >= 0) {
            let upper = i128::from(self.trail.get_lower(view)) + slack / i128::from(weight);
            if upper < i128::from(self.trail.get_upper(view)) {
                self.trail.push_literal(Literal::at_most(view, upper as i32), Reason::Decision);
            }
        }
        if self.is_infeasible || !self.trail.entries.is_empty() {
            self.proof.add_root_step(Some(Rule::Cost(terms.into())));
            self.propagate_root();
        }
    }

    pub fn lower_cost_limit(&mut self, cost_limit: i64) {
        if cost_limit < self.cost_limit {
            self.backtrack(0);
            self.reduce_slack(OBJECTIVE_ROW as u32, self.cost_limit - cost_limit);
            self.cost_limit = cost_limit;
            self.propagate_root();
        }
    }

    /// Adds a variable that equals `first + second`, unless its bounds would exceed [`MAX_BOUND`].
    pub fn define_sum(&mut self, first: View, second: View) -> Option<View> {
        self.backtrack(0);
        let lower = self.trail.get_lower(first) + self.trail.get_lower(second);
        let upper = self.trail.get_upper(first) + self.trail.get_upper(second);
        if lower < -MAX_BOUND || upper > MAX_BOUND || first.get_variable() == second.get_variable()
        {
            return None;
        }
        let sum = self.trail.add_variable(lower, upper);
        self.order.add_variable(lower);
        self.witness.iter_mut().for_each(|witness| witness.append_sum(first, second));
        self.clauses.watches.add_variable(lower, upper);
        for views in [[first, second, -sum], [-first, -second, sum]] {
            let watch = Watch {
                threshold: TRIPLE_THRESHOLD,
                index: self.triples.len() as u32,
                blocker: Literal::default(),
            };
            views.iter().for_each(|&view| self.clauses.watches.add_watch(view, watch));
            self.triples.push(views);
        }
        self.proof.add_root_step(Some(Rule::Sum([sum, first, second])));
        Some(sum)
    }

    /// Extends the `values` of the first variables, which include those of the formula, to all variables.
    pub fn append_sum_values(&self, values: &[i32]) -> Vec<i32> {
        let mut values = values.to_vec();
        let known_count = values.len() - self.formula.count_variables();
        for &[first, second, _] in self.triples.iter().step_by(2).skip(known_count) {
            values.push(first.evaluate(&values) + second.evaluate(&values));
        }
        values
    }

    /// Adds a clause that `step` proves, with one literal for each view. Returns its index if it is stored.
    pub fn add_clause(
        &mut self,
        literals: &[Literal],
        lbd: u32,
        step: StepReference,
    ) -> Option<u32> {
        self.backtrack(0);
        if self.is_infeasible || literals.iter().any(|&literal| self.trail.is_true(literal)) {
            return None;
        }
        let literals = Vec::from_iter(
            literals.iter().copied().filter(|&literal| !self.trail.is_false(literal)),
        );
        match literals[..] {
            [] => self.is_infeasible = true,
            [literal] => self.trail.push_literal(literal, Reason::Decision),
            _ => {
                return Some(self.clauses.add_lemma(
                    &literals,
                    lbd.min(literals.len() as u32),
                    step,
                ));
            }
        }
        self.proof.add_antecedent(&step);
        self.propagate_root();
        None
    }

    /// Removes the clauses that [`Self::add_clause`] stored at `indices`.
    pub fn remove_clauses(&mut self, indices: impl Iterator<Item = u32>) {
        self.backtrack(0);
        indices.for_each(|index| self.clauses.remove_lemma(index));
        self.clauses.collect_garbage();
    }

    /// Returns whether propagation refutes the negation of the clause `literals`.
    pub fn is_clause_implied(&mut self, formula: &Formula, literals: &[Literal]) -> bool {
        self.backtrack(0);
        self.trail.open_level();
        let is_implied = self.is_infeasible
            || literals
                .iter()
                .any(|&literal| self.trail.imply_literal(!literal, Reason::Decision).is_err())
            || self.propagate(formula).is_err();
        self.backtrack(0);
        is_implied
    }

    fn propagate_root(&mut self) {
        let formula = self.formula.clone();
        while !self.is_infeasible && (!self.trail.entries.is_empty() || !self.row_queue.is_empty())
        {
            if let Err(conflict) = self.propagate(&formula) {
                self.record_antecedent(conflict.reason);
                self.is_infeasible = true;
            }
            for index in 0..self.trail.entries.len() {
                self.record_antecedent(self.trail.entries[index].reason);
            }
            if self.is_trail_full() {
                self.search.is_stalled = true;
                self.clear_row_queue();
            }
            self.trail.commit_root();
            self.propagated_count = 0;
        }
        self.proof.add_root_step(None);
        self.check_root_against_witness();
    }

    /// Makes the next step of the proof depend on `reason`, and returns it if it is a lemma.
    #[inline]
    fn record_antecedent(&mut self, reason: Reason) -> Option<&mut Lemma> {
        let Reason::Clause(index) = reason else { return None };
        let lemma = self.clauses.get_lemma(index)?;
        self.proof.add_antecedent(&lemma.step);
        Some(lemma)
    }

    /// Keeps the levels up to `level`.
    fn backtrack(&mut self, level: u32) {
        let Some(&start) = self.trail.level_starts.get(level as usize) else { return };
        for index in (start as usize..self.trail.entries.len()).rev() {
            let entry = self.trail.pop_entry();
            let Literal { view, bound } = entry.literal;
            if index < self.propagated_count {
                for &(row, weight) in self.formula.rows_by_view.get_list(view.get_index()) {
                    self.rows[row as usize].slack +=
                        weight * i64::from(bound - entry.previous_bound);
                }
            }
            let (variable, sign) = (view.get_variable(), view.get_sign());
            if !self.search.is_probing {
                self.order
                    .set_phase(variable, sign * bound.max(sign * self.order.get_phase(variable)));
                self.order.insert_variable(variable);
            }
        }
        self.trail.level_starts.truncate(level as usize);
        self.propagated_count = start as usize;
        self.clear_row_queue();
    }

    fn clear_row_queue(&mut self) {
        for row in self.row_queue.drain(..) {
            self.rows[row as usize].trigger_slack = self.trigger_slacks[row as usize];
        }
    }
}
