//! The problem restricted to a region: dense, scaled, and without fixed columns and redundant rows.
//!
//! Every point of the region that is feasible in the problem is feasible here, because scaling is
//! exact and each side is rounded outward. Local columns are nonnegative, so a reduced cost that is
//! rounded down gives a valid bound.

use shunter_model::Problem;
use shunter_relax::get_rounding_error_factor;

use crate::{
    scaling::get_normalizing_factor,
    simd::{DOUBLE_LANE_COUNT, DoubleBlock},
};

/// Origins, bounds and branching values of integer columns stay below this, so their sums are
/// exact.
pub const INTEGER_LIMIT: f64 = 1e15;

/// The certification kernel keeps this many vectors of reduced costs in registers.
pub const CHUNK_BLOCK_COUNT: usize = 4;
pub const CHUNK_COLUMN_COUNT: usize = CHUNK_BLOCK_COUNT * DOUBLE_LANE_COUNT;

/// One value per local column, padded with zeros to whole chunks.
#[derive(Clone, Debug, Default)]
pub struct ColumnValues(pub Vec<Chunk>);

pub type Chunk = [DoubleBlock; CHUNK_BLOCK_COUNT];

impl ColumnValues {
    pub fn reset(&mut self, value_count: usize) {
        self.0.clear();
        self.0.resize(value_count.div_ceil(CHUNK_COLUMN_COUNT), Chunk::default());
    }
}

impl std::ops::Deref for ColumnValues {
    type Target = [f64];

    #[inline(always)]
    fn deref(&self) -> &[f64] {
        bytemuck::cast_slice(self.0.as_flattened())
    }
}

impl std::ops::DerefMut for ColumnValues {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [f64] {
        bytemuck::cast_slice_mut(self.0.as_flattened_mut())
    }
}

/// Column bounds of the problem.
#[derive(Clone, Debug, Default)]
pub struct Region {
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
}

impl Region {
    pub fn copy_from(&mut self, lower: &[f64], upper: &[f64]) {
        lower.clone_into(&mut self.lower);
        upper.clone_into(&mut self.upper);
    }

    pub fn intersect(&mut self, lower: &[f64], upper: &[f64]) {
        self.lower.iter_mut().zip(lower).for_each(|(own, &other)| *own = own.max(other));
        self.upper.iter_mut().zip(upper).for_each(|(own, &other)| *own = own.min(other));
    }

    pub fn round_integer_bounds(&mut self, is_integer: &[bool]) {
        for column in (0..is_integer.len()).filter(|&column| is_integer[column]) {
            self.lower[column] = self.lower[column].ceil();
            self.upper[column] = self.upper[column].floor();
        }
    }
}

/// Bounds of the local columns.
#[derive(Clone, Debug, Default)]
pub struct LocalBounds {
    pub lower: ColumnValues,
    pub upper: ColumnValues,
}

/// A column of the problem equals `origin + unit * local value`.
#[derive(Clone, Copy, Debug)]
pub struct LocalColumn {
    pub column: u32,
    pub is_integer: bool,
    pub origin: f64,
    /// A power of two, negative for a column that has only an upper bound.
    pub unit: f64,
}

/// Why a region has no local model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildError {
    /// Proven by one row or by crossed bounds.
    Infeasible,
    /// A column has no finite bound, or none from which its integer values are exact.
    NoOrigin,
}

#[derive(Clone, Debug, Default)]
pub struct LocalModel {
    pub region: Region,
    /// The threshold under which the implied bounds of `region` hold.
    pub threshold: f64,
    pub columns: Vec<LocalColumn>,
    /// The lower and upper side of each row, widened to cover the rounding of a dual product.
    pub sides: Vec<[f64; 2]>,
    /// The sides as computed, for primal values.
    pub nominal_sides: Vec<[f64; 2]>,
    /// Row-major, each row padded like `costs`. No entry exceeds 1 in absolute value.
    pub matrix: ColumnValues,
    /// No cost exceeds 1 in absolute value.
    pub costs: ColumnValues,
    /// The objective is at least `objective_offset + objective_unit * costs * x`.
    pub objective_offset: f64,
    pub objective_unit: f64,
    /// The inverse of `objective_unit`. Both are powers of two.
    pub objective_factor: f64,
    /// The local index of each column of the problem, or `u32::MAX` if it is fixed.
    local_indices: Vec<u32>,
    /// The value of each column of the problem where its local value is zero.
    origins: Vec<f64>,
}

