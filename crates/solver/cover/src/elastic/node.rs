//! What remains of the problem under some fixings, with a first-order solution of its relaxation.

use shunter_clock::count_work;

use super::problem::{Columns, Entry, Row, TOLERANCE};

const ITERATION_COUNT: usize = 50;
/// An epoch iterates on the columns in use, and on this many of the cheapest in each row.
const ACTIVE_COLUMNS_PER_ROW: usize = 3;
/// The step of a column is proportional to its value up to the second number, plus the first.
const MAGNITUDES: (f32, f32) = (0.03, 0.3);
const ENTRY_NANOSECONDS: usize = 2;
const NO_INDEX: u32 = u32::MAX;

#[derive(Clone, Default)]
pub struct Node {
    pub columns: Columns,
    pub rows: Vec<Row>,
    /// The column of the whole problem for each column.
    pub column_ids: Vec<u32>,
    pub values: Vec<f32>,
    pub duals: Vec<f32>,
    /// As of [`Self::price_columns`].
    pub reduced_costs: Vec<f32>,
    /// The costs of the fixed columns, and the penalties of the rows that they have removed.
    fixed_cost: f64,
}

struct ActiveColumn {
    index: usize,
    value: f32,
    anchor: f32,
    step: f32,
}

impl Node {
    /// The first dual of a row with a demand is the lowest cost of an entry.
    pub fn new(columns: Columns, rows: Vec<Row>) -> Self {
        let mut duals =
            Vec::from_iter(rows.iter().map(|row| row.prices[0] * f32::from(row.has_demand())));
        for (column, cost) in columns.costs.iter().enumerate() {
            let entries = columns.get_entries(column);
            for dual in entries.iter().map(|entry| entry.row as usize) {
                duals[dual] = duals[dual].min(cost.max(0.0) / entries.len() as f32);
            }
        }
        let column_ids = Vec::from_iter(0..columns.costs.len() as u32);
        Self {
            values: vec![0.0; column_ids.len()],
            column_ids,
            columns,
            rows,
            duals,
            ..Self::default()
        }
    }

    /// Updates the reduced costs. Returns the Lagrangian bound, which is not certified.
    pub fn price_columns(&mut self) -> f64 {
        count_work(3 * ENTRY_NANOSECONDS * self.columns.entries.len());
        let costs = (0..self.values.len())
            .map(|column| self.columns.compute_reduced_cost(column, &self.duals));
        self.reduced_costs = costs.collect();
        let sides = self.rows.iter().zip(&self.duals).map(|(row, &dual)| row.price_side(dual));
        let terms = self.reduced_costs.iter().map(|cost| cost.min(0.0)).chain(sides);
        self.fixed_cost + terms.map(f64::from).sum::<f64>()
    }

    /// Flags the columns in use, the `count` cheapest of each row with a demand, and the profitable ones
    /// outside those rows.
    pub fn select_core(&self, count: usize) -> Vec<bool> {
        let mut is_selected = Vec::from_iter(self.values.iter().map(|&value| value > 0.0));
        // For each row, its lowest reduced costs in ascending order, and the last of them.
        let mut lists = vec![(f32::MAX, NO_INDEX); count * self.rows.len()];
        let mut limits = Vec::from_iter(
            self.rows.iter().map(|row| if row.has_demand() { f32::MAX } else { f32::MIN }),
        );
        for (column, &cost) in self.reduced_costs.iter().enumerate() {
            if is_selected[column] {
                continue;
            }
            let mut has_demand = false;
            for row in self.columns.get_entries(column).iter().map(|entry| entry.row as usize) {
                has_demand |= limits[row] > f32::MIN;
                if cost < limits[row] {
                    let (list, mut index) = (&mut lists[row * count..][..count], count - 1);
                    while index > 0 && list[index - 1].0 > cost {
                        (list[index], index) = (list[index - 1], index - 1);
                    }
                    list[index] = (cost, column as u32);
                    limits[row] = list[count - 1].0;
                }
            }
            is_selected[column] = !has_demand && cost < 0.0;
        }
        lists
            .iter()
            .filter(|entry| entry.1 != NO_INDEX)
            .for_each(|entry| is_selected[entry.1 as usize] = true);
        is_selected
    }

    /// Keeps all rows, unlike [`Self::restrict_columns`].
    pub fn retain_columns(&mut self, is_kept: &[bool]) {
        let kept = Vec::from_iter((0..is_kept.len()).filter(|&column| is_kept[column]));
        let columns = std::mem::take(&mut self.columns);
        for &column in &kept {
            self.columns
                .push_column(columns.costs[column], columns.get_entries(column).iter().copied());
        }
        self.column_ids = kept.iter().map(|&column| self.column_ids[column]).collect();
        self.values = kept.iter().map(|&column| self.values[column]).collect();
        self.price_columns();
    }

