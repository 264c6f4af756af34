//! Shortens lemmas by propagating the negations of their literals one at a time.

use super::{Solver, analysis::Resolution, trail::Reason};
use crate::formula::Formula;

impl Solver {
    pub(super) fn vivify_lemmas(&mut self, formula: &Formula, work_limit: u64) {
        self.backtrack(0);
        self.search.is_probing = true;
        let mut indices = self.clauses.list_vivification_candidates();
        while let Some(index) =
            indices.pop().filter(|_| self.work < work_limit && !self.is_infeasible)
        {
            self.vivify_lemma(formula, index);
            self.backtrack(0);
        }
        self.search.is_probing = false;
    }

    fn vivify_lemma(&mut self, formula: &Formula, index: u32) {
        let mut literals = self.clauses.get_literals(formula, index).to_vec();
        if literals.iter().any(|&literal| self.trail.is_true(literal)) {
            return self.clauses.remove_lemma(index);
        }
        let lemma = self.clauses.get_lemma(index).expect("only lemmas are vivified");
        lemma.is_vivified = true;
        let lbd = lemma.lbd;
        literals.sort_by_key(|literal| {
            std::cmp::Reverse(self.order.get_activity(literal.view.get_variable()).to_bits())
        });
        self.trail.open_level();
        let result = literals.iter().try_for_each(|&literal| {
            self.trail.imply_literal(!literal, Reason::Decision)?;
            self.propagate(formula)
        });
        let Err(conflict) = result else { return };
        let Resolution::Core(mut shortened) = self.analyze_conflict(formula, conflict, 1) else {
            return;
        };
        Self::append_failed_decision(&mut shortened, conflict);
        if shortened.len() >= literals.len() {
            return self.proof.discard_antecedents();
        }
        self.backtrack(0);
        self.clauses.remove_lemma(index);
        let lbd = lbd.min(shortened.len() as u32);
        let step = self.log_clause(&shortened, lbd);
        if let Some(lemma) =
            self.add_clause(&shortened, lbd, step).and_then(|index| self.clauses.get_lemma(index))
        {
            lemma.is_vivified = true;
        }
    }
}
