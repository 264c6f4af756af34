//! Wedelin's heuristic for covering, partitioning and packing rows, 16 runs at a time.
//!
//! A sweep sets the dual of each row between the reduced costs of its two best columns, and then
//! pushes the two apart. As the push grows, the signs of the reduced costs settle on an integer
//! point. A sweep takes time in the size of the matrix, and the number of sweeps does not grow with
//! it. The points may violate a few rows. The constants come from `journal/covering-search.md`.

mod lanes;
mod rows;

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;
use shunter_simd::{Block, InstructionSet, LANE_COUNT, dispatch};

use self::{
    lanes::{Lanes, Pressure},
    rows::BinaryRows,
};

/// The sweeps that find the duals from which each run starts.
const DUAL_SWEEP_COUNT: usize = 50;
const FIRST_PRESSURE: f32 = 0.3;
const LAST_PRESSURE: f32 = 0.5;
/// What a row that stays violated adds to its pressure in a run, without the rise at the end.
const PRESSURE_GROWTH: f32 = 3.0;
/// The range of the random costs that make the lanes differ, in typical costs.
const NOISE: f32 = 0.005;
/// A column with a higher reduced cost, in typical costs, takes no part.
const CORE_LIMIT: f32 = 0.5;
const SWEEPS_PER_SHUFFLE: usize = 10;
const SWEEPS_PER_SIDE_UPDATE: usize = 4;

/// A search on the binary columns of a problem.
pub struct WedelinSearch {
    problem: Problem,
    rows: BinaryRows,
    /// Under `duals`. The unit is the mean cost of the columns that the start uses.
    reduced_costs: Vec<f32>,
    duals: Vec<f32>,
    lanes: Lanes,
    instruction_set: InstructionSet,
    random: Xoshiro256PlusPlus,
}

