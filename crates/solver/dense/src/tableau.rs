//! The condensed simplex tableau in single precision.
//!
//! Each nonbasic variable is a column with a step `t >= 0` away from its active bound. Row `i`
//! reads `basic variable = value[i] + sum(entry(i, j) * t[j])`. Vectors run along the rows, so that
//! row norms and branching penalties need no horizontal operation, and a column is dropped by one
//! move. Nothing here is trusted: the tableau only proposes duals, branches and candidate points.

use crate::{
    local_model::{LocalBounds, LocalModel},
    simd::{Block, LANE_COUNT, Mask, Simd, iterate_lanes},
};

/// Column loops are unrolled this many times. The padding columns are zero.
pub const UNROLL_COUNT: usize = 4;

/// A column with a larger range gets [`WIDE_COST_SHIFT`], and starts no farther from its origin.
pub const WIDE_RANGE: f64 = 1024.0;

/// Keeps the true reduced cost of a wide column positive in spite of single-precision duals.
const WIDE_COST_SHIFT: f64 = 2e-5;

/// A local column, or `column_count + row` for the slack of a row.
pub type Variable = u16;

/// The nonbasic variables of 16 columns.
#[derive(Clone, Copy, Debug, Default)]
pub struct ColumnGroup {
    /// The reduced cost of the step. Negative only for the slack of an equality.
    pub costs: Block,
    /// The largest step. Zero for padding and for the slack of an equality.
    pub ranges: Block,
    /// The value of the variable at a step of zero.
    pub starts: Block,
    pub variables: [Variable; LANE_COUNT],
    pub slack_mask: Mask,
    /// The variables that decrease with their step.
    pub at_upper_mask: Mask,
}

/// The basic variables of 16 rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowGroup {
    pub values: Block,
    pub lower: Block,
    pub upper: Block,
    /// The squared norm of each row, with each column scaled by the step that the gap allows it.
    /// It serves as the steepest-edge weight, and as the width of the region for branching.
    pub weights: Block,
    pub variables: [Variable; LANE_COUNT],
    pub integer_mask: Mask,
}

#[derive(Clone, Debug, Default)]
pub struct Tableau {
    /// One panel of `stride` blocks for each row group, with one block for each column.
    pub entries: Vec<Block>,
    pub stride: usize,
    pub column_count: usize,
    /// May have unused groups beyond `column_count`.
    pub columns: Vec<ColumnGroup>,
    pub rows: Vec<RowGroup>,
    /// The estimated objective in local units.
    pub objective: f64,
    /// Pivots since the tableau was read from its model.
    pub pivot_count: u32,
}

#[inline(always)]
pub fn split_index(index: usize) -> (usize, usize) {
    (index / LANE_COUNT, index % LANE_COUNT)
}

#[inline(always)]
pub fn get_bit(mask: Mask, lane: usize) -> bool {
    mask >> lane & 1 != 0
}

#[inline(always)]
pub fn set_bit(mask: &mut Mask, lane: usize, value: bool) {
    *mask = *mask & !(1 << lane) | Mask::from(value) << lane;
}

/// Returns -1 if `is_negative`, and otherwise 1, without a branch.
#[inline(always)]
pub fn get_sign(is_negative: bool) -> f32 {
    f32::from_bits(1f32.to_bits() | u32::from(is_negative) << 31)
}

impl Tableau {
    #[inline(always)]
    pub fn get_group_count(&self) -> usize {
        self.column_count.div_ceil(LANE_COUNT)
    }

    #[inline(always)]
    pub fn get_padded_column_count(&self) -> usize {
        self.column_count.next_multiple_of(UNROLL_COUNT)
    }

