//! Detects a cycle of difference rows with a positive length, which would raise its bounds until they cross.
//!
//! The conflict consists of the other terms of those rows, such as the binaries that order two events. It holds
//! for any times, and so prunes far more than one that names bounds.

use super::{
    Solver,
    trail::{Conflict, Reason},
};
use crate::{
    formula::{Formula, OBJECTIVE_ROW},
    literal::{Literal, View},
};

const MAX_ROW_LENGTH: usize = 16;
/// A search that finds no cycle is followed by this multiple of its work without one.
const PAUSE_FACTOR: u64 = 8;

/// The row `row` has the terms `weight * (source - target)`.
#[derive(Clone, Copy)]
struct Arc {
    row: usize,
    weight: i64,
    source: View,
    target: View,
}

#[derive(Default)]
pub(super) struct CycleSearch {
    /// The explanation of the latest [`Reason::Cycle`].
    pub literals: Vec<Literal>,
    path: Vec<Arc>,
    /// By view: its position in `path`, if that has it as its target.
    positions: Vec<u32>,
    due_work: u64,
}

impl Solver {
    /// Follows the reasons of the last entry, which a row has implied.
    pub(super) fn detect_cycle(&mut self, formula: &Formula) -> Result<(), Conflict> {
        if self.work < self.cycles.due_work {
            return Ok(());
        }
        let (start_work, mut index) = (self.work, self.trail.entries.len() - 1);
        self.cycles.path.clear();
        self.cycles.positions.resize(2 * formula.count_variables(), 0);
        while let Some((arc, source_index)) = self.find_last_arc(formula, index) {
            let CycleSearch { path, positions, .. } = &mut self.cycles;
            positions[arc.target.get_index()] = path.len() as u32;
            path.push(arc);
            self.work += 20;
            let start = positions[arc.source.get_index()] as usize;
            if path.get(start).is_some_and(|first| first.target == arc.source) {
                if self.explain_cycle(formula, start) {
                    return Err(Conflict { literal: None, reason: Reason::Cycle });
                }
                break;
            }
            index = source_index;
        }
        self.cycles.due_work = self.work + PAUSE_FACTOR * (self.work - start_work + 20);
        Ok(())
    }

    /// Returns the arc that has implied the entry `index`, and the entry of its source, if that has the current level.
    fn find_last_arc(&self, formula: &Formula, index: usize) -> Option<(Arc, usize)> {
        let entry = self.trail.entries[index];
        let (Reason::Row(row), target) = (entry.reason, entry.literal.view) else { return None };
        let (row, terms) = (row as usize, formula.rows.get_list(row as usize));
        if row == OBJECTIVE_ROW || terms.len() > MAX_ROW_LENGTH {
            return None;
        }
        let weight = terms.iter().find(|term| term.view == -target)?.weight;
        let sources = terms
            .iter()
            .filter(|term| term.weight == weight && term.width > 1 && term.view != -target);
        let source_index =
            sources.filter_map(|term| self.trail.find_entry_before(term.view, index)).max()?;
        let source = self.trail.entries[source_index];
        (source.level == entry.level)
            .then_some((Arc { row, weight, source: source.literal.view, target }, source_index))
    }

    /// Returns whether the arcs from `start` on have a positive length under the current bounds.
    fn explain_cycle(&mut self, formula: &Formula, start: usize) -> bool {
        let CycleSearch { literals, path, .. } = &mut self.cycles;
        let mut length = 0i128;
        literals.clear();
        for &Arc { row, weight, source, target } in &path[start..] {
            let mut excess = -formula.row_limits[row];
            for term in formula.rows.get_list(row) {
                if term.view != source && term.view != -target {
                    let bound = self.trail.get_lower(term.view);
                    excess += term.weight * i64::from(bound);
                    literals.push(Literal::at_least(term.view, bound));
                }
            }
            // `target - source` is at least `excess / weight`, rounded up.
            length -= i128::from((-excess).div_euclid(weight));
        }
        length > 0
    }
}
