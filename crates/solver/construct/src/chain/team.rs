//! Chain searches on several threads. Each has a copy of the point, and replays the others' updates.

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

use super::{
    ChainStructure,
    point::WeightedPoint,
    search::{ChainSearch, ColumnMove},
};

const VISIT_NANOSECONDS: usize = 15;

#[derive(Clone, Copy)]
enum Update {
    Value { column: u32, value: f64 },
    Weight { row: u32, side: u8, weight: f32 },
}

pub struct SearchTeam<'a> {
    pub problem: &'a Problem,
    pub structure: &'a ChainStructure,
    /// One for each thread. Between calls they have the same point and weights.
    pub searches: Vec<ChainSearch<'a>>,
}

/// One thread of a [`SearchTeam`].
pub struct TeamThread<'a, 'b> {
    pub search: &'b mut ChainSearch<'a>,
    log: &'b Mutex<Vec<Update>>,
    /// The updates of `log` that the point has.
    known_count: usize,
    unknown_updates: Vec<Update>,
}

impl<'a> SearchTeam<'a> {
    pub fn new(
        problem: &'a Problem,
        structure: &'a ChainStructure,
        point: WeightedPoint,
        seed: u64,
    ) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let searches = vec![ChainSearch::new(problem, structure, point, random)];
        Self { problem, structure, searches }
    }

    pub fn get_point(&self) -> &WeightedPoint {
        &self.searches[0].point
    }

    /// Calls `run_thread` on each of `thread_count` threads. Returns their visits of matrix entries.
    pub fn run_threads(
        &mut self,
        thread_count: usize,
        run_thread: impl Fn(&mut TeamThread) + Sync,
    ) -> usize {
        self.searches.truncate(thread_count);
        while self.searches.len() < thread_count {
            let random = Xoshiro256PlusPlus::from_rng(&mut self.searches[0].random);
            let point = self.get_point().clone();
            self.searches.push(ChainSearch::new(self.problem, self.structure, point, random));
        }
        let log = &Mutex::new(Vec::new());
        let create_thread =
            |search| TeamThread { search, log, known_count: 0, unknown_updates: Vec::new() };
        let mut threads: Vec<_> = self.searches.iter_mut().map(create_thread).collect();
        std::thread::scope(|scope| {
            let (first, others) = threads.split_first_mut().expect("there is a search");
            others.iter_mut().for_each(|thread| _ = scope.spawn(|| run_thread(thread)));
            run_thread(first);
        });
        threads.iter_mut().for_each(TeamThread::fetch_updates);
        let work = self.searches.iter_mut().map(|search| std::mem::take(&mut search.work)).sum();
        shunter_clock::count_work(VISIT_NANOSECONDS * work);
        work
    }
}

impl TeamThread<'_, '_> {
    /// Applies `chain` if it raises the weighted violation of the current point by less than
    /// `max_level`. Returns whether it did.
    pub fn commit_chain(&mut self, chain: &mut [ColumnMove], max_level: f32) -> bool {
        self.fetch_updates();
        if chain.is_empty() {
            return false;
        }
        let mut log = self.log.lock();
        self.apply_updates(&log[self.known_count..]);
        let is_applied = self.search.try_chain(chain, max_level);
        if is_applied {
            log.extend(
                chain
                    .iter()
                    .map(|&ColumnMove { column, value, .. }| Update::Value { column, value }),
            );
            self.known_count = log.len();
        }
        is_applied
    }

    /// Adds to the weight of each row and side.
    pub fn raise_weights(&mut self, increments: &[(u32, usize, f32)]) {
        let rows = &self.search.point.rows;
        self.log.lock().extend(increments.iter().map(|&(row, side, increment)| Update::Weight {
            row,
            side: side as u8,
            weight: rows[row as usize].weights[side] + increment,
        }));
        self.fetch_updates();
    }

    fn fetch_updates(&mut self) {
        let mut updates = std::mem::take(&mut self.unknown_updates);
        self.log.lock()[self.known_count..].clone_into(&mut updates);
        self.apply_updates(&updates);
        self.unknown_updates = updates;
    }

    fn apply_updates(&mut self, updates: &[Update]) {
        let ChainSearch { point, problem, .. } = self.search;
        for &update in updates {
            match update {
                Update::Value { column, value } => point.set_value(problem, column as usize, value),
                Update::Weight { row, side, weight } => {
                    point.rows[row as usize].weights[side as usize] = weight
                }
            }
        }
        self.known_count += updates.len();
    }
}
