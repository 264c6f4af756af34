//! Divides the threads of one process between the kinds of tasks by weighted fair queueing.

use std::time::Duration;

use crate::{ByKind, TaskKind};

/// A kind makes up for missed or excess thread time within about this time.
const CREDIT_SECONDS: f64 = 4.0;
/// Bounds what a kind can save or owe, in thread-seconds.
const MAX_CREDIT: f64 = 20.0;
/// A task is preempted once another kind has lacked a thread for as long as the task had run before
/// that, within these limits.
const PREEMPTION_DELAYS: (Duration, Duration) =
    (Duration::from_millis(400), Duration::from_secs(10));
/// Reserved threads wait this long for the next task of their kind.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(50);

/// What a thread does for a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    Task(TaskKind),
    /// The thread sleeps, and a task of this kind may use its core.
    Reserved(TaskKind),
}

#[derive(Clone, Copy)]
struct RunningTask {
    kind: TaskKind,
    started_at: Duration,
    /// The further cores that the task has asked for, and those that it has.
    requested_count: usize,
    granted_count: usize,
    is_preempted: bool,
}

#[derive(Clone, Copy, Default)]
struct KindState {
    /// The tasks that can run, the running ones included.
    demand: usize,
    task_count: usize,
    reserved_count: usize,
    /// The sums over the running tasks.
    requested_count: usize,
    granted_count: usize,
    /// The request of the latest finished task, and when it expires.
    retained_request: (usize, Duration),
    /// The threads that the weights and demands allot.
    target: f64,
    /// The integral of `target` minus the threads in use.
    credit: f64,
    starved_since: Option<Duration>,
    unreported_seconds: f64,
}

impl KindState {
    fn count_threads(&self) -> usize {
        self.task_count + self.reserved_count
    }

    fn count_requested_threads(&self) -> usize {
        self.requested_count.max(self.retained_request.0)
    }

    fn get_deficit(&self) -> f64 {
        self.target - self.count_threads() as f64
    }

    /// Returns the reserved threads that fit into the target.
    fn count_reservable_threads(&self) -> usize {
        (self.target.ceil() as usize).saturating_sub(self.task_count)
    }
}

/// Threads are numbered from 0. Times count from any fixed instant.
pub struct ThreadAllocator {
    tasks: Vec<Option<RunningTask>>,
    usable_thread_count: usize,
    kinds: ByKind<KindState>,
    now: Duration,
}

impl ThreadAllocator {
    pub fn new(thread_count: usize) -> Self {
        Self {
            tasks: vec![None; thread_count],
            usable_thread_count: thread_count,
            kinds: ByKind::default(),
            now: Duration::ZERO,
        }
    }

    /// Preempts the tasks of the threads from index `count` on, which take no further slot.
    pub fn set_usable_thread_count(&mut self, count: usize) {
        self.usable_thread_count = count;
    }

    /// Accounts the time up to `now`, at which the following calls take effect.
    pub fn advance_time(&mut self, now: Duration) {
        let seconds = now.saturating_sub(self.now).as_secs_f64();
        self.now = self.now.max(now);
        for state in self.kinds.values_mut() {
            // No debt takes the last thread of a kind that is allotted a whole one.
            let is_starved = state.target >= 1.0 && state.count_threads() == 0;
            let min_credit = if is_starved { 0.0 } else { -MAX_CREDIT };
            state.credit =
                (state.credit + seconds * state.get_deficit()).clamp(min_credit, MAX_CREDIT);
            state.unreported_seconds += seconds * (state.task_count + state.granted_count) as f64;
            if now >= state.retained_request.1 {
                state.retained_request.0 = 0;
            }
        }
    }

    /// Divides the threads in proportion to `weights`, but gives no kind more than it can use.
    pub fn set_demands(&mut self, demands: ByKind<usize>, weights: ByKind<f32>) {
        let thread_count = self.usable_thread_count;
        let mut limits = ByKind::from_fn(|kind| {
            let state = &mut self.kinds[kind];
            state.demand = demands[kind].min(thread_count);
            let limit = state.demand.max(state.task_count) + state.count_requested_threads();
            (kind, limit as f64, f64::from(weights[kind]).max(1e-6))
        })
        .into_array();
        limits.sort_by(|first, second| (first.1 / first.2).total_cmp(&(second.1 / second.2)));
        let mut free_count = thread_count as f64;
        for (index, &(kind, limit, weight)) in limits.iter().enumerate() {
            let total_weight: f64 = limits[index..].iter().map(|entry| entry.2).sum();
            self.kinds[kind].target = limit.min(free_count * weight / total_weight);
            free_count -= self.kinds[kind].target;
        }
    }

    /// Returns what a free thread should do, among the kinds that are `is_allowed`.
    pub fn choose_slot(&self, is_allowed: impl Fn(TaskKind) -> bool) -> Option<Slot> {
        let get_slot = |(kind, state): (TaskKind, &KindState)| {
            let reservable_count =
                state.count_requested_threads().min(state.count_reservable_threads());
            let slot = match state.reserved_count < reservable_count {
                true => Slot::Reserved(kind),
                false if state.task_count < state.demand => Slot::Task(kind),
                false => return None,
            };
            let priority = state.get_deficit() + state.credit / CREDIT_SECONDS;
            is_allowed(kind).then_some((priority, slot))
        };
        let slots = self.kinds.iter().filter_map(get_slot);
        slots.max_by(|first, second| first.0.total_cmp(&second.0)).map(|(_, slot)| slot)
    }

