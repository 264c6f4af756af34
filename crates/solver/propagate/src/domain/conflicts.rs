//! Learned conflicts and their propagation with two watched literals.
//!
//! A conflict is a set of bounds that no point of interest satisfies together.

use super::{BoundChange, Domain, Infeasible, Reason};

/// Conflicts that span at most this many decision levels are deleted last.
const CORE_LEVEL_COUNT: u32 = 2;

/// See the module documentation.
#[derive(Clone, Debug, PartialEq)]
pub struct Conflict {
    pub literals: Vec<BoundChange>,
    /// The number of decision levels among `literals` when the conflict was learned.
    pub level_count: u32,
}

#[derive(Clone, Copy)]
struct Header {
    start: u32,
    end: u32,
    level_count: u32,
    /// The value of [`ConflictStore::clock`] at the last use in an analysis.
    last_use: u32,
}

#[derive(Clone, Copy)]
struct Watch {
    /// While the signed bound at `blocker_index` exceeds this, another literal of the conflict is false.
    blocker_limit: f64,
    blocker_index: u32,
    conflict: u32,
}

impl Watch {
    #[inline]
    fn new(conflict: u32, blocker: BoundChange) -> Self {
        Self {
            blocker_limit: -blocker.get_signed_value(),
            blocker_index: blocker.get_index() as u32 ^ 1,
            conflict,
        }
    }
}

impl BoundChange {
    #[inline]
    fn get_signed_value(self) -> f64 {
        f64::from_bits(self.value.to_bits() ^ u64::from(self.is_upper) << 63)
    }
}

#[derive(Clone, Default)]
pub(super) struct ConflictStore {
    headers: Vec<Header>,
    /// The first two literals of each conflict are watched.
    literals: Vec<BoundChange>,
    /// By [`BoundChange::get_index`]. Empty until the first conflict is added.
    watches: Vec<Vec<Watch>>,
    /// Indexed like `watches`: each lower bound and each negated upper bound, for tests without a branch.
    signed_bounds: Vec<f64>,
    /// The conflicts that the next propagation attaches.
    pending: Vec<u32>,
    /// The conflicts with fewer than two literals, which have no watches.
    units: Vec<u32>,
    /// The watches of the trail below this length were visited.
    visited_length: usize,
    /// Counts the added conflicts.
    clock: u32,
}

impl ConflictStore {
    pub fn get_literals(&self, conflict: u32) -> &[BoundChange] {
        let Header { start, end, .. } = self.headers[conflict as usize];
        &self.literals[start as usize..end as usize]
    }

    pub fn record_use(&mut self, conflict: u32) {
        self.headers[conflict as usize].last_use = self.clock;
    }

    #[inline]
    pub fn record_bound(&mut self, bound: BoundChange) {
        if let Some(signed_bound) = self.signed_bounds.get_mut(bound.get_index()) {
            *signed_bound = bound.get_signed_value();
        }
    }

    #[inline]
    pub fn backtrack(&mut self, trail_length: usize, is_global: bool) {
        self.visited_length = self.visited_length.min(trail_length);
        if is_global {
            self.pending.append(&mut self.units);
        }
    }

    fn push_conflict(&mut self, literals: &[BoundChange], level_count: u32, last_use: u32) {
        let start = self.literals.len() as u32;
        self.literals.extend_from_slice(literals);
        self.pending.push(self.headers.len() as u32);
        self.headers.push(Header { start, end: self.literals.len() as u32, level_count, last_use });
    }
}

impl Domain {
    /// Adds a conflict that holds within the global bounds. The next propagation applies it.
    pub fn add_conflict(&mut self, conflict: &Conflict) {
        let store = &mut self.conflicts;
        if store.watches.is_empty() {
            store.watches.resize_with(2 * self.lower.len(), Vec::new);
            let bounds = self.lower.iter().zip(&self.upper);
            store.signed_bounds = bounds.flat_map(|(&lower, &upper)| [lower, -upper]).collect();
        }
        store.clock = store.clock.wrapping_add(1);
        store.push_conflict(&conflict.literals, conflict.level_count, store.clock);
    }

    /// Propagates, and declares the bounds global: later conflicts omit them, so the caller must not
    /// backtrack further. Beyond `max_conflict_count`, deletes the less useful half of the conflicts.
    pub fn commit_global_bounds(&mut self, max_conflict_count: usize) -> Result<(), Infeasible> {
        if self.conflicts.headers.len() > max_conflict_count {
            self.global_length = self.trail.len();
            self.delete_conflicts(max_conflict_count / 2);
        }
        self.propagate()?;
        self.global_length = self.trail.len();
        self.conflicts.units.clear();
        Ok(())
    }

    /// Restores the bounds of the last [`Self::commit_global_bounds`].
    pub fn backtrack_to_global_bounds(&mut self) {
        self.backtrack(self.global_length);
    }

