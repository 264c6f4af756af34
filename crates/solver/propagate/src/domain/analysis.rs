//! Conflict analysis: replaces the bounds behind an infeasibility with the bounds that implied them.
//!
//! Invariant: the bounds at the trail positions in `heap` and `kept` form a conflict.

use std::collections::BinaryHeap;

use shunter_model::SparseVector;

use super::{BoundChange, Conflict, Domain, Reason};
use crate::Slack;

/// The fraction of a violation that weaker bounds may use up. The rest covers rounding error.
const USABLE_VIOLATION_FRACTION: f64 = 1.0 - 1e-6;
/// Shortening a conflict reads at most this many row entries, plus a multiple of those that finding it took.
const BASE_SHORTENING_ENTRY_COUNT: usize = 4000;
const SHORTENING_ENTRY_FACTOR: usize = 3;
/// A row can imply all its terms, and each explanation takes a pass over it. A resolution that has read this many
/// entries ends before its implication point, and the shortening of its conflict shares the limit.
const MAX_RESOLUTION_ENTRY_COUNT: usize = 20_000_000;

/// What the analyses since the last [`Domain::take_learned_conflicts`] have produced.
#[derive(Clone, Default)]
pub struct LearnedConflicts {
    pub conflicts: Vec<Conflict>,
    /// Every bound that took part, for branching scores.
    pub involved_bounds: Vec<BoundChange>,
    /// The last analysis gave a conflict that propagates on any trail of at least this length.
    pub backjump_length: usize,
}

#[derive(Clone, Default)]
pub(super) struct Analysis {
    max_length: usize,
    heap: BinaryHeap<u32>,
    kept: Vec<u32>,
    /// By trail position: whether it has entered `heap`.
    is_marked: Vec<bool>,
    /// The output of an explanation: trail positions, each with its absolute coefficient.
    antecedents: Vec<(u32, f64)>,
    entry_count: usize,
    max_entry_count: usize,
    learned: LearnedConflicts,
}

impl Domain {
    /// From now on, each failed propagation adds conflicts of at most `max_length` literals. The
    /// current bounds become global, as by [`Self::commit_global_bounds`].
    pub fn enable_learning(&mut self, max_length: usize) {
        self.global_length = self.trail.len();
        self.analysis =
            (max_length > 0).then(|| Box::new(Analysis { max_length, ..Analysis::default() }));
    }

    pub fn take_learned_conflicts(&mut self) -> LearnedConflicts {
        let learned = self.analysis.as_mut().map(|analysis| &mut analysis.learned);
        learned.map(std::mem::take).unwrap_or_default()
    }

    /// Learns from a globally valid `row <= limit` whose lowest activity exceeds the limit by at
    /// least `violation`.
    pub fn analyze_violated_row(&mut self, row: SparseVector, violation: f64) {
        self.run_analysis(|domain, analysis| {
            domain.explain_activity(analysis, row, 1.0, domain.trail.len(), usize::MAX);
            domain.weaken_antecedents(analysis, violation);
        });
    }

    pub(super) fn analyze_failure(&mut self, reason: Reason) {
        if reason != Reason::Decision {
            self.run_analysis(|domain, analysis| {
                domain.explain_reason(analysis, reason, domain.trail.len());
            });
        }
    }

