//! Chooses the columns of a probing hull.
//!
//! A *group* is the columns of a short inequality, such as the flows of an arc with their switch, or the
//! locomotives that power a train. A cut needs whole groups, because a column that it omits is free to
//! satisfy the row. A support is one group, and some of those that share a row with it.

use rand::{Rng, seq::SliceRandom};
use rustc_hash::FxHashMap;

use crate::point::Point;

const GROUP_SIZE_LIMIT: usize = 12;
/// A longer row does not connect groups.
const ROW_LENGTH_LIMIT: usize = 40;
/// A column closer to a bound connects nothing.
const MIN_DISTANCE: f64 = 0.01;
/// The relative random variation of the scores.
const JITTER: f64 = 1.0;

pub struct SupportSelector<'a> {
    point: &'a Point<'a>,
    model_row_count: usize,
    /// By column: the row of its group.
    group_rows: Vec<Option<usize>>,
}

impl<'a> SupportSelector<'a> {
    pub fn new(point: &'a Point<'a>, model_row_count: usize) -> Self {
        let problem = point.problem;
        let mut rows = Vec::from_iter((0..model_row_count).filter(|&row| {
            let entries = problem.get_row(row);
            problem.row_lower[row] < problem.row_upper[row]
                && entries.len() <= GROUP_SIZE_LIMIT
                && entries.iter().any(|(column, _)| !point.variables[column].is_binary())
        }));
        rows.sort_by_key(|&row| problem.get_row(row).len());
        let mut group_rows = vec![None; problem.column_count()];
        for row in rows {
            problem
                .get_row(row)
                .iter()
                .for_each(|entry| _ = group_rows[entry.0].get_or_insert(row));
        }
        Self { point, model_row_count, group_rows }
    }

    /// Returns the rows of the groups that have a fractional column.
    pub fn list_seed_rows(&self, random: &mut impl Rng) -> Vec<usize> {
        let columns = self.group_rows.iter().zip(&self.point.variables);
        let fractional = columns
            .filter(|(_, state)| state.is_integral && state.get_fractionality() > MIN_DISTANCE);
        let mut rows: Vec<usize> = fractional.filter_map(|(&row, _)| row).collect();
        rows.sort_unstable();
        rows.dedup();
        rows.shuffle(random);
        rows
    }

    /// Returns the group of `seed_row`, and its neighbours as far as they fit in `column_count`.
    pub fn select_support(
        &self,
        seed_row: usize,
        column_count: usize,
        random: &mut impl Rng,
    ) -> Vec<usize> {
        let problem = self.point.problem;
        let list_columns = |row: usize| problem.get_row(row).iter().map(|entry| entry.0);
        let mut support = Vec::from_iter(list_columns(seed_row));
        if support.len() >= column_count {
            return support;
        }
        for neighbour in self.rank_neighbours(&support, random) {
            let mut group = self.group_rows[neighbour]
                .map_or(vec![neighbour], |row| list_columns(row).collect());
            group.retain(|column| !support.contains(column));
            if support.len() + group.len() <= column_count {
                support.extend(group);
            }
        }
        support
    }

    /// Returns the columns that share a row with `columns`, the most strongly coupled first.
    fn rank_neighbours(&self, columns: &[usize], random: &mut impl Rng) -> Vec<usize> {
        let problem = self.point.problem;
        let get_distance = |column: usize| self.point.variables[column].get_bound_distance();
        let mut scores = FxHashMap::<usize, f64>::default();
        for &column in columns.iter().filter(|&&column| get_distance(column) > MIN_DISTANCE) {
            let rows = problem.get_column(column).iter().map(|entry| entry.0);
            let rows = rows.take_while(|&row| row < self.model_row_count).take(ROW_LENGTH_LIMIT);
            let rows = rows.map(|row| problem.get_row(row));
            for (other, _) in
                rows.filter(|row| row.len() <= ROW_LENGTH_LIMIT).flat_map(|row| row.iter())
            {
                if get_distance(other) > MIN_DISTANCE {
                    *scores.entry(other).or_default() +=
                        get_distance(other).min(get_distance(column));
                }
            }
        }
        let perturb = |(column, score)| (column, score * (1.0 + JITTER * random.random::<f64>()));
        let mut neighbours: Vec<(usize, f64)> = scores.into_iter().map(perturb).collect();
        neighbours.sort_by(|first, second| second.1.total_cmp(&first.1));
        neighbours.into_iter().map(|entry| entry.0).collect()
    }
}
