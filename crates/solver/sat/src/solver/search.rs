//! The loop that decides, propagates, learns and backjumps.

use super::{
    Parameters, SharedClause, Solver,
    analysis::Resolution,
    restarts::Restarts,
    trail::{Conflict, Reason},
};
use crate::{
    formula::Formula,
    literal::{Literal, View},
    proof::StepReference,
};

const MAX_SHARED_LBD: u32 = 3;
const MAX_SHARED_LENGTH: usize = 30;
/// The conflicts between two reductions are this multiple of the square root of their count.
const REDUCTION_INTERVAL: f64 = 1000.0;
const VIVIFICATION_WORK_PERCENT: u64 = 15;
/// A search ends before a decision. This far beyond its limit, it also ends within a propagation.
const MAX_EXCESS_WORK: u64 = 10_000_000;
const MIN_BISECTED_WIDTH: i32 = 5;
const FOCUSED_DECAY: f32 = 0.9;
const STABLE_DECAY: f32 = 0.95;

pub(crate) enum Outcome {
    /// The value of each variable.
    Satisfied(Vec<i32>),
    /// A learned clause whose literals each contradict an assumption. It is empty if the solver is infeasible.
    Refuted(Vec<Literal>),
    /// The work limit is reached. A further call continues the search.
    Unknown,
}

#[derive(Default)]
pub(crate) struct SearchState {
    pub restarts: Restarts,
    /// The values that decisions give the first variables, instead of their phases.
    pub guide: Vec<i32>,
    /// The next restart adds these clauses.
    pub imports: Vec<SharedClause>,
    /// Whether an import that assumes a lower cost limit is ignored.
    pub keeps_cost_limit: bool,
    pub exports: Vec<SharedClause>,
    /// Whether a propagation has exceeded the length of the trail. No further search is possible.
    pub is_stalled: bool,
    /// While set, there are no decisions, and backtracking saves no phases.
    pub(super) is_probing: bool,
    /// They share level 1.
    assumptions: Vec<Literal>,
    assumed_count: usize,
    bisects_domains: bool,
    pub(super) max_bumped_width: i32,
    conflict_limit: Option<u64>,
    /// The longest trail without a conflict since the last restart. The stable mode returns to it.
    target: Vec<i32>,
    target_length: usize,
    reduction_count: u64,
    reduced_at: u64,
    vivified_at: (u64, u64),
}

impl Solver {
    pub fn set_parameters(&mut self, parameters: Parameters) {
        self.search.restarts.mode = parameters.restart_mode;
        self.search.max_bumped_width = parameters.max_bumped_width;
        self.search.bisects_domains = parameters.bisects_domains;
        let mut phases = vec![parameters.initial_phase; self.count_variables()];
        self.minimize_cost_terms(&mut phases);
        self.set_phases(&phases);
    }

    /// Gives each variable with a cost its cheapest value.
    pub fn minimize_cost_terms(&self, values: &mut [i32]) {
        for view in self.formula.list_objective_terms().iter().map(|term| term.view) {
            values[view.get_variable()] = view.get_sign() * self.get_root_lower(view);
        }
    }

    pub fn set_assumptions(&mut self, assumptions: impl IntoIterator<Item = Literal>) {
        self.backtrack(0);
        self.search.assumptions.clear();
        self.search.assumptions.extend(assumptions);
        self.search.target_length = 0;
    }

    /// Sets the phases of the first variables to `values`.
    pub fn set_phases(&mut self, values: &[i32]) {
        self.backtrack(0);
        values
            .iter()
            .enumerate()
            .for_each(|(variable, &value)| self.order.set_phase(variable, value));
        self.search.target.clear();
    }

    /// Forgets all activities, and lets `permute` change the initial sequence of the variables. The wide ones come last.
    pub fn reset_order(&mut self, permute: impl FnOnce(&mut [u32])) {
        self.backtrack(0);
        let trail = &self.trail;
        self.order.reset_order(|sequence| {
            permute(sequence);
            sequence.sort_by_key(|&variable| {
                trail.get_root_width(View::from_variable(variable as usize))
                    > self.search.max_bumped_width
            });
        });
    }

