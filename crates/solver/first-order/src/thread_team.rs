//! Threads that run short parallel loops. An iteration has two of them, which is too often for a
//! general pool (`journal/decisions/first-order.md`).
//!
//! A loop waits only for the threads that have claimed one of its tasks. So a thread that the system
//! has descheduled between two tasks delays nothing.
#![allow(unsafe_code)]

use std::{
    any::Any,
    mem::ManuallyDrop,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize, Ordering::*},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

/// An idle thread spins for this many polls, then yields its core, and after the timeout sleeps.
const SPIN_COUNT: usize = 1500;
const SLEEP_TIMEOUT: Duration = Duration::from_millis(2);
/// A stolen task misses the cache twice, so an idle thread waits this many polls for the owners. Then it
/// looks at one other share in each interval.
const STEAL_DELAY: usize = 400;
const STEAL_INTERVAL: usize = 8;

type Body<'a> = &'a (dyn Fn(usize) + Sync);
type BackgroundTask = Box<dyn FnOnce() + Send>;

struct TeamState {
    /// Points to the [`Body`] of the running loop.
    body: CachePadded<AtomicPtr<()>>,
    loop_count: CachePadded<AtomicU64>,
    /// By thread: its unclaimed tasks, with the first one in the low half and the end in the high half.
    shares: Vec<CachePadded<AtomicU64>>,
    unfinished_count: CachePadded<AtomicUsize>,
    sleeping_count: AtomicUsize,
    is_closed: AtomicBool,
    /// For the last thread, which gets no share while `has_background_task` is set.
    background_task: Mutex<Option<BackgroundTask>>,
    has_background_task: AtomicBool,
    panic_payload: Mutex<Option<Box<dyn Any + Send>>>,
}

pub struct ThreadTeam {
    state: Arc<TeamState>,
    threads: Vec<JoinHandle<()>>,
    running_loop: Mutex<()>,
}

