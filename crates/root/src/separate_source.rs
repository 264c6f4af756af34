//! The tasks of [`TaskKind::Separate`]. Each runs separation methods on one region, and sends the cuts
//! to the combiner of [`TaskKind::Relax`].

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_cuts::{SeparationMethod, Separator};
use shunter_presolve::Presolved;
use shunter_task::{Job, Recipient, TaskContext, TaskKind, TaskSource};

use crate::{
    method_scores::{BASE_METHOD_COUNT, METHOD_COUNT, MethodScores},
    packing::{PackedCut, decode_payload, encode_payload},
    region::{PackedRegion, Region},
};

/// A task starts no further method after this time.
const TASK_DURATION: Duration = Duration::from_millis(40);
const METHOD_TIMEOUT: Duration = Duration::from_millis(400);
/// A repetition of a method on a region is expected to gain this many times less, after a complete
/// pass and after one that timed out.
const COMPLETE_PASS_PENALTY: f64 = 6.0;
const PARTIAL_PASS_PENALTY: f64 = 1.3;
const MAX_TASKS_PER_REGION: usize = 16;
/// What the combiner may send to all other processes, and what they together may send to it.
const REGION_BYTES_PER_SECOND: f64 = 12e6;
const CUT_NONZEROS_PER_SECOND: f64 = 2e6;
const MAX_MESSAGES_PER_SECOND: f64 = 300.0;
/// Unused bandwidth accumulates for at most this long.
const MAX_BURST_DURATION: Duration = Duration::from_millis(600);

/// Regions of the solution of one round.
#[derive(Clone, Serialize, Deserialize)]
pub struct RegionBatch {
    /// Without a newer batch for this long, the root has ended or lost its combiner.
    pub lifetime: Duration,
    pub round_count: usize,
    /// The cuts of the regions, and those derived from them, hold up to this objective.
    pub objective_limit: f64,
    pub scores: MethodScores,
    pub regions: Vec<Arc<PackedRegion>>,
}

/// The result of one method on one region.
#[derive(Serialize, Deserialize)]
pub struct SeparationResult {
    pub round_count: usize,
    pub objective_limit: f64,
    pub method: usize,
    pub seconds: f64,
    pub cuts: Vec<PackedCut>,
}

struct RegionQueue {
    batch: RegionBatch,
    /// By region and method.
    penalties: Vec<[f64; METHOD_COUNT]>,
    task_count: usize,
    /// Identifies the batch.
    received_at: Instant,
}

