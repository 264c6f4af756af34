//! A local search over the cost terms. A move assumes better values for some terms and no worse values for the
//! others, and then drops assumptions until the rest is satisfiable.
//!
//! It relaxes the cores that it meets, so that it tries no hopeless move twice. Since it drops the assumptions
//! of a hard core, it also finds the easy cores that a core-guided search would reach only after that one.

use rand::{Rng, seq::SliceRandom};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Strategy, cores::relax_core};
use crate::{
    literal::{Literal, Term},
    portfolio::{Assignment, Slice},
    solver::{Outcome, Solver, compute_luby_term},
};

/// The unit of the Luby sequence of the conflicts after which a move drops an assumption without a core.
const EJECTION_CONFLICT_COUNT: u64 = 20;
/// Without a guide, even loose goals take some conflicts.
const UNGUIDED_CONFLICT_COUNT: u64 = 200;

/// The assumption `term.view <= limit`.
struct Goal {
    term: Term,
    limit: i32,
    step: i32,
}

pub(super) struct Ejection {
    /// Those of the current move. The improved terms come first.
    goals: Vec<Goal>,
    terms: Vec<Term>,
    /// It follows moves of equal cost too.
    current: Option<Assignment>,
    /// The number of terms that a move improves.
    batch_size: usize,
    move_count: u64,
    /// The moves since the last improvement.
    failure_count: u64,
    /// The goals that the current move has dropped without a core.
    ejection_count: usize,
    search_start_work: u64,
    is_in_move: bool,
    /// The highest cost that `goals` admit.
    goal_cost: i64,
}

impl Ejection {
    pub fn new(terms: Vec<Term>, solver: &mut Solver) -> Self {
        solver.search.keeps_cost_limit = true;
        Self {
            goals: Vec::new(),
            terms,
            current: None,
            batch_size: 1,
            move_count: 0,
            failure_count: 0,
            ejection_count: 0,
            search_start_work: 0,
            is_in_move: false,
            goal_cost: 0,
        }
    }

    fn start_move(&mut self, slice: &mut Slice) {
        let is_better = |best: &Assignment| {
            self.current.as_ref().is_none_or(|current| best.cost < current.cost)
        };
        self.current = slice.get_best_assignment().filter(is_better).or(self.current.clone());
        if let Some(current) = &mut self.current {
            current.values = slice.solver.append_sum_values(&current.values).into();
        }
        self.terms.shuffle(slice.random);
        self.goals.clear();
        self.ejection_count = 0;
        let mut improved_count = 0;
        for &term in &self.terms {
            let lower = slice.solver.get_root_lower(term.view);
            // The first move asks for the lowest value of every term.
            let value = self
                .current
                .as_ref()
                .filter(|_| self.move_count > 0)
                .map_or(lower, |current| term.view.evaluate(&current.values));
            self.goals.push(Goal { term, limit: value.max(lower), step: 1 });
            if value > lower && improved_count < self.batch_size {
                let last_index = self.goals.len() - 1;
                self.goals[last_index].limit = slice.random.random_range(lower..value);
                self.goals.swap(improved_count, last_index);
                improved_count += 1;
            }
        }
        self.batch_size = improved_count.max(1);
        if let Some(current) = self.current.as_ref().filter(|_| self.move_count > 0) {
            slice.solver.search.guide = current.values.to_vec();
        }
        (self.move_count, self.is_in_move) = (self.move_count + 1, true);
        self.assume_goals(slice.solver);
    }

    fn assume_goals(&mut self, solver: &mut Solver) {
        self.goal_cost =
            self.goals.iter().map(|goal| goal.term.weight * i64::from(goal.limit)).sum();
        solver.set_assumptions(
            self.goals.iter().map(|goal| Literal::at_most(goal.term.view, goal.limit)),
        );
        let is_unguided = self.move_count == 1 || self.current.is_none();
        let unit = if is_unguided { UNGUIDED_CONFLICT_COUNT } else { EJECTION_CONFLICT_COUNT };
        solver.limit_conflicts(unit * compute_luby_term(1 + self.failure_count));
        self.search_start_work = solver.work;
        solver.work += 20 * self.goals.len() as u64;
    }

