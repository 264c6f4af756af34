//! The course of every simulation: faults under load, repair, and completion.

use shunter_transport::Role;

use crate::cluster::Cluster;
use crate::context::{Context, Outcome};
use crate::faults::FaultInjector;
use crate::world::{Program, STEP_MS, World};

/// After the last repair, the cluster has this long to finish the workload.
const COMPLETION_TIMEOUT_MS: u64 = 300_000;

/// The programs of a simulation, with the checks that belong to them.
pub trait Workload {
    fn new(cluster: Cluster) -> Self;

    fn create_replica_program(&self) -> Program;

    fn add_workers(&self, _world: &mut World) {}

    /// Tells the clients that the faults are over, and to finish.
    fn finish_clients(&self);

    /// Returns what has yet to happen, if anything.
    fn find_unfinished_work(&self) -> Option<String>;
}

pub fn run_scenario<W: Workload>(seed: u64) -> Outcome {
    let context = Context::new(seed);
    let (mut world, cluster) = (World::new(context.clone()), Cluster::new(context.clone()));
    let workload = W::new(cluster.clone());
    let program = workload.create_replica_program();
    (1..=cluster.initial_size)
        .for_each(|id| world.add_host(id, Role::Coordinator, program.clone()));
    workload.add_workers(&mut world);

    let mut injector = FaultInjector::new(cluster.clone(), program);
    let fault_duration_ms = context.draw_number(5000..30_000);
    while context.get_time_ms() < fault_duration_ms && !context.has_violation() {
        injector.advance_faults(&mut world);
        world.run_step().into_iter().for_each(|id| injector.schedule_boot(id));
    }
    injector.repair_faults(&mut world, u64::MAX);
    workload.finish_clients();

    let get_commit_index = || cluster.state.lock().get_commit_index();
    let (commit_index, mut recovery_ms) = (get_commit_index(), 0);
    while !context.has_violation() {
        world.run_step().into_iter().for_each(|id| world.boot_host(id));
        recovery_ms += STEP_MS * u64::from(get_commit_index() == commit_index);
        let Some(work) = workload.find_unfinished_work().or_else(|| find_lagging_replica(&cluster))
        else {
            break;
        };
        let is_in_time = context.get_time_ms() < fault_duration_ms + COMPLETION_TIMEOUT_MS;
        context.check_condition(is_in_time, || format!("no completion after the repairs: {work}"));
    }
    Outcome { recovery_ms, ..context.get_outcome() }
}

fn find_lagging_replica(cluster: &Cluster) -> Option<String> {
    let state = cluster.state.lock();
    if let Some(change) = state.pending_changes.front() {
        return Some(format!("{change:?} is pending"));
    }
    let is_current = |id: &&u64| {
        !state.unrecovered.contains(id)
            && state.applied_indices.get(id) == Some(&state.get_commit_index())
    };
    state.members.iter().find(|id| !is_current(id)).map(|id| format!("replica {id} lags"))
}