    /// Starts from the slack basis, with each column at the bound that makes it dual feasible.
    pub fn load_slack_basis(&mut self, model: &LocalModel, bounds: &LocalBounds) {
        self.column_count = model.column_count();
        self.stride = self.get_padded_column_count();
        (self.objective, self.pivot_count) = (0.0, 0);
        self.columns.clear();
        self.columns.resize(self.get_group_count(), ColumnGroup::default());
        for column in 0..self.column_count {
            let is_wide = bounds.upper[column] > WIDE_RANGE;
            let mut cost = model.costs[column];
            if is_wide && !(0.0..WIDE_COST_SHIFT).contains(&cost) {
                cost -= WIDE_COST_SHIFT;
            }
            let is_at_upper = cost < 0.0;
            let range = bounds.upper[column].min(if is_at_upper { WIDE_RANGE } else { f64::MAX });
            let start = if is_at_upper { range } else { 0.0 };
            let (group, lane) = (&mut self.columns[column / LANE_COUNT], column % LANE_COUNT);
            group.costs.0[lane] = cost.abs() as f32;
            group.ranges.0[lane] = range as f32;
            group.starts.0[lane] = start as f32;
            group.variables[lane] = column as Variable;
            set_bit(&mut group.at_upper_mask, lane, is_at_upper);
            self.objective += cost * start;
        }
        let panel_count = model.row_count().div_ceil(LANE_COUNT);
        self.rows.clear();
        self.rows.resize(panel_count, RowGroup { weights: Block([1.0; 16]), ..Default::default() });
        self.entries.clear();
        self.entries.resize(panel_count * self.stride, Block::default());
        (0..model.row_count()).for_each(|row| self.load_row(model, row));
    }

    fn load_row(&mut self, model: &LocalModel, row: usize) {
        let (panel, lane) = split_index(row);
        let origin = model.get_slack_origin(row);
        let (mut value, mut weight) = (-origin, 1.0);
        let blocks = &mut self.entries[panel * self.stride..];
        for (column, (&entry, block)) in model.get_row(row).iter().zip(blocks).enumerate() {
            let (group, column_lane) = (&self.columns[column / LANE_COUNT], column % LANE_COUNT);
            block.0[lane] = entry as f32 * get_sign(get_bit(group.at_upper_mask, column_lane));
            value += entry * f64::from(group.starts.0[column_lane]);
            weight += entry * entry;
        }
        let [lower, upper] = model.nominal_sides[row].map(|side| (side - origin) as f32);
        let group = &mut self.rows[panel];
        group.values.0[lane] = value as f32;
        group.lower.0[lane] = lower;
        group.upper.0[lane] = upper;
        group.weights.0[lane] = weight as f32;
        group.variables[lane] = (model.column_count() + row) as Variable;
    }

    /// Copies `source` without its dropped columns. Allocates only to grow.
    #[inline(always)]
    pub fn copy_from(&mut self, source: &Self) {
        self.column_count = source.column_count;
        self.stride = source.get_padded_column_count();
        (self.objective, self.pivot_count) = (source.objective, source.pivot_count);
        grow_to(&mut self.entries, source.rows.len() * self.stride);
        grow_to(&mut self.columns, source.get_group_count());
        self.rows.resize(source.rows.len(), RowGroup::default());
        for (target, group) in
            self.columns.iter_mut().zip(&source.columns[..source.get_group_count()])
        {
            copy_inline(target, group);
        }
        for (panel, (target, group)) in self.rows.iter_mut().zip(&source.rows).enumerate() {
            copy_inline(target, group);
            let targets = self.entries[panel * self.stride..][..self.stride].as_chunks_mut().0;
            let sources = source.entries[panel * source.stride..].as_chunks::<UNROLL_COUNT>().0;
            for (target, blocks) in targets.iter_mut().zip(sources) {
                copy_inline(target, blocks);
            }
        }
    }

