//! Row reductions from activity bounds that count at most one column of each set packing row.
//!
//! They find the big-M values and time windows that follow from an assignment, as in
//! `start = sum(t * x[t])` with `sum(x[t]) = 1`.

use crate::{
    number::Number,
    working::{Outcome, WorkingProblem},
};

const NO_CLIQUE: u32 = u32::MAX;
/// A smaller excess or change of a coefficient is not worth its numerical risk.
const MIN_STEP: f64 = 1e-3;

/// A term of `sign * a x`.
#[derive(Clone, Copy)]
struct Term {
    /// The set packing row that is assigned to the column.
    clique: u32,
    column: usize,
    value: f64,
}

fn iterate_groups(terms: &[Term]) -> impl Iterator<Item = &[Term]> {
    terms.chunk_by(|first, second| first.clique == second.clique && first.clique != NO_CLIQUE)
}

impl WorkingProblem<'_> {
    pub fn reduce_rows_by_cliques(&mut self, work_limit: u64) -> Outcome {
        let is_clique: Vec<bool> =
            (0..self.rows.len()).map(|row| self.is_packing_row(row)).collect();
        let mut overlaps = vec![0u32; self.rows.len()];
        // A packing row is never changed, so no two reductions justify each other.
        for row in self.list_active_rows().into_iter().filter(|&row| !is_clique[row]) {
            if self.should_stop(work_limit) {
                break;
            } else if self.rows[row].length > 2
                && let Some(mut terms) = self.group_terms(row, &is_clique, &mut overlaps)
                && self.is_row_exact(row)
            {
                for sign in [1.0, -1.0] {
                    let change_count = self.change_count;
                    self.reduce_side(row, sign, &terms)?;
                    if self.change_count != change_count {
                        break;
                    }
                    terms.iter_mut().for_each(|term| term.value = -term.value);
                }
            }
        }
        Ok(())
    }

    /// Returns whether `row` allows at most one of its binary columns to be 1.
    pub fn is_packing_row(&self, row: usize) -> bool {
        self.iterate_row(row).next().is_some_and(|(_, value)| {
            value.abs() == 1.0
                && self.rows[row].get_side(value) == 1.0
                && (self.iterate_row(row))
                    .all(|entry| entry.1 == value && self.columns[entry.0].is_binary())
        })
    }

    /// Assigns each column of `row` to its packing row with the most columns in `row`, and sorts by
    /// that. Returns `None` if no two share one. `overlaps` is scratch space of zeros.
    fn group_terms(
        &mut self,
        row: usize,
        is_clique: &[bool],
        overlaps: &mut [u32],
    ) -> Option<Vec<Term>> {
        let is_binary = |entry: &(usize, f64)| self.columns[entry.0].is_binary();
        self.iterate_row(row).filter(is_binary).nth(1)?;
        let (mut terms, mut memberships, mut work) = (Vec::new(), Vec::new(), 0);
        for entry @ (column, value) in self.iterate_row(row) {
            if is_binary(&entry) {
                work += u64::from(self.columns[column].length);
                for (clique, _) in self.iterate_column(column).filter(|entry| is_clique[entry.0]) {
                    overlaps[clique] += 1;
                    memberships.push((terms.len(), clique as u32));
                }
            }
            terms.push(Term { clique: NO_CLIQUE, column, value });
        }
        self.work += work;
        let get_overlap = |clique: u32| overlaps.get(clique as usize).map_or(1, |&count| count);
        for &(index, clique) in &memberships {
            if get_overlap(clique) > get_overlap(terms[index].clique) {
                terms[index].clique = clique;
            }
        }
        memberships.iter().for_each(|&(_, clique)| overlaps[clique as usize] = 0);
        terms.sort_by_key(|term| term.clique);
        (terms[0].clique != NO_CLIQUE).then_some(terms)
    }

    /// Returns the minimum of `direction` times the sum of `group`.
    fn get_group_minimum(&self, group: &[Term], direction: f64) -> Number {
        if let [Term { column, value, .. }] = *group {
            let minimizer = self.columns[column].get_minimizer(direction * value);
            return Number::from(minimizer) * (direction * value);
        }
        let clique = &self.rows[group[0].clique as usize];
        let has_choice =
            clique.is_equality() && clique.upper != 0.0 && clique.length as usize == group.len();
        let values = group.iter().map(|term| direction * term.value);
        values.fold(if has_choice { f64::INFINITY } else { 0.0 }, f64::min).into()
    }

    /// Applies the first reduction of `terms <= side` that succeeds.
    fn reduce_side(&mut self, row: usize, sign: f64, terms: &[Term]) -> Outcome {
        let side = self.rows[row].get_side(sign);
        let [slack, excess] = [1.0, -1.0].map(|direction: f64| {
            let minima =
                iterate_groups(terms).map(|group| self.get_group_minimum(group, direction));
            let sum = minima.fold(Number::from(direction * side), |sum, minimum| sum - minimum);
            sum.get_exact_value().filter(|sum| sum.abs() < 1e9)
        });
        if let Some(slack) = slack
            && self.fix_heavy_binaries(row, terms, slack)?
        {
            return Ok(());
        }
        let (Some(excess), other_side) = (excess, self.rows[row].get_side(-sign)) else {
            return Ok(());
        };
        let new_side = if excess <= 0.0 && !self.rows[row].is_equality() {
            Some(f64::INFINITY)
        } else if excess >= MIN_STEP && other_side.is_infinite() {
            self.tighten_groups(row, sign, terms, excess)
        } else {
            None
        };
        match new_side {
            Some(side) if sign > 0.0 => self.set_sides(row, -other_side, side),
            Some(side) => self.set_sides(row, 0.0 - side, other_side),
            None => {}
        }
        Ok(())
    }

    /// Fixes the binaries that would use more than `slack`, and returns whether there were any.
    fn fix_heavy_binaries(&mut self, row: usize, terms: &[Term], slack: f64) -> Outcome<bool> {
        if slack < 0.0 {
            return Err(self.create_conflict(row));
        }
        let mut fixings = Vec::new();
        for group in iterate_groups(terms).filter(|group| self.columns[group[0].column].is_binary())
        {
            let minimum = self.get_group_minimum(group, 1.0);
            for term in group {
                if (-minimum + term.value).get_lower_bound() > slack {
                    fixings.push((term.column, 0.0));
                } else if group.len() == 1 && -term.value > slack {
                    fixings.push((term.column, 1.0));
                }
            }
        }
        for &(column, value) in &fixings {
            self.reasons.push((column as u32, row as u32));
            self.fix_column(column, value);
        }
        Ok(!fixings.is_empty())
    }

    /// The row is redundant once a group is `excess` below its maximum, so lower values are raised to
    /// that. Returns the new side if a coefficient changed.
    fn tighten_groups(
        &mut self,
        row: usize,
        sign: f64,
        terms: &[Term],
        excess: f64,
    ) -> Option<f64> {
        let (mut side, mut changes) = (Number::from(self.rows[row].get_side(sign)), Vec::new());
        for group in iterate_groups(terms).filter(|group| self.columns[group[0].column].is_binary())
        {
            let floor = (-self.get_group_minimum(group, -1.0) - excess).get_exact_value()?;
            if floor < self.get_group_minimum(group, 1.0).value + MIN_STEP {
                continue;
            }
            // The value of the group with all its columns at 0.
            let shift = floor.max(0.0);
            side = side - shift;
            for term in group {
                let value = (Number::from(term.value.max(floor)) - shift).get_exact_value()?;
                changes.push((term.column, sign * value));
            }
        }
        let side = side.get_exact_value().filter(|_| !changes.is_empty())?;
        changes.into_iter().for_each(|(column, value)| self.set_coefficient(row, column, value));
        Some(side)
    }
}
