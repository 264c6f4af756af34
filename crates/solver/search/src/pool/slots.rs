//! A pool thread in the service of a task source: it runs a task, or frees its core for one.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use rand::SeedableRng;
use shunter_assignment::TaskKind;
use shunter_clock::Instant;
use shunter_policy::Slot;
use shunter_settings::run_timed;

use super::{Activity, State, ThreadContext, thread::report_panic};
use crate::sources::get_method_name;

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
/// From this running time in the ledger on, such a pool shares its thread at once on a model with many rows. Each new
/// worker would else spend the start of its life on a root that none of the earlier ones has finished.
const MAX_EXCLUSIVE_JOB_AGE: Duration = Duration::from_secs(10);
/// On a model with many rows, the work of the tree lends its core after this time.
const LENDING_DELAY: Duration = Duration::from_millis(200);

/// Work of the tree that no time slice ends.
#[derive(Clone, Copy)]
pub(super) enum LongWork {
    Job { started_at: Instant },
    Heuristic { started_at: Instant },
}

/// The slots that a thread serves from inside its [`LongWork`].
#[derive(Clone, Copy, PartialEq)]
enum Interruption {
    AllSlots,
    /// The thread only lends its core to a multithreaded task, and so can continue at any time.
    ReservedSlots,
}

impl LongWork {
    fn get_start_time(self) -> Instant {
        let (Self::Job { started_at } | Self::Heuristic { started_at }) = self;
        started_at
    }

    fn get_interruption(self, state: &State, now: Instant) -> Option<Interruption> {
        let (age, (short, long)) = (now - self.get_start_time(), EXCLUSIVE_JOB_DURATIONS);
        let is_sparing = state.memory.get_usable_thread_count() >= MIN_SPARING_THREAD_COUNT;
        let sources = state.sources.as_ref()?;
        let exclusive_duration = match is_sparing {
            true => long,
            false if sources.is_unraced && sources.get_job_age() > MAX_EXCLUSIVE_JOB_AGE => {
                Duration::ZERO
            }
            false => short,
        };
        if matches!(self, Self::Job { .. }) && age > exclusive_duration {
            return Some(Interruption::AllSlots);
        }
        (age > LENDING_DELAY && sources.is_unraced).then_some(Interruption::ReservedSlots)
    }
}

