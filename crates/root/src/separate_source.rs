//! The tasks of [`TaskKind::Separate`]. Each runs the cut loop of one region, and sends the cuts to the
//! combiner of [`TaskKind::Relax`].

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_cuts::Separator;
use shunter_presolve::Presolved;
use shunter_task::{Job, Recipient, TaskContext, TaskKind, TaskSource};

use crate::{
    packing::{decode_payload, encode_payload},
    region::{PackedRegion, Region},
    region_loop::{RegionLoop, RoundSettings},
};

/// A task may start this long after the deadline of its batch. The next round takes its cuts.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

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
    running_count: usize,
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

    pub(crate) fn get_unclaimed_count(&self) -> usize {
        self.queue.lock().get_unclaimed_count()
    }

    /// Separates the next region. Returns false if there is none.
    pub(crate) fn separate_region(
        &self,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> bool {
        let Some((deadline, packed, settings)) = self.queue.lock().claim_region() else {
            return false;
        };
        let (separator, started_at) =
            (self.get_separator(settings.objective_limit), Instant::now());
        let region = Region::unpack_region(&packed, &self.presolved.problem, &separator);
        let get_deadline = || self.queue.lock().compute_region_deadline(started_at, deadline);
        let result = RegionLoop::new(region, &settings).run_steps(
            started_at,
            random,
            &get_deadline,
            should_stop,
        );
        self.queue.lock().running_count -= 1;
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
        queue.running_count + unclaimed_count + usize::from(has_messages)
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