    /// Removes a column whose step is fixed at zero. The last column takes its index.
    #[inline(always)]
    pub fn drop_column<S: Simd>(&mut self, simd: S, column: usize) {
        self.column_count -= 1;
        let last = self.column_count;
        for panel in 0..self.rows.len() {
            let blocks = &mut self.entries[panel * self.stride..][..=last];
            blocks[column] = blocks[last];
            blocks[last] = Block::default();
        }
        let (source, from) = (&self.columns[last / LANE_COUNT], last % LANE_COUNT);
        let (cost, range, start) =
            (source.costs.0[from], source.ranges.0[from], source.starts.0[from]);
        let variable = source.variables[from];
        let (is_slack, is_at_upper) =
            (get_bit(source.slack_mask, from), get_bit(source.at_upper_mask, from));
        let (target, lane) = (&mut self.columns[column / LANE_COUNT], column % LANE_COUNT);
        simd.set_lane(&mut target.costs, lane, cost);
        simd.set_lane(&mut target.ranges, lane, range);
        simd.set_lane(&mut target.starts, lane, start);
        target.variables[lane] = variable;
        set_bit(&mut target.slack_mask, lane, is_slack);
        set_bit(&mut target.at_upper_mask, lane, is_at_upper);
        let source = &mut self.columns[last / LANE_COUNT];
        simd.set_lane(&mut source.ranges, from, 0.0);
        set_bit(&mut source.slack_mask, from, false);
    }

    /// Moves the start of `column` by `step`, and updates the basic values.
    #[inline(always)]
    pub fn shift_column<S: Simd>(&mut self, simd: S, column: usize, step: f32) {
        for (panel, group) in self.rows.iter_mut().enumerate() {
            let entries = simd.load(&self.entries[panel * self.stride + column]);
            group.values =
                simd.store(simd.mul_add(entries, simd.splat(step), simd.load(&group.values)));
        }
        let (group, lane) = (&mut self.columns[column / LANE_COUNT], column % LANE_COUNT);
        let start = group.starts.0[lane] + get_sign(get_bit(group.at_upper_mask, lane)) * step;
        simd.set_lane(&mut group.starts, lane, start);
    }

    /// Moves the variable of `column` to its other bound. The caller negates its cost.
    #[inline(always)]
    pub fn flip_column<S: Simd>(&mut self, simd: S, column: usize) {
        let (group, lane) = split_index(column);
        self.shift_column(simd, column, self.columns[group].ranges.0[lane]);
        self.columns[group].at_upper_mask ^= 1 << lane;
        for panel in 0..self.rows.len() {
            let block = &mut self.entries[panel * self.stride + column];
            *block = simd.store(simd.sub(simd.splat(0.0), simd.load(block)));
        }
    }

    /// Narrows the bounds of the structural `variable`, wherever it is, to `lower..=upper`.
    #[inline(always)]
    pub fn restrict_variable<S: Simd>(
        &mut self,
        simd: S,
        variable: Variable,
        lower: f32,
        upper: f32,
    ) {
        let find_lane = |variables: &[Variable]| variables.iter().position(|&v| v == variable);
        for column in (0..self.column_count).step_by(LANE_COUNT) {
            let group = &mut self.columns[column / LANE_COUNT];
            let lane_count = (self.column_count - column).min(LANE_COUNT);
            let Some(lane) = find_lane(&group.variables[..lane_count]) else { continue };
            let start = group.starts.0[lane];
            let is_at_upper = get_bit(group.at_upper_mask, lane);
            let step = if is_at_upper { start - upper.min(start) } else { lower - start };
            let range = if is_at_upper { start - step - lower } else { upper - lower };
            simd.set_lane(&mut group.ranges, lane, range);
            self.objective += f64::from(step * group.costs.0[lane]);
            self.shift_column(simd, column + lane, step);
            if lower == upper {
                self.drop_column(simd, column + lane);
            }
            return;
        }
        for group in &mut self.rows {
            let Some(lane) =
                iterate_lanes(group.integer_mask).find(|&lane| group.variables[lane] == variable)
            else {
                continue;
            };
            simd.set_lane(&mut group.lower, lane, lower);
            simd.set_lane(&mut group.upper, lane, upper);
        }
    }
}

#[inline(always)]
pub fn grow_to<T: Clone + Default>(values: &mut Vec<T>, length: usize) {
    if values.len() < length {
        values.resize(length, T::default());
    }
}

/// Keeps the compiler from unrolling a loop of a few iterations, or from replacing it with a call.
#[inline(always)]
pub fn prevent_unrolling() {
    std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
}

/// Copies one element in a loop that is too short for `memcpy`.
#[inline(always)]
pub fn copy_inline<T: Copy>(target: &mut T, source: &T) {
    *target = *source;
    prevent_unrolling();
}
