//! Weighted local search whose moves are ejection chains: each move repairs a row that an earlier one
//! violated. A chain can follow a path through a network, and open the switches along it. Where no
//! chain gains, the weight of the row rises until its violation moves elsewhere.

mod point;
mod search;
mod structure;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

pub use self::structure::ChainStructure;
use self::{
    point::WeightedPoint,
    search::{ChainOptions, ChainSearch, ColumnMove},
};

/// The work of a round, in passes over the matrix, and the factor up to its maximum.
const MIN_PASS_COUNT: f64 = 0.1;
const PASS_RANGE: f64 = 100.0;
const MIN_SEARCH_WORK: usize = 300;
/// A typical cost counts as this many violated rows of weight 1, at first.
const FIRST_COST_WEIGHT: f32 = 0.3;
/// Its factor after a round that leaves more than `PROGRESS_SHARE` of the violated rows.
const COST_DECAY: f32 = 0.8;
const PROGRESS_SHARE: f64 = 0.9;
const WEIGHT_INCREMENT: f32 = 0.1;
const MOVE_LENGTHS: [f32; 3] = [0.004, 0.02, 0.1];
const BUCKET_WIDTHS: [f32; 3] = [0.03, 0.1, 0.4];
const EXPANSION_LIMITS: [u32; 3] = [1, 2, 8];

/// A resumable repair of one point.
pub struct ChainRepair<'a> {
    problem: &'a Problem,
    structure: &'a ChainStructure,
    /// One for each thread. Between rounds they have the same point and weights.
    searches: Vec<ChainSearch<'a>>,
    reduced_costs: &'a [f32],
    cost_weight: f32,
    violated_rows: Vec<u32>,
    work: usize,
}

/// What the threads of a round share.
#[derive(Default)]
struct RoundLog {
    moves: Vec<ColumnMove>,
    /// The rows without a chain.
    failed_rows: Vec<u32>,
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
        let searches = vec![ChainSearch::new(problem, structure, point, random)];
        let cost_weight = FIRST_COST_WEIGHT;
        Self { problem, structure, searches, reduced_costs, cost_weight, violated_rows, work: 0 }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.searches[0].point.values
    }

    pub fn get_violated_rows(&self) -> &[u32] {
        &self.violated_rows
    }

    /// Returns the visits of matrix entries so far.
    pub fn get_work(&self) -> usize {
        self.work
    }

    /// Searches once from each violated row. The fewer they are, the further each search reaches.
    pub fn run_round(&mut self, thread_count: usize) {
        self.searches.truncate(thread_count);
        while self.searches.len() < thread_count {
            let random = Xoshiro256PlusPlus::from_rng(&mut self.searches[0].random);
            let point = self.searches[0].point.clone();
            self.searches.push(ChainSearch::new(self.problem, self.structure, point, random));
        }
        let random = &mut self.searches[0].random;
        self.violated_rows.shuffle(random);
        // Each doubling of the work is half as likely, so all sizes get the same time.
        let pass_count = MIN_PASS_COUNT / random.random_range(PASS_RANGE.recip()..1.0);
        let round_work = (pass_count * self.problem.nonzero_count() as f64) as usize;
        let previous_count = self.violated_rows.len();
        let log = self.search_rows(MIN_SEARCH_WORK + round_work / previous_count.max(1));
        for step in log.moves {
            self.violated_rows.extend(self.problem.get_column(step.column as usize).indices);
        }
        self.violated_rows.retain(|&row| self.searches[0].point.is_violated(row as usize));
        self.violated_rows.sort_unstable();
        self.violated_rows.dedup();
        if self.violated_rows.len() as f64 > PROGRESS_SHARE * previous_count as f64 {
            self.cost_weight *= COST_DECAY;
        }
    }

    fn search_rows(&mut self, work_limit: usize) -> RoundLog {
        let Self { violated_rows: ref rows, reduced_costs, cost_weight, .. } = *self;
        let (log, next_index) = (Mutex::new(RoundLog::default()), AtomicUsize::new(0));
        // With more threads than rows, several search from each.
        let search_count = if rows.is_empty() { 0 } else { rows.len().max(self.searches.len()) };
        let run_searches = |search: &mut ChainSearch| {
            let mut known_count = 0;
            while let index = next_index.fetch_add(1, Relaxed)
                && index < search_count
            {
                let (row, random) = (rows[index % rows.len()], &mut search.random);
                if !search.point.is_violated(row as usize) {
                    continue;
                }
                let options = ChainOptions {
                    work_limit,
                    expansion_limit: *EXPANSION_LIMITS.choose(random).expect("there is a limit"),
                    move_length: *MOVE_LENGTHS.choose(random).expect("there is a length"),
                    bucket_width: *BUCKET_WIDTHS.choose(random).expect("there is a width"),
                    reduced_costs,
                    cost_weight,
                };
                let mut chain = search.find_chain(row, &options);
                let mut log = log.lock();
                replay_moves(search, &log.moves[known_count..]);
                if search.try_chain(&mut chain) {
                    log.moves.extend(chain);
                } else if chain.is_empty() && index < rows.len() {
                    log.failed_rows.push(row);
                }
                known_count = log.moves.len();
            }
            known_count
        };
        let known_counts: Vec<_> = std::thread::scope(|scope| {
            let (first, others) = self.searches.split_first_mut().expect("there is a search");
            let threads: Vec<_> =
                others.iter_mut().map(|search| scope.spawn(|| run_searches(search))).collect();
            let counts =
                threads.into_iter().map(|thread| thread.join().expect("a search panicked"));
            [run_searches(first)].into_iter().chain(counts).collect()
        });
        let log = log.into_inner();
        for (search, known_count) in self.searches.iter_mut().zip(known_counts) {
            replay_moves(search, &log.moves[known_count..]);
            for &row in &log.failed_rows {
                search.point.rows[row as usize].weight += WEIGHT_INCREMENT;
            }
            self.work += std::mem::take(&mut search.work) + rows.len();
        }
        log
    }
}

fn replay_moves(search: &mut ChainSearch, moves: &[ColumnMove]) {
    moves.iter().for_each(|step| search.set_value(step.column, step.value));
}
