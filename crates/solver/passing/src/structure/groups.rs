//! Groups of columns that are decided together, and their patterns.
//!
//! General integer columns that share short inequalities form one group, such as the locomotives of
//! all types on an arc. Each binary column is a group of its own.

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;
use shunter_lns::is_binary;
use shunter_model::Problem;

use super::{ColumnRole, Lists, Stocks};
use crate::{Relaxation, Threads};

const MAX_COLUMN_COUNT: usize = 16;
/// The size of a pattern is the sum of its values. It grows until a group has this many patterns,
const MIN_PATTERN_COUNT: usize = 30;
/// or until it is this far above the size in the relaxation.
const MAX_EXTRA_SIZE: usize = 4;
/// These end the growth even below the size in the relaxation.
const MAX_PATTERN_COUNT: usize = 400;
const MAX_VISITED_COUNT: usize = 10_000;
/// On the limit of the reduced cost. The relaxation is weak for flows with fixed charges.
const GENERAL_COST_FACTOR: f64 = 3.0;
/// A column stays at most this far below its value in the relaxation.
const MAX_DECREASE: f64 = 4.0;
/// An equation with more groups joins no patterns.
pub const MAX_JOINED_COUNT: usize = 24;
const TOLERANCE: f64 = 1e-6;
const NO_GROUP: u32 = u32::MAX;

pub struct Groups {
    pub columns: Lists<u32>,
    /// By group, then by pattern and column: the difference to `base_values`.
    changes: Lists<i8>,
    /// Pattern 0 of each group, and the values of the columns that reduced costs fix.
    pub base_values: Vec<f64>,
    /// By group, whether it is one binary column.
    pub is_binary: Vec<bool>,
    group_indices: Vec<u32>,
    /// The groups of each row, in ascending order.
    pub by_row: Lists<u32>,
    /// By row, whether it has only discrete columns.
    pub is_discrete_row: Vec<bool>,
}

/// The values of the patterns of one group, above the lower bounds.
struct Patterns {
    values: Vec<i8>,
    max_size: usize,
}

impl Groups {
    /// Keeps only the values that cost at most `max_reduced_cost`.
    pub async fn new(
        problem: &Problem,
        stocks: &Stocks,
        relaxation: &Relaxation,
        max_reduced_cost: f64,
        threads: &mut Threads,
    ) -> Self {
        let (base_values, ranges): (Vec<f64>, Vec<i8>) = (0..problem.column_count())
            .map(|column| match stocks.roles[column] {
                ColumnRole::Discrete => {
                    restrict_column(problem, relaxation, max_reduced_cost, column)
                }
                ColumnRole::Stock => (0.0, 0),
                ColumnRole::Slack(_) => (relaxation.values[column], 0),
            })
            .unzip();
        let mut groups = Self::group_columns(problem, stocks, base_values, &ranges);
        let enumerate = |group: usize, min_size: usize| {
            PatternSearch::new(problem, &groups, &ranges, group).list_patterns(relaxation, min_size)
        };
        // An arc has to carry the patterns of the trains at its ends, so those come first.
        let required = threads
            .map_indices(groups.count_groups(), |group| {
                let is_used = groups.compute_size(relaxation, group) > 0.5;
                (is_used && !groups.is_binary[group]).then(|| enumerate(group, 0))
            })
            .await;
        let get_joined_size = |row: usize| {
            let members = groups.by_row.get_list(row).iter();
            let sizes =
                members.filter_map(|&group| Some(required[group as usize].as_ref()?.max_size));
            if groups.joins_patterns(problem, row) { sizes.max() } else { None }
        };
        let others = threads
            .map_indices(groups.count_groups(), |group| {
                if groups.is_binary[group] {
                    return None;
                }
                let size =
                    groups.list_rows(problem, group).filter_map(get_joined_size).max().unwrap_or(0);
                let is_complete = required[group].as_ref().is_some_and(|own| own.max_size >= size);
                (!is_complete).then(|| enumerate(group, size))
            })
            .await;
        for (group, (other, required)) in others.iter().zip(&required).enumerate() {
            let values =
                other.as_ref().or(required.as_ref()).map_or(&[0, 1][..], |list| &list.values);
            let columns = groups.columns.get_list(group);
            let first = &values[..columns.len()];
            groups.changes.push_list(
                values.iter().zip(first.iter().cycle()).map(|(value, base)| value - base),
            );
            for (&column, &value) in columns.iter().zip(first) {
                groups.base_values[column as usize] += f64::from(value);
            }
        }
        groups
    }

