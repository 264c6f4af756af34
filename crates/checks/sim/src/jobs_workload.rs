//! The workload `solve` with more jobs, and an operator who keeps moving the workers between them.

use std::time::Duration;

use shunter_coordinator::Coordinator;
use shunter_ledger::{ChangeKind, JobChange, Ledger, LimitChange, Operation};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::context::Context;
use crate::scenario::Workload;
use crate::solve_workload::SolveWorkload;
use crate::world::{Program, World};

pub struct JobsWorkload(SolveWorkload);

impl Workload for JobsWorkload {
    fn new(cluster: Cluster) -> Self {
        Self(SolveWorkload::with_jobs(cluster, 3..10, |workload, coordinator| {
            tokio::spawn(run_operator(workload.clone(), coordinator));
        }))
    }

    fn create_replica_program(&self) -> Program {
        self.0.create_replica_program()
    }

    fn add_workers(&self, world: &mut World) {
        self.0.add_workers(world);
    }

    fn finish_clients(&self) {
        self.0.finish_clients();
    }

    fn find_unfinished_work(&self) -> Option<String> {
        self.0.find_unfinished_work()
    }
}

async fn run_operator(workload: SolveWorkload, coordinator: Coordinator) {
    let context = &workload.context;
    let max_interval_ms = context.draw_log_uniform(20..3000);
    while !workload.is_finishing() {
        sleep(Duration::from_millis(context.draw_number(1..max_interval_ms))).await;
        check_allocation(context, &coordinator);
        let list_ids =
            |ledger: &Ledger| Vec::from_iter(ledger.iter_queue().map(|job| job.record.id));
        if let Some(job) =
            coordinator.read(list_ids).await.ok().and_then(|ids| context.draw_item(ids))
        {
            let operation = Operation::create_change(job, ChangeKind::Update, draw_change(context));
            coordinator.propose(operation.into()).await.ok();
        }
    }
}

fn draw_change(context: &Context) -> JobChange {
    JobChange {
        priority: Some(context.draw_number(0..3) as i32),
        max_thread_count: LimitChange::Set(
            context.draw_bool(0.5).then(|| context.draw_number(1..6) as u32),
        ),
        // It reserves a worker, and never expires.
        deadline_unix_ms: LimitChange::Set(context.draw_bool(0.3).then_some(u64::MAX)),
        ..JobChange::default()
    }
}

fn check_allocation(context: &Context, coordinator: &Coordinator) {
    let summary = coordinator.get_summary();
    let worker_counts = summary.jobs.iter().map(|job| job.worker_count).filter(|&count| count > 0);
    context.check_condition(worker_counts.clone().sum::<usize>() <= summary.worker_count, || {
        format!("{} workers are allocated as {:?}", summary.worker_count, summary.jobs)
    });
    if worker_counts.count() > 1 {
        context.count_event("status with workers in several jobs");
    }
    if summary.metrics.preemption_count > 0 {
        context.count_event("status after a preemption");
    }
}