    pub fn occupy_slot(&mut self, thread_index: usize, slot: Slot) {
        match slot {
            Slot::Reserved(kind) => self.kinds[kind].reserved_count += 1,
            Slot::Task(kind) => {
                self.kinds[kind].task_count += 1;
                self.tasks[thread_index] = Some(RunningTask {
                    kind,
                    started_at: self.now,
                    requested_count: 0,
                    granted_count: 0,
                    is_preempted: false,
                });
            }
        }
    }

    pub fn finish_task(&mut self, thread_index: usize) {
        let Some(task) = self.tasks[thread_index].take() else { return };
        let state = &mut self.kinds[task.kind];
        if task.requested_count > 0 {
            state.retained_request = (state.requested_count, self.now + RESERVATION_TIMEOUT);
        }
        state.task_count -= 1;
        state.requested_count -= task.requested_count;
        state.granted_count -= task.granted_count;
    }

    /// Frees one reserved thread of `kind`, if no task has it or can get it.
    pub fn try_release_thread(&mut self, kind: TaskKind) -> bool {
        let state = &mut self.kinds[kind];
        let useful_count = state.count_requested_threads().min(state.count_reservable_threads());
        let is_free = state.reserved_count > useful_count.max(state.granted_count);
        state.reserved_count -= usize::from(is_free);
        is_free
    }

    /// Asks for `requested_count` further cores for the task of `thread_index`. Returns how many it
    /// has, and whether more are being freed for it.
    pub fn reserve_threads(
        &mut self,
        thread_index: usize,
        requested_count: usize,
    ) -> (usize, bool) {
        let requested_count = requested_count.min(self.usable_thread_count - 1);
        let Some(task) = &mut self.tasks[thread_index] else { return (0, false) };
        let state = &mut self.kinds[task.kind];
        state.requested_count = state.requested_count - task.requested_count + requested_count;
        let others_count = state.granted_count - task.granted_count;
        let due_count =
            requested_count.min(state.count_reservable_threads().saturating_sub(others_count));
        let granted_count = due_count.min(state.reserved_count - others_count);
        (task.requested_count, task.granted_count) = (requested_count, granted_count);
        state.granted_count = others_count + granted_count;
        (granted_count, granted_count < due_count)
    }

    /// Marks the youngest tasks of the kinds above their targets, for the kinds below theirs.
    pub fn preempt_tasks(&mut self) {
        let mut marked_count = self.tasks.iter().flatten().filter(|task| task.is_preempted).count();
        for (kind, state) in self.kinds {
            // Other processes wait for a queued leaf, even where the tree's share is under a thread.
            let is_leaf_waiting = kind == TaskKind::Tree
                && state.task_count == 0
                && state.target >= 0.5
                && state.credit > 1.0;
            let missing_count = (state.get_deficit() as usize).max(is_leaf_waiting.into());
            let since = (missing_count > 0).then(|| state.starved_since.unwrap_or(self.now));
            self.kinds[kind].starved_since = since;
            let Some(since) = since else { continue };
            // The jobs of the tree are not preemptible, and can hold all the whole threads in excess.
            let min_excess =
                if state.count_threads() == 0 && kind != TaskKind::Tree { 0.01 } else { 0.5 };
            (marked_count..missing_count)
                .for_each(|_| self.preempt_youngest_task(since, min_excess));
            marked_count = marked_count.saturating_sub(missing_count);
        }
    }

    fn preempt_youngest_task(&mut self, starved_since: Duration, min_excess: f64) {
        let mut excess = self.kinds.map(|_, state| -state.get_deficit());
        let marked = self.tasks.iter().flatten().filter(|task| task.is_preempted);
        marked.for_each(|task| excess[task.kind] -= (1 + task.granted_count) as f64);
        // The work of the tree ends within a time slice.
        let candidates = self.tasks.iter_mut().flatten().filter(|task| {
            !task.is_preempted
                && task.kind != TaskKind::Tree
                && excess[task.kind] >= min_excess + task.granted_count as f64
        });
        if let Some(task) = candidates.max_by_key(|task| task.started_at) {
            let (min_delay, max_delay) = PREEMPTION_DELAYS;
            let delay = starved_since.saturating_sub(task.started_at).clamp(min_delay, max_delay);
            // A task that started despite the shortage was paid for by its kind's credit.
            task.is_preempted =
                task.started_at <= starved_since && self.now >= starved_since + delay;
        }
    }

    pub fn is_preempted(&self, thread_index: usize) -> bool {
        self.tasks[thread_index].is_some_and(|task| {
            task.is_preempted
                || (task.kind != TaskKind::Tree && thread_index >= self.usable_thread_count)
        })
    }

    pub fn get_task_count(&self, kind: TaskKind) -> usize {
        self.kinds[kind].task_count
    }

    /// Returns the thread-seconds of each kind since the previous call.
    pub fn take_thread_seconds(&mut self) -> ByKind<f64> {
        ByKind::from_fn(|kind| std::mem::take(&mut self.kinds[kind].unreported_seconds))
    }
}
