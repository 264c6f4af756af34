//! Replaces the rows on a few small integer columns by the facets of their integer hull.
//!
//! A row such as `42 x + 64 y + 33 z >= 70` has a weak relaxation, and a large model has one for
//! each train. The facets give every relaxation engine the bound that would take rounds of cuts.

use rustc_hash::FxHashMap;

use crate::{activity::is_integer, convex_hull::compute_facets, working::WorkingProblem};

/// The most columns of one block.
const DIMENSION_LIMIT: usize = 6;
/// The most points in the box of one block.
const VOLUME_LIMIT: f64 = 2048.0;
/// The most rows by which one block may grow.
const GROWTH_LIMIT: usize = 3;

/// The last entry is the homogenizing one.
type Vector = [i64; DIMENSION_LIMIT + 1];

/// A set of integer points in a box with a corner at the origin. Many blocks share one.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Pattern {
    sizes: Vec<usize>,
    /// The first coordinate varies fastest.
    is_feasible: Vec<bool>,
}

impl Pattern {
    fn get_point(&self, mut index: usize) -> Vector {
        let mut point = Vector::default();
        for (coordinate, &size) in point.iter_mut().zip(&self.sizes) {
            (*coordinate, index) = ((index % size) as i64, index / size);
        }
        point[DIMENSION_LIMIT] = 1;
        point
    }

    /// Returns the facets other than those of the box.
    fn compute_inner_facets(&self) -> Option<Vec<Vector>> {
        let is_midpoint = |index: usize| {
            let mut stride = 1;
            self.sizes.iter().any(|&size| {
                let is_inner = (1..size - 1).contains(&(index / stride % size));
                let is_midpoint = is_inner
                    && self.is_feasible[index - stride]
                    && self.is_feasible[index + stride];
                stride *= size;
                is_midpoint
            })
        };
        let corners = (0..self.is_feasible.len())
            .filter(|&index| self.is_feasible[index] && !is_midpoint(index));
        let mut facets = compute_facets(
            &corners.map(|index| self.get_point(index)).collect::<Vec<_>>(),
            self.sizes.len(),
        )?;
        facets.retain(|facet| {
            let box_minimum: i64 = facet
                .iter()
                .zip(&self.sizes)
                .map(|(&value, &size)| value.min(0) * (size as i64 - 1))
                .sum();
            box_minimum + facet[DIMENSION_LIMIT] < 0
        });
        Some(facets)
    }
}

impl WorkingProblem<'_> {
    pub fn replace_small_blocks(&mut self) {
        let work_limit = self.get_work_limit(100, 2_000_000);
        let mut facets_by_pattern: FxHashMap<Pattern, Option<Vec<Vector>>> = FxHashMap::default();
        for seed in self.screen_rows(|row| self.is_block_seed(row)) {
            if !self.is_block_seed(seed) || self.should_stop(work_limit) {
                continue;
            }
            let columns: Vec<usize> = self.iterate_row(seed).map(|entry| entry.0).collect();
            let rows = self.list_block_rows(&columns);
            let pattern = self.enumerate_block(&columns, &rows);
            self.work += (pattern.is_feasible.len() * rows.len()) as u64;
            let facets = facets_by_pattern.entry(pattern).or_insert_with_key(|pattern| {
                self.work += 200 * pattern.is_feasible.len() as u64;
                pattern.compute_inner_facets()
            });
            let Some(facets) =
                facets.as_ref().filter(|facets| facets.len() <= rows.len() + GROWTH_LIMIT)
            else {
                continue;
            };
            rows.into_iter().for_each(|row| self.remove_row(row));
            for facet in facets {
                let entries =
                    columns.iter().zip(facet).map(|(&column, &value)| (column, value as f64));
                let shift: f64 =
                    entries.clone().map(|(column, value)| value * self.columns[column].lower).sum();
                self.add_row(shift - facet[DIMENSION_LIMIT] as f64, f64::INFINITY, entries, seed);
            }
        }
    }

    fn has_exact_coefficients(&self, row: usize) -> bool {
        self.iterate_row(row).all(|(_, value)| is_integer(value) && value.abs() <= 1e11)
    }

    /// A row with unit coefficients is its own hull.
    fn is_block_seed(&self, row: usize) -> bool {
        let get_size = |(column, _): (usize, f64)| {
            let state = &self.columns[column];
            if state.is_integral() && state.lower.abs() <= 1e3 {
                state.upper - state.lower + 1.0
            } else {
                f64::INFINITY
            }
        };
        (2..=DIMENSION_LIMIT as u32).contains(&self.rows[row].length)
            && !self.rows[row].is_equality()
            && self.iterate_row(row).any(|(_, value)| value.abs() != 1.0)
            && self.iterate_row(row).map(get_size).product::<f64>() <= VOLUME_LIMIT
            && self.has_exact_coefficients(row)
    }

    /// Returns the rows that have no other columns than `columns`.
    fn list_block_rows(&mut self, columns: &[usize]) -> Vec<usize> {
        self.work +=
            columns.iter().map(|&column| u64::from(self.columns[column].length)).sum::<u64>();
        let rows =
            columns.iter().flat_map(|&column| self.iterate_column(column)).map(|entry| entry.0);
        let mut rows: Vec<usize> =
            rows.filter(|&row| self.rows[row].length as usize <= columns.len()).collect();
        rows.sort_unstable();
        rows.dedup();
        rows.retain(|&row| {
            self.iterate_row(row).all(|entry| columns.contains(&entry.0))
                && self.has_exact_coefficients(row)
        });
        rows
    }

    fn enumerate_block(&self, columns: &[usize], rows: &[usize]) -> Pattern {
        let sizes: Vec<usize> = columns
            .iter()
            .map(|&column| (self.columns[column].upper - self.columns[column].lower) as usize + 1)
            .collect();
        let mut is_feasible = vec![true; sizes.iter().product()];
        for &row in rows {
            let mut activities = vec![
                self.iterate_row(row)
                    .map(|(column, value)| value * self.columns[column].lower)
                    .sum::<f64>(),
            ];
            for (&column, &size) in columns.iter().zip(&sizes) {
                let (value, stride) = (self.get_coefficient(row, column), activities.len());
                (0..stride * (size - 1))
                    .for_each(|index| activities.push(activities[index] + value));
            }
            let error = self.rows[row].error;
            let sides = self.rows[row].lower - error..=self.rows[row].upper + error;
            is_feasible
                .iter_mut()
                .zip(activities)
                .for_each(|(is_feasible, activity)| *is_feasible &= sides.contains(&activity));
        }
        Pattern { sizes, is_feasible }
    }
}