    /// Runs one epoch of Halpern PDHG. `get_discount` receives the id and the value of a column.
    pub fn run_epoch(&mut self, primal_weight: f32, mut get_discount: impl FnMut(u32, f32) -> f32) {
        let (mut core, mut active_columns) = (Columns::default(), Vec::new());
        let mut row_sizes = vec![0.1; self.rows.len()];
        for (index, _) in
            self.select_core(ACTIVE_COLUMNS_PER_ROW).into_iter().enumerate().filter(|pair| pair.1)
        {
            let (entries, value) = (self.columns.get_entries(index), self.values[index]);
            let cost = self.columns.costs[index] - get_discount(self.column_ids[index], value);
            core.push_column(cost, entries.iter().copied());
            let (magnitude, mut size) = (MAGNITUDES.0 + value.min(MAGNITUDES.1), 1e-3);
            for entry in entries {
                row_sizes[entry.row as usize] += magnitude * entry.value.abs();
                size += entry.value.abs();
            }
            let step = magnitude / (primal_weight * size);
            active_columns.push(ActiveColumn { index, value, anchor: value, step });
        }
        count_work(ENTRY_NANOSECONDS * ITERATION_COUNT * (core.entries.len() + self.rows.len()));
        let row_steps = Vec::from_iter(row_sizes.iter().map(|size| primal_weight / size));
        let (anchors, mut activities) = (self.duals.clone(), vec![0.0; self.rows.len()]);
        for iteration in 1..=ITERATION_COUNT {
            // The last iteration ends at its step, which has exact zeros.
            let (reflection, weight) = match iteration {
                ITERATION_COUNT => (0.0, 1.0),
                _ => (1.0, iteration as f32 / (iteration + 1) as f32),
            };
            let combine = |anchor: f32, value: f32, end: f32| {
                anchor + weight * (end + reflection * (end - value) - anchor)
            };
            for (index, column) in active_columns.iter_mut().enumerate() {
                let reduced_cost = core.compute_reduced_cost(index, &self.duals);
                let end = (column.value - column.step * reduced_cost).clamp(0.0, 1.0);
                if 2.0 * end != column.value {
                    core.add_multiple(index, 2.0 * end - column.value, &mut activities);
                }
                column.value = combine(column.anchor, column.value, end);
            }
            let rows = self.rows.iter().zip(&row_steps).zip(&anchors);
            for ((dual, activity), ((row, step), &anchor)) in
                self.duals.iter_mut().zip(&mut activities).zip(rows)
            {
                let [low, high] =
                    [row.lower, row.upper].map(|side| *dual + step * (side - *activity));
                let end = (low.max(0.0) + high.min(0.0)).max(-row.prices[1]).min(row.prices[0]);
                (*dual, *activity) = (combine(anchor, *dual, end), 0.0);
            }
        }
        for ActiveColumn { index, value, .. } in active_columns {
            self.values[index] = if value > TOLERANCE { value } else { 0.0 };
        }
        // A rounding error must not leave a dual on an infinite side.
        for (dual, row) in self.duals.iter_mut().zip(&self.rows) {
            if !row.price_side(*dual).is_finite() {
                *dual = 0.0;
            }
        }
    }

    /// Returns the node with the prices of `rows`, after columns with `activities` and `cost` have been fixed.
    /// It has the columns that are `is_kept` and can still pay, and the rows whose penalty is not linear.
    pub fn restrict_columns(
        &self,
        rows: &[Row],
        (activities, cost): (&[f32], f64),
        is_kept: impl Fn(usize) -> bool,
    ) -> Self {
        let mut node = Self { fixed_cost: self.fixed_cost + cost, ..Self::default() };
        let mut has_negative_entry = vec![false; rows.len()];
        for entry in self.columns.entries.iter().filter(|entry| entry.value < 0.0) {
            has_negative_entry[entry.row as usize] = true;
        }
        // By row: its new index, the price of a unit if it has none, and whether it has a demand.
        let mut targets = Vec::with_capacity(rows.len());
        for (index, (row, activity)) in rows.iter().zip(activities).enumerate() {
            let row = Row { lower: row.lower - activity, upper: row.upper - activity, ..*row };
            if has_negative_entry[index]
                || row.has_demand()
                || (row.upper > TOLERANCE && row.upper.is_finite())
            {
                targets.push((node.rows.len() as u32, 0.0, row.has_demand()));
                node.rows.push(row);
                node.duals.push(self.duals[index].max(-row.prices[1]).min(row.prices[0]));
            } else {
                node.fixed_cost += f64::from(row.compute_penalty(0.0));
                targets.push((NO_INDEX, row.prices[1] * f32::from(row.upper.is_finite()), false));
            }
        }
        for column in (0..self.values.len()).filter(|&column| is_kept(column)) {
            let entries = self.columns.get_entries(column);
            let (mut cost, mut is_useful) = (self.columns.costs[column], false);
            for entry in entries {
                let (_, price, has_demand) = targets[entry.row as usize];
                cost += price * entry.value;
                is_useful |= has_demand | (entry.value < 0.0);
            }
            if is_useful || cost < 0.0 {
                let entries = entries
                    .iter()
                    .map(|entry| Entry { row: targets[entry.row as usize].0, ..*entry });
                node.columns.push_column(cost, entries.filter(|entry| entry.row != NO_INDEX));
                node.column_ids.push(self.column_ids[column]);
                node.values.push(self.values[column]);
            }
        }
        count_work(2 * ENTRY_NANOSECONDS * self.columns.entries.len());
        node
    }
}
