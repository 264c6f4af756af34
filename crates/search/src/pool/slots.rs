//! A pool thread in the service of a task source: it runs a task, or frees its core for one.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rand::SeedableRng;
use shunter_clock::Instant;
use shunter_policy::{Slot, TaskKind};

use super::{Activity, ThreadContext};

/// A running task checks this often whether it is preempted, and a reserved or parked thread whether
/// it is free.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The longest wait of a task for threads that are being freed for it.
const RESERVATION_WAIT: Duration = Duration::from_millis(3);
/// A job keeps its thread for this long before it shares it with the sources. A pool with fewer
/// threads than [`MIN_SPARING_THREAD_COUNT`] has none to spare, and uses the first value.
const EXCLUSIVE_JOB_DURATIONS: (Duration, Duration) =
    (Duration::from_secs(2), Duration::from_secs(90));
const MIN_SPARING_THREAD_COUNT: usize = 4;

impl ThreadContext<'_> {
    /// Serves `slot`, which this thread has taken, and frees it.
    pub(super) fn serve_slot(&mut self, slot: Slot) {
        match slot {
            Slot::Task(kind) => self.run_source_task(kind),
            Slot::Reserved(kind) => self.wait_while_reserved(kind),
        }
    }

    fn run_source_task(&mut self, kind: TaskKind) {
        let source = {
            let mut state = self.shared.lock_state();
            state.set_activity(self.thread_index, get_activity(kind));
            state.sources.as_ref().expect("the thread has a slot").get_source(kind)
        };
        self.kind = kind;
        shunter_task::run_as_method(shunter_task::describe_method(kind), || source.run_task(self));
        (self.kind, self.is_preempted) = (TaskKind::Tree, false.into());
        let mut state = self.shared.lock_state();
        state.sources.as_mut().expect("the thread has a slot").finish_task(self.thread_index, kind);
    }

    fn wait_while_reserved(&self, kind: TaskKind) {
        let mut state = self.shared.lock_state();
        state.set_activity(self.thread_index, get_activity(kind));
        self.shared.reservation_changed.notify_all();
        while !state.is_stopped
            && state.update_allocator().is_some_and(|allocator| !allocator.try_release_thread(kind))
        {
            let started_at = Instant::now();
            self.shared.reservation_changed.wait_for(&mut state, CHECK_INTERVAL);
            state.sources.as_mut().expect("the thread has a slot").reserved_duration +=
                started_at.elapsed().min(CHECK_INTERVAL);
        }
    }

    /// See [`shunter_task::TaskContext::reserve_threads`].
    pub fn reserve_threads(&self, thread_count: usize) -> usize {
        let (mut state, deadline) = (self.shared.lock_state(), Instant::now() + RESERVATION_WAIT);
        let reserve = |state: &mut super::State| {
            let further_count = thread_count.saturating_sub(1);
            Some(state.update_allocator()?.reserve_threads(self.thread_index, further_count))
        };
        // The first call raises the kind's target, on which the result of the later ones depends.
        reserve(&mut state);
        while reserve(&mut state).is_some_and(|(_, is_pending)| is_pending)
            && Instant::now() < deadline
        {
            self.shared.wakeup.notify_all();
            self.shared.reservation_changed.wait_for(&mut state, deadline - Instant::now());
        }
        1 + reserve(&mut state).map_or(0, |(granted_count, _)| granted_count)
    }

    /// Returns whether the task of this thread has to end. A long job runs tasks in here.
    pub(super) fn poll_preemption(&self) -> bool {
        if !self.shared.signals.has_sources.load(Relaxed) {
            return false;
        }
        let now = Instant::now();
        if now >= self.next_check_at.get() {
            self.next_check_at.set(now + CHECK_INTERVAL);
            let mut state = self.shared.lock_state();
            self.shared.poll_own_policy(&mut state);
            let mut is_tree_displaced = false;
            if let Some(allocator) = state.update_allocator() {
                is_tree_displaced = allocator.is_tree_displaced();
                allocator.preempt_tasks();
                self.is_preempted.set(allocator.is_preempted(self.thread_index));
            }
            let (short, long) = EXCLUSIVE_JOB_DURATIONS;
            let thread_count = state.memory.get_usable_thread_count();
            let limit = match thread_count < MIN_SPARING_THREAD_COUNT || is_tree_displaced {
                true => short,
                false => long,
            };
            drop(state);
            if self.job_started_at.is_some_and(|time| now > time + limit) {
                self.serve_due_slots(now);
            }
        }
        self.is_preempted.get()
    }

    /// Interrupts the job of this thread until it is the tree's turn again.
    fn serve_due_slots(&self, now: Instant) {
        let (shared, index) = (self.shared, self.thread_index);
        let mut context = ThreadContext::new(shared, index, None);
        let age = self.job_started_at.map_or(0, |time| (now - time).as_nanos() as u64);
        context.random = SeedableRng::seed_from_u64(shared.seed ^ age);
        let mut state = shared.lock_state();
        state.sources.as_mut().expect("the pool has sources").finish_task(index, TaskKind::Tree);
        state.interrupted_job_count += 1;
        while !state.is_stopped
            && let Some(slot) = state.take_source_slot(index, true)
        {
            drop(state);
            context.serve_slot(slot);
            state = shared.lock_state();
        }
        state.interrupted_job_count -= 1;
        state.start_tree_work(index, Activity::Search);
        state.statistics += context.statistics;
    }
}

fn get_activity(kind: TaskKind) -> Activity {
    match kind {
        TaskKind::Construct | TaskKind::Improve | TaskKind::PassMessages => Activity::Heuristics,
        _ => Activity::Search,
    }
}