    /// Learns the conflict at the first unique implication point, and a shorter one if there is one.
    fn run_analysis(&mut self, explain_failure: impl FnOnce(&mut Self, &mut Analysis)) {
        let Some(mut analysis) = self.analysis.take() else { return };
        analysis.is_marked.clear();
        analysis.is_marked.resize(self.trail.len(), false);
        analysis.entry_count = 0;
        explain_failure(self, &mut analysis);
        self.mark_antecedents(&mut analysis, true);
        self.resolve_last_level(&mut analysis);
        let mut positions = analysis.heap.clone().into_sorted_vec();
        positions.reverse();
        let entry_budget =
            BASE_SHORTENING_ENTRY_COUNT + SHORTENING_ENTRY_FACTOR * analysis.entry_count;
        let mut max_length = analysis.max_length;
        for max_new_count in [0, 1] {
            analysis.max_entry_count =
                (analysis.entry_count + entry_budget).min(MAX_RESOLUTION_ENTRY_COUNT);
            analysis.heap.clear();
            analysis.heap.extend(&positions);
            self.shorten_conflict(&mut analysis, max_new_count);
            positions = std::mem::take(&mut analysis.kept);
            let conflict = self.create_conflict(&positions);
            if conflict.literals.len() <= max_length {
                max_length = 2 * conflict.literals.len() / 3;
                analysis.learned.backjump_length = positions.get(1).map_or(0, |&p| p as usize + 1);
                self.add_conflict(&conflict);
                analysis.learned.conflicts.push(conflict);
            }
        }
        self.visited_entry_count += analysis.entry_count as u64;
        self.analysis = Some(analysis);
    }

    /// Resolves until the latest bound is on an integer column and the only one of its level.
    fn resolve_last_level(&mut self, analysis: &mut Analysis) {
        while let Some(position) = analysis.heap.pop() {
            let entry = self.trail[position as usize];
            let is_unique = analysis.heap.peek().is_none_or(|&next| next < entry.level_start);
            if entry.reason == Reason::Decision
                || analysis.entry_count > MAX_RESOLUTION_ENTRY_COUNT
                || (is_unique && self.problem.is_integer[entry.change.column as usize])
            {
                return analysis.heap.push(position);
            }
            self.explain_reason(analysis, entry.reason, position as usize);
            self.mark_antecedents(analysis, true);
        }
    }

    /// Moves `heap` to `kept`, and resolves each bound that adds at most `max_new_count` others.
    fn shorten_conflict(&mut self, analysis: &mut Analysis, max_new_count: usize) {
        while let Some(position) = analysis.heap.pop() {
            let reason = self.trail[position as usize].reason;
            let is_resolvable = reason != Reason::Decision && !analysis.kept.is_empty();
            if is_resolvable && analysis.entry_count < analysis.max_entry_count {
                self.explain_reason(analysis, reason, position as usize);
                let is_new = |entry: &&(u32, f64)| !analysis.is_marked[entry.0 as usize];
                if analysis.antecedents.iter().filter(is_new).count() <= max_new_count {
                    self.mark_antecedents(analysis, false);
                    continue;
                }
            }
            analysis.kept.push(position);
        }
    }

    /// `positions` is descending. Of several bounds on one side of a column, the tightest is kept.
    fn create_conflict(&self, positions: &[u32]) -> Conflict {
        let get_entry = |position: &u32| &self.trail[*position as usize];
        let levels =
            positions.chunk_by(|a, b| get_entry(a).level_start == get_entry(b).level_start);
        let mut literals: Vec<_> = positions.iter().map(|p| get_entry(p).change).collect();
        literals.sort_by_key(|literal| literal.get_index());
        literals.dedup_by_key(|literal| literal.get_index());
        Conflict { literals, level_count: levels.count() as u32 }
    }

    fn mark_antecedents(&self, analysis: &mut Analysis, is_involved: bool) {
        for &(position, _) in &analysis.antecedents {
            if !std::mem::replace(&mut analysis.is_marked[position as usize], true) {
                analysis.heap.push(position);
                if is_involved {
                    analysis.learned.involved_bounds.push(self.trail[position as usize].change);
                }
            }
        }
    }

    /// Sets `antecedents` to bounds with which `reason` implies the change at `position`, or is
    /// violated if `position` is the end of the trail.
    fn explain_reason(&mut self, analysis: &mut Analysis, reason: Reason, position: usize) {
        let change = self.trail.get(position).map(|entry| entry.change);
        match reason {
            Reason::Decision => unreachable!("a decision has no antecedents"),
            Reason::Side(side) => self.explain_side(analysis, side as usize, position, change),
            Reason::Conflict(conflict) => {
                self.conflicts.record_use(conflict);
                let excluded_index = change.map(|change| change.get_index() ^ 1);
                let literals = self.conflicts.get_literals(conflict);
                analysis.entry_count += literals.len();
                analysis.antecedents.clear();
                analysis.antecedents.extend(
                    (literals.iter().filter(|literal| Some(literal.get_index()) != excluded_index))
                        .filter_map(|&literal| Some((self.find_first_position(literal)?, 0.0))),
                );
            }
        }
    }