impl LocalModel {
    #[inline(always)]
    pub fn column_count(&self) -> usize {
        self.columns.len()
    }

    #[inline(always)]
    pub fn row_count(&self) -> usize {
        self.sides.len()
    }

    #[inline(always)]
    pub fn get_row(&self, row: usize) -> &[f64] {
        &self.matrix[row * self.costs.len()..][..self.columns.len()]
    }

    /// Restricts `problem` to `region`, and writes the local column bounds to `bounds`.
    pub fn build(
        &mut self,
        problem: &Problem,
        column_units: &[f64],
        region: &Region,
        bounds: &mut LocalBounds,
    ) -> Result<(), BuildError> {
        self.region.copy_from(&region.lower, &region.upper);
        self.build_columns(problem, column_units, bounds)?;
        self.build_objective(problem);
        self.sides.clear();
        self.nominal_sides.clear();
        self.matrix.0.clear();
        (0..problem.row_count()).try_for_each(|row| self.append_row(problem, row, bounds))
    }

    fn build_columns(
        &mut self,
        problem: &Problem,
        column_units: &[f64],
        bounds: &mut LocalBounds,
    ) -> Result<(), BuildError> {
        self.columns.clear();
        self.local_indices.clear();
        self.origins.clear();
        for (column, (&lower, &upper)) in
            self.region.lower.iter().zip(&self.region.upper).enumerate()
        {
            let (origin, sign) = if lower.is_finite() { (lower, 1.0) } else { (upper, -1.0) };
            if lower > upper {
                return Err(BuildError::Infeasible);
            } else if origin.is_infinite()
                || (problem.is_integer[column] && origin.abs() > INTEGER_LIMIT)
            {
                return Err(BuildError::NoOrigin);
            }
            self.origins.push(origin);
            if lower == upper {
                self.local_indices.push(u32::MAX);
                continue;
            }
            self.local_indices.push(self.columns.len() as u32);
            self.columns.push(LocalColumn {
                column: column as u32,
                is_integer: problem.is_integer[column],
                origin,
                unit: sign * column_units[column],
            });
        }
        bounds.lower.reset(self.columns.len());
        bounds.upper.reset(self.columns.len());
        for (local, upper) in self.columns.iter().zip(bounds.upper.iter_mut()) {
            let column = local.column as usize;
            let range = self.region.upper[column] - self.region.lower[column];
            *upper = match local.is_integer {
                true if range > INTEGER_LIMIT => f64::INFINITY,
                true => range,
                false if local.origin == 0.0 => range / local.unit.abs(),
                false => range.next_up() / local.unit.abs(),
            };
        }
        Ok(())
    }

    fn build_objective(&mut self, problem: &Problem) {
        let (mut offset, mut magnitude) =
            (problem.objective_offset, problem.objective_offset.abs());
        let mut term_count = 1;
        for (cost, origin) in problem.objective.iter().zip(&self.origins) {
            offset += cost * origin;
            magnitude += (cost * origin).abs();
            term_count += usize::from(cost * origin != 0.0);
        }
        self.objective_offset = offset - get_rounding_error_factor(term_count) * magnitude;
        self.costs.reset(self.columns.len());
        let mut largest_cost = 0.0f64;
        for (local, cost) in self.columns.iter().zip(self.costs.iter_mut()) {
            *cost = problem.objective[local.column as usize] * local.unit;
            largest_cost = largest_cost.max(cost.abs());
        }
        let factor = get_normalizing_factor(largest_cost);
        self.costs.iter_mut().for_each(|cost| *cost *= factor);
        (self.objective_unit, self.objective_factor) = (1.0 / factor, factor);
    }

