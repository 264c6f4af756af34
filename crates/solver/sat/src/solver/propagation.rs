//! Propagates implications, cliques, clauses, triples and rows to a fixpoint.

use super::{
    Solver,
    trail::{Conflict, Entry, Reason},
    watches::{ListId, TRIPLE_THRESHOLD, Watch},
};
use crate::{
    formula::Formula,
    literal::{Literal, View},
};

/// The work of one trail entry and of one clause visit, in units of one scanned literal.
const ENTRY_WORK: u64 = 24;
const VISIT_WORK: u64 = 12;
/// A cycle of rows exhausts a narrower domain within a few passes.
const MIN_CYCLE_WIDTH: i32 = 8;

#[derive(Clone, Copy)]
pub(super) struct RowState {
    /// The limit minus the lowest activity, over the propagated entries.
    pub slack: i64,
    /// A row with at least this slack implies nothing. It is `i64::MIN` while the row is queued.
    pub trigger_slack: i64,
}

impl Solver {
    /// Ends early if [`Self::is_trail_full`].
    pub(super) fn propagate(&mut self, formula: &Formula) -> Result<(), Conflict> {
        self.propagate_until(formula, u64::MAX)
    }

    /// Also ends early once [`Self::work`] reaches `work_limit`. A further call continues.
    pub(super) fn propagate_until(
        &mut self,
        formula: &Formula,
        work_limit: u64,
    ) -> Result<(), Conflict> {
        loop {
            while let Some(&Entry { literal, previous_bound, .. }) =
                self.trail.entries.get(self.propagated_count)
            {
                self.propagated_count += 1;
                let rows = formula.rows_by_view.get_list(literal.view.get_index());
                self.work += ENTRY_WORK + 3 * rows.len() as u64;
                for &(row, weight) in rows {
                    self.reduce_slack(row, weight * i64::from(literal.bound - previous_bound));
                }
                self.propagate_implications(formula, literal.view)?;
                let buckets =
                    self.clauses.watches.find_buckets(literal, previous_bound).map(ListId::Bucket);
                for list in std::iter::once(ListId::View(literal.view)).chain(buckets) {
                    self.propagate_watches(formula, list, literal, previous_bound)?;
                }
            }
            if self.is_trail_full() || self.work >= work_limit {
                return Ok(());
            }
            let Some(row) = self.row_queue.pop_front() else { return Ok(()) };
            self.propagate_row(formula, row)?;
        }
    }

    /// Returns a limit on `weight * width`, at the root, over the terms of `row`.
    fn compute_trigger_slack(&self, formula: &Formula, row: usize) -> i64 {
        match formula.rows.get_list(row) {
            [first, _, _, _, _, ..] => first.weight * i64::from(first.width),
            // The cost limit often narrows times far below the big M of their rows.
            terms => terms.iter().fold(0, |max, term| {
                max.max(
                    term.weight
                        * i64::from(
                            self.trail.get_upper(term.view) - self.trail.get_lower(term.view),
                        ),
                )
            }),
        }
    }

    /// A cycle of rows with unequal weights can move wide bounds in steps of 1.
    pub(super) fn is_trail_full(&self) -> bool {
        self.trail.entries.len() > 1_000_000 + 8 * self.trail.count_variables()
    }

    #[inline]
    pub(super) fn reduce_slack(&mut self, row: u32, amount: i64) {
        let state = &mut self.rows[row as usize];
        state.slack -= amount;
        if state.slack < state.trigger_slack {
            state.trigger_slack = i64::MIN;
            self.row_queue.push_back(row);
        }
    }

