//! Derives `x = residue (mod modulus)` from equalities of integers.
//!
//! Branching cannot find such a conflict between columns without bounds.

use num_integer::{Integer, gcd};
use rustc_hash::FxHashMap;

use crate::{
    activity::{BOUND_LIMIT, is_integer},
    working::{Kind, Outcome, WorkingProblem},
};

fn convert_to_integer(value: f64) -> Option<i64> {
    (is_integer(value) && value.abs() <= BOUND_LIMIT).then_some(value as i64)
}

impl WorkingProblem<'_> {
    /// Moves bounds to the next value of the right residue, and compares the residues of each column.
    pub fn apply_congruences(&mut self) -> Outcome {
        let mut known = FxHashMap::<usize, (i64, i64)>::default();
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
        Ok(())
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
