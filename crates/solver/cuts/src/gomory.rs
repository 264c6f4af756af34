//! Gomory mixed-integer cuts. The basis only proposes multipliers, and the cut is derived from the
//! rows themselves, so an inaccurate factorization cannot make it invalid.

use crate::{CutKind, accumulator::Accumulator, generator::Generator, point::Point};

const ROW_LIMIT: usize = 500;

/// Returns the basis positions of the fractional integer variables: first the one with the largest
/// cost, whose rounding can move the bound most, and then the most fractional.
pub fn list_fractional_positions(point: &Point, basic_variables: &[u32]) -> Vec<usize> {
    let get_variable = |position: usize| &point.variables[basic_variables[position] as usize];
    let mut positions: Vec<usize> = (0..basic_variables.len())
        .filter(|&position| {
            get_variable(position).is_integral && get_variable(position).get_fractionality() > 0.005
        })
        .collect();
    positions.sort_by(|&a, &b| {
        get_variable(b).get_fractionality().total_cmp(&get_variable(a).get_fractionality())
    });
    let get_cost = |index: &usize| {
        let cost = point.problem.objective.get(basic_variables[positions[*index]] as usize);
        cost.map_or(0, |cost| cost.abs().to_bits())
    };
    if let Some(index) = (0..positions.len()).rev().max_by_key(get_cost) {
        positions[..=index].rotate_right(1);
    }
    positions.truncate(ROW_LIMIT);
    positions
}

impl Generator<'_> {
    /// `get_multipliers` returns the row of the basis inverse for a basis position.
    pub fn separate_tableau_rows(
        &mut self,
        positions: &[usize],
        get_multipliers: &mut dyn FnMut(usize) -> Vec<(usize, f64)>,
    ) {
        let (problem, work_limit) = (self.point.problem, self.get_work_limit());
        let mut candidates = Vec::new();
        for &position in positions {
            if self.should_stop(work_limit) {
                break;
            }
            let mut multipliers = get_multipliers(position);
            // An integer multiple of an integral row changes no fraction, but lengthens the cut.
            for (row, weight) in &mut multipliers {
                *weight -= if self.point.get_row_variable(*row).is_integral {
                    weight.round()
                } else {
                    0.0
                };
            }
            multipliers.retain(|entry| entry.1.abs() > 1e-11);
            self.work += 4 * multipliers.len() as u64;
            let length: usize =
                multipliers.iter().map(|entry| problem.get_row(entry.0).len()).sum();
            candidates.push((length, multipliers));
        }
        // Short aggregations give sparse cuts, and more of them fit the work limit.
        if let Some((_, others)) = candidates.split_first_mut() {
            others.sort_by_key(|candidate| candidate.0);
        }
        let (mut aggregation, work_limit) = (Accumulator::new(self.point), self.get_work_limit());
        for (_, multipliers) in candidates {
            if self.should_stop(work_limit) {
                break;
            }
            self.separate_multipliers(&multipliers, CutKind::Gomory, &mut aggregation);
        }
    }
}
