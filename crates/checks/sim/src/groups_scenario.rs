//! Several groups of workers, whose heads fail one after the other.
//!
//! Every other worker has to keep receiving broadcasts, replies and vectors. Soon after each repair, the leader
//! has to relay nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shunter_coordinator::{Coordinator, CoordinatorConfig, SchedulerMetrics};
use shunter_emulate::{Arrival, EmulatedBackend, SyntheticTree, TreeParameters};
use shunter_ledger::{JobSpec, NewJob, Operation};
use shunter_transport::Role;
use shunter_worker::{WorkerConfig, run_worker};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::context::{Context, Outcome};
use crate::network::{HostId, get_host_address};
use crate::world::{Boot, World};

const LEADER_HOST: HostId = 1;
const FIRST_WORKER_HOST: HostId = 101;
const MAX_SILENCE_MS: u64 = 6000;
const FAULT_MS: u64 = 9000;
const RECOVERY_MS: u64 = 7000;
const QUIET_MS: u64 = 1500;
const SOLUTION_INTERVAL_MS: u64 = 100;

#[derive(Clone, Copy, Debug)]
enum HeadFault {
    Kill,
    Pause,
    /// It runs for 20 ms in every 3 s.
    Slow,
    CutFromPeers,
    CutFromLeader,
}

#[derive(Clone)]
struct Workload {
    cluster: Cluster,
    tree: Arc<SyntheticTree>,
    arrival_times_ms: Arc<Mutex<BTreeMap<(HostId, Arrival), u64>>>,
    metrics: Arc<Mutex<SchedulerMetrics>>,
}

impl Workload {
    async fn run_coordinator(self, boot: Boot) {
        let start = Instant::now();
        let config = CoordinatorConfig {
            replica: self.cluster.create_options(&boot, Arc::new(|_| {})),
            scheduler: Default::default(),
            wall_clock: Arc::new(move || start.elapsed().as_millis() as u64),
            mark_key: None,
            memory_limit_bytes: usize::MAX,
        };
        let coordinator = Coordinator::start(config).await.expect("the disk has no fault");
        tokio::spawn(self.clone().run_client(coordinator.clone()));
        self.cluster.supervise_replica(coordinator.get_replica()).await;
    }

    async fn run_client(self, coordinator: Coordinator) {
        let mut is_submitted = false;
        loop {
            sleep(Duration::from_millis(100)).await;
            *self.metrics.lock() = coordinator.get_summary().metrics;
            if !is_submitted
                && let Ok(model) = coordinator.put_blob(self.tree.encode_model().into()).await
            {
                let (name, options, metadata) = Default::default();
                let spec = JobSpec {
                    settings: None,
                    request_id: "groups".into(),
                    name,
                    model,
                    options,
                    metadata,
                };
                is_submitted = coordinator
                    .propose(Operation::Submit(NewJob::from_spec(spec)).into())
                    .await
                    .is_ok();
            }
        }
    }

    async fn run_worker(self, boot: Boot) {
        let config = WorkerConfig {
            // Three workers do not listen, and the smallest group is larger than that.
            peer_listen: (boot.host >= FIRST_WORKER_HOST + 3).then(|| get_host_address(boot.host)),
            ..WorkerConfig::new(vec![get_host_address(LEADER_HOST)], 1, boot.seed)
        };
        let (mut backend, context, host) =
            (EmulatedBackend::new(1.0), self.cluster.context, boot.host);
        let clock = context.clone();
        backend.on_arrival = Arc::new(move |arrival| {
            self.arrival_times_ms.lock().insert((host, arrival), clock.get_time_ms());
        });
        let monitor = backend.monitor.clone();
        tokio::spawn(async move {
            loop {
                sleep(Duration::from_millis(context.draw_number(0..10_000))).await;
                let gain = context.get_time_ms() / SOLUTION_INTERVAL_MS;
                monitor.inject_solution(0, self.tree.get_optimum() as u64 - gain);
            }
        });
        run_worker(config, boot.endpoint, backend, Default::default())
            .await
            .expect("the worker is valid");
    }

