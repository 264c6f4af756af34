//! Divides the threads of one process between the kinds of tasks by weighted fair queueing.

use std::time::Duration;

use crate::{
    ByKind, Share, TaskKind,
    shares::{Target, divide_threads},
};

/// A kind makes up for missed or excess thread time within about this time.
const CREDIT_SECONDS: f64 = 4.0;
/// Bounds what a kind can save or owe, in thread-seconds.
const MAX_CREDIT: f64 = 20.0;
/// A task is preempted once another kind has lacked a thread for as long as the task had run before
/// that, within these limits.
const PREEMPTION_DELAYS: (Duration, Duration) =
    (Duration::from_millis(400), Duration::from_secs(10));
/// Kinds that share a thread take turns with a period of about this share of the age of the search.
const PERIOD_AGE_SHARE: f64 = 0.4;
/// Limits on the credit at which a turn begins, in thread-seconds.
const SLICE_SECONDS: (f64, f64) = (0.4, 8.0);
/// A kind that was asked for a thread does not take it back for this long.
const YIELD_DURATION: Duration = Duration::from_millis(100);
/// Covers the rounding errors of the targets.
const TOLERANCE: f64 = 1e-6;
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
    /// Whether its thread has interrupted a job of the tree, which can continue on no other.
    is_inside_job: bool,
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
    target: Target,
    /// The integral of the target minus the threads in use.
    credit: f64,
    starved_since: Option<Duration>,
    /// Until this time, the kind rounds its target down.
    yields_until: Option<Duration>,
    /// Twice the duration of its longest preempted task. A task that cannot be resumed thus ends some time.
    min_turn: Duration,
    has_run: bool,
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
        self.target.total - self.count_threads() as f64
    }

    /// Returns the reserved threads that fit into the target.
    fn count_reservable_threads(&self) -> usize {
        let rounding = if self.yields_until.is_some() { TOLERANCE } else { 1.0 - TOLERANCE };
        ((self.target.total + rounding) as usize).saturating_sub(self.task_count)
    }

    /// Returns the credit at which the turn of this kind begins, and the debt at which it ends.
    fn get_slice_seconds(&self, age: Duration) -> f64 {
        let fraction = self.target.total.fract();
        let seconds = PERIOD_AGE_SHARE * age.as_secs_f64() * fraction * (1.0 - fraction);
        seconds.clamp(SLICE_SECONDS.0, SLICE_SECONDS.1)
    }

    fn is_slice_due(&self, age: Duration) -> bool {
        self.get_deficit() > TOLERANCE && self.credit >= self.get_slice_seconds(age)
    }

    fn is_slice_over(&self, age: Duration) -> bool {
        self.get_deficit() < -TOLERANCE && self.credit <= -self.get_slice_seconds(age)
    }

    /// Returns the missing threads that go before all others. The first task of a kind creates its source,
    /// which only then can claim a share.
    fn count_urgent_threads(&self) -> usize {
        let rounding = if self.yields_until.is_some() { TOLERANCE } else { 0.5 };
        let due_count = (self.target.reserved + rounding) as usize;
        due_count
            .max(usize::from(!self.has_run && self.demand > 0))
            .saturating_sub(self.count_threads())
    }
}

