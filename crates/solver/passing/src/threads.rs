//! Parallel loops on as many threads as the task has at the moment.
//!
//! The work of this crate is written as futures, which suspend at each request for threads. So a
//! preempted task loses nothing, wherever it is. They wait for no event, and need no runtime.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use shunter_first_order::Executor;

/// A loop suspends this many times,
const SUSPENSION_COUNT: usize = 16;
/// and has this many tasks for each thread in between.
const TASKS_PER_THREAD: usize = 4;
/// A rough mean over the loops that build a graph.
const NANOSECONDS_PER_INDEX: usize = 3000;

pub struct Threads {
    executor: Executor,
    granted_count: Arc<AtomicUsize>,
}

/// Work that continues across tasks.
pub struct Coroutine<Output> {
    future: Pin<Box<dyn Future<Output = Output> + Send>>,
    granted_count: Arc<AtomicUsize>,
}

impl<Output> Coroutine<Output> {
    pub fn new<Work>(create_work: impl FnOnce(Threads) -> Work) -> Self
    where
        Work: Future<Output = Output> + Send + 'static,
    {
        let granted_count = Arc::new(AtomicUsize::new(1));
        let threads =
            Threads { executor: Executor::default(), granted_count: granted_count.clone() };
        Self { future: Box::pin(create_work(threads)), granted_count }
    }

    /// Works until `request_threads` returns `None`. It must not be called again after an output.
    pub fn resume_work(&mut self, request_threads: impl Fn() -> Option<usize>) -> Option<Output> {
        loop {
            self.granted_count.store(request_threads()?, Relaxed);
            if let Poll::Ready(output) =
                self.future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return Some(output);
            }
        }
    }
}

impl Threads {
    /// Suspends the work, and returns how many threads it may use afterwards.
    pub async fn request_count(&self) -> usize {
        let mut result = Poll::Pending;
        std::future::poll_fn(|_| std::mem::replace(&mut result, Poll::Ready(()))).await;
        self.granted_count.load(Relaxed)
    }

    pub async fn request_executor(&mut self) -> &Executor {
        let count = self.request_count().await;
        self.executor.set_thread_count(count);
        &self.executor
    }

    /// Returns the outputs for the indices below `count`.
    pub async fn map_indices<Output: Send>(
        &mut self,
        count: usize,
        compute_output: impl Fn(usize) -> Output + Sync,
    ) -> Vec<Output> {
        let mut outputs = Vec::with_capacity(count);
        while outputs.len() < count {
            let executor = self.request_executor().await;
            let (start, end) =
                (outputs.len(), count.min(outputs.len() + count.div_ceil(SUSPENSION_COUNT)));
            let length = (end - start).div_ceil(TASKS_PER_THREAD * executor.get_thread_count());
            let chunks = executor.map((start..end).step_by(length), |first| {
                Vec::from_iter((first..end.min(first + length)).map(&compute_output))
            });
            outputs.extend(chunks.into_iter().flatten());
            shunter_clock::count_work(NANOSECONDS_PER_INDEX * (end - start));
        }
        outputs
    }
}