    /// Checks the arrivals at `observed_hosts` after each step.
    fn run_world(&self, world: &mut World, duration_ms: u64, observed_hosts: &BTreeSet<HostId>) {
        let context = &self.cluster.context;
        let end_ms = context.get_time_ms() + duration_ms;
        while context.get_time_ms() < end_ms && !context.has_violation() {
            world.run_step();
            let (times_ms, now_ms) = (self.arrival_times_ms.lock(), context.get_time_ms());
            for arrival in [Arrival::Broadcast, Arrival::Reply, Arrival::Vector] {
                let is_silent = |&&host: &&HostId| {
                    now_ms > times_ms.get(&(host, arrival)).unwrap_or(&0) + MAX_SILENCE_MS
                };
                if let Some(host) = observed_hosts.iter().find(is_silent) {
                    context.report_violation(format!(
                        "host {host} had no {arrival:?} for {MAX_SILENCE_MS} ms"
                    ));
                }
            }
        }
    }

    fn run_fault(&self, world: &mut World, head: HostId, observed_hosts: &BTreeSet<HostId>) {
        use HeadFault::*;
        let fault = world.context.draw_item([Kill, Pause, Slow, CutFromPeers, CutFromLeader]);
        tracing::info!(head, ?fault, "fault");
        let list_links = |hosts: Vec<HostId>| {
            hosts.into_iter().flat_map(|host| [(head, host), (host, head)]).collect()
        };
        let set_paused = |world: &mut World, is_paused| {
            world
                .get_host(head)
                .process
                .iter_mut()
                .for_each(|process| process.set_paused(is_paused))
        };
        match fault.expect("the list is not empty") {
            Kill => world.kill_process(head),
            Pause | Slow => set_paused(world, true),
            CutFromPeers => {
                world.network.set_blocked_links(list_links(world.list_hosts(Role::Worker)))
            }
            CutFromLeader => world.network.set_blocked_links(list_links(vec![LEADER_HOST])),
        }
        for _ in 0..3 {
            self.run_world(world, FAULT_MS / 3, observed_hosts);
            if matches!(fault, Some(Slow)) {
                set_paused(world, false);
                self.run_world(world, 20, observed_hosts);
                set_paused(world, true);
            }
        }
        set_paused(world, false);
        world.network.set_blocked_links(BTreeSet::new());
        world.boot_host(head);
    }
}

pub fn run_scenario(seed: u64) -> Outcome {
    let context = Context::new(seed);
    let parameters = TreeParameters {
        min_node_time: Duration::from_millis(100),
        max_node_time: Duration::from_secs(1),
        has_tasks: true,
        traffic_scale: Some(0.01),
        extra_column_count: 200,
        ..TreeParameters::new(seed, 1 << 30)
    };
    let workload = Workload {
        cluster: Cluster::with_size(context.clone(), 1),
        tree: SyntheticTree::new(parameters).into(),
        arrival_times_ms: Arc::default(),
        metrics: Arc::default(),
    };
    let (mut world, program_workload) = (World::new(context.clone()), workload.clone());
    let program = Arc::new(move |boot: Boot| match boot.host {
        LEADER_HOST => Box::pin(program_workload.clone().run_coordinator(boot)) as _,
        _ => Box::pin(program_workload.clone().run_worker(boot)) as _,
    });
    world.add_host(LEADER_HOST, Role::Coordinator, program.clone());
    let worker_count = 32 * context.draw_number(0..3) + context.draw_number(16..32);
    let mut observed_hosts =
        BTreeSet::from_iter(FIRST_WORKER_HOST..FIRST_WORKER_HOST + worker_count);
    observed_hosts.iter().for_each(|&host| world.add_host(host, Role::Worker, program.clone()));
    workload.run_world(&mut world, RECOVERY_MS, &BTreeSet::new());
    for _ in 0..2 {
        // Most connections to a worker are links to a head.
        let servers = world.network.list_server_hosts().into_iter();
        let Some(head) = context.draw_item(servers.filter(|&host| host != LEADER_HOST)) else {
            context.report_violation("no worker has a link".into());
            break;
        };
        context.count_event("fault: the head of a group");
        observed_hosts.remove(&head);
        workload.run_fault(&mut world, head, &observed_hosts);
        workload.run_world(&mut world, RECOVERY_MS, &observed_hosts);
        let earlier = *workload.metrics.lock();
        workload.run_world(&mut world, QUIET_MS, &observed_hosts);
        let later = *workload.metrics.lock();
        let uses_only_links = later.relayed_task_bytes == earlier.relayed_task_bytes
            && later.peer_task_bytes > earlier.peer_task_bytes
            && later.peer_vector_bytes > earlier.peer_vector_bytes;
        context.check_condition(uses_only_links && later.dropped_task_message_count == 0, || {
            format!("after the repair, the metrics went from {earlier:?} to {later:?}")
        });
    }
    context.get_outcome()
}
