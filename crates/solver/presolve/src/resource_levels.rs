//! Replaces the balance rows of a renewable resource by one knapsack row for each period.
//!
//! In `level[t] = level[t - 1] + starts - ends`, each job cancels once it has ended, so the sum of the rows up to `t`
//! lists the running jobs. The LP is the same, but covers, cliques and propagation need that form
//! (`journal/decisions/scheduling-presolve.md`). A stock has no such cancellation, and keeps its rows.

use rustc_hash::FxHashMap;

use crate::working::WorkingProblem;

const MIN_PERIOD_COUNT: usize = 4;
/// The nonzeros of the knapsack rows: relative to those of their balance rows, and of all resources.
const MAX_FILL_RATIO: usize = 30;
const MAX_NONZERO_COUNT: usize = 300_000;

/// Subtracting `multiplier` times the row `equality` from `row` removes `level` from it.
struct Link {
    level: usize,
    equality: usize,
    row: usize,
    multiplier: f64,
}

impl WorkingProblem<'_> {
    pub fn eliminate_resource_levels(&mut self) {
        let mut remaining_count = MAX_NONZERO_COUNT;
        for row in 0..self.rows.len() {
            let Some((links, nonzero_count)) = self.follow_balance_rows(row, remaining_count)
            else {
                continue;
            };
            remaining_count -= nonzero_count;
            for Link { level, equality, row, multiplier } in links {
                if self.subtract_equality(equality, multiplier, row).is_none() {
                    break;
                } else if self.is_slack_column(level) {
                    self.remove_slack_column(level);
                }
            }
        }
    }

    /// Returns the only non-binary column of `row` besides `previous_level`, if it leads to one further row.
    fn find_link(&self, equality: usize, previous_level: Option<usize>) -> Option<Link> {
        if !self.rows[equality].is_equality() || !self.is_row_exact(equality) {
            return None;
        }
        let mut levels = self.iterate_row(equality).filter(|&(column, _)| {
            !self.columns[column].is_binary() && Some(column) != previous_level
        });
        let (Some((level, value)), None) = (levels.next(), levels.next()) else { return None };
        if self.columns[level].length != 2 || self.columns[level].cost != 0.0 {
            return None;
        }
        let (row, other_value) = self.iterate_column(level).find(|entry| entry.0 != equality)?;
        (value.abs() == other_value.abs() && self.is_row_exact(row)).then_some(Link {
            level,
            equality,
            row,
            multiplier: other_value / value,
        })
    }

    /// Returns the links from `first_row` on and the nonzeros of their sums, if each sum is a knapsack and most jobs cancel.
    fn follow_balance_rows(
        &self,
        first_row: usize,
        max_nonzero_count: usize,
    ) -> Option<(Vec<Link>, usize)> {
        let mut next_link = Some(self.find_link(first_row, None)?);
        let (mut links, mut weights) = (Vec::new(), FxHashMap::<usize, f64>::default());
        let (mut sign, mut old_count, mut new_count) = (1.0, 0, 0);
        while let Some(link) = next_link {
            for (column, value) in self.iterate_row(link.equality) {
                if self.columns[column].is_binary() {
                    *weights.entry(column).or_default() += sign * value;
                    old_count += 1;
                }
            }
            weights.retain(|_, weight| *weight != 0.0);
            new_count += weights.len();
            let positive_count = weights.values().filter(|weight| **weight > 0.0).count();
            if ![0, weights.len()].contains(&positive_count)
                || new_count > max_nonzero_count.min(MAX_FILL_RATIO * old_count)
            {
                return None;
            }
            sign *= -link.multiplier;
            next_link = self.find_link(link.row, Some(link.level));
            links.push(link);
        }
        let is_renewable = links.len() >= MIN_PERIOD_COUNT && 4 * weights.len() < old_count;
        is_renewable.then_some((links, new_count))
    }
}