    /// Returns the position at which `literal` became true, unless it holds globally.
    fn find_first_position(&self, literal: BoundChange) -> Option<u32> {
        let mut end = self.trail_ends[literal.get_index()];
        while end as usize > self.global_length {
            let entry = &self.trail[end as usize - 1];
            if literal.get_violation(entry.previous_value) > 0.0 {
                return Some(end - 1);
            }
            end = entry.previous_end;
        }
        None
    }

    /// Returns a bound as it was before `position`, and the end of the trail entry that set it.
    #[inline]
    fn get_bound_before(&self, column: usize, is_upper: bool, position: usize) -> (f64, u32) {
        let mut value = if is_upper { self.upper[column] } else { self.lower[column] };
        let mut end = self.trail_ends[2 * column + usize::from(is_upper)];
        while end as usize > position {
            let entry = &self.trail[end as usize - 1];
            (value, end) = (entry.previous_value, entry.previous_end);
        }
        (value, end)
    }

    fn explain_side(
        &self,
        analysis: &mut Analysis,
        side: usize,
        position: usize,
        change: Option<BoundChange>,
    ) {
        let (row, sign, limit) = self.get_side(side);
        let changed_column = change.map_or(usize::MAX, |change| change.column as usize);
        self.explain_activity(analysis, row, sign, position, changed_column);
        if change.is_some() && !self.problem.is_integer[changed_column] {
            return;
        }
        let get_minimum_term = |(column, value): (usize, f64)| match change {
            Some(change) if column == changed_column => sign * value * change.negate().value,
            _ => sign * value * self.get_bound_before(column, sign * value < 0.0, position).0,
        };
        let slack = Slack::compute(limit, row.iter().map(get_minimum_term));
        self.weaken_antecedents(analysis, -slack.get_upper_bound());
    }

    /// Sets `antecedents` to the local bounds in the lowest activity of `sign * row` at `position`.
    fn explain_activity(
        &self,
        analysis: &mut Analysis,
        row: SparseVector,
        sign: f64,
        position: usize,
        skipped_column: usize,
    ) {
        analysis.antecedents.clear();
        analysis.entry_count += 2 * row.len();
        for (column, value) in row.iter() {
            let (_, end) = self.get_bound_before(column, sign * value < 0.0, position);
            if end as usize > self.global_length && column != skipped_column {
                analysis.antecedents.push((end - 1, value.abs()));
            }
        }
    }

    /// Drops antecedents, or replaces them with earlier bounds, while the row stays violated.
    fn weaken_antecedents(&self, analysis: &mut Analysis, violation: f64) {
        let mut budget = USABLE_VIOLATION_FRACTION * violation;
        let get_cost = |&(position, coefficient): &(u32, f64)| {
            let entry = &self.trail[position as usize];
            coefficient * (entry.change.value - entry.previous_value).abs()
        };
        if !analysis.antecedents.iter().any(|antecedent| get_cost(antecedent) < budget) {
            return;
        }
        analysis.antecedents.sort_by_cached_key(|entry| (get_cost(entry).to_bits(), !entry.0));
        analysis.antecedents.retain_mut(|antecedent| {
            while !analysis.is_marked[antecedent.0 as usize] && get_cost(antecedent) < budget {
                budget -= get_cost(antecedent);
                let end = self.trail[antecedent.0 as usize].previous_end;
                if end as usize <= self.global_length {
                    return false;
                }
                antecedent.0 = end - 1;
            }
            true
        });
    }
}
