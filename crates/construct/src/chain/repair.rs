//! Weighted local search for feasibility. Where no chain gains, the weight of the row rises until its
//! violation moves elsewhere.

use parking_lot::Mutex;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    Prices, SearchTeam,
    costs::MoveCosts,
    search::{ChainOptions, ChainSearch, ColumnMove, MIN_GAIN},
    structure::RowOrder,
};

/// The work of a round, in passes over the matrix, and the factor up to its maximum.
const MIN_PASS_COUNT: f64 = 0.1;
const PASS_RANGE: f64 = 100.0;
const MIN_SEARCH_WORK: usize = 300;
/// A typical cost counts as this many violated rows of weight 1, at first.
const FIRST_COST_WEIGHT: f32 = 0.3;
/// Its factor after a round that leaves more than `PROGRESS_SHARE` of the violated rows.
const COST_DECAY: f32 = 0.8;
const BLOCKED_COST_DECAY: f32 = 0.3;
const PROGRESS_SHARE: f64 = 0.9;
/// The first weight of a row with a continuous column, which is cheaper to repair than the others.
const CONTINUOUS_ROW_WEIGHT: f32 = 0.15;
const ORDERS: [RowOrder; 3] = [RowOrder::FlowsLast, RowOrder::Oldest, RowOrder::ContinuousFirst];
const MOVE_LENGTHS: [f32; 3] = [0.004, 0.02, 0.1];
const BUCKET_WIDTHS: [f32; 3] = [0.03, 0.1, 0.4];
const EXPANSION_LIMITS: [u32; 3] = [1, 2, 8];

/// A resumable repair of one point.
pub struct ChainRepair<'a> {
    team: SearchTeam<'a>,
    prices: &'a Prices,
    cost_weight: f32,
    /// What a failed search adds to the weight of its row.
    weight_increment: f32,
    violated_rows: Vec<u32>,
}

impl<'a> ChainRepair<'a> {
    pub fn new(mut team: SearchTeam<'a>, prices: &'a Prices, weight_increment: f32) -> Self {
        let states = team.searches[0].point.rows.iter_mut().zip(&team.structure.has_continuous);
        states.filter(|pair| *pair.1).for_each(|(row, _)| row.weight = CONTINUOUS_ROW_WEIGHT);
        let rows = 0..team.problem.row_count() as u32;
        let violated_rows =
            rows.filter(|&row| team.get_point().is_violated(row as usize)).collect();
        Self { team, prices, weight_increment, cost_weight: FIRST_COST_WEIGHT, violated_rows }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.team.get_point().values
    }

    pub fn get_violated_rows(&self) -> &[u32] {
        &self.violated_rows
    }

    /// Returns the visits of matrix entries so far.
    pub fn get_work(&self) -> usize {
        self.team.work
    }

    /// Searches once from each violated row. The fewer they are, the further each search reaches.
    pub fn run_round(&mut self, thread_count: usize) {
        let random = &mut self.team.searches[0].random;
        self.violated_rows.shuffle(random);
        // Each doubling of the work is half as likely, so all sizes get the same time.
        let pass_count = MIN_PASS_COUNT / random.random_range(PASS_RANGE.recip()..1.0);
        let round_work = (pass_count * self.team.problem.nonzero_count() as f64) as usize;
        let previous_count = self.violated_rows.len();
        let moves =
            self.search_rows(MIN_SEARCH_WORK + round_work / previous_count.max(1), thread_count);
        for step in moves {
            self.violated_rows.extend(self.team.problem.get_column(step.column as usize).indices);
        }
        self.violated_rows.retain(|&row| self.team.get_point().is_violated(row as usize));
        self.violated_rows.sort_unstable();
        self.violated_rows.dedup();
        if self.violated_rows.len() as f64 > PROGRESS_SHARE * previous_count as f64 {
            // Among many rows, no progress at all means that the costs forbid every chain.
            let is_blocked = 100 * previous_count.saturating_sub(self.violated_rows.len()) + 1000
                < previous_count;
            self.cost_weight *= if is_blocked { BLOCKED_COST_DECAY } else { COST_DECAY };
        }
    }

    fn search_rows(&mut self, work_limit: usize, thread_count: usize) -> Vec<ColumnMove> {
        let Self { violated_rows: ref rows, prices, cost_weight, .. } = *self;
        // One dense column can take each search far past its own limit.
        let round_limit = 2 * work_limit * rows.len();
        let failed_rows = Mutex::new(Vec::new());
        let find_chain = |search: &mut ChainSearch, index: usize| {
            let (row, random) = (rows[index % rows.len()], &mut search.random);
            if !search.point.is_violated(row as usize) || search.work > round_limit {
                return Vec::new();
            }
            let options = ChainOptions {
                work_limit,
                order: *ORDERS.choose(random).expect("there is an order"),
                expansion_limit: *EXPANSION_LIMITS.choose(random).expect("there is a limit"),
                move_length: *MOVE_LENGTHS.choose(random).expect("there is a length"),
                bucket_width: *BUCKET_WIDTHS.choose(random).expect("there is a width"),
                costs: MoveCosts::Losses(prices),
                cost_weight,
            };
            let chain = search.find_chain(row, &options);
            if chain.is_empty() && index < rows.len() {
                failed_rows.lock().push(row as usize);
            }
            chain
        };
        // With more threads than rows, several search from each.
        let search_count = if rows.is_empty() { 0 } else { rows.len().max(thread_count) };
        let moves = self.team.run_searches(thread_count, search_count, -0.5 * MIN_GAIN, find_chain);
        for row in failed_rows.into_inner() {
            for search in &mut self.team.searches {
                search.point.rows[row].weight += self.weight_increment;
            }
        }
        moves
    }
}
