//! The tasks of [`TaskKind::Separate`]. Each runs the cut loop of one region, and sends the cuts to the
//! combiner of [`TaskKind::Relax`]. Once all regions are claimed, further tasks separate for the running loops.

use std::{cell::Cell, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_cuts::Separator;
use shunter_presolve::Presolved;
use shunter_task::{Job, Recipient, TaskContext, TaskKind, TaskSource};

use crate::{
    collection::POLL_INTERVAL,
    division::is_small,
    packing::{decode_payload, encode_payload},
    region::{Region, RegionSource},
    region_loop::{LoopControl, RegionLoop, RoundSettings, SharedSeparation},
};

/// A task may start this long after the deadline of its batch. The next round takes its cuts.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// More threads would separate far more than the one LP of a region can take.
const MAX_THREADS_PER_REGION: usize = 6;

/// Regions of the solution of one round.
#[derive(Serialize, Deserialize)]
pub struct RegionBatch {
    /// The results are due after this time.
    pub duration: Duration,
    pub settings: RoundSettings,
    pub regions: Vec<RegionSource>,
}

#[derive(Default)]
struct RegionQueue {
    /// Has the unclaimed regions. Its deadline identifies it.
    batch: Option<(Instant, RegionBatch)>,
    /// The claimed regions, and the loops of those that are unpacked.
    running_count: usize,
    loops: Vec<Arc<SharedSeparation>>,
}

impl RegionQueue {
    fn get_unclaimed_count(&self) -> usize {
        self.batch.as_ref().map_or(0, |(_, batch)| batch.regions.len())
    }

    fn claim_region(&mut self) -> Option<(Instant, RegionSource, RoundSettings)> {
        let (deadline, batch) = self.batch.as_mut()?;
        let region = batch.regions.pop()?;
        self.running_count += 1;
        Some((*deadline, region, batch.settings.clone()))
    }

    /// Returns the running loop with the fewest threads. Each thread holds one reference, as does the queue.
    fn join_loop(&self, thread_limit: usize) -> Option<Arc<SharedSeparation>> {
        let separation = self.loops.iter().min_by_key(|separation| Arc::strong_count(separation));
        separation.filter(|separation| Arc::strong_count(separation) <= thread_limit).cloned()
    }

    fn is_current(&self, deadline: Instant) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.0 == deadline)
    }

    /// Returns when a region has to end, so that each unclaimed one gets as much time.
    fn compute_region_deadline(&self, started_at: Instant, deadline: Instant) -> Instant {
        if !self.is_current(deadline) {
            return started_at;
        }
        let regions_per_thread = 1 + self.get_unclaimed_count().div_ceil(self.running_count);
        started_at + deadline.saturating_duration_since(started_at) / regions_per_thread as u32
    }
}

/// See the module documentation.
pub struct SeparateSource {
    pub(crate) job: Arc<Job>,
    pub(crate) presolved: Arc<Presolved>,
    witness: Option<Arc<[f64]>>,
    /// With the objective limit that it assumes.
    separator: Mutex<Option<(f64, Arc<Separator<'static>>)>>,
    queue: Mutex<RegionQueue>,
}

impl SeparateSource {
    /// With a `witness`, separation panics at a cut that excludes that feasible point.
    pub fn new(job: Arc<Job>, presolved: Arc<Presolved>, witness: Option<Arc<[f64]>>) -> Self {
        Self { job, presolved, witness, separator: Mutex::default(), queue: Mutex::default() }
    }

    pub(crate) fn get_separator(&self, objective_limit: f64) -> Arc<Separator<'static>> {
        let mut cached = self.separator.lock();
        cached.take_if(|(limit, _)| *limit != objective_limit);
        let create_separator = || {
            let Presolved { problem, cliques, implications, is_implied_integer, .. } =
                &*self.presolved;
            let mut separator = Separator::new(problem, cliques, implications, is_implied_integer);
            separator.assume_objective_limit(problem, objective_limit);
            if let Some(witness) = &self.witness
                && problem.compute_objective(witness) <= objective_limit
            {
                separator.set_witness(witness.clone());
            }
            (objective_limit, Arc::new(separator.into_owned()))
        };
        cached.get_or_insert_with(create_separator).1.clone()
    }

