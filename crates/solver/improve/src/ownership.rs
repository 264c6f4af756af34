//! Divides the columns among the processes for one round, so that their neighbourhoods start far apart.
//!
//! All processes run the same recursive bisection, each only along the path to its own part. That takes two
//! passes over the matrix and no message. A disagreement on the round or the processes costs only repeated gains.

use std::{ops::Range, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rand::{SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::{ClassSet, RowStructure};
use shunter_model::Problem;

const MIN_ROUND_SECONDS: f64 = 1.0;
/// About 50 times what the bisection takes.
const ROUND_SECONDS_PER_NONZERO: f64 = 1e-6;

#[derive(Default, PartialEq)]
struct PartKey {
    round_index: u64,
    process_index: usize,
    processes: Range<usize>,
}

#[derive(Default)]
pub(crate) struct OwnedPart {
    key: PartKey,
    /// Empty if the process is the only one.
    pub columns: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct Ownership {
    part: ArcSwap<OwnedPart>,
    bisection: Mutex<()>,
}

impl Ownership {
    /// Returns the previous part while another thread computes the current one. The processes share their `age`.
    pub fn get_part(
        &self,
        (problem, structure): (&Problem, &RowStructure),
        (process_index, processes): (usize, Range<usize>),
        age: Duration,
    ) -> Arc<OwnedPart> {
        let round_seconds =
            MIN_ROUND_SECONDS.max(ROUND_SECONDS_PER_NONZERO * problem.nonzero_count() as f64);
        let key = PartKey {
            round_index: (age.as_secs_f64() / round_seconds) as u64,
            process_index,
            processes,
        };
        if self.part.load().key != key
            && let Some(_guard) = self.bisection.try_lock()
        {
            self.part.store(OwnedPart::new(problem, structure, key).into());
        }
        self.part.load_full()
    }
}

impl OwnedPart {
    fn new(problem: &Problem, structure: &RowStructure, key: PartKey) -> Self {
        if key.processes.len() < 2 {
            return Self { key, columns: Vec::new() };
        }
        let mut random = Xoshiro256PlusPlus::seed_from_u64(key.round_index);
        let mut columns = Vec::from_iter(0..problem.column_count() as u32);
        let mut processes = key.processes.clone();
        while processes.len() > 1 {
            columns.partial_shuffle(&mut random, 1);
            columns = sort_breadth_first(problem, structure, &columns);
            let Range { start, end } = processes;
            let middle = start.midpoint(end);
            let far_columns = columns.split_off(columns.len() * (middle - start) / (end - start));
            (columns, processes) = match key.process_index < middle {
                true => (columns, start..middle),
                false => (far_columns, middle..end),
            };
        }
        Self { key, columns }
    }
}

/// Orders `columns` by their distance from the last one, through short rows and these columns only.
fn sort_breadth_first(problem: &Problem, structure: &RowStructure, columns: &[u32]) -> Vec<u32> {
    let mut is_unsorted = vec![false; problem.column_count()];
    columns.iter().for_each(|&column| is_unsorted[column as usize] = true);
    let mut take_column = |column: &&u32| std::mem::take(&mut is_unsorted[**column as usize]);
    let (mut is_open, mut sorted) = (vec![false; problem.row_count()], Vec::<u32>::new());
    let mut sources = columns.iter().rev();
    for index in 0..columns.len() {
        if index == sorted.len() {
            sorted.extend(sources.find(&mut take_column));
        }
        for (row, _) in problem.get_column(sorted[index] as usize).iter() {
            if structure.is_in_classes(row, ClassSet::ALL)
                && !std::mem::replace(&mut is_open[row], true)
            {
                sorted.extend(problem.get_row(row).indices.iter().filter(&mut take_column));
            }
        }
    }
    sorted
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    const COLUMN_COUNT: usize = 700;

    #[test]
    fn parts_of_a_shuffled_chain_are_disjoint_equal_connected_and_change_with_the_round() {
        let mut builder = ProblemBuilder::default();
        (0..COLUMN_COUNT).for_each(|_| _ = builder.add_column(1.0, 0.0, 1.0, true));
        let links = Vec::from_iter(
            (1..COLUMN_COUNT)
                .map(|index| [index - 1, index].map(|index| index * 37 % COLUMN_COUNT)),
        );
        links
            .iter()
            .for_each(|link| _ = builder.add_row(1.0, 2.0, link.map(|column| (column, 1.0))));
        let problem = &builder.build();
        let list_owners = |seconds| {
            let mut owners = [None; COLUMN_COUNT];
            for index in 0..7 {
                let part = Ownership::default().get_part(
                    (problem, &RowStructure::new(problem)),
                    (index, 0..7),
                    Duration::from_secs(seconds),
                );
                assert_eq!(part.columns.len(), 100);
                part.columns
                    .iter()
                    .for_each(|&column| assert_eq!(owners[column as usize].replace(index), None));
            }
            let cut_count = links.iter().filter(|link| owners[link[0]] != owners[link[1]]).count();
            assert!(cut_count <= 24, "{cut_count} rows connect two parts");
            owners
        };
        assert_ne!(list_owners(0), list_owners(1));
    }
}
