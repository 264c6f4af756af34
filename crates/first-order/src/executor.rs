//! Runs tasks on the calling thread or on a pool.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder, Yield};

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

    /// Runs `work` inside the pool while the other threads poll for its tasks. Waking them twice per
    /// iteration is slow, above all on an oversubscribed host.
    pub fn enter(&self, work: impl FnOnce() + Send) {
        let Some(pool) = &self.pool else { return work() };
        let (work, is_finished) = (Mutex::new(Some(work)), AtomicBool::new(false));
        pool.broadcast(|_| {
            let work = work.lock().take();
            match work {
                Some(work) => {
                    // A panic must release the other threads too.
                    let result = catch_unwind(AssertUnwindSafe(work));
                    is_finished.store(true, Relaxed);
                    result.unwrap_or_else(|payload| resume_unwind(payload));
                }
                None => poll_until(|| is_finished.load(Relaxed)),
            }
        });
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
        let run_shares = || {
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
        // Each helper holds one reference until it ends or panics.
        let helpers = Arc::new(());
        pool.scope(|scope| {
            for _ in 1..shares.len() {
                let (helper, run_shares) = (helpers.clone(), &run_shares);
                scope.spawn(move |_| {
                    run_shares();
                    drop(helper);
                });
            }
            run_shares();
            poll_until(|| Arc::strong_count(&helpers) == 1);
        });
        tasks.into_iter().filter_map(|(_, output)| output).collect()
    }
}

/// Runs the pool's tasks until `is_done`, without sleeping.
fn poll_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        if rayon::yield_now() != Some(Yield::Executed) {
            std::thread::yield_now();
        }
    }
}

/// Adds arrays of partial sums element by element.
pub fn add_partial_sums<const N: usize>(partial_sums: Vec<[f64; N]>) -> [f64; N] {
    partial_sums.iter().fold([0.0; N], |total, sums| std::array::from_fn(|k| total[k] + sums[k]))
}
