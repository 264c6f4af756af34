//! Fixes columns that other columns can replace at no greater cost.
//!
//! Column `better` dominates `worse` if moving a unit from `worse` to `better` violates no row and
//! does not raise the objective. Some optimal solution then has `better` at its upper bound or
//! `worse` at its lower bound. `worse` is fixed if the first case implies the second.

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use shunter_parallel::map_indices;

use crate::{
    activity::ActivityCache, number::Number, parallel::group_by_hash, working::WorkingProblem,
};

/// Bloom filters of the rows that a column can violate by moving up, and by moving down.
#[derive(Clone, Copy, Default)]
struct Signature {
    up_locks: u64,
    down_locks: u64,
    cost: f64,
}

impl Signature {
    #[inline]
    fn may_dominate(self, other: Self) -> bool {
        (self.up_locks & !other.up_locks) | (other.down_locks & !self.down_locks) == 0
            && self.cost <= other.cost
    }
}

struct Search {
    signatures: Vec<Signature>,
    activities: ActivityCache,
    work_limit: u64,
}

impl WorkingProblem<'_> {
    /// Returns the signature of `column`, and the hash of its entries in two-sided rows if it has any.
    fn compute_signature(
        &self,
        column: usize,
        finite_sides: &[[bool; 2]],
    ) -> (Signature, Option<u64>) {
        let mut signature = Signature { cost: self.columns[column].cost, ..Default::default() };
        let (mut hasher, mut has_two_sided_row) = (FxHasher::default(), false);
        for (row, value) in self.iterate_column(column) {
            let locks =
                [value > 0.0, value < 0.0].map(|is_upper| finite_sides[row][usize::from(is_upper)]);
            signature.up_locks |= u64::from(locks[0]) << (row % 64);
            signature.down_locks |= u64::from(locks[1]) << (row % 64);
            if locks == [true, true] {
                (row, value.to_bits()).hash(&mut hasher);
                has_two_sided_row = true;
            }
        }
        (signature, has_two_sided_row.then(|| hasher.finish()))
    }

    pub fn fix_dominated_columns(&mut self, work_limit: u64) {
        // Unlike the rows, this fits into the cache.
        let finite_sides = map_indices(self.rows.len(), |row| {
            [self.rows[row].lower, self.rows[row].upper].map(f64::is_finite)
        });
        let results =
            map_indices(self.columns.len(), |column| self.compute_signature(column, &finite_sides));
        let (mut hashes, mut inequality_columns) = (Vec::new(), Vec::new());
        for column in self.list_active_columns() {
            match results[column].1 {
                Some(hash) => hashes.push((hash, column)),
                None => inequality_columns.push(column),
            }
        }
        let signatures = results.into_iter().map(|result| result.0).collect();
        let activities = ActivityCache::new(self.rows.len());
        let mut search = Search { signatures, activities, work_limit };
        // Only columns that agree in all two-sided rows can dominate each other.
        for mut group in group_by_hash(hashes.into_iter()) {
            group.sort_by(|&a, &b| search.signatures[a].cost.total_cmp(&search.signatures[b].cost));
            for &worse in group.iter().rev() {
                let candidates = &group[..group.len().min(64)];
                candidates.iter().any(|&better| self.fix_if_dominated(better, worse, &mut search));
                self.work += candidates.len() as u64 / 4;
            }
        }
        self.scan_inequality_columns(&inequality_columns, &mut search);
    }

    /// A dominating column is in every row that locks `worse` downward, and `worse` is in every row
    /// that locks it upward, so the shortest such row lists all candidates.
    fn scan_inequality_columns(&mut self, columns: &[usize], search: &mut Search) {
        let scans = map_indices(columns.len(), |index| {
            let column = columns[index];
            let is_worse = search.signatures[column].down_locks != 0;
            let direction = if is_worse { -1.0 } else { 1.0 };
            let locks = self
                .iterate_column(column)
                .filter(|&(row, value)| self.is_locked_by(row, value, direction));
            let shortest = locks.map(|(row, _)| (self.rows[row].length, row)).min()?;
            Some((shortest, is_worse, column))
        });
        let mut scans = Vec::from_iter(scans.into_iter().flatten());
        shunter_parallel::sort_unstable(&mut scans);
        for scan in scans.chunk_by(|first, second| first.0 == second.0) {
            // One contiguous copy of the signatures serves all columns that scan this row.
            let members: Vec<usize> = self.iterate_row(scan[0].0.1).map(|entry| entry.0).collect();
            let signatures: Vec<Signature> =
                members.iter().map(|&other| search.signatures[other]).collect();
            self.work += members.len() as u64;
            for &(_, is_worse, column) in scan {
                if self.should_stop(search.work_limit) {
                    return;
                }
                self.work += members.len() as u64 / 8;
                let own = search.signatures[column];
                for (&other, &signature) in members.iter().zip(&signatures) {
                    if is_worse {
                        if signature.may_dominate(own)
                            && self.fix_if_dominated(other, column, search)
                        {
                            break;
                        }
                    } else if own.may_dominate(signature) {
                        self.fix_if_dominated(column, other, search);
                    }
                }
            }
        }
    }

    fn fix_if_dominated(&mut self, better: usize, worse: usize, search: &mut Search) -> bool {
        let (first, second) = (&self.columns[better], &self.columns[worse]);
        if better == worse
            || !search.signatures[better].may_dominate(search.signatures[worse])
            || !(self.is_column_active[better] && self.is_column_active[worse])
            || first.is_integral() && !second.is_integral()
            // Whole units of `worse` could leave a continuous `better` just short of its bound.
            || !first.is_integral() && second.is_integral() && first.upper.is_finite()
            || second.lower.is_infinite()
            || self.should_stop(search.work_limit)
        {
            return false;
        }
        self.work += 4 + u64::from(second.length);
        if !self.dominates(better, worse) || !self.implies_lower_bound(better, worse, search) {
            return false;
        }
        let lower = self.columns[worse].lower;
        // At 0 the sides stay, and the cached activities remain valid bounds.
        if lower != 0.0 {
            search.activities.invalidate_column(self, worse);
        }
        self.fix_column(worse, lower);
        true
    }

    fn dominates(&self, better: usize, worse: usize) -> bool {
        let mut first = self.iterate_column(better).peekable();
        let mut second = self.iterate_column(worse).peekable();
        while let Some(row) =
            first.peek().into_iter().chain(second.peek()).map(|entry| entry.0).min()
        {
            let is_current = |entry: &(usize, f64)| entry.0 == row;
            let change = first.next_if(is_current).map_or(0.0, |entry| entry.1)
                - second.next_if(is_current).map_or(0.0, |entry| entry.1);
            if change != 0.0 && self.is_locked_by(row, change, 1.0) {
                return false;
            }
        }
        true
    }

    /// Returns whether `worse` can be at its lower bound whenever `better` is at its upper bound.
    fn implies_lower_bound(&mut self, better: usize, worse: usize, search: &mut Search) -> bool {
        if self.columns[better].upper == f64::INFINITY {
            return true;
        }
        let mut is_unneeded = self.columns[worse].cost >= 0.0;
        for (row, value) in self.iterate_column(worse).collect::<Vec<_>>() {
            let activity = search.activities.get_activity(self, row);
            let (first, second) = (&self.columns[better], &self.columns[worse]);
            let better_value = self.get_coefficient(row, better);
            let sign = value.signum();
            let shift = if sign * better_value > 0.0 {
                (Number::from(first.upper) - first.lower) * better_value.abs()
            } else {
                Number::default()
            };
            // The minimum of `sign * a x` with `better` at its upper and `worse` at its lower bound.
            let minimum = (shift + activity.get_minimum(sign).get_bound()).get_lower_bound();
            if !minimum.is_finite() {
                is_unneeded &= !self.is_locked_by(row, value, -1.0);
                continue;
            }
            let slack = self.compute_slack(row, sign, minimum);
            if slack <= 0.0 || second.is_integral() && value.abs() > slack {
                return true;
            }
            is_unneeded &= -minimum <= self.rows[row].get_side(-sign);
        }
        is_unneeded
    }

    /// Fixes each column whose rows can all be satisfied more cheaply by single unlocked binaries.
    pub fn fix_replaceable_columns(&mut self) {
        let is_candidate = |column: usize| {
            self.columns[column].is_binary()
                && self.columns[column].cost >= 0.0
                && !self.is_locked(column, 1.0)
        };
        let is_candidate = map_indices(self.columns.len(), |column| {
            self.is_column_active[column] && is_candidate(column)
        });
        if !is_candidate.contains(&true) {
            return;
        }
        let mut cheapest = vec![(f64::INFINITY, usize::MAX); self.rows.len()];
        for row in self.screen_rows(|row| self.iterate_row(row).any(|entry| is_candidate[entry.0]))
        {
            let sign = if self.rows[row].lower.is_finite() { -1.0 } else { 1.0 };
            let activity = self.compute_activity(row);
            let excess =
                Number::from(activity.get_maximum_bound(sign)) - self.rows[row].get_side(sign);
            let shortfall = excess.get_upper_bound();
            for (column, value) in self.iterate_row(row) {
                let cost = self.columns[column].cost;
                if is_candidate[column] && value.abs() >= shortfall && cost < cheapest[row].0 {
                    cheapest[row] = (cost, column);
                }
            }
        }
        // A column that is the cheapest of one of its rows is kept, so no replacement is ever fixed.
        for column in (0..self.columns.len()).filter(|&column| is_candidate[column]) {
            let get_cost = |(row, _): (usize, f64)| {
                if cheapest[row].1 == column { f64::INFINITY } else { cheapest[row].0 }
            };
            if self.iterate_column(column).map(get_cost).sum::<f64>() <= self.columns[column].cost {
                self.fix_column(column, 0.0);
            }
        }
    }
}