/// Why a kind takes a thread from another one.
#[derive(Clone, Copy)]
struct Shortage {
    kind: TaskKind,
    since: Duration,
    is_urgent: bool,
    /// Whether the kind lacks a whole thread.
    is_whole: bool,
    /// Whether the kind's turn has come.
    is_slice_due: bool,
    /// The threads by which the other kind has to exceed its target, unless it is in debt.
    min_excess: f64,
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
            kinds: ByKind::from_fn(|kind| KindState {
                has_run: kind == TaskKind::Tree,
                ..KindState::default()
            }),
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
            let is_starved = state.target.total >= 1.0 && state.count_threads() == 0;
            let min_credit = if is_starved { 0.0 } else { -MAX_CREDIT };
            // The credit from a large share does not outlast that share.
            let max_credit =
                (MAX_CREDIT * state.target.total).clamp(state.get_slice_seconds(now), MAX_CREDIT);
            state.credit =
                (state.credit + seconds * state.get_deficit()).clamp(min_credit, max_credit);
            state.unreported_seconds += seconds * (state.task_count + state.granted_count) as f64;
            if now >= state.retained_request.1 {
                state.retained_request.0 = 0;
            }
            state.yields_until.take_if(|time| now >= *time);
        }
    }

    /// Divides the threads by `shares`, but gives no kind more than it can use.
    pub fn set_demands(&mut self, demands: ByKind<usize>, shares: ByKind<Share>) {
        let thread_count = self.usable_thread_count;
        let limits = ByKind::from_fn(|kind| {
            let state = &mut self.kinds[kind];
            state.demand = demands[kind].min(thread_count);
            state.demand.max(state.task_count) + state.count_requested_threads()
        });
        for (kind, target) in divide_threads(thread_count, limits, shares) {
            self.kinds[kind].target = target;
        }
    }

    /// Returns what a free thread should do, among the slots that are `is_allowed`.
    pub fn choose_slot(&self, is_allowed: impl Fn(Slot) -> bool) -> Option<Slot> {
        let get_slot = |(kind, state): (TaskKind, &KindState)| {
            let reservable_count =
                state.count_requested_threads().min(state.count_reservable_threads());
            let slot = match state.reserved_count < reservable_count {
                true => Slot::Reserved(kind),
                false if state.task_count < state.demand => Slot::Task(kind),
                false => return None,
            };
            let priority = state.get_deficit() + state.credit / CREDIT_SECONDS;
            let rank = (
                // A first task that came later would preempt the reserved one.
                !state.has_run && state.target.reserved == 0.0,
                state.count_urgent_threads() > 0,
                state.is_slice_due(self.now),
                state.yields_until.is_none(),
            );
            is_allowed(slot).then_some((rank, priority, slot))
        };
        let slots = self.kinds.iter().filter_map(get_slot);
        slots
            .max_by(|first, second| first.0.cmp(&second.0).then(first.1.total_cmp(&second.1)))
            .map(|(_, _, slot)| slot)
    }

    pub fn occupy_slot(&mut self, thread_index: usize, slot: Slot) {
        match slot {
            Slot::Reserved(kind) => self.kinds[kind].reserved_count += 1,
            Slot::Task(kind) => {
                self.kinds[kind].task_count += 1;
                self.kinds[kind].has_run = true;
                self.tasks[thread_index] = Some(RunningTask {
                    kind,
                    started_at: self.now,
                    requested_count: 0,
                    granted_count: 0,
                    is_preempted: false,
                    is_inside_job: false,
                });
            }
        }
    }

    /// Records that the task of `thread_index` runs inside an interrupted job of the tree.
    pub fn record_interrupted_job(&mut self, thread_index: usize) {
        self.tasks[thread_index].iter_mut().for_each(|task| task.is_inside_job = true);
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

    /// Takes threads from the kinds above their targets, for the kinds below theirs.
    pub fn preempt_tasks(&mut self) {
        let mut marked_count = self.tasks.iter().flatten().filter(|task| task.is_preempted).count();
        let is_slice_over = (self.kinds.iter())
            .any(|(kind, state)| kind != TaskKind::Tree && state.is_slice_over(self.now));
        for (kind, state) in self.kinds {
            let (deficit, urgent_count) = (state.get_deficit(), state.count_urgent_threads());
            let is_slice_due = state.is_slice_due(self.now)
                || (is_slice_over && deficit > TOLERANCE && state.credit > 0.0);
            let missing_count =
                ((deficit + TOLERANCE) as usize).max(urgent_count).max(is_slice_due.into());
            let since = (missing_count > 0).then(|| state.starved_since.unwrap_or(self.now));
            self.kinds[kind].starved_since = since;
            let Some(since) = since else { continue };
            for index in marked_count..missing_count {
                let (is_urgent, is_whole) = (index < urgent_count, deficit + TOLERANCE >= 1.0);
                // The jobs of the tree are not preemptible, and can hold all the whole threads in excess.
                let is_excluded = state.count_threads() == 0 && kind != TaskKind::Tree && is_whole;
                let min_excess = match is_urgent || is_excluded {
                    true => TOLERANCE,
                    false if is_whole => 0.5,
                    false => 1.0,
                };
                self.take_thread(Shortage {
                    kind,
                    since,
                    is_urgent,
                    is_whole,
                    is_slice_due,
                    min_excess,
                });
            }
            marked_count = marked_count.saturating_sub(missing_count);
        }
    }

    /// Shrinks a multithreaded task, which loses no work, or else preempts the youngest task.
    fn take_thread(&mut self, shortage: Shortage) {
        let mut excess = self.kinds.map(|_, state| -state.get_deficit());
        let marked = self.tasks.iter().flatten().filter(|task| task.is_preempted);
        marked.for_each(|task| excess[task.kind] -= (1 + task.granted_count) as f64);
        // The work of the tree ends within a time slice.
        let can_give = self.kinds.map(|kind, state| {
            let is_in_debt = shortage.is_slice_due && state.credit < 0.0;
            let min_excess = if is_in_debt { TOLERANCE } else { shortage.min_excess };
            kind != TaskKind::Tree && excess[kind] >= min_excess
        });
        let is_shrinkable = |(kind, state): &(TaskKind, &mut KindState)| {
            can_give[*kind] && state.reserved_count > 0 && excess[*kind] < 1.0
        };
        if let Some((_, state)) = self.kinds.iter_mut().find(is_shrinkable) {
            state.yields_until = Some(self.now + YIELD_DURATION);
            return;
        }
        let (min_delay, max_delay) = PREEMPTION_DELAYS;
        let is_for_tree = shortage.kind == TaskKind::Tree;
        let candidates = self.tasks.iter_mut().flatten().filter(|task| {
            let state = &self.kinds[task.kind];
            let turn = match state.credit > 0.0 {
                true => max_delay,
                false if shortage.is_whole => Duration::ZERO,
                false => state.min_turn,
            };
            let is_in_turn = excess[task.kind] < 1.0 && self.now < task.started_at + turn;
            !task.is_preempted
                && can_give[task.kind]
                && excess[task.kind] > task.granted_count as f64
                && (shortage.is_urgent || !is_in_turn)
        });
        let Some(task) =
            candidates.max_by_key(|task| (is_for_tree && task.is_inside_job, task.started_at))
        else {
            return;
        };
        let state = &mut self.kinds[task.kind];
        task.is_preempted = shortage.is_urgent
            || match shortage.since.checked_sub(task.started_at) {
                Some(age) => self.now >= shortage.since + age.clamp(min_delay, max_delay),
                // A task that started despite the shortage was paid for by its kind's credit.
                None => state.credit < 0.0 && self.now >= task.started_at + min_delay,
            };
        if task.is_preempted {
            // A reserved kind would else take the thread back at once, and be preempted again.
            let duration =
                if shortage.is_slice_due { min_delay + YIELD_DURATION } else { YIELD_DURATION };
            state.yields_until = Some(self.now + duration);
            state.min_turn = state.min_turn.max(2 * (self.now - task.started_at)).min(max_delay);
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
