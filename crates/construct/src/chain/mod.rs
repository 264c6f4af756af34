//! Weighted local search whose moves are ejection chains: each move repairs a row that an earlier one
//! violated. A chain can follow a path through a network, and open the switches along it. Where no
//! chain gains, the weight of the row rises until its violation moves elsewhere.

mod point;
mod search;
mod structure;

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

pub use self::structure::ChainStructure;
use self::{
    point::WeightedPoint,
    search::{ChainOptions, ChainSearch},
};

/// The work of a round, in passes over the matrix, and the factor up to its maximum.
const MIN_PASS_COUNT: f64 = 0.1;
const PASS_RANGE: f64 = 100.0;
/// A typical cost counts as this many violated rows of weight 1.
const COST_WEIGHT: f32 = 0.1;
const WEIGHT_INCREMENT: f32 = 0.3;
const MIN_SEARCH_WORK: usize = 300;
const MOVE_LENGTHS: [f32; 3] = [0.01, 0.05, 0.25];
const EXPANSION_LIMITS: [u32; 3] = [1, 2, 8];

/// A resumable repair of one point.
pub struct ChainRepair<'a> {
    problem: &'a Problem,
    search: ChainSearch<'a>,
    reduced_costs: &'a [f32],
    violated_rows: Vec<u32>,
}

impl<'a> ChainRepair<'a> {
    /// `values` satisfy the column bounds and integrality. `reduced_costs` are in typical costs.
    pub fn new(
        problem: &'a Problem,
        structure: &'a ChainStructure,
        values: Vec<f64>,
        reduced_costs: &'a [f32],
        seed: u64,
    ) -> Self {
        let point = WeightedPoint::new(problem, values);
        let rows = 0..problem.row_count() as u32;
        let violated_rows = rows.filter(|&row| point.is_violated(row as usize)).collect();
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let search = ChainSearch::new(problem, structure, point, random);
        Self { problem, search, reduced_costs, violated_rows }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.search.point.values
    }

    pub fn get_violated_rows(&self) -> &[u32] {
        &self.violated_rows
    }

    /// Returns the visits of matrix entries so far.
    pub fn get_work(&self) -> usize {
        self.search.work
    }

    /// Searches once from each violated row. The fewer they are, the further each search reaches.
    pub fn run_round(&mut self) {
        let random = &mut self.search.random;
        let mut rows = std::mem::take(&mut self.violated_rows);
        rows.shuffle(random);
        // Each doubling of the work is half as likely, so all sizes get the same time.
        let pass_count = MIN_PASS_COUNT / random.random_range(PASS_RANGE.recip()..1.0);
        let round_work = (pass_count * self.problem.nonzero_count() as f64) as usize;
        let options = ChainOptions {
            work_limit: MIN_SEARCH_WORK + round_work / rows.len().max(1),
            expansion_limit: *EXPANSION_LIMITS.choose(random).expect("there is a limit"),
            move_length: *MOVE_LENGTHS.choose(random).expect("there is a length"),
            reduced_costs: self.reduced_costs,
            cost_weight: COST_WEIGHT,
        };
        let weight_increment = WEIGHT_INCREMENT;
        for &row in &rows {
            if self.search.point.is_violated(row as usize)
                && !self.search.repair_row(row, &options, &mut self.violated_rows)
            {
                self.search.point.rows[row as usize].weight += weight_increment;
            }
        }
        self.violated_rows.append(&mut rows);
        self.violated_rows.retain(|&row| self.search.point.is_violated(row as usize));
        self.violated_rows.sort_unstable();
        self.violated_rows.dedup();
    }
}
