//! Decides into which regions the rows of a round are divided (`journal/decisions/overlapping-divisions.md`).

use std::cell::OnceCell;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::partition_rows;
use shunter_first_order::RunOptions;
use shunter_model::Problem;

use crate::cut_lp::CutLp;

/// The rows of a region. More threads get smaller regions, and then overlapping ones.
const MIN_REGION_SIZE: usize = 1500;
const MAX_REGION_SIZE: usize = 4000;
/// Regions overlap only once each would get this many threads, because all their cuts slow the whole LP.
const THREADS_PER_OVERLAPPING_REGION: f64 = 3.0;
/// Within this range, the divisions yield about this many cuts for each nonzero of the model.
const DIVISION_LIMITS: (usize, usize) = (3, 8);
const CUTS_PER_NONZERO: f64 = 0.08;
const DIVISION_ITERATION_LIMIT: u64 = 1000;

/// Returns whether `model` is a single region.
pub fn is_small(model: &Problem) -> bool {
    model.row_count() <= MAX_REGION_SIZE
}

/// The threads that are expected to separate, and the processes that they belong to.
#[derive(Clone, Copy, Default)]
pub struct SeparationCapacity {
    pub thread_count: f64,
    pub process_count: usize,
    /// Whether they are so many that the combiner iterates instead of separating.
    pub is_overlapped: bool,
}

/// Remembers the last divisions.
pub struct Divider {
    /// The rows of one division. The others had no fractional column.
    row_count: usize,
    division_count: usize,
    division_limit: usize,
}

impl Divider {
    pub fn new(model: &Problem) -> Self {
        Self { row_count: model.row_count(), division_count: 1, division_limit: DIVISION_LIMITS.0 }
    }

    /// The last divisions have yielded `cut_count` cuts.
    pub fn record_cuts(&mut self, model: &Problem, cut_count: usize) {
        let factor = CUTS_PER_NONZERO * model.nonzero_count() as f64 / cut_count.max(1) as f64;
        let limit = (factor * self.division_count as f64) as usize;
        self.division_limit = limit.clamp(DIVISION_LIMITS.0, DIVISION_LIMITS.1);
    }

    /// Returns the region size of each division. Small regions take more steps, and large ones follow long
    /// paths, so the sizes alternate.
    fn list_region_sizes(
        &self,
        model: &Problem,
        SeparationCapacity { thread_count, process_count, .. }: SeparationCapacity,
        size_factor: usize,
    ) -> Vec<usize> {
        // A process without a region is not measured, so there are more regions than measured threads.
        let min_count = process_count.min((2.0 * thread_count) as usize).max(1);
        let small_size = (self.row_count / min_count.max(thread_count as usize))
            .clamp(MIN_REGION_SIZE, MAX_REGION_SIZE);
        let (threads_per_region, division_limit) = match is_small(model) {
            true => (0.5, DIVISION_LIMITS.0),
            false => (THREADS_PER_OVERLAPPING_REGION, self.division_limit),
        };
        let region_limit = min_count.max((thread_count / threads_per_region) as usize);
        let sizes = [small_size, MAX_REGION_SIZE].map(|size| size_factor * size);
        let mut region_count = 0;
        let sizes = sizes.into_iter().cycle().take(division_limit * size_factor);
        Vec::from_iter(sizes.take_while(|&size| {
            let is_first = region_count == 0;
            region_count += self.row_count.div_ceil(size).max(1);
            is_first || region_count <= region_limit
        }))
    }

    /// Returns one or more divisions of the rows. Each takes one thread, and the others iterate until the first is done.
    pub fn divide_rows(
        &mut self,
        CutLp { model, solver, .. }: &mut CutLp,
        capacity: SeparationCapacity,
        size_factor: usize,
        random: &mut impl Rng,
    ) -> Vec<Vec<Vec<u32>>> {
        let sizes = self.list_region_sizes(model, capacity, size_factor);
        let (model, values) = (model.clone(), solver.get_primal_values().to_vec());
        let mut tasks = sizes.into_iter().map(|size| (size, Xoshiro256PlusPlus::from_rng(random)));
        let (first_task, executor) =
            (tasks.next().expect("there is a division"), solver.get_executor());
        let divide = move |(size, mut random)| partition_rows(&model, &values, size, &mut random);
        let receiver = executor.spawn_task({
            let divide = divide.clone();
            move || divide(first_task)
        });
        let mut divisions = executor.map(tasks, divide);
        let first_division = OnceCell::new();
        let is_divided = || {
            receiver.try_iter().for_each(|division| _ = first_division.set(division));
            first_division.get().is_some()
        };
        if !is_divided() {
            let options = RunOptions {
                thread_count: solver.get_executor().get_thread_count(),
                iteration_limit: DIVISION_ITERATION_LIMIT,
                tolerance: 0.0,
                should_stop: Some(&is_divided),
            };
            solver.run(&options, |_| {});
        }
        let first_division = first_division.into_inner().or_else(|| receiver.recv().ok());
        divisions.push(first_division.expect("the division does not panic"));
        self.row_count = divisions[0].iter().map(Vec::len).sum();
        self.division_count = divisions.len();
        divisions
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn divisions_follow_the_threads_and_the_yield_of_cuts() {
        let mut builder = ProblemBuilder::default();
        let column = builder.add_column(1.0, 0.0, 1.0, true);
        (0..12_000).for_each(|_| _ = builder.add_row(0.0, 1.0, [(column, 1.0)]));
        let model = builder.build();
        let mut divider = Divider::new(&model);
        let list_sizes = |divider: &Divider, thread_count: f64| {
            let capacity =
                SeparationCapacity { thread_count, process_count: 2, is_overlapped: true };
            divider.list_region_sizes(&model, capacity, 1)
        };
        assert_eq!(list_sizes(&divider, 0.0), [4000]);
        assert_eq!(list_sizes(&divider, 24.0), [1500]);
        assert_eq!(list_sizes(&divider, 900.0), [1500, 4000, 1500]);
        divider.record_cuts(&model, 180);
        assert_eq!(list_sizes(&divider, 900.0).len(), 5);
    }
}