    fn group_columns(
        problem: &Problem,
        stocks: &Stocks,
        base_values: Vec<f64>,
        ranges: &[i8],
    ) -> Self {
        let (column_count, rows) = (problem.column_count(), 0..problem.row_count());
        let list_columns = |row: usize| problem.get_row(row).iter().map(|entry| entry.0);
        // Large values have too many patterns together.
        let is_general = |&column: &usize| {
            ranges[column] > 0
                && base_values[column] < problem.column_lower[column] + 0.5
                && !is_binary(problem, column)
        };
        let list_general = |row: usize| list_columns(row).filter(is_general);
        let mut tying_rows = Vec::from_iter(
            (rows.clone().filter(|&row| !problem.is_narrow_row(row)))
                .filter(|&row| {
                    list_columns(row).all(|column| stocks.roles[column] != ColumnRole::Stock)
                })
                .map(|row| (list_general(row).count(), row))
                .filter(|(count, _)| (2..=MAX_COLUMN_COUNT).contains(count)),
        );
        tying_rows.sort_unstable();
        let (mut sets, mut sizes) = (UnionFind::<usize>::new(column_count), vec![1; column_count]);
        for (_, row) in tying_rows {
            let roots = collect_distinct(list_general(row).map(|column| sets.find_mut(column)));
            let size = roots.iter().map(|&root| sizes[root]).sum();
            if size <= MAX_COLUMN_COUNT {
                roots.iter().for_each(|&root| _ = sets.union(roots[0], root));
                sizes[sets.find_mut(roots[0])] = size;
            }
        }
        let (mut group_indices, mut is_binary_group) = (vec![NO_GROUP; column_count], Vec::new());
        let free_columns = (0..column_count).filter(|&column| ranges[column] > 0);
        for column in free_columns.clone() {
            let root = sets.find_mut(column);
            if group_indices[root] == NO_GROUP {
                group_indices[root] = is_binary_group.len() as u32;
                is_binary_group.push(is_binary(problem, column));
            }
            group_indices[column] = group_indices[root];
        }
        let mut by_row = Lists::default();
        for row in rows.clone() {
            let members = list_columns(row).map(|column| group_indices[column]);
            by_row.push_list(collect_distinct(members.filter(|&group| group != NO_GROUP)));
        }
        let is_discrete = |column: usize| stocks.roles[column] == ColumnRole::Discrete;
        let pairs = free_columns.map(|column| (group_indices[column] as usize, column as u32));
        Self {
            columns: Lists::from_pairs(is_binary_group.len(), pairs),
            changes: Lists::default(),
            base_values,
            is_binary: is_binary_group,
            group_indices,
            by_row,
            is_discrete_row: rows.map(|row| list_columns(row).all(is_discrete)).collect(),
        }
    }

    pub fn count_groups(&self) -> usize {
        self.is_binary.len()
    }

    pub fn get_group(&self, column: usize) -> Option<usize> {
        Some(self.group_indices[column])
            .filter(|&group| group != NO_GROUP)
            .map(|group| group as usize)
    }

    /// Iterates over the patterns, as the changes of the columns of `group`.
    pub fn iterate_patterns(&self, group: usize) -> std::slice::ChunksExact<'_, i8> {
        self.changes.get_list(group).chunks_exact(self.columns.get_list(group).len())
    }

    /// Lists a row once for each of its columns in `group`.
    pub fn list_rows(&self, problem: &Problem, group: usize) -> impl Iterator<Item = usize> {
        let columns = self.columns.get_list(group).iter();
        columns.flat_map(|&column| problem.get_column(column as usize).iter().map(|entry| entry.0))
    }

    /// Returns whether `row` is an equation between a few groups, such as the flow balance of a train.
    pub fn joins_patterns(&self, problem: &Problem, row: usize) -> bool {
        self.is_discrete_row[row]
            && problem.is_narrow_row(row)
            && (2..=MAX_JOINED_COUNT).contains(&self.by_row.get_list(row).len())
    }

    pub fn compute_base_activity(&self, problem: &Problem, row: usize) -> f64 {
        problem.get_row(row).iter().map(|(column, value)| value * self.base_values[column]).sum()
    }

    fn compute_size(&self, relaxation: &Relaxation, group: usize) -> f64 {
        let columns = self.columns.get_list(group).iter().map(|&column| column as usize);
        columns.map(|column| relaxation.values[column] - self.base_values[column]).sum()
    }
}

pub fn collect_distinct<Item: Ord>(items: impl IntoIterator<Item = Item>) -> Vec<Item> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}

/// The finalizer of SplitMix64.
pub fn mix_bits(value: u64) -> i64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (value ^ value >> 31) as i64
}

/// Returns the lowest value of a discrete column, and how many further values it has.
fn restrict_column(
    problem: &Problem,
    relaxation: &Relaxation,
    max_cost: f64,
    column: usize,
) -> (f64, i8) {
    let (value, reduced_cost) = (relaxation.values[column], relaxation.reduced_costs[column]);
    let max_cost = max_cost * if is_binary(problem, column) { 1.0 } else { GENERAL_COST_FACTOR };
    let get_reach = |cost: f64| if cost > 0.0 { (max_cost / cost).floor() } else { f64::MAX };
    let lower = (value + 0.01).floor() - get_reach(-reduced_cost).min(MAX_DECREASE);
    let lower = lower.max((problem.column_lower[column] - 1e-5).ceil());
    let upper = (value - 0.01).ceil() + get_reach(reduced_cost);
    let upper = upper.min((problem.column_upper[column] + 1e-5).floor());
    (lower + 0.0, (upper - lower).max(0.0) as i8)
}

