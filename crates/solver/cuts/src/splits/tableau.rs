//! A dense primal simplex method for `activities = A columns` with bounds that contain 0.
//!
//! The origin is feasible for every basis, so each solve starts there from the last basis, and ends as
//! soon as the objective passes a limit. Most solves do after a few pivots.

use multiversion::multiversion;

const PIVOT_TOLERANCE: f64 = 1e-6;
/// The ratio test lets a variable pass its bound by this much, which favours large pivots.
const BOUND_TOLERANCE: f64 = 1e-6;
/// A variable that can raise the objective by less is not moved.
const GAIN_TOLERANCE: f64 = 1e-7;
const STEPS_PER_ROW: usize = 20;
/// Rounding errors accumulate, so the tableau is reset after this many pivots for each row.
const RESET_PIVOTS_PER_ROW: usize = 50;
const POLL_INTERVAL: usize = 256;
/// For the work clock. Pricing and the ratio test take about 1 ns for each column and row.
const PIVOT_ENTRIES_PER_NANOSECOND: usize = 4;

/// The variables are the columns, followed by the activities.
pub struct Tableau {
    matrix: Vec<f64>,
    /// By row: its basic variable as a combination of the nonbasic ones.
    entries: Vec<f64>,
    basic: Vec<usize>,
    nonbasic: Vec<usize>,
    pivot_count: usize,
}

impl Tableau {
    /// `matrix` is `A` by row.
    pub fn new(matrix: Vec<f64>, column_count: usize) -> Self {
        Self {
            basic: (column_count..column_count + matrix.len() / column_count).collect(),
            nonbasic: (0..column_count).collect(),
            entries: matrix.clone(),
            matrix,
            pivot_count: 0,
        }
    }

    /// Maximizes `objective` within `-ranges[v][0]..=ranges[v][1]`. If the maximum is below `limit`,
    /// returns `objective` less the reduced costs, which is a combination of the rows.
    pub fn maximize_below(
        &mut self,
        objective: &[f64],
        ranges: &[[f64; 2]],
        limit: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<Vec<f64>> {
        if self.pivot_count > RESET_PIVOTS_PER_ROW * self.basic.len() {
            *self = Self::new(std::mem::take(&mut self.matrix), self.nonbasic.len());
        }
        let reduced_costs = run_simplex(self, objective, ranges, limit, should_stop)?;
        let mut combination = objective.to_vec();
        for (&variable, cost) in self.nonbasic.iter().zip(reduced_costs) {
            combination[variable] -= cost;
        }
        Some(combination)
    }

    /// `column` is a copy of column `entering`.
    #[inline(always)]
    fn pivot(
        &mut self,
        leaving: usize,
        entering: usize,
        column: &[(usize, f64)],
        costs: &mut [f64],
        pivot_row: &mut Vec<f64>,
    ) {
        let width = self.nonbasic.len();
        let old_row = &mut self.entries[leaving * width..][..width];
        let inverse = 1.0 / old_row[entering];
        // Flushing the residues of cancellation keeps the columns sparse.
        old_row
            .iter_mut()
            .for_each(|entry| *entry *= if entry.abs() > 1e-11 { -inverse } else { 0.0 });
        old_row[entering] = inverse;
        pivot_row.clear();
        pivot_row.extend_from_slice(old_row);
        for &(row, factor) in column.iter().filter(|entry| entry.0 != leaving) {
            let target = &mut self.entries[row * width..][..width];
            add_multiple(target, pivot_row, factor);
            target[entering] = factor * inverse;
        }
        let factor = std::mem::take(&mut costs[entering]);
        add_multiple(costs, pivot_row, factor);
        std::mem::swap(&mut self.basic[leaving], &mut self.nonbasic[entering]);
        self.pivot_count += 1;
        shunter_clock::count_work(column.len() * width / PIVOT_ENTRIES_PER_NANOSECOND);
    }
}

#[inline(always)]
fn add_multiple(target: &mut [f64], source: &[f64], factor: f64) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target += factor * source);
}