impl ThreadTeam {
    /// The caller of a loop is one of the `thread_count` threads. The others take over the share of a
    /// thread that the system refuses.
    pub fn new(thread_count: usize) -> Self {
        let state = Arc::new(TeamState {
            body: Default::default(),
            loop_count: Default::default(),
            shares: (0..thread_count).map(|_| Default::default()).collect(),
            unfinished_count: Default::default(),
            sleeping_count: Default::default(),
            is_closed: Default::default(),
            background_task: Default::default(),
            has_background_task: Default::default(),
            panic_payload: Default::default(),
        });
        let spawn_thread = |index: usize| {
            let (state, builder) = (state.clone(), std::thread::Builder::new());
            builder
                .name(format!("first-order-{index}"))
                .spawn(move || state.serve_loops(index))
                .ok()
        };
        Self {
            threads: (1..thread_count).filter_map(spawn_thread).collect(),
            state,
            running_loop: Mutex::new(()),
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.state.shares.len()
    }

    /// Starts `task` on the last thread, beside the following loops. Runs it on the calling thread if
    /// that one is missing or has an earlier task.
    pub fn spawn_task(&self, task: BackgroundTask) {
        let state = &*self.state;
        if self.threads.len() + 1 < self.get_thread_count()
            || state.has_background_task.swap(true, SeqCst)
        {
            return task();
        }
        *state.background_task.lock() = Some(task);
        state.loop_count.fetch_add(1, SeqCst);
        self.wake_threads();
    }

    /// Returns the outputs in the order of `tasks`. It takes no lock, and writes only the outputs.
    pub fn map_tasks<Task: Send, Output: Send>(
        &self,
        tasks: impl Iterator<Item = Task>,
        work_totals: &[usize],
        run_task: impl Fn(Task) -> Output + Sync,
    ) -> Vec<Output> {
        let mut tasks: Vec<ManuallyDrop<Task>> = tasks.map(ManuallyDrop::new).collect();
        let mut outputs = Vec::<Output>::with_capacity(tasks.len());
        let (first_task, first_output) =
            (AtomicPtr::new(tasks.as_mut_ptr()), AtomicPtr::new(outputs.as_mut_ptr()));
        self.run_loop(tasks.len(), work_totals, &|index| {
            // SAFETY: `run_loop` passes each index below the length once, so one thread accesses each
            // element. `tasks` drops none, and after a panic `outputs` leaks its elements.
            let task = unsafe { ManuallyDrop::take(&mut *first_task.load(Relaxed).add(index)) };
            let output = run_task(task);
            // SAFETY: as above, and `index` is below the capacity.
            unsafe { first_output.load(Relaxed).add(index).write(output) };
        });
        // SAFETY: `run_loop` has returned, so each element is written.
        unsafe { outputs.set_len(tasks.len()) };
        outputs
    }

    /// Calls `body` once for each index below `task_count`. Each thread starts with the same share in
    /// every loop, which keeps its data in its cache. A nested loop runs on its calling thread.
    fn run_loop(&self, task_count: usize, work_totals: &[usize], body: Body) {
        let Some(_guard) = self.running_loop.try_lock().filter(|_| task_count > 1) else {
            return (0..task_count).for_each(body);
        };
        let state = &*self.state;
        let thread_count =
            self.get_thread_count() - usize::from(state.has_background_task.load(Relaxed));
        assert!(u32::try_from(task_count).is_ok(), "task count {task_count} exceeds 32 bits");
        assert!(
            work_totals.is_empty() || work_totals.len() == task_count + 1,
            "expected no work totals, or one more than the task count {task_count}"
        );
        state.body.store((&raw const body).cast_mut().cast(), Relaxed);
        state.unfinished_count.store(task_count, Relaxed);
        let mut start = 0;
        for (thread, share) in (1..).zip(&state.shares[..thread_count]) {
            let end = match work_totals.last() {
                Some(total) if thread < thread_count => {
                    let doubled_work = 2 * total * thread / thread_count;
                    let pairs = work_totals[start..=task_count].windows(2);
                    start + pairs.take_while(|pair| pair[0] + pair[1] < doubled_work).count()
                }
                _ => (thread * task_count).div_ceil(thread_count),
            };
            share.store((end as u64) << 32 | start as u64, Release);
            start = end;
        }
        state.loop_count.fetch_add(1, SeqCst);
        if state.sleeping_count.load(SeqCst) > 0 {
            self.wake_threads();
        }
        state.run_until(0, |_| state.unfinished_count.load(Acquire) == 0);
        if let Some(payload) = state.panic_payload.lock().take() {
            resume_unwind(payload);
        }
    }

    fn wake_threads(&self) {
        self.threads.iter().for_each(|handle| handle.thread().unpark());
    }
}

impl std::fmt::Debug for ThreadTeam {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "ThreadTeam({})", self.get_thread_count())
    }
}

impl Drop for ThreadTeam {
    fn drop(&mut self) {
        self.state.is_closed.store(true, SeqCst);
        self.state.loop_count.fetch_add(1, SeqCst);
        self.wake_threads();
    }
}

impl TeamState {
    fn serve_loops(&self, thread: usize) {
        loop {
            let (loop_count, mut idle_since) = (self.loop_count.load(SeqCst), None);
            let is_closed = self.is_closed.load(SeqCst);
            if thread + 1 == self.shares.len() && self.has_background_task.load(SeqCst) {
                self.run_background_task();
            }
            if is_closed {
                return;
            }
            let has_new_loop = || self.loop_count.load(SeqCst) != loop_count;
            self.run_until(thread, |is_yielding| {
                if is_yielding
                    && idle_since.get_or_insert_with(Instant::now).elapsed() > SLEEP_TIMEOUT
                {
                    self.sleeping_count.fetch_add(1, SeqCst);
                    if !has_new_loop() {
                        std::thread::park();
                    }
                    self.sleeping_count.fetch_sub(1, SeqCst);
                }
                has_new_loop()
            });
        }
    }

