//! Runs tasks on the calling thread or on a pool.

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Has no pool when one thread is requested, so that small solves start no thread.
#[derive(Debug, Default)]
pub struct Executor {
    pool: Option<ThreadPool>,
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

    /// Returns the results in the order of `tasks`, so that sums over them are reproducible.
    pub fn map<Task: Send, Output: Send>(
        &self,
        tasks: impl Iterator<Item = Task>,
        run_task: impl Fn(Task) -> Output + Sync + Send,
    ) -> Vec<Output> {
        let Some(pool) = &self.pool else { return tasks.map(run_task).collect() };
        let tasks: Vec<Task> = tasks.collect();
        pool.install(|| tasks.into_par_iter().with_max_len(1).map(run_task).collect())
    }
}

/// Adds arrays of partial sums element by element.
pub fn add_partial_sums<const N: usize>(partial_sums: Vec<[f64; N]>) -> [f64; N] {
    partial_sums.iter().fold([0.0; N], |total, sums| std::array::from_fn(|k| total[k] + sums[k]))
}
