//! {0, 1/2}-Chvatal-Gomory cuts, by Gaussian elimination modulo 2 (Koster, Zymolka and Kutschka).

use fixedbitset::FixedBitSet;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{CutKind, accumulator::Accumulator, generator::Generator, point::TOLERANCE};

const COLUMN_LIMIT: usize = 6000;
const CANDIDATE_LIMIT: usize = 300;
/// A combination is violated by half of what its loss leaves of 1.
const LOSS_LIMIT: f64 = 0.95;

/// A sum of rows modulo 2. Each odd element, a column or the slack of a row, loses its distance
/// from the bound when the sum is halved and rounded.
#[derive(Clone)]
struct Combination {
    /// Columns by descending distance, followed by the rows.
    elements: FixedBitSet,
    is_odd: bool,
    slack: f64,
    is_pivot: bool,
}

impl Generator<'_> {
    pub fn separate_zero_half(&mut self, rotation: usize) {
        let point = self.point;
        let is_candidate = |row: usize| {
            let state = point.get_row_variable(row);
            state.is_integral && state.get_bound_distance() < LOSS_LIMIT
        };
        self.separate_blocks(is_candidate, rotation, Self::separate_integral_block);
    }

    fn separate_integral_block(&mut self, mut rows: Vec<usize>, aggregation: &mut Accumulator) {
        let point = self.point;
        let get_slack = |row: usize| point.get_row_variable(row).get_bound_distance();
        rows.sort_by_key(|&row| ((get_slack(row) * 1e3) as u64, point.problem.get_row(row).len()));
        let get_distance = |column: usize| point.variables[column].get_bound_distance();
        let entries = rows.iter().flat_map(|&row| point.problem.get_row(row).iter());
        let mut columns: Vec<usize> = entries
            .map(|entry| entry.0)
            .filter(|&column| get_distance(column) > TOLERANCE)
            .collect();
        columns.sort_by(|&a, &b| get_distance(b).total_cmp(&get_distance(a)).then(a.cmp(&b)));
        columns.dedup();
        columns.truncate(COLUMN_LIMIT);
        let losses: Vec<f64> = columns
            .iter()
            .map(|&column| get_distance(column))
            .chain(rows.iter().map(|&row| get_slack(row)))
            .collect();
        let mut combinations = self.reduce_rows_modulo_two(&rows, &columns);
        let mut candidates = self.eliminate_columns(&mut combinations, columns.len(), &losses);
        candidates.sort_by(|first, second| first.0.total_cmp(&second.0));
        let work_limit = self.get_work_limit();
        for (_, elements) in candidates.into_iter().take(CANDIDATE_LIMIT) {
            if self.should_stop(work_limit) {
                break;
            }
            let members = elements.ones().filter_map(|element| element.checked_sub(columns.len()));
            // With these signs every slack has a positive coefficient, and is rounded away.
            let get_weight = |row: usize| {
                let state = point.get_row_variable(row);
                if state.upper - state.value < state.value - state.lower { 0.5 } else { -0.5 }
            };
            let multipliers: Vec<_> =
                members.map(|index| (rows[index], get_weight(rows[index]))).collect();
            self.separate_multipliers(&multipliers, CutKind::ZeroHalf, aggregation);
        }
    }

    /// Measures each variable from its closest bound.
    fn reduce_rows_modulo_two(&self, rows: &[usize], columns: &[usize]) -> Vec<Combination> {
        let point = self.point;
        let positions: FxHashMap<usize, usize> = columns.iter().copied().zip(0..).collect();
        let is_odd = |value: f64| value as i64 % 2 != 0;
        let has_odd_bound = |variable: usize| {
            let state = &point.variables[variable];
            is_odd(if state.upper - state.value < state.value - state.lower {
                state.upper
            } else {
                state.lower
            })
        };
        let reduce_row = |(index, &row): (usize, &usize)| {
            let mut elements = FixedBitSet::with_capacity(columns.len() + rows.len());
            elements.toggle(columns.len() + index);
            let mut has_odd_side = has_odd_bound(point.problem.column_count() + row);
            for (column, _) in point.problem.get_row(row).iter().filter(|entry| is_odd(entry.1)) {
                has_odd_side ^= has_odd_bound(column);
                if point.variables[column].get_bound_distance() > TOLERANCE
                    && let Some(&position) = positions.get(&column)
                {
                    elements.toggle(position);
                }
            }
            Combination {
                elements,
                is_odd: has_odd_side,
                slack: point.get_row_variable(row).get_bound_distance(),
                is_pivot: false,
            }
        };
        rows.iter().enumerate().map(reduce_row).collect()
    }

    /// Returns the distinct violated combinations that arise, each with a score; lower is better.
    fn eliminate_columns(
        &mut self,
        combinations: &mut [Combination],
        column_count: usize,
        losses: &[f64],
    ) -> Vec<(f64, FixedBitSet)> {
        let (mut candidates, mut seen) = (Vec::new(), FxHashSet::default());
        let work_limit = self.get_work_limit();
        for column in 0..column_count {
            let odd: Vec<usize> = (0..combinations.len())
                .filter(|&index| combinations[index].elements.contains(column))
                .collect();
            self.work += combinations.len() as u64 / 8;
            let unused = odd.iter().copied().filter(|&index| !combinations[index].is_pivot);
            let Some(pivot) = unused.min_by_key(|&index| (combinations[index].slack * 1e3) as u64)
            else {
                continue;
            };
            if self.should_stop(work_limit) || candidates.len() > 10 * CANDIDATE_LIMIT {
                break;
            }
            combinations[pivot].is_pivot = true;
            let source = combinations[pivot].clone();
            for &index in odd.iter().filter(|&&index| index != pivot) {
                let target = &mut combinations[index];
                if target.is_pivot && source.slack > losses[column] {
                    continue;
                }
                target.elements.symmetric_difference_with(&source.elements);
                target.is_odd ^= source.is_odd;
                target.slack += source.slack;
                self.work += 1 + source.elements.as_slice().len() as u64 / 8;
                let add_loss = |(loss, count): (f64, f64), element: usize| {
                    Some((loss + losses[element], count + 1.0)).filter(|sum| sum.0 < LOSS_LIMIT)
                };
                if target.is_odd
                    && let Some((loss, count)) =
                        target.elements.ones().try_fold((0.0, 0.0), add_loss)
                    && seen.insert(target.elements.clone())
                {
                    candidates.push((count.sqrt() / (1.0 - loss), target.elements.clone()));
                }
            }
        }
        candidates
    }
}