    /// Forgets all activities, and starts the initial sequence at a random variable.
    pub fn rotate_order(&mut self, random: &mut impl rand::Rng) {
        self.reset_order(|sequence| sequence.rotate_left(random.random_range(0..=sequence.len())));
    }

    pub fn get_activity(&self, view: View) -> f32 {
        self.order.get_activity(view.get_variable())
    }

    /// Interrupts each search once `conflict_count` further conflicts have occurred.
    pub fn limit_conflicts(&mut self, conflict_count: u64) {
        self.search.conflict_limit = Some(self.search.restarts.conflict_count + conflict_count);
    }

    pub fn has_reached_conflict_limit(&self) -> bool {
        self.search.conflict_limit.is_some_and(|limit| self.search.restarts.conflict_count >= limit)
    }

    /// Searches under the assumptions until [`Self::work`] reaches `work_limit`.
    pub fn run_search(&mut self, work_limit: u64) -> Outcome {
        let formula = &*self.formula.clone();
        let hard_limit = work_limit.saturating_add(MAX_EXCESS_WORK);
        while !self.is_infeasible {
            if self.work >= hard_limit {
                return Outcome::Unknown;
            }
            if let Err(conflict) = self
                .propagate_until(formula, hard_limit)
                .and_then(|()| self.assume_literals(formula, hard_limit))
            {
                if let Some(core) = self.resolve_conflict(formula, conflict) {
                    return Outcome::Refuted(core);
                }
                continue;
            }
            self.search.is_stalled |= self.is_trail_full();
            if self.work >= work_limit
                || self.search.is_stalled
                || self.has_reached_conflict_limit()
            {
                return Outcome::Unknown;
            } else if self.trail.get_level() == 0 {
                self.import_clauses();
                self.search.assumed_count = 0;
                self.trail.open_level();
            } else if !self.make_decision() {
                let views = (0..self.count_variables()).map(View::from_variable);
                return Outcome::Satisfied(views.map(|view| self.trail.get_lower(view)).collect());
            }
        }
        Outcome::Refuted(Vec::new())
    }

    fn import_clauses(&mut self) {
        for clause in std::mem::take(&mut self.search.imports) {
            if self.search.keeps_cost_limit && clause.cost_limit < self.cost_limit {
                continue;
            }
            self.lower_cost_limit(clause.cost_limit);
            self.add_clause(&clause.literals, clause.lbd + 1, clause.step);
        }
    }

    fn assume_literals(&mut self, formula: &Formula, work_limit: u64) -> Result<(), Conflict> {
        while self.trail.get_level() == 1
            && self.work < work_limit
            && let Some(&literal) = self.search.assumptions.get(self.search.assumed_count)
        {
            self.search.assumed_count += 1;
            self.work += 4;
            self.trail.imply_literal(literal, Reason::Decision)?;
            self.propagate_until(formula, work_limit)?;
        }
        Ok(())
    }

    /// Returns false if all variables are fixed.
    fn make_decision(&mut self) -> bool {
        let Some(variable) =
            self.order.find_best_variable(|variable| self.trail.is_fixed(variable))
        else {
            return false;
        };
        let (search, view) = (&mut self.search, View::from_variable(variable));
        let target = search.target.get(variable).filter(|_| search.restarts.is_stable());
        let value = search
            .guide
            .get(variable)
            .or(target)
            .copied()
            .unwrap_or(self.order.get_phase(variable));
        let (lower, upper) = (self.trail.get_lower(view), self.trail.get_upper(view));
        let literal = if search.bisects_domains && upper - lower >= MIN_BISECTED_WIDTH {
            let middle = lower + (upper - lower) / 2;
            if value <= middle {
                Literal::at_most(view, middle)
            } else {
                Literal::at_least(view, middle + 1)
            }
        } else if value < upper {
            Literal::at_most(view, value.max(lower))
        } else {
            Literal::at_least(view, upper)
        };
        self.work += 60;
        self.trail.open_level();
        self.trail.push_literal(literal, Reason::Decision);
        true
    }

