//! Emulates the tasks of a large model: one combiner raises the root bound and publishes its state,
//! another merges the points that all workers sample, and a third shares fixings and restarts the tree.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_assignment::{Recipient, Report, TaskKind};
use shunter_protocol::MemberStatus;
use shunter_task::{BoundOffer, Job};
use shunter_worker::{CertificateEvaluator, SearchEvent, SearchSetup};
use tokio::time::sleep;

use crate::{
    Region,
    fixings::exchange_fixings,
    threads::Threads,
    traffic::{ArrivalObserver, Traffic},
};

const TASK_DURATION: Duration = Duration::from_millis(200);
/// The bound after `n` rounds is this distance, divided by `n`, below the optimum.
const FIRST_ROUND_SLACK: f64 = 50_000.0;
const FULL_SIZE_STEPS_PER_ROUND: u64 = 50;
const RESTART_PROBABILITY: f64 = 0.1;
const BOUND_ERROR: f64 = 2.0 * FIRST_ROUND_SLACK;

/// The numbers that a worker with bad memory gets wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BoundFault {
    HighClaims,
    HighEvaluations,
    LowEvaluations,
}

pub type RestartObserver = Arc<dyn Fn(u64) + Send + Sync>;

pub(crate) struct EmulatedTasks {
    pub job: Job,
    bound_fault: Option<BoundFault>,
    speed: f64,
    seed: u64,
    on_restart_request: RestartObserver,
}

impl EmulatedTasks {
    pub fn new(
        setup: &SearchSetup,
        speed: f64,
        bound_fault: Option<BoundFault>,
        on_restart_request: RestartObserver,
    ) -> Self {
        let events = setup.events.clone();
        let on_event = move |event| _ = events.send(SearchEvent::Task(event));
        let job = Job::new(setup.thread_count, false, on_event);
        Self { job, bound_fault, speed, seed: setup.seed, on_restart_request }
    }

    pub fn get_status(&self) -> MemberStatus {
        let thread_count = self.job.thread_count;
        let mut report = Report {
            thread_count,
            cpu_seconds: thread_count as f32 * self.speed as f32,
            is_combiner: self.job.get_assignment().is_combiner,
            diver: self.job.get_assignment().diver,
            ..Report::default()
        };
        report.usage[TaskKind::Tree].thread_seconds = thread_count as f32;
        MemberStatus { report, busy_thread_count: 0, tree_shortage: None }
    }

    pub fn create_certificate_evaluator(&self) -> CertificateEvaluator {
        let error = match self.bound_fault {
            Some(BoundFault::HighEvaluations) => BOUND_ERROR,
            Some(BoundFault::LowEvaluations) => -BOUND_ERROR,
            Some(BoundFault::HighClaims) | None => 0.0,
        };
        Box::new(move |certificate| f64::from_bits(decode_number(certificate)) + error)
    }

    pub async fn run_tasks(
        self: Arc<Self>,
        threads: Arc<Mutex<Threads>>,
        on_arrival: ArrivalObserver,
    ) {
        let (tree, job) = (threads.lock().tree.clone(), &self.job);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let (mut round_count, mut has_restarted) = (0, false);
        // A full-size root has slow rounds, and its bound leaves room for injected solutions.
        let (steps_per_round, max_bound) = match tree.parameters.traffic_scale {
            Some(_) => (FULL_SIZE_STEPS_PER_ROUND, tree.get_optimum() - FIRST_ROUND_SLACK),
            None => (1, tree.get_optimum()),
        };
        for step_index in 0.. {
            sleep(TASK_DURATION.div_f64(self.speed)).await;
            let is_combiner = job.get_assignment().is_combiner;
            if is_combiner[TaskKind::Relax] && step_index % steps_per_round == 0 {
                let state = job.get_state(TaskKind::Relax);
                round_count =
                    1 + state.map_or(0, |state| decode_number(&state.payload)).max(round_count);
                let bound = max_bound - FIRST_ROUND_SLACK / round_count as f64;
                let is_corrupt = self.bound_fault == Some(BoundFault::HighClaims);
                let claim = if is_corrupt { bound + BOUND_ERROR } else { bound };
                job.queue_offer(BoundOffer::new(claim, move || {
                    (claim, bound.to_le_bytes().to_vec().into())
                }));
                let payload = round_count.to_le_bytes().repeat(tree.parameters.presolved_bytes / 8);
                job.publish_state(TaskKind::Relax, bound, payload.into());
            }
            let point = random.random_range(0..tree.parameters.point_count);
            match tree.parameters.traffic_scale {
                Some(scale) => Traffic { job, scale, on_arrival: &on_arrival }
                    .exchange_messages(step_index, &mut random),
                // They end a job within seconds of its optimal solution.
                None => exchange_fixings(job, &mut threads.lock(), point),
            }
            let payload = point.to_le_bytes().to_vec().into();
            job.send_message(TaskKind::Improve, Recipient::Combiner, payload);
            for message in job.take_messages(TaskKind::Improve) {
                let start = decode_number(&message.payload);
                let solution = tree.find_best_point(Region { start, end: start + 1 });
                let (point, objective) = solution.expect("a message names a point of this job");
                threads.lock().record_solution(point, objective);
            }
            if is_combiner[TaskKind::Tree]
                && !has_restarted
                && random.random_bool(RESTART_PROBABILITY)
            {
                has_restarted = true;
                (self.on_restart_request)(tree.parameters.seed);
                job.request_restart();
            }
        }
    }
}

fn decode_number(payload: &[u8]) -> u64 {
    u64::from_le_bytes(*payload.first_chunk().expect("a payload starts with a number"))
}
