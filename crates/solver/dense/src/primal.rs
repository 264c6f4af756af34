//! The primal solution of a basis in double precision, by iterative refinement.

use crate::{
    local_model::{LocalBounds, LocalModel},
    simd::{LANE_COUNT, iterate_lanes},
    tableau::{Tableau, get_bit, get_sign},
};

/// Writes the value of each local column to `values`, and corrects the basic values of `tableau`.
/// Each of the `step_count` refinement steps gains about five digits.
#[inline(always)]
pub fn refine_primal_values(
    tableau: &mut Tableau,
    model: &LocalModel,
    bounds: &LocalBounds,
    step_count: usize,
    values: &mut Vec<f64>,
) {
    let column_count = model.column_count();
    bounds.lower[..column_count].clone_into(values);
    for column in 0..tableau.column_count {
        let (group, lane) = (&tableau.columns[column / LANE_COUNT], column % LANE_COUNT);
        let variable = usize::from(group.variables[lane]);
        if variable < column_count && get_bit(group.at_upper_mask, lane) {
            // The start differs from the upper bound if it is artificial.
            let (upper, start) = (bounds.upper[variable], group.starts.0[lane]);
            values[variable] = if upper as f32 == start { upper } else { start.into() };
        }
    }
    let basic_variables = |tableau: &Tableau, row: usize| {
        usize::from(tableau.rows[row / LANE_COUNT].variables[row % LANE_COUNT])
    };
    for row in 0..model.row_count() {
        if let Some(value) = values.get_mut(basic_variables(tableau, row)) {
            *value = tableau.rows[row / LANE_COUNT].values.0[row % LANE_COUNT].into();
        }
    }
    for _ in 0..step_count {
        compute_corrections(tableau, model, values);
        for row in 0..model.row_count() {
            if let Some(value) = values.get_mut(basic_variables(tableau, row)) {
                *value += f64::from(tableau.rows[row / LANE_COUNT].values.0[row % LANE_COUNT]);
            }
        }
    }
    for row in 0..model.row_count() {
        let variable = basic_variables(tableau, row);
        let value = match variable.checked_sub(column_count) {
            Some(row) => compute_activity(model, row, values) - model.get_slack_origin(row),
            None => values[variable],
        };
        tableau.rows[row / LANE_COUNT].values.0[row % LANE_COUNT] = value as f32;
    }
}

/// Replaces the basic values of `tableau` with the changes that make the active rows tight.
#[inline(always)]
fn compute_corrections(tableau: &mut Tableau, model: &LocalModel, values: &[f64]) {
    tableau.rows.iter_mut().for_each(|group| group.values = Default::default());
    for (index, group) in tableau.columns[..tableau.get_group_count()].iter().enumerate() {
        for lane in iterate_lanes(group.slack_mask) {
            let row = usize::from(group.variables[lane]) - model.column_count();
            let is_at_upper = get_bit(group.at_upper_mask, lane);
            let residual = model.nominal_sides[row][usize::from(is_at_upper)]
                - compute_activity(model, row, values);
            let step = get_sign(is_at_upper) * residual as f32;
            for (panel, rows) in tableau.rows.iter_mut().enumerate() {
                let entries = &tableau.entries[panel * tableau.stride + index * LANE_COUNT + lane];
                for (value, entry) in rows.values.0.iter_mut().zip(&entries.0) {
                    *value += step * entry;
                }
            }
        }
    }
}

#[inline(always)]
fn compute_activity(model: &LocalModel, row: usize, values: &[f64]) -> f64 {
    let (entry_chunks, entry_rest) = model.get_row(row).as_chunks::<8>();
    let (value_chunks, value_rest) = values.as_chunks::<8>();
    let mut sums = [0.0; 8];
    for (entries, values) in entry_chunks.iter().zip(value_chunks) {
        for lane in 0..8 {
            sums[lane] += entries[lane] * values[lane];
        }
    }
    let rest = entry_rest.iter().zip(value_rest).map(|(entry, value)| entry * value);
    sums.into_iter().chain(rest).sum()
}
