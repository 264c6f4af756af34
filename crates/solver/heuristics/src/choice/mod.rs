//! Message passing on covering, partitioning and packing rows, 16 runs at a time.
//!
//! A sweep takes time in the size of the matrix, and the number of sweeps does not grow with it. The
//! points may violate a few rows. The constants come from `journal/decisions/covering-search.md`.

mod belief;
mod rows;
mod wedelin;

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;
use shunter_simd::{Block, InstructionSet, LANE_COUNT, dispatch};

use self::{
    belief::BeliefPropagation,
    rows::BinaryRows,
    wedelin::{Lanes, Pressure},
};

/// The sweeps that find the duals from which each run starts.
const DUAL_SWEEP_COUNT: usize = 50;
const DUAL_PRESSURE: f32 = 0.3;
const FIRST_PRESSURE: f32 = 0.55;
const LAST_PRESSURE: f32 = 0.65;
/// What a row that stays violated adds to its pressure in a run, without the rise at the end.
const PRESSURE_GROWTH: f32 = 2.0;
/// The range of the random costs that make the lanes differ, in typical costs.
const NOISE: f32 = 0.015;
/// A column with a higher reduced cost, in typical costs, takes no part.
const CORE_LIMIT: f32 = 0.7;
/// Nor does one that is not among this many best of a covering row.
const CORE_ROW_LENGTH: usize = 30;
/// For one entry in one sweep.
const ENTRY_NANOSECONDS: usize = 4;
const SWEEPS_PER_SHUFFLE: usize = 10;
const SWEEPS_PER_SIDE_UPDATE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChoiceMethod {
    Wedelin,
    /// A sweep takes about twice as long, and gives better points. `temperature` is in typical costs.
    BeliefPropagation {
        temperature: f32,
    },
}

/// A search on the binary columns of a problem.
pub struct ChoiceSearch {
    problem: Problem,
    rows: BinaryRows,
    /// Under `duals`. The unit is the median cost of the columns that the start uses.
    reduced_costs: Vec<f32>,
    duals: Vec<f32>,
    lanes: Lanes,
    instruction_set: InstructionSet,
    random: Xoshiro256PlusPlus,
}

impl ChoiceSearch {
    /// Returns `None` if the binary columns are in no choice row. The other columns keep their
    /// `start_values`.
    pub fn new(problem: &Problem, start_values: &[f64], seed: u64) -> Option<Self> {
        let rows = BinaryRows::new(problem, start_values);
        rows.choice_rows.first()?;
        let is_used = |column: usize| start_values[column] > problem.column_lower[column];
        let used_columns = rows.columns.iter().filter(|&&column| is_used(column));
        let unit = compute_median_cost(problem, used_columns)
            .or_else(|| compute_median_cost(problem, rows.columns.iter()))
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
        let pressure = Pressure { base: DUAL_PRESSURE, growth: 0.0 };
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
        method: ChoiceMethod,
        values: &[f64],
        bonus: f32,
        sweep_count: usize,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Vec<(u32, f64)>> {
        self.start_lanes(values, bonus);
        let entry_count: usize = self.rows.choice_rows.iter().map(|row| row.columns.len()).sum();
        shunter_clock::count_work(ENTRY_NANOSECONDS * entry_count * sweep_count);
        match method {
            ChoiceMethod::BeliefPropagation { temperature } => {
                self.propagate_beliefs(temperature, sweep_count, should_stop)
            }
            ChoiceMethod::Wedelin => {
                self.run_sweeps(sweep_count, should_stop, |progress| Pressure {
                    base: FIRST_PRESSURE + (LAST_PRESSURE - FIRST_PRESSURE) * progress,
                    growth: PRESSURE_GROWTH / sweep_count as f32 * (1.0 + 5.0 * progress.powi(8)),
                })
            }
        }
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

    /// Keeps the columns in use, and the cheap ones among the best of each covering row.
    fn restrict_to_core(&mut self, is_used: impl Fn(usize) -> bool) {
        let get_cost = |column: &u32| self.reduced_costs[*column as usize];
        let covering_rows = || self.rows.choice_rows.iter().filter(|row| row.is_covering);
        let mut is_kept = vec![true; self.reduced_costs.len()];
        covering_rows()
            .flat_map(|row| &row.columns)
            .for_each(|&column| is_kept[column as usize] = false);

        for row in covering_rows() {
            let mut columns = row.columns.clone();
            columns.sort_unstable_by(|first, second| get_cost(first).total_cmp(&get_cost(second)));
            columns
                .iter()
                .take(CORE_ROW_LENGTH)
                .for_each(|&column| is_kept[column as usize] = true);
        }
        for ((is_kept, &cost), &column) in
            is_kept.iter_mut().zip(&self.reduced_costs).zip(&self.rows.columns)
        {
            *is_kept = (*is_kept && cost <= CORE_LIMIT) || is_used(column);
        }
        self.rows.retain_columns(&is_kept);
        let mut is_kept = is_kept.into_iter();
        self.reduced_costs.retain(|_| is_kept.next() == Some(true));
    }

    /// Leaves the negated beliefs as the reduced costs of the lanes.
    fn propagate_beliefs(
        &mut self,
        temperature: f32,
        sweep_count: usize,
        should_stop: &dyn Fn() -> bool,
    ) {
        let scale_blocks = |blocks: Vec<Block>, factor: f32| {
            blocks.into_iter().map(|block| Block(block.0.map(|value| factor * value))).collect()
        };
        let beliefs =
            scale_blocks(std::mem::take(&mut self.lanes.reduced_costs), -1.0 / temperature);
        let duals = self.duals.iter().map(|dual| dual / temperature);
        let mut propagation = BeliefPropagation::new(&self.rows, beliefs, duals);
        propagation.run_sweeps(self.instruction_set, sweep_count, &mut self.random, should_stop);
        self.lanes.reduced_costs = scale_blocks(propagation.beliefs, -temperature);
    }

    fn start_lanes(&mut self, values: &[f64], bonus: f32) {
        let noise_range = NOISE;
        self.lanes.reduced_costs.clear();
        for (&column, &cost) in self.rows.columns.iter().zip(&self.reduced_costs) {
            let is_used = values[column] > self.problem.column_lower[column];
            let cost = cost - if is_used { bonus } else { 0.0 };
            let noise = self.random.random::<u128>().to_le_bytes();
            let block =
                Block(noise.map(|byte| cost + noise_range * (f32::from(byte) / 255.0 - 0.5)));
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
fn compute_median_cost<'a>(
    problem: &Problem,
    columns: impl Iterator<Item = &'a usize>,
) -> Option<f64> {
    let mut costs: Vec<_> =
        columns.map(|&column| problem.objective[column].abs()).filter(|&cost| cost > 0.0).collect();
    costs.sort_unstable_by(f64::total_cmp);
    costs.get(costs.len() / 2).copied()
}