    fn run_background_task(&self) {
        let Some(task) = self.background_task.lock().take() else { return };
        task();
        self.has_background_task.store(false, SeqCst);
    }

    /// Runs the share of `thread`, and then what is left of the others, until `is_done(is_yielding)`.
    fn run_until(&self, thread: usize, mut is_done: impl FnMut(bool) -> bool) {
        self.run_share(thread, true);
        for poll_count in (1..).take_while(|&poll_count| !is_done(poll_count > SPIN_COUNT)) {
            let offset = poll_count.saturating_sub(STEAL_DELAY) / STEAL_INTERVAL;
            if poll_count % STEAL_INTERVAL == 0 && (1..self.shares.len()).contains(&offset) {
                self.run_share((thread + offset) % self.shares.len(), false);
            } else if poll_count > SPIN_COUNT {
                std::thread::yield_now();
            } else {
                std::hint::spin_loop();
            }
        }
    }

    /// The owner takes tasks from the front of a share, and other threads from its end.
    fn run_share(&self, thread: usize, is_owner: bool) {
        let remove_task = |range: u64| {
            (range & u64::from(u32::MAX) < range >> 32)
                .then(|| if is_owner { range + 1 } else { range - (1 << 32) })
        };
        let mut finished_count = 0;
        while let Ok(range) = self.shares[thread].try_update(Acquire, Relaxed, remove_task) {
            let task = if is_owner { range as u32 } else { (range >> 32) as u32 - 1 };
            // SAFETY: `run_loop` stores the pointer before it releases the share that this task came
            // from. It neither returns nor unwinds before `unfinished_count` is 0, which needs the
            // subtraction below, and `running_loop` keeps any other loop from replacing the pointer.
            let body = unsafe { *self.body.load(Relaxed).cast::<Body>() };
            if let Err(payload) = catch_unwind(AssertUnwindSafe(|| body(task as usize))) {
                // Dropping an earlier payload could panic.
                std::mem::forget(self.panic_payload.lock().replace(payload));
            }
            finished_count += 1;
        }
        if finished_count > 0 {
            self.unfinished_count.fetch_sub(finished_count, Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_task_runs_once_before_its_loop_returns() {
        let team = ThreadTeam::new(5);
        for task_count in (0..40).cycle().take(4000) {
            let counts: Vec<AtomicUsize> = (0..task_count).map(|_| AtomicUsize::new(0)).collect();
            let work_totals = Vec::from_iter((0..=task_count).map(|task| task * task));
            team.run_loop(task_count, &work_totals, &|task| {
                team.run_loop(2, &[], &|_| _ = counts[task].fetch_add(1, Relaxed))
            });
            assert!(counts.iter().all(|count| count.load(Relaxed) == 2), "{counts:?}");
        }
    }

    #[test]
    fn loops_finish_while_a_background_task_blocks_its_thread() {
        let (team, barrier) = (ThreadTeam::new(2), Arc::new(std::sync::Barrier::new(2)));
        let task_barrier = barrier.clone();
        team.spawn_task(Box::new(move || _ = task_barrier.wait()));
        let lengths = team.map_tasks((0..9).map(|length| vec![0; length]), &[], |task| task.len());
        assert_eq!(lengths, Vec::from_iter(0..9));
        drop(team);
        barrier.wait();
    }

    #[test]
    fn panic_reaches_the_caller_after_all_tasks() {
        let (team, count) = (ThreadTeam::new(3), AtomicUsize::new(0));
        let body = |task: usize| {
            assert_ne!(task, 7);
            count.fetch_add(1, Relaxed);
        };
        assert!(catch_unwind(AssertUnwindSafe(|| team.run_loop(9, &[], &body))).is_err());
        team.run_loop(5, &[], &body);
        assert_eq!(count.load(Relaxed), 13);
    }
}
