//! Computes the literals that imply a propagated bound, when the analysis of a conflict asks for them.

use std::cmp::Reverse;

use super::{
    Solver,
    trail::{Conflict, Reason},
};
use crate::{
    formula::{Formula, OBJECTIVE_ROW},
    literal::{Literal, View},
};

impl Solver {
    /// Appends true literals that contradict each other to `output`.
    pub(super) fn explain_conflict(
        &mut self,
        formula: &Formula,
        conflict: Conflict,
        output: &mut Vec<Literal>,
    ) {
        let is_linear = matches!(conflict.reason, Reason::Row(_) | Reason::Triple(_));
        let literal = conflict.literal.filter(|_| !is_linear);
        output.extend(literal.map(|literal| !literal));
        self.explain_reason(formula, conflict.reason, literal, self.trail.entries.len(), output);
    }

    /// Appends earlier literals that imply `bound` for the view of the entry `index` to `output`.
    #[inline]
    pub(super) fn explain_entry(
        &mut self,
        formula: &Formula,
        index: usize,
        bound: i32,
        output: &mut Vec<Literal>,
    ) {
        let entry = self.trail.entries[index];
        self.explain_reason(
            formula,
            entry.reason,
            Some(Literal { bound, ..entry.literal }),
            index,
            output,
        );
    }

    #[inline]
    fn explain_reason(
        &mut self,
        formula: &Formula,
        reason: Reason,
        literal: Option<Literal>,
        end: usize,
        output: &mut Vec<Literal>,
    ) {
        match reason {
            Reason::Decision => {}
            Reason::Cycle => output.extend(&self.cycles.literals),
            Reason::Implication(view) => output.push(view.to_binary_literal()),
            Reason::Clause(index) => {
                let (literals, view) = (
                    self.clauses.get_literals(formula, index),
                    literal.map(|literal| literal.view),
                );
                self.work += 4 * literals.len() as u64;
                output.extend(
                    literals.iter().filter(|other| Some(other.view) != view).map(|&other| !other),
                );
            }
            Reason::Row(row) => {
                let row = row as usize;
                let limit =
                    if row == OBJECTIVE_ROW { self.cost_limit } else { formula.row_limits[row] };
                let terms = formula.rows.get_list(row).iter().map(|term| (term.view, term.weight));
                self.explain_inequality(terms, limit, literal, end, output);
            }
            Reason::Triple(index) => {
                let terms = self.triples[index as usize].into_iter().map(|view| (view, 1));
                self.explain_inequality(terms, 0, literal, end, output);
            }
        }
    }

    /// The bounds before the entry `end` and the negation of `literal` violate `terms <= limit`. The excess
    /// of that violation drops or weakens the latest bounds that the conflict does not have yet.
    fn explain_inequality(
        &mut self,
        terms: impl ExactSizeIterator<Item = (View, i64)>,
        limit: i64,
        literal: Option<Literal>,
        end: usize,
        output: &mut Vec<Literal>,
    ) {
        let Self { trail, raised_terms, analysis, .. } = self;
        let (negation, mut excess) = (literal.map(|literal| !literal), -limit - 1);
        self.work += 3 * terms.len() as u64;
        raised_terms.clear();
        for (view, weight) in terms {
            let bound = if let Some(negation) = negation.filter(|negation| negation.view == view) {
                negation.bound
            } else if let Some(index) = trail.find_entry_before(view, end) {
                raised_terms.push((index, weight));
                trail.entries[index].literal.bound
            } else {
                trail.get_root_lower(view)
            };
            excess += weight * i64::from(bound);
        }
        debug_assert!(excess >= 0, "the inequality is not violated: excess = {excess}");
        self.work += 8 * raised_terms.len() as u64;
        if raised_terms.iter().any(|term| term.1 <= excess) {
            raised_terms.sort_unstable_by_key(|term| Reverse(term.0));
        }
        let first_position = output.len();
        raised_terms.retain(|&(index, weight)| {
            let literal = trail.entries[index].literal;
            let contribution =
                weight * i64::from(literal.bound - trail.get_root_lower(literal.view));
            if contribution <= excess && !analysis.has_bound(index, literal.bound) {
                excess -= contribution;
                return false;
            }
            output.push(literal);
            true
        });
        for (literal, &(index, weight)) in output[first_position..].iter_mut().zip(&*raised_terms) {
            if weight <= excess && !analysis.has_bound(index, literal.bound) {
                literal.bound -= (excess / weight) as i32;
                excess %= weight;
            }
        }
    }
}
