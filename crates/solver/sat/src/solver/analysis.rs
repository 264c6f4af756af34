//! Derives a minimized first-UIP clause from a conflict, or the decisions that cause it.

use std::collections::BinaryHeap;

use rustc_hash::FxHashSet;

use super::{
    Solver,
    trail::{Conflict, Reason},
};
use crate::{formula::Formula, literal::Literal};

const MAX_MINIMIZATION_DEPTH: u32 = 100;
/// Minimization explains no longer row, since that takes a pass over it.
const MAX_MINIMIZATION_ROW_LENGTH: usize = 100;
/// A row can imply all its terms, and each exact explanation takes a pass over it. So after this much work, an
/// analysis explains each row only once.
const MAX_EXACT_WORK: u64 = 10_000_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Mark {
    #[default]
    None,
    /// The conflict contains this bound of the entry's view.
    Required(i32),
    Redundant,
    Irredundant,
}

#[derive(Default)]
pub(super) struct Analysis {
    /// By trail entry.
    marks: Vec<Mark>,
    marked_indices: Vec<u32>,
    /// The required entries that are still to be resolved, and those that stay in the clause.
    open_indices: BinaryHeap<u32>,
    kept_indices: Vec<u32>,
    /// By level and by view: the `stamp` of the latest set that contains it.
    level_stamps: Vec<u64>,
    view_stamps: Vec<u64>,
    stamp: u64,
    buffer: Vec<Literal>,
    /// Replaces [`MAX_EXACT_WORK`] in a test.
    max_exact_work: Option<u64>,
    /// The solver's work up to which rows are explained exactly.
    exact_work_limit: u64,
    /// The rows of which the conflict has all entries that precede an open entry.
    absorbed_rows: FxHashSet<u32>,
}

impl Analysis {
    #[inline]
    pub fn has_bound(&self, index: usize, bound: i32) -> bool {
        matches!(self.marks[index], Mark::Required(required) if required >= bound)
    }

    fn get_required_bound(&self, index: usize) -> i32 {
        let Mark::Required(bound) = self.marks[index] else {
            unreachable!("entry {index} is not required")
        };
        bound
    }

    #[inline]
    fn set_mark(&mut self, index: usize, mark: Mark) {
        self.marks[index] = mark;
        self.marked_indices.push(index as u32);
    }

    /// Returns whether `level` is new in the current set.
    #[inline]
    fn insert_level(&mut self, level: u32) -> bool {
        std::mem::replace(&mut self.level_stamps[level as usize], self.stamp) != self.stamp
    }
}

pub(super) enum Resolution {
    /// The first literal is implied at `level`, where the second became false.
    Clause { literals: Vec<Literal>, level: u32, lbd: u32 },
    /// A clause of negated decisions.
    Core(Vec<Literal>),
}

impl Solver {
    /// Returns a core if `conflict` follows from the levels up to `core_level`.
    pub(super) fn analyze_conflict(
        &mut self,
        formula: &Formula,
        conflict: Conflict,
        core_level: u32,
    ) -> Resolution {
        let Self { analysis, trail, work, .. } = self;
        analysis.exact_work_limit = *work + analysis.max_exact_work.unwrap_or(MAX_EXACT_WORK);
        analysis.absorbed_rows.clear();
        analysis.marks.resize(analysis.marks.len().max(trail.entries.len()), Mark::None);
        analysis
            .level_stamps
            .resize(analysis.level_stamps.len().max(trail.level_starts.len() + 1), 0);
        analysis.view_stamps.resize(2 * trail.count_variables(), 0);
        let mut buffer = std::mem::take(&mut analysis.buffer);
        self.explain_conflict(formula, conflict, &mut buffer);
        let last_index = buffer.iter().filter_map(|&literal| self.trail.find_entry(literal)).max();
        let level = last_index.map_or(0, |index| self.trail.entries[index].level);
        let resolution = match level <= core_level {
            true => self.resolve_to_decisions(formula, conflict.reason, &mut buffer),
            false => {
                self.resolve_to_implication_point(formula, conflict.reason, level, &mut buffer)
            }
        };
        let analysis = &mut self.analysis;
        analysis
            .marked_indices
            .drain(..)
            .for_each(|index| analysis.marks[index as usize] = Mark::None);
        analysis.kept_indices.clear();
        analysis.buffer = buffer;
        resolution
    }

