//! The current bounds, and the history of their changes since the root.

use crate::literal::{Literal, View};

const NO_ENTRY: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// A decision, an assumption or a fact of the root.
    Decision,
    /// The binary literal of this view, through an implication or a clique.
    Implication(View),
    Clause(u32),
    Row(u32),
    Triple(u32),
    /// Only of a conflict.
    Cycle,
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub literal: Literal,
    pub previous_bound: i32,
    previous_index: u32,
    /// An earlier entry of the view, `2^(skip_rank + 1) - 1` entries back. These jump pointers (Myers's
    /// random-access stack) make a search of the view's entries logarithmic.
    skip_index: u32,
    skip_rank: u8,
    pub level: u32,
    pub reason: Reason,
}

/// `reason` implies the false `literal`. Without a literal, `reason` is a violated row.
#[derive(Clone, Copy)]
pub(super) struct Conflict {
    pub literal: Option<Literal>,
    pub reason: Reason,
}

#[derive(Default)]
pub(super) struct Trail {
    /// The next three fields are by view.
    lower: Vec<i32>,
    root_lower: Vec<i32>,
    latest_indices: Vec<u32>,
    pub entries: Vec<Entry>,
    /// The index of the first entry of each level above the root.
    pub level_starts: Vec<u32>,
}

impl Trail {
    pub fn add_variable(&mut self, lower: i32, upper: i32) -> View {
        self.lower.extend([lower, -upper]);
        self.root_lower.extend([lower, -upper]);
        self.latest_indices.extend([NO_ENTRY; 2]);
        View::from_variable(self.count_variables() - 1)
    }

    pub fn count_variables(&self) -> usize {
        self.lower.len() / 2
    }

    #[inline]
    pub fn get_level(&self) -> u32 {
        self.level_starts.len() as u32
    }

    #[inline]
    pub fn get_lower(&self, view: View) -> i32 {
        self.lower[view.get_index()]
    }

    #[inline]
    pub fn get_upper(&self, view: View) -> i32 {
        -self.get_lower(-view)
    }

    #[inline]
    pub fn get_root_lower(&self, view: View) -> i32 {
        self.root_lower[view.get_index()]
    }

    #[inline]
    pub fn get_root_width(&self, view: View) -> i32 {
        -self.get_root_lower(-view) - self.get_root_lower(view)
    }

    #[inline]
    pub fn is_fixed(&self, variable: usize) -> bool {
        let view = View::from_variable(variable);
        self.get_lower(view) == self.get_upper(view)
    }

    #[inline]
    pub fn is_true(&self, literal: Literal) -> bool {
        self.get_lower(literal.view) >= literal.bound
    }

    #[inline]
    pub fn is_false(&self, literal: Literal) -> bool {
        self.get_upper(literal.view) < literal.bound
    }

    pub fn open_level(&mut self) {
        self.level_starts.push(self.entries.len() as u32);
    }

    /// `literal` is neither true nor false.
    #[inline]
    pub fn push_literal(&mut self, literal: Literal, reason: Reason) {
        debug_assert!(!self.is_true(literal) && !self.is_false(literal));
        let (index, level) = (literal.view.get_index(), self.get_level());
        let previous_bound = std::mem::replace(&mut self.lower[index], literal.bound);
        let previous_index =
            std::mem::replace(&mut self.latest_indices[index], self.entries.len() as u32);
        let (skip_index, skip_rank) = self.compute_skip(previous_index);
        self.entries.push(Entry {
            literal,
            previous_bound,
            previous_index,
            skip_index,
            skip_rank,
            level,
            reason,
        });
    }

    /// Returns the jump pointer of the successor of the entry `previous_index`, and its rank.
    #[inline]
    fn compute_skip(&self, previous_index: u32) -> (u32, u8) {
        if let Some(previous) = self.entries.get(previous_index as usize)
            && let Some(target) = self.entries.get(previous.skip_index as usize)
            && previous.skip_rank == target.skip_rank
        {
            return (target.skip_index, target.skip_rank + 1);
        }
        (previous_index, 0)
    }