    /// Learns a clause, and returns it if it refutes the assumptions.
    fn resolve_conflict(&mut self, formula: &Formula, conflict: Conflict) -> Option<Vec<Literal>> {
        let (literals, level, lbd) = match self.analyze_conflict(formula, conflict, 1) {
            Resolution::Clause { literals, level, lbd } => (literals, level, lbd),
            Resolution::Core(mut literals) => {
                Self::append_failed_decision(&mut literals, conflict);
                // A core has one level, so its length decides whether it is shared.
                let step = self.log_clause(&literals, literals.len() as u32 / 3);
                self.add_clause(&literals, literals.len() as u32, step);
                return Some(literals);
            }
        };
        self.search.restarts.record_conflict(lbd);
        let is_stable = self.search.restarts.is_stable();
        self.order.decay_activities(if is_stable { STABLE_DECAY } else { FOCUSED_DECAY });
        if is_stable {
            self.update_target();
        }
        let step = self.log_clause(&literals, lbd);
        if level == 0 {
            self.add_clause(&literals, lbd, step);
        } else {
            self.backtrack(level);
            let index = self.clauses.add_lemma(&literals, lbd, step);
            self.trail.push_literal(literals[0], Reason::Clause(index));
        }
        self.maintain_search(formula);
        None
    }

    /// Completes the core `literals` of a `conflict` in which a decision was already false.
    pub(super) fn append_failed_decision(literals: &mut Vec<Literal>, conflict: Conflict) {
        if let Conflict { literal: Some(literal), reason: Reason::Decision } = conflict {
            literals.retain(|other| other.view != -literal.view);
            literals.push(!literal);
        }
    }

    /// Adds the clause of the latest analysis to the proof, and exports it if it is short.
    pub(super) fn log_clause(&mut self, literals: &[Literal], lbd: u32) -> StepReference {
        self.check_clause_against_witness(literals);
        let step = self.proof.add_clause_step(literals);
        if lbd <= MAX_SHARED_LBD
            && literals.len() <= MAX_SHARED_LENGTH
            && literals
                .iter()
                .all(|literal| literal.view.get_variable() < self.formula.count_variables())
        {
            self.search.exports.push(SharedClause {
                literals: literals.into(),
                lbd,
                cost_limit: self.cost_limit,
                step: step.clone(),
            });
        }
        step
    }

    fn update_target(&mut self) {
        let Self { search, trail, order, .. } = self;
        let length = trail.level_starts.last().map_or(0, |&start| start as usize);
        if length > search.target_length {
            search.target_length = length + length / 64;
            search.target.extend(
                (search.target.len()..trail.count_variables())
                    .map(|variable| order.get_phase(variable)),
            );
            for Literal { view, bound } in trail.entries[..length].iter().map(|entry| entry.literal)
            {
                search.target[view.get_variable()] =
                    view.get_sign() * bound.max(view.evaluate(&search.target));
            }
            self.work += 2 * length as u64;
        }
    }

    /// Reduces the lemmas, restarts and vivifies, each when it is due.
    fn maintain_search(&mut self, formula: &Formula) {
        let search = &mut self.search;
        let conflict_count = search.restarts.conflict_count;
        if (conflict_count - search.reduced_at) as f64
            > REDUCTION_INTERVAL * (1.0 + search.reduction_count as f64).sqrt()
        {
            (search.reduced_at, search.reduction_count) =
                (conflict_count, search.reduction_count + 1);
            self.reduce_lemmas();
        }
        if !self.search.restarts.poll_restart(self.work) {
            return;
        }
        self.search.target_length = 0;
        let (reduction_count, work) = self.search.vivified_at;
        if reduction_count < self.search.reduction_count {
            self.vivify_lemmas(
                formula,
                self.work + (self.work - work) * VIVIFICATION_WORK_PERCENT / 100,
            );
            self.search.vivified_at = (self.search.reduction_count, self.work);
        }
        let level = if self.search.imports.is_empty() { self.count_reusable_levels() } else { 0 };
        self.backtrack(level);
    }

    /// Returns the number of levels that a restart would repeat.
    fn count_reusable_levels(&mut self) -> u32 {
        let Self { order, trail, .. } = self;
        let Some(variable) = order.find_best_variable(|variable| trail.is_fixed(variable)) else {
            return 1;
        };
        let decisions = trail
            .level_starts
            .iter()
            .skip(1)
            .map(|&start| trail.entries[start as usize].literal.view);
        1 + decisions
            .take_while(|view| {
                order.get_activity(view.get_variable()) > order.get_activity(variable)
            })
            .count() as u32
    }
}