    /// Appends what the conflict needs in place of the open entry `index`. The calls have descending indices.
    #[inline]
    fn resolve_entry(&mut self, formula: &Formula, index: usize, buffer: &mut Vec<Literal>) {
        match self.trail.entries[index].reason {
            Reason::Row(row) if self.work > self.analysis.exact_work_limit => {
                if self.analysis.absorbed_rows.insert(row) {
                    let terms = formula.rows.get_list(row as usize);
                    for term in terms {
                        buffer.extend(self.trail.iterate_literals_before(term.view, index));
                    }
                    self.work += 3 * terms.len() as u64 + 8 * buffer.len() as u64;
                }
            }
            _ => {
                self.explain_entry(formula, index, self.analysis.get_required_bound(index), buffer)
            }
        }
    }

    /// Moves the explanation in `buffer` into the conflict. Entries from `open_level` on are to be resolved.
    fn require_literals(&mut self, reason: Reason, open_level: u32, buffer: &mut Vec<Literal>) {
        let (analysis, mut lbd) = (&mut self.analysis, 0);
        analysis.stamp += 1;
        for literal in buffer.drain(..) {
            let Some(index) = self.trail.find_entry(literal) else { continue };
            let level = self.trail.entries[index].level;
            lbd += u32::from(analysis.insert_level(level));
            if let Mark::Required(bound) = &mut analysis.marks[index] {
                *bound = literal.bound.max(*bound);
                continue;
            }
            analysis.set_mark(index, Mark::Required(literal.bound));
            match level >= open_level {
                true => analysis.open_indices.push(index as u32),
                false => analysis.kept_indices.push(index as u32),
            }
        }
        if let Some(lemma) = self.record_antecedent(reason)
            && open_level > 0
        {
            lemma.record_use(lbd);
        }
    }

    fn resolve_to_decisions(
        &mut self,
        formula: &Formula,
        reason: Reason,
        buffer: &mut Vec<Literal>,
    ) -> Resolution {
        self.require_literals(reason, 0, buffer);
        while let Some(index) = self.analysis.open_indices.pop() {
            let reason = self.trail.entries[index as usize].reason;
            if reason == Reason::Decision && self.trail.entries[index as usize].level > 0 {
                self.analysis.kept_indices.push(index);
            }
            self.resolve_entry(formula, index as usize, buffer);
            self.require_literals(reason, 0, buffer);
        }
        Resolution::Core(self.build_clause())
    }

    fn resolve_to_implication_point(
        &mut self,
        formula: &Formula,
        mut reason: Reason,
        level: u32,
        buffer: &mut Vec<Literal>,
    ) -> Resolution {
        let implication_point = loop {
            self.require_literals(reason, level, buffer);
            let index =
                self.analysis.open_indices.pop().expect("the conflict has an entry of its level")
                    as usize;
            if self.analysis.open_indices.is_empty() {
                break index;
            }
            reason = self.trail.entries[index].reason;
            self.resolve_entry(formula, index, buffer);
        };
        self.analysis.stamp += 1;
        self.work += 30 * self.analysis.marked_indices.len() as u64;
        for &index in &self.analysis.marked_indices {
            let view = self.trail.entries[index as usize].literal.view;
            if std::mem::replace(
                &mut self.analysis.view_stamps[view.get_index()],
                self.analysis.stamp,
            ) != self.analysis.stamp
                && self.trail.get_root_width(view) <= self.search.max_bumped_width
            {
                self.order.bump_variable(view.get_variable());
            }
        }
        let mut indices = std::mem::take(&mut self.analysis.kept_indices);
        self.stamp_levels(&indices);
        indices.retain(|&index| {
            let bound = self.analysis.get_required_bound(index as usize);
            !self.is_implied_by_conflict(formula, index as usize, bound, 0, buffer)
        });
        indices.push(implication_point as u32);
        indices.sort_unstable_by_key(|&index| std::cmp::Reverse(index));
        let lbd = self.stamp_levels(&indices);
        self.analysis.kept_indices = indices;
        let literals = self.build_clause();
        let second_index = literals.get(1).and_then(|&literal| self.trail.find_entry(!literal));
        Resolution::Clause {
            literals,
            level: second_index.map_or(0, |index| self.trail.entries[index].level),
            lbd,
        }
    }

    /// Makes the levels of the entries `indices` the current set, and returns its size.
    fn stamp_levels(&mut self, indices: &[u32]) -> u32 {
        self.analysis.stamp += 1;
        let levels = indices.iter().map(|&index| self.trail.entries[index as usize].level);
        levels.map(|level| u32::from(self.analysis.insert_level(level))).sum()
    }