/// Enumerates the patterns that satisfy the rows within one group. Of those with the same activities
/// in all other rows, it keeps the cheapest.
struct PatternSearch<'a> {
    groups: &'a Groups,
    group: usize,
    /// By column: its range, its cost, and a linear hash of its coefficients in the other rows.
    columns: Vec<(i8, f64, i64)>,
    /// By column and inner row.
    coefficients: Vec<f64>,
    /// By inner row, its sides minus the activity of `values`.
    sides: Vec<[f64; 2]>,
    values: Vec<i8>,
    patterns: Vec<i8>,
    /// By hash, the start in `patterns` and the cost.
    cheapest: FxHashMap<i64, (usize, f64)>,
    visited_count: usize,
}

impl<'a> PatternSearch<'a> {
    fn new(problem: &Problem, groups: &'a Groups, ranges: &[i8], group: usize) -> Self {
        let is_inner =
            |&row: &usize| groups.is_discrete_row[row] && groups.by_row.get_list(row).len() == 1;
        let rows = collect_distinct(groups.list_rows(problem, group).filter(is_inner));
        let (mut columns, mut coefficients) = (Vec::new(), Vec::new());
        for column in groups.columns.get_list(group).iter().map(|&column| column as usize) {
            let (start, mut hash) = (coefficients.len(), 0_i64);
            coefficients.resize(start + rows.len(), 0.0);
            for (row, value) in problem.get_column(column).iter() {
                match rows.binary_search(&row) {
                    Ok(index) => coefficients[start + index] = value,
                    _ => {
                        hash = hash
                            .wrapping_add(mix_bits(row as u64).wrapping_mul((value * 1e6) as i64))
                    }
                }
            }
            columns.push((ranges[column], problem.objective[column], hash));
        }
        let get_sides = |&row: &usize| {
            let base = groups.compute_base_activity(problem, row);
            [problem.row_lower[row] - base, problem.row_upper[row] - base]
        };
        Self {
            groups,
            group,
            values: vec![0; columns.len()],
            columns,
            coefficients,
            sides: rows.iter().map(get_sides).collect(),
            patterns: Vec::new(),
            cheapest: FxHashMap::default(),
            visited_count: 0,
        }
    }

    /// Without a feasible pattern, the result has the lower bounds, and the repair has to meet the rows.
    fn list_patterns(mut self, relaxation: &Relaxation, min_size: usize) -> Patterns {
        let relaxed_size = (self.groups.compute_size(relaxation, self.group) - 0.3).ceil() as usize;
        let mut size = 0;
        loop {
            self.add_units(0, size, 0.0, 0);
            let count = self.cheapest.len();
            let is_enough = count >= MIN_PATTERN_COUNT || size >= relaxed_size + MAX_EXTRA_SIZE;
            if (is_enough && size >= min_size.max(relaxed_size))
                || count >= MAX_PATTERN_COUNT
                || self.visited_count >= MAX_VISITED_COUNT
            {
                let values = if count == 0 { self.values } else { self.patterns };
                return Patterns { values, max_size: size };
            }
            size += 1;
        }
    }

    /// Visits each way to add `unit_count` units to the columns from `first_index` on.
    fn add_units(&mut self, first_index: usize, unit_count: usize, cost: f64, hash: i64) {
        if unit_count == 0 {
            return self.record_pattern(cost, hash);
        }
        for index in first_index..self.columns.len() {
            let (range, unit_cost, unit_hash) = self.columns[index];
            if self.values[index] < range {
                self.change_value(index, 1);
                self.add_units(
                    index,
                    unit_count - 1,
                    cost + unit_cost,
                    hash.wrapping_add(unit_hash),
                );
                self.change_value(index, -1);
            }
        }
    }

    fn change_value(&mut self, index: usize, change: i8) {
        self.values[index] += change;
        let coefficients = &self.coefficients[index * self.sides.len()..];
        for (sides, coefficient) in self.sides.iter_mut().zip(coefficients) {
            *sides = sides.map(|side| side - f64::from(change) * coefficient);
        }
    }

    fn record_pattern(&mut self, cost: f64, hash: i64) {
        self.visited_count += 1;
        if self.sides.iter().all(|&[lower, upper]| lower <= TOLERANCE && upper >= -TOLERANCE) {
            let (start, lowest_cost) = self.cheapest.entry(hash).or_insert_with(|| {
                self.patterns.extend_from_slice(&self.values);
                (self.patterns.len() - self.values.len(), cost)
            });
            if cost < *lowest_cost {
                *lowest_cost = cost;
                self.patterns[*start..][..self.values.len()].copy_from_slice(&self.values);
            }
        }
    }
}
