//! Data-parallel loops for the path from a model file to its first task, while the search threads are idle.
//!
//! Invariants:
//! - A loop is parallel only inside [`ThreadPool::run_work`]. The same code is serial on a search
//!   thread, for example in the presolve of a sub-MIP.
//! - Results are in the order of the input, so they do not depend on the thread count.

use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rayon::prelude::*;
use shunter_settings::Scope;

/// The loops are bound by memory from here on.
const MAX_THREAD_COUNT: usize = 16;
/// With fewer nonzeros for each thread, starting it costs more than it gains.
const MIN_NONZERO_COUNT_PER_THREAD: usize = 50_000;
/// The fewest rows or columns of one parallel job.
const MIN_JOB_LENGTH: usize = 256;

static THREAD_LIMIT: AtomicUsize = AtomicUsize::new(MAX_THREAD_COUNT);

/// Limits each later pool of this process to `thread_count` threads.
pub fn set_thread_limit(thread_count: usize) {
    THREAD_LIMIT.store(thread_count.min(MAX_THREAD_COUNT), Relaxed);
}

/// Its threads are inside the [`Scope`] of its creator, and end when it is dropped.
pub struct ThreadPool(Option<rayon::ThreadPool>);

impl ThreadPool {
    /// Starts the threads that a matrix of `nonzero_count` can use, unless the caller runs in a pool.
    pub fn for_nonzero_count(nonzero_count: usize) -> Self {
        let limit = THREAD_LIMIT.load(Relaxed).min(nonzero_count / MIN_NONZERO_COUNT_PER_THREAD);
        if limit < 2 || is_parallel() {
            return Self(None);
        }
        Self::with_thread_count(
            limit.min(std::thread::available_parallelism().map_or(1, Into::into)),
        )
    }

    /// The loops are serial if the system refuses the threads.
    pub fn with_thread_count(thread_count: usize) -> Self {
        let builder = rayon::ThreadPoolBuilder::new().spawn_handler(|thread| {
            let scope = Scope::get_current();
            let builder = std::thread::Builder::new().name(format!("load-{}", thread.index()));
            builder.spawn(move || scope.run_inside(|| thread.run())).map(drop)
        });
        Self((thread_count > 1).then(|| builder.num_threads(thread_count).build().ok()).flatten())
    }

    /// Runs `work`, whose loops use this pool. A panic propagates.
    pub fn run_work<R: Send>(&self, work: impl FnOnce() -> R + Send) -> R {
        match &self.0 {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }
}

pub fn is_parallel() -> bool {
    rayon::current_thread_index().is_some()
}

pub fn get_thread_count() -> usize {
    if is_parallel() { rayon::current_num_threads() } else { 1 }
}

pub fn run_both<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_parallel() { rayon::join(first, second) } else { (first(), second()) }
}

/// Returns `compute` of each index below `count`. For many cheap calls.
pub fn map_indices<R: Send>(count: usize, compute: impl Fn(usize) -> R + Sync + Send) -> Vec<R> {
    match is_parallel() {
        true => (0..count).into_par_iter().with_min_len(MIN_JOB_LENGTH).map(compute).collect(),
        false => (0..count).map(compute).collect(),
    }
}

/// As [`map_indices`], without the results that are `None`.
pub fn filter_map_indices<R: Send>(
    count: usize,
    compute: impl Fn(usize) -> Option<R> + Sync + Send,
) -> Vec<R> {
    match is_parallel() {
        true => {
            (0..count).into_par_iter().with_min_len(MIN_JOB_LENGTH).filter_map(compute).collect()
        }
        false => (0..count).filter_map(compute).collect(),
    }
}

/// Returns the ascending indices below `count` for which `is_selected` holds.
pub fn select_indices(
    count: usize,
    is_selected: impl Fn(usize) -> bool + Sync + Send,
) -> Vec<usize> {
    let flags = map_indices(count, is_selected);
    (0..count).filter(|&index| flags[index]).collect()
}

/// Calls `update` with the index of each element, and the element. For many cheap calls.
pub fn update_elements<T: Send>(elements: &mut [T], update: impl Fn(usize, &mut T) + Sync) {
    let update = |(index, element): (usize, &mut T)| update(index, element);
    match is_parallel() {
        true => elements.par_iter_mut().enumerate().with_min_len(MIN_JOB_LENGTH).for_each(update),
        false => elements.iter_mut().enumerate().for_each(update),
    }
}

/// Returns `compute` of each item. For few expensive calls.
pub fn map_items<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    compute: impl Fn(T) -> R + Sync + Send,
) -> Vec<R> {
    match is_parallel() {
        true => Vec::from_iter(items).into_par_iter().with_max_len(1).map(compute).collect(),
        false => items.into_iter().map(compute).collect(),
    }
}

/// Returns `compute` of each index below `count`. Each thread has one of `states`, and the result of a call
/// must not depend on which.
pub fn map_with_states<S: Send, R: Send>(
    states: &mut [S],
    count: usize,
    compute: impl Fn(&mut S, usize) -> R + Sync,
) -> Vec<R> {
    if count < 2 || states.len() == 1 {
        return (0..count).map(|index| compute(&mut states[0], index)).collect();
    }
    let next_index = AtomicUsize::new(0);
    let parts = map_items(states, |state| {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Relaxed));
        Vec::from_iter(
            indices.take_while(|&index| index < count).map(|index| (index, compute(state, index))),
        )
    });
    let mut results = Vec::from_iter(parts.into_iter().flatten());
    results.sort_by_key(|result| result.0);
    results.into_iter().map(|result| result.1).collect()
}

pub fn sort_unstable<T: Ord + Send>(elements: &mut [T]) {
    if is_parallel() { elements.par_sort_unstable() } else { elements.sort_unstable() }
}

/// Splits the vectors of a compressed matrix with `starts` into `part_count` ranges of about equal
/// nonzero counts.
pub fn split_by_nonzeros(starts: &[u32], part_count: usize) -> Vec<Range<usize>> {
    let (&total, starts) = starts.split_last().expect("starts ends with the nonzero count");
    let find_boundary = |part: usize| match part < part_count {
        true => {
            starts.partition_point(|&start| (start as usize) < total as usize * part / part_count)
        }
        false => starts.len(),
    };
    (0..part_count).map(|part| find_boundary(part)..find_boundary(part + 1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_are_parallel_only_in_a_pool_and_keep_their_order() {
        let run_loops = || {
            let mut squares = map_indices(10_000, |index| index * index % 1009);
            update_elements(&mut squares, |index, square| *square += index % 7);
            let selected = select_indices(squares.len(), |index| squares[index] < 100);
            sort_unstable(&mut squares);
            (get_thread_count(), (squares, map_items(selected, |index| index + 1)))
        };
        let (serial, parallel) =
            (run_loops(), ThreadPool::with_thread_count(3).run_work(run_loops));
        assert_eq!((serial.0, parallel.0), (1, 3));
        assert_eq!(serial.1, parallel.1);
    }

    #[test]
    fn parts_cover_empty_vectors_at_both_ends() {
        assert_eq!(split_by_nonzeros(&[0, 0, 4, 6, 8, 8], 2), [0..2, 2..5]);
        assert_eq!(split_by_nonzeros(&[0, 0], 2), [0..0, 0..1]);
    }
}