/// Returns the reduced costs of the nonbasic variables.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn run_simplex(
    tableau: &mut Tableau,
    objective: &[f64],
    ranges: &[[f64; 2]],
    limit: f64,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    let (row_count, width) = (tableau.basic.len(), tableau.nonbasic.len());
    let mut costs: Vec<f64> =
        tableau.nonbasic.iter().map(|&variable| objective[variable]).collect();
    for (row, &variable) in tableau.entries.chunks(width).zip(&tableau.basic) {
        if objective[variable] != 0.0 {
            add_multiple(&mut costs, row, objective[variable]);
        }
    }
    // The distances of each variable from its lower and its upper bound.
    let [mut lower_distances, mut upper_distances] = [0, 1].map(|side| {
        Vec::from_iter(tableau.nonbasic.iter().map(|&variable| ranges[variable][side]))
    });
    let mut basic_distances =
        Vec::from_iter(tableau.basic.iter().map(|&variable| ranges[variable]));
    let (mut value, mut column, mut pivot_row) = (0.0, vec![(0, 0.0); row_count], Vec::new());
    for step_count in 1..STEPS_PER_ROW * row_count + width {
        shunter_clock::count_work(row_count + width);
        // The low bits of a nonnegative gain hold its index, so that the maximum is vectorized.
        let mut best_key = 0;
        for (index, ((cost, lower), upper)) in
            costs.iter().zip(&lower_distances).zip(&upper_distances).enumerate()
        {
            let gain = cost.abs() * if *cost > 0.0 { *upper } else { *lower };
            best_key = best_key.max((gain.to_bits() as i64) >> 32 << 32 | index as i64);
        }
        if f64::from_bits(best_key as u64) < GAIN_TOLERANCE {
            return Some(costs);
        }
        let entering = best_key as u32 as usize;
        let (sign, mut length) = (costs[entering].signum(), 0);
        for (row, &entry) in tableau.entries.iter().skip(entering).step_by(width).enumerate() {
            column[length] = (row, entry);
            length += usize::from(entry.abs() > 1e-11);
        }
        let column = &column[..length];
        let mut distances = [lower_distances[entering], upper_distances[entering]];
        let (mut step, mut leaving) = (distances[usize::from(sign > 0.0)], None);
        for &(row, entry) in column {
            let distance =
                basic_distances[row][usize::from(sign * entry > 0.0)].max(0.0) + BOUND_TOLERANCE;
            if distance < step * entry.abs() && entry.abs() > PIVOT_TOLERANCE {
                (step, leaving) = (distance / entry.abs(), Some(row));
            }
        }
        value += step * costs[entering].abs();
        if value >= limit || value.is_nan() || step_count % POLL_INTERVAL == 0 && should_stop() {
            break;
        }
        let move_variable = |[lower, upper]: &mut [f64; 2], change: f64| {
            (*lower, *upper) = (*lower + change, *upper - change)
        };
        column.iter().for_each(|&(row, entry)| {
            move_variable(&mut basic_distances[row], sign * step * entry)
        });
        move_variable(&mut distances, sign * step);
        if let Some(leaving) = leaving {
            std::mem::swap(&mut distances, &mut basic_distances[leaving]);
            tableau.pivot(leaving, entering, column, &mut costs, &mut pivot_row);
        }
        [lower_distances[entering], upper_distances[entering]] = distances;
    }
    None
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use shunter_model::ProblemBuilder;
    use shunter_relax::{Limits, LpStatus, Simplex};

    use super::*;

    #[test]
    fn reduced_costs_prove_the_optimum_of_the_sparse_simplex() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let matrix =
            Vec::from_iter((0..6 * 10).map(|_| f64::from(random.random_range(-4..=4) / 2)));
        let mut tableau = Tableau::new(matrix.clone(), 10);
        for _ in 0..200 {
            let objective = [(); 16].map(|()| f64::from(random.random_range(-1..=1)));
            let ranges = [(); 16].map(|()| [random.random(), random.random()]);
            let mut builder = ProblemBuilder::default();
            for (cost, [lower, upper]) in objective.into_iter().zip::<[[f64; 2]; 16]>(ranges) {
                builder.add_column(-cost, -lower, upper, false);
            }
            for (activity, row) in (10..).zip(matrix.chunks(10)) {
                builder.add_row(
                    0.0,
                    0.0,
                    row.iter().copied().enumerate().chain([(activity, -1.0)]),
                );
            }
            let mut simplex = Simplex::new(&builder.build());
            assert_eq!(simplex.solve(&Limits::default()), LpStatus::Optimal);
            let optimum = -simplex.get_objective_value();
            assert_eq!(
                tableau.maximize_below(&objective, &ranges, optimum - 1e-3, &|| false),
                None
            );
            let combination =
                tableau.maximize_below(&objective, &ranges, optimum + 1e-3, &|| false).unwrap();
            let get_term = |variable: usize| {
                let cost = objective[variable] - combination[variable];
                cost.abs() * ranges[variable][usize::from(cost > 0.0)]
            };
            assert!(((0..16).map(get_term).sum::<f64>() - optimum).abs() < 1e-4);
        }
    }
}