    /// Appends `row` of `problem` unless the bounds imply it.
    fn append_row(
        &mut self,
        problem: &Problem,
        row: usize,
        bounds: &LocalBounds,
    ) -> Result<(), BuildError> {
        let (start, chunk_start) = (self.matrix.len(), self.matrix.0.len());
        self.matrix.0.resize(chunk_start + self.costs.0.len(), Chunk::default());
        let (entries, uppers) = (&mut self.matrix[start..], &*bounds.upper);
        let (mut shift, mut shift_magnitude) = (0.0, 0.0);
        let (mut minimum, mut maximum, mut largest_entry) = (0.0f64, 0.0f64, 0.0f64);
        for (column, value) in problem.get_row(row).iter() {
            let term = value * self.origins[column];
            shift += term;
            shift_magnitude += term.abs();
            let index = self.local_indices[column] as usize;
            if let Some(local) = self.columns.get(index) {
                let entry = value * local.unit;
                entries[index] = entry;
                let extreme = entry * uppers[index];
                minimum += extreme.min(0.0);
                maximum += extreme.max(0.0);
                largest_entry = largest_entry.max(entry.abs());
            }
        }
        // The certification sums at most one product for each row.
        let error_factor =
            get_rounding_error_factor(problem.get_row(row).len() + problem.row_count() + 4);
        let get_error = |side: f64| error_factor * (side.abs() + shift_magnitude);
        let (row_lower, row_upper) = (problem.row_lower[row], problem.row_upper[row]);
        let lower = row_lower - shift - get_error(row_lower);
        let upper = row_upper - shift + get_error(row_upper);
        if maximum * (1.0 + error_factor) < lower || minimum * (1.0 + error_factor) > upper {
            return Err(BuildError::Infeasible);
        }
        // Dropping a row is a relaxation, so this test needs no rounding.
        if (minimum >= lower && maximum <= upper) || largest_entry == 0.0 {
            self.matrix.0.truncate(chunk_start);
            return Ok(());
        }
        let factor = get_normalizing_factor(largest_entry);
        entries.iter_mut().for_each(|entry| *entry *= factor);
        self.sides.push([lower * factor, upper * factor]);
        self.nominal_sides.push([row_lower, row_upper].map(|side| (side - shift) * factor));
        Ok(())
    }

    /// Writes the region that `bounds` describe. Only bounds of integer columns change locally.
    pub fn export_region(&self, bounds: &LocalBounds, region: &mut Region) {
        region.copy_from(&self.region.lower, &self.region.upper);
        for (index, local) in self.columns.iter().enumerate().filter(|(_, local)| local.is_integer)
        {
            let ends =
                [bounds.lower[index], bounds.upper[index]].map(|end| local.restore_value(end));
            let column = local.column as usize;
            region.lower[column] = region.lower[column].max(ends[0].min(ends[1]));
            region.upper[column] = region.upper[column].min(ends[0].max(ends[1]));
        }
    }

    /// Converts one value per local column to one value per column of the problem.
    pub fn restore_point(&self, local_values: &[f64], values: &mut Vec<f64>) {
        values.clone_from(&self.origins);
        for (local, &value) in self.columns.iter().zip(local_values) {
            let column = local.column as usize;
            let value = local.restore_value(if local.is_integer { value.round() } else { value });
            values[column] = value.max(self.region.lower[column]).min(self.region.upper[column]);
        }
    }

    /// Returns the value from which the slack of `row` is measured: one of its finite sides.
    #[inline]
    pub fn get_slack_origin(&self, row: usize) -> f64 {
        let [lower, upper] = self.nominal_sides[row];
        if lower.is_finite() { lower } else { upper }
    }
}

impl LocalColumn {
    #[inline(always)]
    pub fn restore_value(&self, local_value: f64) -> f64 {
        self.origin + self.unit * local_value
    }
}
