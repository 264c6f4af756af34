//! Restates a problem on its binary columns, and sorts its rows by how the search treats them.

use shunter_model::Problem;
use shunter_simd::Mask;

const TOLERANCE: f64 = 1e-7;

/// A row that asks for at least one of its columns, at most one, or both.
pub(super) struct ChoiceRow {
    pub columns: Vec<u32>,
    pub is_covering: bool,
    pub is_packing: bool,
}

impl ChoiceRow {
    #[inline(always)]
    pub fn find_violated_lanes(&self, chosen_once: Mask, chosen_twice: Mask) -> Mask {
        let uncovered = if self.is_covering { !chosen_once } else { 0 };
        uncovered | if self.is_packing { chosen_twice } else { 0 }
    }
}

/// Any other row, scaled to a largest coefficient of 1.
pub(super) struct SideRow {
    pub entries: Vec<(u32, f32)>,
    pub lower: f32,
    pub upper: f32,
}

/// Each column is 0 at the lower bound of its column in the problem, and 1 at the upper bound.
pub(super) struct BinaryRows {
    /// The column of the problem for each column here.
    pub columns: Vec<usize>,
    pub choice_rows: Vec<ChoiceRow>,
    pub side_rows: Vec<SideRow>,
}

/// A row after the columns outside the search have moved to its sides.
struct ResidualRow {
    entries: Vec<(u32, f64)>,
    lower: f64,
    upper: f64,
}

impl BinaryRows {
    /// The columns that the search cannot move keep their `values`.
    pub fn new(problem: &Problem, values: &[f64]) -> Self {
        let is_movable = find_movable_columns(problem, values);
        let columns: Vec<_> = (0..values.len()).filter(|&column| is_movable[column]).collect();
        let mut indices = vec![None; values.len()];
        (0..).zip(&columns).for_each(|(index, &column)| indices[column] = Some(index));
        let mut rows = Self { columns, choice_rows: Vec::new(), side_rows: Vec::new() };
        for row in 0..problem.row_count() {
            rows.add_row(ResidualRow::new(problem, row, values, |column| indices[column]));
        }
        rows.remove_dominated_rows();
        rows
    }

    pub fn retain_columns(&mut self, is_kept: &[bool]) {
        let mut new_indices = 0..;
        let indices: Vec<_> = is_kept
            .iter()
            .map(|&is_kept| if is_kept { new_indices.next() } else { None })
            .collect();
        let renumber =
            |column: &mut u32| indices[*column as usize].map(|index| *column = index).is_some();
        self.choice_rows.iter_mut().for_each(|row| row.columns.retain_mut(renumber));
        self.side_rows
            .iter_mut()
            .for_each(|row| row.entries.retain_mut(|entry| renumber(&mut entry.0)));
        let mut is_kept = is_kept.iter();
        self.columns.retain(|_| is_kept.next() == Some(&true));
    }

    /// Removes each row that contains a covering row, because both would send the same message. If it
    /// is a packing row, its other columns cannot be chosen.
    fn remove_dominated_rows(&mut self) {
        let rows = &mut self.choice_rows;
        let mut rows_by_first_column = vec![Vec::new(); self.columns.len()];
        for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.is_covering) {
            rows_by_first_column[row.columns[0] as usize].push(index);
        }
        let (mut is_dominated, mut is_kept) =
            (vec![false; rows.len()], vec![true; self.columns.len()]);
        for index in 0..rows.len() {
            let columns = &rows[index].columns;
            let is_subset = |&&other: &&usize| {
                other != index
                    && !is_dominated[other]
                    && rows[other]
                        .columns
                        .iter()
                        .all(|column| columns.binary_search(column).is_ok())
            };
            let mut candidates =
                columns.iter().flat_map(|&column| &rows_by_first_column[column as usize]);
            let Some(&subset) = candidates.find(is_subset) else { continue };
            is_dominated[index] = true;
            if rows[index].is_packing {
                for column in columns {
                    is_kept[*column as usize] &= rows[subset].columns.binary_search(column).is_ok();
                }
                rows[subset].is_packing = true;
            }
        }
        let mut is_dominated = is_dominated.into_iter();
        rows.retain(|_| is_dominated.next() == Some(false));
        self.retain_columns(&is_kept);
    }

    fn add_row(&mut self, row: ResidualRow) {
        let coefficients = || row.entries.iter().map(|entry| entry.1);
        let needs_lower = coefficients().map(|value| value.min(0.0)).sum::<f64>() < row.lower;
        let needs_upper = coefficients().map(|value| value.max(0.0)).sum::<f64>() > row.upper;
        if row.entries.is_empty() || !(needs_lower || needs_upper) {
            return;
        }
        if row.is_choice(needs_lower, needs_upper) {
            let columns = row.entries.iter().map(|entry| entry.0).collect();
            let (is_covering, is_packing) = (needs_lower, needs_upper);
            return self.choice_rows.push(ChoiceRow { columns, is_covering, is_packing });
        }
        let largest = coefficients().fold(0.0, |largest, value| value.abs().max(largest));
        let scale = |value: f64| (value / largest) as f32;
        self.side_rows.push(SideRow {
            entries: row.entries.iter().map(|&(column, value)| (column, scale(value))).collect(),
            lower: scale(row.lower),
            upper: scale(row.upper),
        });
    }
}

