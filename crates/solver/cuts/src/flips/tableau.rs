//! The fundamental cycles of a spanning tree, without a graph: a pivot on their matrix exchanges one arc of the tree.
//!
//! All pivots are 1 or -1, so each tableau generates the same congruences, even if the matrix is not that of a graph.

use super::{Cycle, CycleSystem};

/// The tableau is dense, with a byte for each row and tension.
const MAX_ENTRY_COUNT: usize = 1 << 26;
/// Cycles that are not fundamental can give larger entries than 1 until the last pivot. Their products fit an `i8`.
const MAX_MAGNITUDE: i8 = 10;

#[derive(Clone)]
pub struct Tableau {
    period: i64,
    /// The signs and the side of each cycle.
    rows: Vec<(Vec<i8>, i64)>,
    /// For each row, the tension outside the tree, which no other row has.
    pivots: Vec<u32>,
}

impl Tableau {
    /// Returns the tableau of a tree of least span. Returns `None` if it is too large, if the matrix turns out not to
    /// be totally unimodular, or if the congruences contradict each other.
    pub fn new(system: &CycleSystem) -> Option<Self> {
        (system.rows.len() * system.tensions.len() <= MAX_ENTRY_COUNT).then_some(())?;
        let rows = system.rows.iter().map(|row| {
            let (cycle, mut values) = (system.convert_row(row), vec![0; system.tensions.len()]);
            cycle.entries.into_iter().for_each(|(tension, sign)| values[tension as usize] = sign);
            (values, cycle.side)
        });
        let mut tableau = Self { period: system.period, rows: rows.collect(), pivots: Vec::new() };
        tableau.eliminate_columns(&Vec::from_iter(
            system.bounds.iter().map(|[lower, upper]| upper - lower),
        ))?;
        let rank = tableau.pivots.len();
        let is_consistent = tableau
            .rows
            .drain(rank..)
            .all(|(values, side)| side == 0 && values.iter().all(|&value| value == 0));
        (is_consistent && tableau.list_cycles().len() == rank).then_some(tableau)
    }

    pub fn get_period(&self) -> i64 {
        self.period
    }

    pub fn get_pivots(&self) -> &[u32] {
        &self.pivots
    }

    pub fn count_entries(&self) -> usize {
        self.rows.iter().map(|row| row.0.len()).sum()
    }

    /// Changes to the tree of least `weights`. A matrix that is not totally unimodular may lose all its cycles.
    pub fn update_tree(&mut self, weights: &[f64]) {
        if self.eliminate_columns(weights).is_none() {
            self.rows.clear();
        }
    }

    /// Pivots on the tensions in descending order of `weights`.
    fn eliminate_columns(&mut self, weights: &[f64]) -> Option<()> {
        let mut order = Vec::from_iter(0..weights.len());
        order.sort_by(|&first, &second| weights[second].total_cmp(&weights[first]));
        self.pivots.clear();
        for tension in order {
            let rank = self.pivots.len();
            let Some(distance) = self.rows[rank..].iter().position(|row| row.0[tension].abs() == 1)
            else {
                continue;
            };
            self.rows.swap(rank, rank + distance);
            let (earlier_rows, rest) = self.rows.split_at_mut(rank);
            let ((pivot_values, pivot_side), later_rows) = rest.split_first_mut()?;
            for (values, side) in
                earlier_rows.iter_mut().chain(later_rows).filter(|row| row.0[tension] != 0)
            {
                let (factor, mut is_small) = (values[tension] * pivot_values[tension], true);
                for (value, &pivot_value) in values.iter_mut().zip(pivot_values.iter()) {
                    *value = value.wrapping_sub(factor.wrapping_mul(pivot_value));
                    is_small &= (-MAX_MAGNITUDE..=MAX_MAGNITUDE).contains(value);
                }
                is_small.then_some(())?;
                *side = (*side - i64::from(factor) * *pivot_side).rem_euclid(self.period);
            }
            self.pivots.push(tension as u32);
        }
        Some(())
    }

    /// Returns the rows whose entries are 1 or -1.
    pub fn list_cycles(&self) -> Vec<Cycle> {
        let create_cycle = |(values, side): &(Vec<i8>, i64)| {
            let entries =
                Vec::from_iter((0..).zip(values.iter().copied()).filter(|entry| entry.1 != 0));
            entries
                .iter()
                .all(|entry| entry.1.abs() == 1)
                .then(|| Cycle::new(entries, *side, self.period))
        };
        Vec::from_iter(self.rows.iter().filter_map(create_cycle))
    }
}
