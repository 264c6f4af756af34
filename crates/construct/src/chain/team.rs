//! Chain searches on several threads. Each has a copy of the point, and replays the others' chains.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

use super::{
    ChainStructure,
    point::WeightedPoint,
    search::{ChainSearch, ColumnMove},
};

pub struct SearchTeam<'a> {
    pub problem: &'a Problem,
    pub structure: &'a ChainStructure,
    /// One for each thread. Between calls they have the same point and weights.
    pub searches: Vec<ChainSearch<'a>>,
    /// The visits of matrix entries so far.
    pub work: usize,
}

impl<'a> SearchTeam<'a> {
    /// `values` satisfy the column bounds and integrality.
    pub fn new(
        problem: &'a Problem,
        structure: &'a ChainStructure,
        values: Vec<f64>,
        seed: u64,
    ) -> Self {
        let (point, random) =
            (WeightedPoint::new(problem, values), Xoshiro256PlusPlus::seed_from_u64(seed));
        Self {
            problem,
            structure,
            searches: vec![ChainSearch::new(problem, structure, point, random)],
            work: 0,
        }
    }

    pub fn get_point(&self) -> &WeightedPoint {
        &self.searches[0].point
    }

    /// Calls `find_chain` for each index below `search_count`, and applies each chain that raises the
    /// weighted violation by less than `max_level`. Returns the applied moves.
    pub fn run_searches(
        &mut self,
        thread_count: usize,
        search_count: usize,
        max_level: f32,
        find_chain: impl Fn(&mut ChainSearch, usize) -> Vec<ColumnMove> + Sync,
    ) -> Vec<ColumnMove> {
        self.searches.truncate(thread_count);
        while self.searches.len() < thread_count {
            let random = Xoshiro256PlusPlus::from_rng(&mut self.searches[0].random);
            let point = self.get_point().clone();
            self.searches.push(ChainSearch::new(self.problem, self.structure, point, random));
        }
        let (log, next_index) = (Mutex::new(Vec::new()), AtomicUsize::new(0));
        let run_thread = |search: &mut ChainSearch| {
            let mut known_count = 0;
            while let index = next_index.fetch_add(1, Relaxed)
                && index < search_count
            {
                let mut chain = find_chain(search, index);
                let mut log = log.lock();
                replay_moves(search, &log[known_count..]);
                if search.try_chain(&mut chain, max_level) {
                    log.extend(chain);
                }
                known_count = log.len();
            }
            known_count
        };
        let known_counts: Vec<_> = std::thread::scope(|scope| {
            let (first, others) = self.searches.split_first_mut().expect("there is a search");
            let threads: Vec<_> =
                others.iter_mut().map(|search| scope.spawn(|| run_thread(search))).collect();
            let counts =
                threads.into_iter().map(|thread| thread.join().expect("a search panicked"));
            [run_thread(first)].into_iter().chain(counts).collect()
        });
        let log = log.into_inner();
        for (search, known_count) in self.searches.iter_mut().zip(known_counts) {
            replay_moves(search, &log[known_count..]);
            self.work += std::mem::take(&mut search.work);
        }
        self.work += search_count;
        log
    }
}

fn replay_moves(search: &mut ChainSearch, moves: &[ColumnMove]) {
    moves.iter().for_each(|step| search.set_value(step.column, step.value));
}