/// See the module documentation.
pub struct SeparateSource {
    pub(crate) job: Arc<Job>,
    pub(crate) presolved: Arc<Presolved>,
    witness: Option<Arc<[f64]>>,
    /// With the objective limit that it assumes.
    separator: Mutex<Option<(f64, Arc<Separator<'static>>)>>,
    queue: Mutex<Option<RegionQueue>>,
    /// The unsent results, and when the last ones were sent.
    outbox: Mutex<(Vec<SeparationResult>, Instant)>,
    /// On the combiner: the next process to send regions to, and when the bytes so far are paid for.
    distribution: Mutex<(usize, Instant)>,
}

impl SeparateSource {
    /// With a `witness`, separation panics at a cut that excludes that feasible point.
    pub fn new(job: Arc<Job>, presolved: Arc<Presolved>, witness: Option<Arc<[f64]>>) -> Self {
        Self {
            job,
            presolved,
            witness,
            separator: Mutex::default(),
            queue: Mutex::default(),
            outbox: Mutex::new((Vec::new(), Instant::now())),
            distribution: Mutex::new((0, Instant::now())),
        }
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

    /// Queues all regions here, and sends a share to each other process as far as the bandwidth allows.
    pub(crate) fn distribute_batch(&self, batch: RegionBatch) {
        let assignment = self.job.get_assignment();
        let (process_count, region_count) = (assignment.process_count, batch.regions.len());
        let (next_process, paid_at) = &mut *self.distribution.lock();
        *paid_at += paid_at.elapsed().saturating_sub(MAX_BURST_DURATION);
        for _ in (0..process_count).take_while(|_| region_count > 0) {
            if *paid_at > Instant::now() {
                break;
            }
            *next_process = (*next_process + 1) % process_count;
            if *next_process != assignment.process_index {
                // In reverse, because this process starts at the front.
                let share = batch
                    .regions
                    .iter()
                    .rev()
                    .skip(*next_process % region_count)
                    .step_by(process_count);
                let payload = encode_payload(&RegionBatch {
                    regions: share.cloned().collect(),
                    scores: batch.scores.clone(),
                    ..batch
                });
                let seconds = payload.len() as f64 / REGION_BYTES_PER_SECOND;
                *paid_at += Duration::from_secs_f64(seconds.max(1.0 / MAX_MESSAGES_PER_SECOND));
                self.job.send_message(
                    TaskKind::Separate,
                    Recipient::Process(*next_process),
                    payload,
                );
            }
        }
        self.set_batch(Some(batch));
    }

    fn set_batch(&self, batch: Option<RegionBatch>) {
        let queue = batch.filter(|batch| !batch.regions.is_empty()).map(|batch| RegionQueue {
            penalties: vec![[1.0; METHOD_COUNT]; batch.regions.len()],
            batch,
            task_count: 0,
            received_at: Instant::now(),
        });
        // The old batch is freed outside the lock, which the pool polls.
        let _old_queue = std::mem::replace(&mut *self.queue.lock(), queue);
    }

    /// Separates the next region. Returns false if there is none.
    pub(crate) fn separate_region(
        &self,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> bool {
        let claim_region = |queue: &mut RegionQueue| {
            let (batch, index) = (&queue.batch, queue.task_count % queue.batch.regions.len());
            queue.task_count += 1;
            let base_count =
                if queue.task_count <= batch.regions.len() { BASE_METHOD_COUNT } else { 0 };
            (
                queue.received_at,
                index,
                base_count,
                batch.regions[index].clone(),
                batch.round_count,
                batch.objective_limit,
            )
        };
        let Some((batch_id, index, base_count, packed, round_count, objective_limit)) =
            self.queue.lock().as_mut().map(claim_region)
        else {
            return false;
        };
        let lock_queue = || {
            let queue = self.queue.lock();
            parking_lot::MutexGuard::try_map(queue, |queue| {
                queue.as_mut().filter(|queue| queue.received_at == batch_id)
            })
            .ok()
        };
        let region = Region::unpack_region(
            &packed,
            &self.presolved.problem,
            &self.get_separator(objective_limit),
        );
        let (deadline, process_count) =
            (Instant::now() + TASK_DURATION, self.job.get_assignment().process_count);
        for step in (0..METHOD_COUNT).take_while(|&step| {
            step < base_count.max(1)
                || base_count == 0 && Instant::now() < deadline && !should_stop()
        }) {
            let Some(mut queue) = lock_queue() else { break };
            let method = if step < base_count {
                step
            } else {
                queue.batch.scores.choose_method(&queue.penalties[index], random)
            };
            queue.penalties[index][method] *= COMPLETE_PASS_PENALTY;
            drop(queue);
            let started_at = Instant::now();
            let should_stop = || started_at.elapsed() > METHOD_TIMEOUT || should_stop();
            let cuts = region.separate_cuts(SeparationMethod::ALL[method], random, &should_stop);
            let seconds = started_at.elapsed().as_secs_f64();
            if let Some(mut queue) = lock_queue() {
                // The other processes make similar choices at the same time.
                queue.batch.scores.seconds[method] += seconds * process_count as f64;
                if started_at.elapsed() > METHOD_TIMEOUT {
                    queue.penalties[index][method] *= PARTIAL_PASS_PENALTY / COMPLETE_PASS_PENALTY;
                }
            }
            let cuts = cuts.iter().map(PackedCut::pack_cut).collect();
            self.send_result(SeparationResult {
                round_count,
                objective_limit,
                method,
                seconds,
                cuts,
            });
        }
        true
    }

    /// Sends the results so far, unless the last ones have just left this process.
    fn send_result(&self, result: SeparationResult) {
        let (assignment, (results, sent_at)) =
            (self.job.get_assignment(), &mut *self.outbox.lock());
        results.push(result);
        if !assignment.is_combiner[TaskKind::Relax] {
            let allotted_seconds =
                sent_at.elapsed().as_secs_f64() / assignment.process_count as f64;
            if allotted_seconds * MAX_MESSAGES_PER_SECOND < 1.0 {
                return;
            }
            let nonzero_count: usize =
                results.iter().flat_map(|result| &result.cuts).map(PackedCut::get_length).sum();
            let share = allotted_seconds * CUT_NONZEROS_PER_SECOND / nonzero_count.max(1) as f64;
            for result in results.iter_mut() {
                result.cuts.truncate((share * result.cuts.len() as f64).ceil() as usize);
            }
        }
        *sent_at = Instant::now();
        self.job.send_message(
            TaskKind::Relax,
            Recipient::Combiner,
            encode_payload(&std::mem::take(results)),
        );
    }
}

impl TaskSource for SeparateSource {
    fn get_demand(&self) -> usize {
        let has_messages = self.job.has_messages(TaskKind::Separate);
        let queue = self.queue.lock();
        let queue =
            queue.as_ref().filter(|queue| queue.received_at.elapsed() < queue.batch.lifetime);
        queue.map_or(has_messages.into(), |queue| MAX_TASKS_PER_REGION * queue.batch.regions.len())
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
