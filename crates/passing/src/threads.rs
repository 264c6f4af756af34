//! Parallel loops on as many threads as the task has at the moment.

use shunter_first_order::Executor;

/// A loop polls for threads and for a stop request this many times,
const POLL_COUNT: usize = 8;
/// and has this many tasks for each thread between two polls.
const TASKS_PER_THREAD: usize = 8;

pub struct Threads<'a> {
    executor: Executor,
    request: &'a dyn Fn() -> Option<usize>,
}

impl<'a> Threads<'a> {
    /// `request` returns the number of threads that may run now, or `None` to stop the work.
    pub fn new(request: &'a dyn Fn() -> Option<usize>) -> Self {
        Self { executor: Executor::default(), request }
    }

    pub(crate) fn request_count(&self) -> Option<usize> {
        (self.request)()
    }

    pub(crate) fn request_executor(&mut self) -> Option<&Executor> {
        self.executor.set_thread_count(self.request_count()?);
        Some(&self.executor)
    }

    /// Returns the outputs for the indices below `count`, or `None` after a stop request.
    pub(crate) fn map_indices<Output: Send>(
        &mut self,
        count: usize,
        compute_output: impl Fn(usize) -> Output + Sync,
    ) -> Option<Vec<Output>> {
        let mut outputs = Vec::with_capacity(count);
        while outputs.len() < count {
            let executor = self.request_executor()?;
            let (start, end) =
                (outputs.len(), count.min(outputs.len() + count.div_ceil(POLL_COUNT)));
            let length = (end - start).div_ceil(TASKS_PER_THREAD * executor.get_thread_count());
            let chunks = executor.map((start..end).step_by(length), |first| {
                Vec::from_iter((first..end.min(first + length)).map(&compute_output))
            });
            outputs.extend(chunks.into_iter().flatten());
        }
        Some(outputs)
    }
}