    /// Negates the kept entries, which are in descending order. The first bound of a view implies its others.
    fn build_clause(&mut self) -> Vec<Literal> {
        let analysis = &mut self.analysis;
        analysis.stamp += 1;
        let mut literals = Vec::with_capacity(analysis.kept_indices.len());
        for &index in &analysis.kept_indices {
            let view = self.trail.entries[index as usize].literal.view;
            if std::mem::replace(&mut analysis.view_stamps[view.get_index()], analysis.stamp)
                != analysis.stamp
            {
                literals
                    .push(!Literal::at_least(view, analysis.get_required_bound(index as usize)));
            }
        }
        literals
    }

    /// Returns whether earlier literals of the conflict imply `bound` for the view of the entry `index`.
    fn is_implied_by_conflict(
        &mut self,
        formula: &Formula,
        index: usize,
        bound: i32,
        depth: u32,
        buffer: &mut Vec<Literal>,
    ) -> bool {
        let entry = self.trail.entries[index];
        let is_explainable = match entry.reason {
            Reason::Decision => false,
            Reason::Row(row) => {
                formula.rows.get_range(row as usize).len() <= MAX_MINIMIZATION_ROW_LENGTH
            }
            _ => true,
        };
        if !is_explainable
            || depth > MAX_MINIMIZATION_DEPTH
            || self.analysis.level_stamps[entry.level as usize] != self.analysis.stamp
        {
            return false;
        }
        let start = buffer.len();
        self.explain_entry(formula, index, bound, buffer);
        let is_implied = (start..buffer.len()).all(|position| {
            let literal = buffer[position];
            let Some(index) = self.trail.find_entry(literal) else { return true };
            match self.analysis.marks[index] {
                Mark::Required(bound) => bound >= literal.bound,
                Mark::Redundant => true,
                Mark::Irredundant => false,
                Mark::None => {
                    let bound = self.trail.entries[index].literal.bound;
                    let is_implied =
                        self.is_implied_by_conflict(formula, index, bound, depth + 1, buffer);
                    self.analysis.set_mark(
                        index,
                        if is_implied { Mark::Redundant } else { Mark::Irredundant },
                    );
                    is_implied
                }
            }
        });
        buffer.truncate(start);
        if is_implied {
            self.record_antecedent(entry.reason);
        }
        is_implied
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::{proof::ProofLog, solver::Outcome};

    fn generate_formula(seed: u64) -> Arc<Formula> {
        let (mut random, mut builder) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
        for _ in 0..12 {
            let (cost, upper) = (random.random_range(-9..0), random.random_range(1..5));
            builder.add_column(cost.into(), 0.0, upper.into(), true);
        }
        for _ in 0..8 {
            let columns = rand::seq::index::sample(&mut random, 12, 6).into_iter();
            let mut entries = Vec::from_iter(
                columns.map(|column| (column, f64::from(random.random_range(-4..9)) + 0.5)),
            );
            entries.sort_by_key(|entry| entry.0);
            builder.add_row(f64::NEG_INFINITY, random.random_range(5..25).into(), entries);
        }
        Formula::compile(&builder.build(), &[], None).unwrap().into()
    }

    /// Returns the optimal cost and the number of conflicts.
    fn minimize_cost(formula: &Arc<Formula>, max_exact_work: Option<u64>) -> (Option<i64>, u64) {
        let (mut solver, mut best_cost) = (Solver::new(formula, ProofLog::default()), None);
        solver.analysis.max_exact_work = max_exact_work;
        while let Outcome::Satisfied(values) = solver.run_search(u64::MAX) {
            let cost = formula.compute_cost(&values);
            best_cost = Some(cost);
            solver.lower_cost_limit(cost - 1);
        }
        assert!(solver.is_infeasible());
        (best_cost, solver.search.restarts.conflict_count)
    }

    #[test]
    fn absorbed_rows_keep_the_optimum() {
        let mut different_count = 0;
        for seed in 0..300 {
            let formula = generate_formula(seed);
            let [expected, actual] = [None, Some(0)].map(|work| minimize_cost(&formula, work));
            assert_eq!(actual.0, expected.0, "seed {seed}");
            different_count += usize::from(actual.1 != expected.1);
        }
        assert!(different_count > 100, "only {different_count} searches have absorbed a row");
    }
}
