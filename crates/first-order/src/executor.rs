//! Runs tasks on the calling thread or on a pool.

use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Has no pool when one thread is requested, so that small solves start no thread.
#[derive(Debug, Default)]
pub struct Executor {
    pool: Option<ThreadPool>,
}

/// A copy starts without threads.
impl Clone for Executor {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Executor {
    /// Keeps the current threads if their count matches. If the system refuses new threads, the
    /// calling thread does the work.
    pub fn set_thread_count(&mut self, thread_count: usize) {
        if self.pool.as_ref().map_or(1, ThreadPool::current_num_threads) != thread_count {
            let builder = ThreadPoolBuilder::new().num_threads(thread_count);
            let builder = builder.thread_name(|index| format!("first-order-{index}"));
            self.pool = (thread_count > 1).then(|| builder.build().ok()).flatten();
        }
    }

    /// Runs `work` inside the pool, where consecutive calls of [`Self::map`] need no wake-up.
    pub fn enter<Output: Send>(&self, work: impl FnOnce() -> Output + Send) -> Output {
        match &self.pool {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }

    pub fn join<First: Send, Second: Send>(
        &self,
        first: impl FnOnce() -> First + Send,
        second: impl FnOnce() -> Second + Send,
    ) -> (First, Second) {
        match &self.pool {
            Some(pool) => pool.join(first, second),
            None => (first(), second()),
        }
    }

    /// Returns the results in the order of `tasks`, so that sums over them are reproducible.
    ///
    /// Each thread starts with the same share of the tasks in every call, which keeps their data in
    /// its cache, and then takes tasks from the ends of the other shares.
    pub fn map<Task: Send, Output: Send>(
        &self,
        tasks: impl Iterator<Item = Task>,
        run_task: impl Fn(Task) -> Output + Sync + Send,
    ) -> Vec<Output> {
        let Some(pool) = &self.pool else { return tasks.map(run_task).collect() };
        let mut tasks: Vec<(Option<Task>, Option<Output>)> =
            tasks.map(|task| (Some(task), None)).collect();
        let share_size = tasks.len().div_ceil(pool.current_num_threads()).max(1);
        let shares: Vec<_> =
            tasks.chunks_mut(share_size).map(|share| Mutex::new(share.iter_mut())).collect();
        let run_shares = |_| {
            let home = rayon::current_thread_index().unwrap_or(0);
            for offset in 0..shares.len() {
                let share = &shares[(home + offset) % shares.len()];
                let claim_task =
                    || if offset == 0 { share.lock().next() } else { share.lock().next_back() };
                while let Some((task, output)) = claim_task() {
                    *output = task.take().map(&run_task);
                }
            }
        };
        pool.install(|| (0..shares.len()).into_par_iter().with_max_len(1).for_each(run_shares));
        tasks.into_iter().filter_map(|(_, output)| output).collect()
    }
}

/// Adds arrays of partial sums element by element.
pub fn add_partial_sums<const N: usize>(partial_sums: Vec<[f64; N]>) -> [f64; N] {
    partial_sums.iter().fold([0.0; N], |total, sums| std::array::from_fn(|k| total[k] + sums[k]))
}