    pub(crate) fn set_batch(&self, batch: Option<RegionBatch>) {
        let batch = batch.map(|batch| (Instant::now() + batch.duration, batch));
        // The old batch is freed outside the lock, which the pool polls.
        let _old_batch = std::mem::replace(&mut self.queue.lock().batch, batch);
    }

    /// They keep the whole LP of their round in memory. Threads that go on during the next LP still take them.
    pub(crate) fn discard_unclaimed_regions(&self) {
        let _old_batch = self.queue.lock().batch.take_if(|batch| !batch.1.settings.is_continued);
    }

    /// Returns how many threads the unfinished regions can use.
    pub(crate) fn count_usable_threads(&self) -> usize {
        let queue = self.queue.lock();
        self.get_region_thread_limit() * (queue.get_unclaimed_count() + queue.running_count)
    }

    /// The threads of a small model are worth more to its tree.
    fn get_region_thread_limit(&self) -> usize {
        if is_small(&self.presolved.problem) { 1 } else { MAX_THREADS_PER_REGION }
    }

    /// Separates the next region, or helps with a running one. Returns false if there is neither. If it
    /// `may_continue`, it goes on after the deadline until another region is waiting.
    pub(crate) fn separate_region(
        &self,
        random: &mut impl Rng,
        may_continue: bool,
        should_stop: &dyn Fn() -> bool,
    ) -> bool {
        let Some((deadline, source, settings)) = self.queue.lock().claim_region() else {
            let Some(separation) = self.queue.lock().join_loop(self.get_region_thread_limit())
            else {
                return false;
            };
            while separation.run_method(random, should_stop)
                && !should_stop()
                && !self.has_waiting_region()
            {}
            return true;
        };
        let (separator, started_at) =
            (self.get_separator(settings.objective_limit), Instant::now());
        let Some(packed) = source.load_region() else {
            self.queue.lock().running_count -= 1;
            return true;
        };
        drop(source);
        let region = Region::unpack_region(&packed, &self.presolved.problem, &separator);
        let may_continue = may_continue && settings.is_continued;
        let region_loop = RegionLoop::new(region, settings);
        let address = Arc::as_ptr(&region_loop.separation);
        self.queue.lock().loops.push(region_loop.separation.clone());
        // The methods poll every few microseconds, which is too often for the locks.
        let last_poll = Cell::new(None::<(Instant, bool)>);
        let is_current = || {
            let poll = last_poll
                .get()
                .filter(|poll| poll.0.elapsed() < POLL_INTERVAL)
                .unwrap_or_else(|| {
                    (
                        Instant::now(),
                        !self.has_waiting_region() && self.queue.lock().is_current(deadline),
                    )
                });
            last_poll.set(Some(poll));
            poll.1
        };
        let control = LoopControl {
            get_deadline: &|| self.queue.lock().compute_region_deadline(started_at, deadline),
            may_continue: &|| may_continue && is_current(),
            should_stop,
        };
        region_loop.run_steps(started_at, random, &control, &mut |result| {
            self.job.send_message(TaskKind::Relax, Recipient::Combiner, encode_payload(&result));
        });
        let mut queue = self.queue.lock();
        queue.running_count -= 1;
        queue.loops.retain(|separation| Arc::as_ptr(separation) != address);
        true
    }

    /// It takes a new batch at once. Otherwise the demand would fall between two rounds, and other kinds would
    /// take the threads.
    fn has_waiting_region(&self) -> bool {
        self.receive_batch();
        self.queue.lock().get_unclaimed_count() > 0
    }

    fn receive_batch(&self) {
        if let Some(message) = self.job.take_messages(TaskKind::Separate).pop() {
            self.set_batch(decode_payload(&message.payload));
        }
    }
}

impl TaskSource for SeparateSource {
    fn get_demand(&self) -> usize {
        let has_messages = self.job.has_messages(TaskKind::Separate);
        let queue = self.queue.lock();
        let is_current = queue.batch.as_ref().is_some_and(|batch| batch.0.elapsed() < GRACE_PERIOD);
        let unclaimed_count = if is_current { queue.get_unclaimed_count() } else { 0 };
        let helper_count = (self.get_region_thread_limit() - 1) * queue.loops.len();
        queue.running_count + helper_count + unclaimed_count + usize::from(has_messages)
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        self.receive_batch();
        let mut random = context.get_random().clone();
        self.separate_region(&mut random, true, &|| context.should_stop());
        *context.get_random() = random;
    }
}
