//! The tasks of [`TaskKind::Separate`]. Each runs the cut loop of one region, and sends the cuts to the
//! combiner of [`TaskKind::Relax`]. Once all regions are claimed, further tasks separate for the running loops.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_cuts::Separator;
use shunter_presolve::Presolved;
use shunter_task::{Job, Recipient, TaskContext, TaskKind, TaskSource};

use crate::{
    division::is_small,
    packing::{decode_payload, encode_payload},
    region::{PackedRegion, Region},
    region_loop::{RegionLoop, RoundSettings, SharedSeparation},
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
    pub regions: Vec<PackedRegion>,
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

    fn claim_region(&mut self) -> Option<(Instant, PackedRegion, RoundSettings)> {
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

    /// Returns when a region has to end, so that each unclaimed one gets as much time.
    fn compute_region_deadline(&self, started_at: Instant, deadline: Instant) -> Instant {
        if self.batch.as_ref().is_none_or(|batch| batch.0 != deadline) {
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

    /// Returns how many threads the unfinished regions can use.
    pub(crate) fn count_usable_threads(&self) -> usize {
        let queue = self.queue.lock();
        self.get_region_thread_limit() * (queue.get_unclaimed_count() + queue.running_count)
    }

    /// The threads of a small model are worth more to its tree.
    fn get_region_thread_limit(&self) -> usize {
        if is_small(&self.presolved.problem) { 1 } else { MAX_THREADS_PER_REGION }
    }

    /// Separates the next region, or helps with a running one. Returns false if there is neither.
    pub(crate) fn separate_region(
        &self,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> bool {
        let Some((deadline, packed, settings)) = self.queue.lock().claim_region() else {
            let Some(separation) = self.queue.lock().join_loop(self.get_region_thread_limit())
            else {
                return false;
            };
            while separation.run_method(random, should_stop) && !should_stop() {}
            return true;
        };
        let (separator, started_at) =
            (self.get_separator(settings.objective_limit), Instant::now());
        let region = Region::unpack_region(&packed, &self.presolved.problem, &separator);
        let region_loop = RegionLoop::new(region, settings);
        let address = Arc::as_ptr(&region_loop.separation);
        self.queue.lock().loops.push(region_loop.separation.clone());
        let get_deadline = || self.queue.lock().compute_region_deadline(started_at, deadline);
        let result = region_loop.run_steps(started_at, random, &get_deadline, should_stop);
        let mut queue = self.queue.lock();
        queue.running_count -= 1;
        queue.loops.retain(|separation| Arc::as_ptr(separation) != address);
        drop(queue);
        self.job.send_message(TaskKind::Relax, Recipient::Combiner, encode_payload(&result));
        true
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
        if let Some(message) = self.job.take_messages(TaskKind::Separate).pop() {
            self.set_batch(decode_payload(&message.payload));
        }
        let mut random = context.get_random().clone();
        self.separate_region(&mut random, &|| context.should_stop());
        *context.get_random() = random;
    }
}