    /// Raises the limit of the goal `index`. The move ends once its goals would admit a worse assignment.
    fn relax_goal(&mut self, solver: &mut Solver, index: Option<usize>) {
        let Some(goal) = index.map(|index| &mut self.goals[index]) else {
            return self.finish_move(false);
        };
        goal.limit = (goal.limit + goal.step).min(solver.get_root_upper(goal.term.view));
        goal.step += (goal.step + 1) / 2;
        self.continue_move(solver);
    }

    /// Returns whether `core` puts one of several terms of equal weight above its root bound. Relaxing other
    /// cores splits weights, and delays the solutions.
    fn is_uniform_core(&self, solver: &Solver, core: &[Literal]) -> bool {
        let views = FxHashSet::from_iter(core.iter().map(|literal| literal.view));
        let members = self.terms.iter().filter(|term| views.contains(&term.view));
        core.len() > 1
            && core.iter().all(|literal| literal.bound <= solver.get_root_lower(literal.view) + 1)
            && FxHashSet::from_iter(members.map(|term| term.weight)).len() == 1
    }

    fn relax_goals_by_core(&mut self, slice: &mut Slice, core: Vec<Literal>) {
        slice.solver.limit_conflicts(u64::from(u32::MAX));
        relax_core(slice, &mut self.terms, core, slice.solver.work - self.search_start_work);
        slice.offer_bound(&self.terms);
        let mut new_terms = FxHashMap::from_iter(self.terms.iter().map(|&term| (term.view, term)));
        self.goals.retain_mut(|goal| {
            new_terms.remove(&goal.term.view).map(|term| goal.term = term).is_some()
        });
        self.goals.extend(new_terms.into_values().map(|term| Goal {
            term,
            limit: i32::MIN,
            step: 1,
        }));
        for goal in &mut self.goals {
            goal.limit = goal.limit.max(slice.solver.get_root_lower(goal.term.view));
        }
        self.continue_move(slice.solver);
    }

    fn continue_move(&mut self, solver: &mut Solver) {
        self.assume_goals(solver);
        if self.current.as_ref().is_some_and(|current| self.goal_cost > current.cost) {
            self.finish_move(false);
        }
    }

    fn finish_move(&mut self, has_improved: bool) {
        self.batch_size =
            if has_improved { 2 * self.batch_size } else { self.batch_size.div_ceil(2) };
        self.failure_count = if has_improved { 0 } else { self.failure_count + 1 };
        self.is_in_move = false;
    }
}

impl Strategy for Ejection {
    fn advance_search(&mut self, slice: &mut Slice) {
        if !self.is_in_move
            || slice.get_best_assignment().is_some_and(|best| self.goal_cost > best.cost)
        {
            self.start_move(slice);
        }
        let (outcome, goals) = (slice.continue_search(), self.goals.iter().enumerate().rev());
        match outcome {
            Outcome::Satisfied(values) => {
                slice.submit_assignment(&values);
                let cost = slice.solver.formula.compute_cost(&values);
                let previous = self.current.replace(Assignment { cost, values: values.into() });
                self.finish_move(previous.is_none_or(|previous| cost < previous.cost));
            }
            Outcome::Refuted(core) if self.is_uniform_core(slice.solver, &core) => {
                self.relax_goals_by_core(slice, core)
            }
            Outcome::Refuted(mut core) => {
                core.sort_unstable();
                let members = goals.filter(|entry| {
                    core.binary_search_by_key(&entry.1.term.view, |literal| literal.view).is_ok()
                });
                let index = members
                    .min_by_key(|entry| entry.1.term.weight * i64::from(entry.1.step))
                    .map(|entry| entry.0);
                self.relax_goal(slice.solver, index);
            }
            Outcome::Unknown if slice.solver.has_reached_conflict_limit() => {
                let solver = &mut *slice.solver;
                let open_goals =
                    goals.filter(|entry| entry.1.limit < solver.get_root_upper(entry.1.term.view));
                // Nonnegative floats order like their bits.
                let rank_term =
                    |term: Term| (solver.get_activity(term.view) / term.weight as f32).to_bits();
                let mut ranked = Vec::from_iter(
                    open_goals.map(|entry| (entry.0 > 0, rank_term(entry.1.term), entry.0)),
                );
                ranked.sort_unstable();
                // A later move restores a goal for less than the conflicts that this one would spend on it.
                let extra_count = self.ejection_count / 2;
                self.ejection_count += 1 + extra_count;
                for _ in 0..=extra_count {
                    self.relax_goal(solver, ranked.pop().map(|entry| entry.2));
                }
            }
            Outcome::Unknown => {}
        }
    }
}
