//! Decides into which regions the rows of a round are divided (`journal/decisions/overlapping-divisions.md`).

use std::sync::mpsc::Receiver;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::partition_rows;
use shunter_model::Problem;

use crate::cut_lp::CutLp;

/// The rows of a region. More threads get smaller regions, and then overlapping ones.
const MIN_REGION_SIZE: usize = 500;
const MAX_REGION_SIZE: usize = 4000;
/// Regions overlap only once each would get this many threads, because all their cuts slow the whole LP.
const THREADS_PER_OVERLAPPING_REGION: f64 = 3.0;
/// Within this range, the divisions yield about this many cuts for each nonzero of the model.
const DIVISION_LIMITS: (usize, usize) = (3, 8);
const CUTS_PER_NONZERO: f64 = 0.08;

/// The rows of each region.
type Division = Vec<Vec<u32>>;

/// Returns whether `model` is a single region.
pub fn is_small(model: &Problem) -> bool {
    model.row_count() <= MAX_REGION_SIZE
}

/// The threads that are expected to separate, and the processes that they belong to.
#[derive(Clone, Copy, Default)]
pub struct SeparationCapacity {
    pub thread_count: f64,
    pub process_count: usize,
}

/// Remembers the last divisions.
pub struct Divider {
    /// The rows of one division. The others had no fractional column.
    row_count: usize,
    division_count: usize,
    division_limit: usize,
    /// The result of [`Self::start_divisions`].
    next_divisions: Option<Receiver<Vec<Division>>>,
}

impl Divider {
    pub fn new(model: &Problem) -> Self {
        Self {
            row_count: model.row_count(),
            division_count: 1,
            division_limit: DIVISION_LIMITS.0,
            next_divisions: None,
        }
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
        SeparationCapacity { thread_count, process_count }: SeparationCapacity,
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

    /// Returns one function for each division of the current solution of `lp`.
    fn list_tasks<Random: Rng>(
        &self,
        lp: &CutLp,
        capacity: SeparationCapacity,
        size_factor: usize,
        random: &mut Random,
    ) -> Vec<impl FnOnce() -> Division + Send + use<Random>> {
        let create_task = |size| {
            let (model, values) = (lp.model.clone(), lp.solver.get_primal_values().to_vec());
            let mut random = Xoshiro256PlusPlus::from_rng(random);
            move || partition_rows(&model, &values, size, &mut random)
        };
        let sizes = self.list_region_sizes(&lp.model, capacity, size_factor);
        sizes.into_iter().map(create_task).collect()
    }

    /// Divides the rows for the next round on one thread of `lp`. A division is serial, and one round changes
    /// few of the fractional columns.
    pub fn start_divisions(
        &mut self,
        lp: &CutLp,
        capacity: SeparationCapacity,
        size_factor: usize,
        random: &mut (impl Rng + 'static),
    ) {
        let tasks = self.list_tasks(lp, capacity, size_factor, random);
        let divide = move || tasks.into_iter().map(|task| task()).collect();
        self.next_divisions = Some(lp.solver.get_executor().spawn_task(divide));
    }

    /// Returns the rows of each region in one or more divisions.
    pub fn divide_rows(
        &mut self,
        lp: &CutLp,
        capacity: SeparationCapacity,
        size_factor: usize,
        random: &mut impl Rng,
    ) -> Vec<Vec<u32>> {
        let started = self.next_divisions.take().and_then(|receiver| receiver.recv().ok());
        let divisions = started.unwrap_or_else(|| {
            let tasks = self.list_tasks(lp, capacity, size_factor, random);
            lp.solver.get_executor().map(tasks.into_iter(), |task| task())
        });
        self.row_count = divisions[0].iter().map(Vec::len).sum();
        self.division_count = divisions.len();
        divisions.into_iter().flatten().collect()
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
            let capacity = SeparationCapacity { thread_count, process_count: 2 };
            divider.list_region_sizes(&model, capacity, 1)
        };
        assert_eq!(list_sizes(&divider, 0.0), [4000]);
        assert_eq!(list_sizes(&divider, 24.0), [500]);
        assert_eq!(list_sizes(&divider, 900.0), [500, 4000, 500]);
        divider.record_cuts(&model, 180);
        assert_eq!(list_sizes(&divider, 900.0).len(), 5);
    }
}