    #[inline]
    pub fn imply_literal(&mut self, literal: Literal, reason: Reason) -> Result<(), Conflict> {
        if !self.is_true(literal) {
            if self.is_false(literal) {
                return Err(Conflict { literal: Some(literal), reason });
            }
            self.push_literal(literal, reason);
        }
        Ok(())
    }

    #[inline]
    pub fn pop_entry(&mut self) -> Entry {
        let entry = self.entries.pop().expect("the trail is empty");
        self.lower[entry.literal.view.get_index()] = entry.previous_bound;
        self.latest_indices[entry.literal.view.get_index()] = entry.previous_index;
        entry
    }

    /// Returns whether the view of the last entry has an earlier entry at the same level.
    #[inline]
    pub fn is_last_view_repeated(&self) -> bool {
        let last = self.entries[self.entries.len() - 1];
        self.entries
            .get(last.previous_index as usize)
            .is_some_and(|entry| entry.level == last.level)
    }

    /// Makes the entries of level 0 permanent, and removes them.
    pub fn commit_root(&mut self) {
        for Entry { literal, .. } in self.entries.drain(..) {
            self.root_lower[literal.view.get_index()] = literal.bound;
            self.latest_indices[literal.view.get_index()] = NO_ENTRY;
        }
    }

    /// Returns the index of the entry that made `literal` true, or `None` if it holds at the root.
    #[inline]
    pub fn find_entry(&self, literal: Literal) -> Option<usize> {
        debug_assert!(self.is_true(literal));
        self.find_latest_entry(literal.view, |_, entry| entry.previous_bound < literal.bound)
    }

    /// Returns the index of the last entry of `view` before `end`.
    #[inline]
    pub fn find_entry_before(&self, view: View, end: usize) -> Option<usize> {
        self.find_latest_entry(view, |index, _| index < end)
    }

    /// Iterates over the literals of the entries of `view` before `end`.
    pub fn iterate_literals_before(&self, view: View, end: usize) -> impl Iterator<Item = Literal> {
        let last = self.find_entry_before(view, end).map(|index| &self.entries[index]);
        std::iter::successors(last, |entry| self.entries.get(entry.previous_index as usize))
            .map(|entry| entry.literal)
    }

    /// If `is_match` holds for an entry and its index, it has to hold for all earlier entries of `view`.
    #[inline]
    fn find_latest_entry(
        &self,
        view: View,
        is_match: impl Fn(usize, &Entry) -> bool,
    ) -> Option<usize> {
        let mut index = self.latest_indices[view.get_index()] as usize;
        loop {
            let entry = self.entries.get(index)?;
            if is_match(index, entry) {
                return Some(index);
            }
            let skip_index = entry.skip_index as usize;
            index = match self.entries.get(skip_index) {
                Some(target) if !is_match(skip_index, target) => skip_index,
                _ => entry.previous_index as usize,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn search_of_a_long_history_takes_logarithmic_steps() {
        const LENGTH: i32 = 1 << 14;
        let mut trail = Trail::default();
        let views = [(); 2].map(|()| trail.add_variable(0, 2 * LENGTH));
        trail.open_level();
        for step in 1..=LENGTH {
            for view in views {
                trail.push_literal(Literal::at_least(view, 2 * step), Reason::Decision);
            }
        }
        assert_eq!(trail.find_entry(Literal::at_least(views[1], 0)), None);
        assert_eq!(trail.find_entry_before(views[1], 1), None);
        for step in 1..=LENGTH {
            let (expected, step_count) = (2 * step as usize - 1, Cell::new(0));
            assert_eq!(trail.find_entry(Literal::at_least(views[1], 2 * step - 1)), Some(expected));
            assert_eq!(trail.find_entry_before(views[1], expected + 2), Some(expected));
            trail.find_latest_entry(views[1], |index, _| {
                step_count.set(step_count.get() + 1);
                index <= expected
            });
            assert!(step_count.get() <= 6 * LENGTH.ilog2(), "{step_count:?} steps for {step}");
        }
    }
}