    fn delete_conflicts(&mut self, kept_count: usize) {
        let mut headers = std::mem::take(&mut self.conflicts.headers);
        let literals = std::mem::take(&mut self.conflicts.literals);
        let get_literals = |header: &Header| &literals[header.start as usize..header.end as usize];
        headers.retain(|header| !get_literals(header).iter().any(|&bound| self.is_false(bound)));
        let store = &mut self.conflicts;
        headers.sort_by_key(|header| {
            let age = u64::from(store.clock.wrapping_sub(header.last_use)) + kept_count as u64 / 4;
            age * u64::from(1 + 2 * header.level_count.saturating_sub(CORE_LEVEL_COUNT))
        });
        store.watches.iter_mut().for_each(Vec::clear);
        store.pending.clear();
        store.units.clear();
        for header in headers.iter().take(kept_count) {
            store.push_conflict(get_literals(header), header.level_count, header.last_use);
        }
    }

    #[inline]
    fn is_true(&self, literal: BoundChange) -> bool {
        self.conflicts.signed_bounds[literal.get_index()] >= literal.get_signed_value()
    }

    #[inline]
    fn is_false(&self, literal: BoundChange) -> bool {
        self.conflicts.signed_bounds[literal.get_index() ^ 1] > -literal.get_signed_value()
    }

    #[inline]
    pub(super) fn propagate_conflicts(&mut self) -> Result<(), Reason> {
        if self.conflicts.headers.is_empty() {
            return Ok(());
        }
        while let Some(conflict) = self.conflicts.pending.pop() {
            self.attach_conflict(conflict)?;
        }
        while let Some(entry) = self.trail.get(self.conflicts.visited_length) {
            let index = entry.change.get_index();
            self.conflicts.visited_length += 1;
            // A path can tighten one bound thousands of times, and the visit for the last change covers all.
            let is_last_change = self.trail_ends[index] as usize == self.conflicts.visited_length;
            if is_last_change && !self.conflicts.watches[index].is_empty() {
                self.visit_watches(index)?;
            }
        }
        Ok(())
    }

    /// Watches the literals that are not true, or else those that a backtrack reverts first.
    fn attach_conflict(&mut self, conflict: u32) -> Result<(), Reason> {
        let Header { start, end, .. } = self.conflicts.headers[conflict as usize];
        let (start, end) = (start as usize, end as usize);
        self.visited_entry_count += 50 + 4 * (end - start) as u64;
        for target in start..end.min(start + 2) {
            let get_rank = |&index: &usize| match self.conflicts.literals[index] {
                literal if self.is_true(literal) => self.trail_ends[literal.get_index()],
                _ => u32::MAX,
            };
            let best = (target..end).rev().max_by_key(get_rank).expect("target is below end");
            self.conflicts.literals.swap(target, best);
        }
        match self.conflicts.literals[start..end] {
            [] => {
                self.conflicts.units.push(conflict);
                Err(Reason::Conflict(conflict))
            }
            [literal] => {
                self.conflicts.units.push(conflict);
                self.exclude_literal(literal, conflict)
            }
            [first, second, ..] => {
                self.conflicts.watches[first.get_index()].push(Watch::new(conflict, second));
                self.conflicts.watches[second.get_index()].push(Watch::new(conflict, first));
                if self.is_true(second) { self.exclude_literal(first, conflict) } else { Ok(()) }
            }
        }
    }

    fn visit_watches(&mut self, index: usize) -> Result<(), Reason> {
        let mut watches = std::mem::take(&mut self.conflicts.watches[index]);
        self.visited_entry_count += 3 * watches.len() as u64;
        let (mut position, mut result) = (0, Ok(true));
        while let Some(watch) = watches.get_mut(position) {
            if self.conflicts.signed_bounds[watch.blocker_index as usize] > watch.blocker_limit {
                position += 1;
                continue;
            }
            result = self.visit_conflict(index, watch);
            match result {
                Ok(true) => position += 1,
                Ok(false) => _ = watches.swap_remove(position),
                Err(_) => break,
            }
        }
        self.conflicts.watches[index] = watches;
        result.map(drop)
    }

    /// Returns whether `watch` stays in the list at `index`.
    #[inline(always)]
    fn visit_conflict(&mut self, index: usize, watch: &mut Watch) -> Result<bool, Reason> {
        let Header { start, end, .. } = self.conflicts.headers[watch.conflict as usize];
        let (start, end) = (start as usize, end as usize);
        let literals = &self.conflicts.literals[start..end];
        let own = usize::from(literals[1].get_index() == index);
        let other = literals[own ^ 1];
        *watch = Watch::new(watch.conflict, other);
        if self.is_false(other) || !self.is_true(literals[own]) {
            return Ok(true);
        }
        let Some(offset) = literals[2..].iter().position(|&bound| !self.is_true(bound)) else {
            return self.exclude_literal(other, watch.conflict).map(|()| true);
        };
        let replacement = literals[2 + offset];
        if self.is_false(replacement) {
            *watch = Watch::new(watch.conflict, replacement);
            return Ok(true);
        }
        self.conflicts.literals.swap(start + own, start + 2 + offset);
        self.conflicts.watches[replacement.get_index()].push(*watch);
        Ok(false)
    }

    /// Applies the complement of `literal`, or its closure on a continuous column.
    fn exclude_literal(&mut self, literal: BoundChange, conflict: u32) -> Result<(), Reason> {
        let reason = Reason::Conflict(conflict);
        if self.is_true(literal) {
            return Err(reason);
        }
        let complement = match self.problem.is_integer[literal.column as usize] {
            true => literal.negate(),
            false => BoundChange { is_upper: !literal.is_upper, ..literal },
        };
        self.push_change(complement, reason).or(Err(Reason::Decision))
    }
}