impl ResidualRow {
    /// The sides include the tolerance, and the first coefficient is positive.
    fn new(
        problem: &Problem,
        row: usize,
        values: &[f64],
        get_index: impl Fn(usize) -> Option<u32>,
    ) -> Self {
        let (mut constant, mut entries) = (0.0, Vec::new());
        for (column, value) in problem.get_row(row).iter() {
            let index = get_index(column);
            constant += value * index.map_or(values[column], |_| problem.column_lower[column]);
            entries.extend(index.map(|index| (index, value)));
        }
        let lower = problem.row_lower[row] - constant - TOLERANCE;
        let upper = problem.row_upper[row] - constant + TOLERANCE;
        if entries.first().is_some_and(|entry| entry.1 < 0.0) {
            entries.iter_mut().for_each(|entry| entry.1 = -entry.1);
            return Self { entries, lower: -upper, upper: -lower };
        }
        Self { entries, lower, upper }
    }

    fn is_positive(&self) -> bool {
        self.entries.iter().all(|entry| entry.1 > 0.0)
    }

    fn is_choice(&self, needs_lower: bool, needs_upper: bool) -> bool {
        let is_unit = |&(_, value): &(u32, f64)| {
            (self.lower..=self.upper).contains(&value)
                && !(needs_upper && 2.0 * value <= self.upper)
        };
        self.is_positive() && (needs_lower || self.upper >= 0.0) && self.entries.iter().all(is_unit)
    }
}

/// Returns, by column, whether it is binary or a slack that acts as one, fits into its rows, and is in no balance row, whose
/// two sides no single reversal can hold.
fn find_movable_columns(problem: &Problem, values: &[f64]) -> Vec<bool> {
    let is_binary = |column: usize| {
        problem.is_integer[column]
            && problem.column_upper[column] - problem.column_lower[column] == 1.0
    };
    let is_unit_slack = |column: usize| {
        let (entries, lower) = (problem.get_column(column), problem.column_lower[column]);
        let is_like_binary = |(row, value): (usize, f64)| {
            problem
                .get_row(row)
                .iter()
                .find(|entry| is_binary(entry.0))
                .is_some_and(|entry| entry.1 == value)
        };
        entries.len() == 1
            && lower + 1.0 <= problem.column_upper[column]
            && [lower, lower + 1.0].contains(&values[column])
            && entries.iter().all(is_like_binary)
    };
    let is_candidate: Vec<_> =
        (0..values.len()).map(|column| is_binary(column) || is_unit_slack(column)).collect();
    let mut is_movable = is_candidate.clone();
    for row in 0..problem.row_count() {
        let get_index = |column: usize| is_candidate[column].then_some(column as u32);
        let residual = ResidualRow::new(problem, row, values, get_index);
        let is_positive = residual.is_positive();
        let is_balance = !is_positive && problem.is_narrow_row(row);
        for (column, value) in residual.entries {
            is_movable[column as usize] &= !(is_balance || is_positive && value > residual.upper);
        }
    }
    is_movable
}