impl WedelinSearch {
    /// Returns `None` if the binary columns are in no choice row. The other columns keep their
    /// `start_values`.
    pub fn new(problem: &Problem, start_values: &[f64], seed: u64) -> Option<Self> {
        let rows = BinaryRows::new(problem, start_values);
        rows.choice_rows.first()?;
        let is_used = |column: usize| start_values[column] > problem.column_lower[column];
        let used_columns = rows.columns.iter().filter(|&&column| is_used(column));
        let unit = compute_mean_cost(problem, used_columns)
            .or_else(|| compute_mean_cost(problem, rows.columns.iter()))
            .unwrap_or(1.0);
        let scale_cost = |&column: &usize| (problem.objective[column] / unit) as f32;
        let mut search = Self {
            problem: problem.clone(),
            reduced_costs: rows.columns.iter().map(scale_cost).collect(),
            duals: vec![0.0; rows.choice_rows.len()],
            rows,
            lanes: Lanes::default(),
            instruction_set: InstructionSet::detect_fastest(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        };
        search.start_lanes(start_values, 0.0);
        let pressure = Pressure { base: FIRST_PRESSURE, growth: 0.0 };
        search.run_sweeps(DUAL_SWEEP_COUNT, &|| false, |_| pressure);
        search.duals = search.lanes.get_duals();
        for (row, dual) in search.rows.choice_rows.iter().zip(&search.duals) {
            row.columns.iter().for_each(|&column| search.reduced_costs[column as usize] -= dual);
        }
        search.restrict_to_core(is_used);
        Some(search)
    }

    /// Makes one run in each lane, in which the columns that `values` uses are cheaper by `bonus`
    /// typical costs. Returns the points as lists of `(column, value)` over the same columns:
    /// those in which any of them differs from `values`.
    pub fn find_points(
        &mut self,
        values: &[f64],
        bonus: f32,
        sweep_count: usize,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Vec<(u32, f64)>> {
        self.start_lanes(values, bonus);
        self.run_sweeps(sweep_count, should_stop, |progress| Pressure {
            base: FIRST_PRESSURE + (LAST_PRESSURE - FIRST_PRESSURE) * progress,
            growth: PRESSURE_GROWTH / sweep_count as f32 * (1.0 + 5.0 * progress.powi(8)),
        });
        let mut points = vec![Vec::new(); LANE_COUNT];
        for (&column, block) in self.rows.columns.iter().zip(&self.lanes.reduced_costs) {
            let lower = self.problem.column_lower[column];
            let lane_values = block.0.map(|cost| lower + f64::from(cost < 0.0));
            if lane_values.iter().any(|&value| value != values[column]) {
                let entries = points.iter_mut().zip(lane_values);
                entries.for_each(|(point, value)| point.push((column as u32, value)));
            }
        }
        points
    }

    /// Removes the expensive columns, unless they are in use.
    fn restrict_to_core(&mut self, is_used: impl Fn(usize) -> bool) {
        let BinaryRows { columns, choice_rows, side_rows } = &mut self.rows;
        let (mut indices, mut kept_count) = (vec![None; columns.len()], 0);
        for old in 0..columns.len() {
            if self.reduced_costs[old] <= CORE_LIMIT || is_used(columns[old]) {
                (columns[kept_count], self.reduced_costs[kept_count]) =
                    (columns[old], self.reduced_costs[old]);
                indices[old] = Some(kept_count as u32);
                kept_count += 1;
            }
        }
        columns.truncate(kept_count);
        self.reduced_costs.truncate(kept_count);
        let renumber =
            |column: &mut u32| indices[*column as usize].map(|index| *column = index).is_some();
        choice_rows.iter_mut().for_each(|row| row.columns.retain_mut(renumber));
        side_rows.iter_mut().for_each(|row| row.entries.retain_mut(|entry| renumber(&mut entry.0)));
    }

    fn start_lanes(&mut self, values: &[f64], bonus: f32) {
        self.lanes.reduced_costs.clear();
        for (&column, &cost) in self.rows.columns.iter().zip(&self.reduced_costs) {
            let is_used = values[column] > self.problem.column_lower[column];
            let cost = cost - if is_used { bonus } else { 0.0 };
            let noise = self.random.random::<u128>().to_le_bytes();
            let block = Block(noise.map(|byte| cost + NOISE * (f32::from(byte) / 255.0 - 0.5)));
            self.lanes.reduced_costs.push(block);
        }
        self.lanes.reset_messages(&self.rows, &self.duals);
    }

    /// `get_pressure` receives the progress, from 0 to 1.
    fn run_sweeps(
        &mut self,
        sweep_count: usize,
        should_stop: &dyn Fn() -> bool,
        get_pressure: impl Fn(f32) -> Pressure,
    ) {
        let Self { rows, lanes, random, .. } = self;
        let mut order: Vec<_> = rows.choice_rows.iter().enumerate().collect();
        for sweep in 0..sweep_count {
            if sweep % SWEEPS_PER_SHUFFLE == 0 {
                if should_stop() {
                    return;
                }
                order.shuffle(random);
            }
            let pressure = get_pressure(sweep as f32 / sweep_count as f32);
            dispatch!(self.instruction_set, simd => {
                for &row in &order {
                    lanes.update_choice_row(simd, row, pressure);
                }
                // Before the pressure grows, most reduced costs are too close to 0 to choose by.
                if pressure.growth > 0.0 && sweep % SWEEPS_PER_SIDE_UPDATE == 0 {
                    for row in &rows.side_rows {
                        lanes.update_side_row(simd, row);
                    }
                }
            });
        }
    }
}

/// Returns `None` if all of `columns` are free of cost.
fn compute_mean_cost<'a>(
    problem: &Problem,
    columns: impl Iterator<Item = &'a usize>,
) -> Option<f64> {
    let costs = columns.map(|&column| problem.objective[column].abs()).filter(|&cost| cost > 0.0);
    let (sum, count) = costs.fold((0.0, 0.0), |(sum, count), cost| (sum + cost, count + 1.0));
    (count > 0.0).then_some(sum / count)
}