    #[inline]
    fn propagate_implications(&mut self, formula: &Formula, view: View) -> Result<(), Conflict> {
        let reason = Reason::Implication(view);
        let implied_views = formula.implications.get_list(view.get_index());
        self.work += implied_views.len() as u64;
        for implied in implied_views {
            self.trail.imply_literal(implied.to_binary_literal(), reason)?;
        }
        for &clique in formula.cliques_by_view.get_list(view.get_index()) {
            let members = formula.cliques.get_list(clique as usize);
            self.work += VISIT_WORK + members.len() as u64;
            for &member in members.iter().filter(|&&member| member != view) {
                self.trail.imply_literal((-member).to_binary_literal(), reason)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn propagate_watches(
        &mut self,
        formula: &Formula,
        list: ListId,
        literal: Literal,
        previous_bound: i32,
    ) -> Result<(), Conflict> {
        if self.clauses.watches.get_list(list).is_empty() {
            return Ok(());
        }
        // A clause has one literal for each view, so no watch moves to this list.
        let mut watches = std::mem::take(self.clauses.watches.get_list(list));
        self.work += 2 * watches.len() as u64;
        let (mut result, mut kept_count, mut position) = (Ok(()), 0, 0);
        while let Some(&watch) = watches.get(position) {
            watches[kept_count] = watch;
            (kept_count, position) = (kept_count + 1, position + 1);
            if watch.threshold <= previous_bound || watch.threshold > literal.bound {
                if watch.threshold != TRIPLE_THRESHOLD {
                    continue;
                }
                result = self.propagate_triple(watch.index);
            } else if self.trail.is_true(watch.blocker) {
                continue;
            } else if let Some(other) = self.move_watch(formula, watch, -literal.view) {
                watches[kept_count - 1].blocker = other;
                result = self.trail.imply_literal(other, Reason::Clause(watch.index));
            } else {
                kept_count -= 1;
            }
            if result.is_err() {
                break;
            }
        }
        watches.drain(kept_count..position);
        *self.clauses.watches.get_list(list) = watches;
        result
    }

    /// Replaces the watched literal of `false_view`. If the watch stays, returns a literal that has to be true.
    #[inline]
    fn move_watch(&mut self, formula: &Formula, watch: Watch, false_view: View) -> Option<Literal> {
        let header = self.clauses.headers[watch.index as usize];
        let other = header.watched[usize::from(header.watched[0].view == false_view)];
        self.work += VISIT_WORK;
        if header.length == 0 {
            return None;
        } else if self.trail.is_true(other) || header.length == 2 {
            return Some(other);
        }
        let (literals, start) =
            (self.clauses.get_literals(formula, watch.index), header.search_position as usize);
        let is_candidate =
            |literal: &Literal| !self.trail.is_false(*literal) && literal.view != other.view;
        let position =
            (literals[start..].iter().position(is_candidate).map(|offset| start + offset))
                .or_else(|| literals[..start].iter().position(is_candidate));
        let Some(position) = position else {
            self.work += VISIT_WORK + literals.len() as u64;
            return Some(other);
        };
        let scanned_count =
            if position < start { position + literals.len() } else { position } - start;
        self.work += 2 * VISIT_WORK + scanned_count as u64;
        let replacement = literals[position];
        let header = &mut self.clauses.headers[watch.index as usize];
        header.search_position = position as u32;
        if self.trail.is_true(replacement) {
            return Some(replacement);
        }
        header.watched = [other, replacement];
        self.clauses.add_watch(watch.index, replacement, other);
        None
    }

    fn propagate_triple(&mut self, index: u32) -> Result<(), Conflict> {
        let views = self.triples[index as usize];
        let activity: i32 = views.iter().map(|&view| self.trail.get_lower(view)).sum();
        self.work += VISIT_WORK;
        views.into_iter().try_for_each(|view| {
            let literal = Literal::at_most(view, self.trail.get_lower(view) - activity);
            self.trail.imply_literal(literal, Reason::Triple(index))
        })
    }

    fn propagate_row(&mut self, formula: &Formula, row: u32) -> Result<(), Conflict> {
        if self.trail.get_level() == 0 {
            self.trigger_slacks[row as usize] = self.compute_trigger_slack(formula, row as usize);
        }
        self.rows[row as usize].trigger_slack = self.trigger_slacks[row as usize];
        let (slack, reason) = (self.rows[row as usize].slack, Reason::Row(row));
        if slack < 0 {
            return Err(Conflict { literal: None, reason });
        }
        self.work += VISIT_WORK;
        for term in formula.rows.get_list(row as usize) {
            if term.weight * i64::from(term.width) <= slack {
                break;
            }
            self.work += 2;
            let lower = self.trail.get_lower(term.view);
            if term.weight * i64::from(self.trail.get_upper(term.view) - lower) > slack {
                let step = if term.weight > slack { 0 } else { (slack / term.weight) as i32 };
                self.trail.push_literal(Literal::at_most(term.view, lower + step), reason);
                if term.width > MIN_CYCLE_WIDTH && self.trail.is_last_view_repeated() {
                    self.detect_cycle(formula)?;
                }
            }
        }
        Ok(())
    }
}