impl ThreadContext<'_> {
    /// Serves `slot`, which this thread has taken, and frees it.
    pub(super) fn serve_slot(&mut self, slot: Slot) {
        match slot {
            Slot::Task(kind) => self.run_source_task(kind),
            Slot::Reserved(kind) => self.wait_while_reserved(kind, false),
        }
    }

    fn run_source_task(&mut self, kind: TaskKind) {
        let source = {
            let mut state = self.shared.lock_state();
            state.set_activity(self.thread_index, get_activity(kind));
            state.sources.as_ref().expect("the thread has a slot").get_source(kind)
        };
        self.kind = kind;
        run_timed(get_method_name(kind), || {
            shunter_task::run_as_method(shunter_task::describe_method(kind), || {
                source.run_task(self)
            })
        });
        (self.kind, self.is_preempted) = (TaskKind::Tree, false.into());
        let mut state = self.shared.lock_state();
        state.sources.as_mut().expect("the thread has a slot").finish_task(self.thread_index, kind);
    }

    /// A thread that `is_inside_job` is released before the others.
    fn wait_while_reserved(&self, kind: TaskKind, is_inside_job: bool) {
        run_timed(get_method_name(kind), || self.wait_for_release(kind, is_inside_job));
    }

    fn wait_for_release(&self, kind: TaskKind, is_inside_job: bool) {
        let mut state = self.shared.lock_state();
        state.set_activity(self.thread_index, get_activity(kind));
        self.shared.reservation_changed.notify_all();
        state.lending_job_counts[kind] += usize::from(is_inside_job);
        while !state.is_stopped {
            let is_next = is_inside_job || state.lending_job_counts[kind] == 0;
            if state
                .update_allocator()
                .is_none_or(|allocator| is_next && allocator.try_release_thread(kind))
            {
                break;
            }
            let started_at = Instant::now();
            self.shared.reservation_changed.wait_for(&mut state, CHECK_INTERVAL);
            state.sources.as_mut().expect("the thread has a slot").reserved_duration +=
                started_at.elapsed().min(CHECK_INTERVAL);
        }
        state.lending_job_counts[kind] -= usize::from(is_inside_job);
    }

    /// See [`shunter_task::TaskContext::reserve_threads`].
    pub fn reserve_threads(&self, thread_count: usize) -> usize {
        let (mut state, deadline) = (self.shared.lock_state(), Instant::now() + RESERVATION_WAIT);
        let reserve = |state: &mut State| {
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
            if let Some(allocator) = state.update_allocator() {
                allocator.preempt_tasks();
                self.is_preempted.set(allocator.is_preempted(self.thread_index));
            }
            let interruption = self.long_work.and_then(|work| work.get_interruption(&state, now));
            drop(state);
            interruption.inspect(|&interruption| self.serve_due_slots(now, interruption));
        }
        self.is_preempted.get()
    }

    /// Interrupts the job of this thread until it is the tree's turn again.
    fn serve_due_slots(&self, now: Instant, interruption: Interruption) {
        let (shared, index) = (self.shared, self.thread_index);
        let mut context = ThreadContext::new(shared, index, None);
        let age = self.long_work.map_or(0, |work| (now - work.get_start_time()).as_nanos() as u64);
        context.random = SeedableRng::seed_from_u64(shared.seed ^ age);
        let mut state = shared.lock_state();
        let activity = state.threads[index].activity;
        state.sources.as_mut().expect("the pool has sources").finish_task(index, TaskKind::Tree);
        state.interrupted_job_count += 1;
        let is_allowed = |slot| {
            interruption == Interruption::AllSlots
                || !matches!(slot, Slot::Task(kind) if kind != TaskKind::Tree)
        };
        while !state.is_stopped
            && let Some(slot) = state.take_source_slot(index, is_allowed)
        {
            state
                .sources
                .iter_mut()
                .for_each(|table| table.allocator.record_interrupted_job(index));
            drop(state);
            match slot {
                // The interrupted job may be within an optional method, which must not absorb this panic.
                Slot::Task(kind) => {
                    catch_unwind(AssertUnwindSafe(|| context.run_source_task(kind)))
                        .unwrap_or_else(|payload| report_panic(shared, &*payload));
                }
                Slot::Reserved(kind) => context.wait_while_reserved(kind, true),
            }
            state = shared.lock_state();
        }
        state.interrupted_job_count -= 1;
        state.start_tree_work(index, activity);
        state.statistics += context.statistics;
    }
}

fn get_activity(kind: TaskKind) -> Activity {
    match kind {
        TaskKind::Construct | TaskKind::Improve | TaskKind::PassMessages => Activity::Heuristics,
        TaskKind::Tree => Activity::Search,
        _ => Activity::Bounding,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shunter_generate::Generator;
    use shunter_task::{Assignment, Job};

    use super::*;
    use crate::{root::testing::create_pool, sources::create_sources};

    #[test]
    fn a_new_process_shares_the_thread_of_a_large_root_at_once_in_an_old_job() {
        let generator = Generator::parse_arguments("rail --variables 50000").unwrap();
        let job = Arc::new(Job::new(1, true, |_| {}));
        let problem = generator.generate_model().unwrap().problem;
        let shared = create_pool(&problem, 0, |_| Default::default(), Some(job.clone()));
        shared.update_state(|state| state.sources = create_sources(&shared, state));
        let started_at = Instant::now();
        for (job_age_seconds, expected) in [(1.0, false), (60.0, true)] {
            job.set_assignment(Assignment { job_age_seconds, ..job.get_assignment() });
            let interruption = LongWork::Job { started_at }
                .get_interruption(&shared.lock_state(), started_at + CHECK_INTERVAL);
            assert_eq!(interruption == Some(Interruption::AllSlots), expected);
        }
    }
}
