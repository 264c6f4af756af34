//! Derives `x = residue (mod modulus)` from equalities of integers.
//!
//! Branching cannot find such a conflict between columns without bounds.

use num_integer::{Integer, gcd};
use rustc_hash::FxHashMap;

use crate::{
    Literal,
    activity::{BOUND_LIMIT, is_integer},
    working::{Kind, Outcome, WorkingProblem},
};

/// `(residue, modulus)` by column.
type Congruences = FxHashMap<usize, (i64, i64)>;

fn convert_to_integer(value: f64) -> Option<i64> {
    (is_integer(value) && value.abs() <= BOUND_LIMIT).then_some(value as i64)
}

impl WorkingProblem<'_> {
    /// Moves bounds to the next value of the right residue, and compares the residues of each column.
    pub fn apply_congruences(&mut self) -> Outcome {
        let mut known = Congruences::default();
        for row in
            self.screen_rows(|row| self.list_congruences(row).is_some_and(|list| !list.is_empty()))
        {
            for (column, residue, modulus) in self.list_congruences(row).unwrap_or_default() {
                self.reasons.push((column as u32, row as u32));
                let (old_residue, old_modulus) =
                    known.insert(column, (residue, modulus)).unwrap_or((0, 1));
                let round_up = |bound: f64, residue: i64| {
                    convert_to_integer(bound).map_or(bound, |bound| {
                        (bound + (residue - bound).rem_euclid(modulus)) as f64
                    })
                };
                let state = &self.columns[column];
                let (lower, upper) =
                    (round_up(state.lower, residue), -round_up(-state.upper, -residue));
                if lower > upper || (residue - old_residue) % gcd(modulus, old_modulus) != 0 {
                    return Err(self.create_conflict(row));
                }
                self.tighten_bounds(column, lower, upper);
            }
        }
        let work_limit = self.get_work_limit(5, 100_000);
        for row in self.screen_rows(|row| self.has_common_period(row, &known)) {
            if !self.should_stop(work_limit) && self.has_common_period(row, &known) {
                for literal in self.list_incongruent_literals(row, &known).unwrap_or_default() {
                    self.reasons.push((literal.get_column() as u32, row as u32));
                    self.fix_column(literal.get_column(), f64::from(!literal.get_value()));
                }
            }
        }
        Ok(())
    }

    /// Returns the residue and the modulus of the values of an integer term.
    fn get_term_congruence(
        &self,
        (column, value): (usize, f64),
        known: &Congruences,
    ) -> Option<(i64, i64)> {
        let value =
            convert_to_integer(value).filter(|_| self.columns[column].kind == Kind::Integer)?;
        let (residue, modulus) = known.get(&column).copied().unwrap_or((0, 1));
        Some((value * residue, value * modulus))
    }

    /// Returns whether `row` is an equation whose terms of general integers all move by multiples of 2 or more.
    fn has_common_period(&self, row: usize, known: &Congruences) -> bool {
        let mut terms = self.iterate_row(row).filter(|entry| !self.columns[entry.0].is_binary());
        let add_term = |period: i64, entry| {
            Some(gcd(period, self.get_term_congruence(entry, known)?.1))
                .filter(|&period| period > 1)
        };
        self.rows[row].is_equality()
            && self.is_row_exact(row)
            && terms.try_fold(0, add_term) > Some(1)
    }

    /// In an equation such as `10 x = sum(k * y[k])`, where at most one `y[k]` is 1, each `k` must have the
    /// residue of the other terms. Returns the literals that have another.
    fn list_incongruent_literals(
        &mut self,
        row: usize,
        known: &Congruences,
    ) -> Option<Vec<Literal>> {
        let binaries =
            Vec::from_iter(self.iterate_row(row).filter(|entry| self.columns[entry.0].is_binary()));
        let rows = Vec::from_iter(
            self.iterate_column(binaries.get(binaries.len() / 2)?.0).map(|entry| entry.0),
        );
        self.work += rows.iter().map(|&row| u64::from(self.rows[row].length)).sum::<u64>();
        let cliques = rows
            .iter()
            .flat_map(|&row| [1.0, -1.0].map(|sign| self.get_clique_literals(row, sign)));
        let clique = cliques.flatten().max_by_key(Vec::len)?;
        // What a true literal has to add to the activity, modulo `modulus`.
        let (mut residue, mut modulus) = (i128::from(convert_to_integer(self.rows[row].upper)?), 0);
        let mut changes = Vec::new();
        for entry @ (column, value) in self.iterate_row(row) {
            if let Ok(position) =
                clique.binary_search_by_key(&column, |literal| literal.get_column())
            {
                let (literal, value) = (clique[position], i128::from(convert_to_integer(value)?));
                residue -= if literal.get_value() { 0 } else { value };
                changes.push((literal, if literal.get_value() { value } else { -value }));
            } else {
                let term = self.get_term_congruence(entry, known)?;
                (residue, modulus) = (residue - i128::from(term.0), gcd(modulus, term.1));
            }
        }
        changes.retain(|change| modulus > 1 && (change.1 - residue) % i128::from(modulus) != 0);
        Some(changes.into_iter().map(|change| change.0).collect())
    }

    /// Returns `(column, residue, modulus)` where the other coefficients share the divisor `modulus`.
    fn list_congruences(&self, row: usize) -> Option<Vec<(usize, i64, i64)>> {
        let state = &self.rows[row];
        let unit_entries = self.iterate_row(row).filter(|entry| entry.1.abs() == 1.0);
        if !state.is_equality() || state.error != 0.0 || unit_entries.take(2).count() == 2 {
            return None;
        }
        let side = convert_to_integer(state.upper)?;
        let convert_entry = |(column, value): (usize, f64)| {
            (self.columns[column].kind == Kind::Integer)
                .then_some((column, convert_to_integer(value)?))
        };
        let entries: Vec<(usize, i64)> =
            self.iterate_row(row).map(convert_entry).collect::<Option<_>>()?;
        let mut suffix_divisors = vec![0; entries.len() + 1];
        for index in (0..entries.len()).rev() {
            suffix_divisors[index] = gcd(suffix_divisors[index + 1], entries[index].1);
        }
        let (mut prefix_divisor, mut congruences) = (0, Vec::new());
        for (&(column, value), &suffix_divisor) in entries.iter().zip(&suffix_divisors[1..]) {
            let modulus = gcd(prefix_divisor, suffix_divisor);
            if modulus > 1 && suffix_divisors[0] == 1 {
                let inverse = value.rem_euclid(modulus).extended_gcd(&modulus).x;
                congruences.push((column, (side * inverse).rem_euclid(modulus), modulus));
            }
            prefix_divisor = gcd(prefix_divisor, value);
        }
        Some(congruences)
    }
}
