//! Chooses faults at random, within what the promises assume, and repairs them later.

use std::collections::{BTreeMap, BTreeSet};

use shunter_transport::Role;

use crate::cluster::{Cluster, MembershipChange};
use crate::context::Context;
use crate::disk::{DiskCondition, Files};
use crate::network::{Conditions, HostId};
use crate::world::{Program, World};

const MAX_REPLICA_ID: HostId = 7;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    FullPowerLoss,
    EmptyDisk,
    RolledBackDisk,
    DamagedFile,
    BadDevice,
    Pause,
    ClockJump,
    Partition,
    OneWayPartition,
    LossyNetwork,
    ConnectionReset,
    Duplication,
    MembershipChange,
}

const FAULTS: [(Fault, &str); 15] = [
    (Fault::Kill, "fault: SIGKILL"),
    (Fault::PowerLoss, "fault: power loss of one host"),
    (Fault::FullPowerLoss, "fault: power loss of all replicas"),
    (Fault::EmptyDisk, "fault: empty disk"),
    (Fault::RolledBackDisk, "fault: rolled-back disk"),
    (Fault::DamagedFile, "fault: truncated, corrupt or deleted file"),
    (Fault::BadDevice, "fault: slow disk, full disk or failing fsync"),
    (Fault::Pause, "fault: SIGSTOP"),
    (Fault::ClockJump, "fault: clock jump"),
    (Fault::Partition, "fault: partition"),
    (Fault::OneWayPartition, "fault: one-way partition"),
    (Fault::LossyNetwork, "fault: packet loss and delay"),
    (Fault::ConnectionReset, "fault: connection reset"),
    (Fault::Duplication, "fault: duplicated messages"),
    (Fault::MembershipChange, "fault: replica replaced or cluster grown"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Repair {
    Device(HostId),
    Boot(HostId),
    Resume(HostId),
    Partition,
    Conditions,
}

pub struct FaultInjector {
    context: Context,
    cluster: Cluster,
    replica_program: Program,
    /// A random subset per seed: a run with few kinds reaches states that a run with all does not.
    enabled_faults: Vec<(Fault, &'static str)>,
    max_gap_ms: u64,
    max_outage_ms: u64,
    next_fault_ms: u64,
    /// The time at which each fault ends.
    repairs: BTreeMap<Repair, u64>,
    has_changed_membership: bool,
}

impl FaultInjector {
    pub fn new(cluster: Cluster, replica_program: Program) -> Self {
        let context = cluster.context.clone();
        let mut enabled_faults: Vec<_> =
            FAULTS.into_iter().filter(|_| context.draw_bool(0.5)).collect();
        enabled_faults.extend(context.draw_item(FAULTS));
        Self {
            cluster,
            replica_program,
            enabled_faults,
            max_gap_ms: context.draw_log_uniform(1500..8000),
            max_outage_ms: context.draw_log_uniform(1000..20_000),
            next_fault_ms: 0,
            repairs: BTreeMap::new(),
            has_changed_membership: false,
            context,
        }
    }

    /// Injects and repairs whatever is due.
    pub fn advance_faults(&mut self, world: &mut World) {
        let now_ms = self.context.get_time_ms();
        if now_ms >= self.next_fault_ms && self.cluster.state.lock().is_bootstrapped {
            self.next_fault_ms = now_ms + self.context.draw_log_uniform(20..self.max_gap_ms);
            let (fault, name) = *self.context.draw_item(&self.enabled_faults).expect("never empty");
            if self.inject_fault(world, fault).is_some() {
                self.context.count_event(name);
            }
            let host = world.get_host(self.draw_replica(world));
            host.backup = host.disk.copy_files();
        }
        self.repair_faults(world, now_ms);
    }

    /// Ends the faults that last until `time_ms` at most.
    pub fn repair_faults(&mut self, world: &mut World, time_ms: u64) {
        for (repair, _) in self.repairs.extract_if(.., |_, end_ms| *end_ms <= time_ms) {
            tracing::info!(ms = self.context.get_time_ms(), ?repair);
            match repair {
                Repair::Device(id) => world.get_host(id).disk.set_condition(DiskCondition::Healthy),
                Repair::Boot(id) => world.boot_host(id),
                Repair::Resume(id) => {
                    world
                        .get_host(id)
                        .process
                        .iter_mut()
                        .for_each(|process| process.set_paused(false));
                }
                Repair::Partition => world.network.set_blocked_links(BTreeSet::new()),
                Repair::Conditions => world.network.set_conditions(Conditions::default()),
            }
        }
    }

    pub fn schedule_boot(&mut self, id: HostId) {
        self.schedule_repair(Repair::Boot(id));
    }

    fn schedule_repair(&mut self, repair: Repair) {
        let duration_ms = self.context.draw_log_uniform(20..self.max_outage_ms);
        self.repairs.insert(repair, self.context.get_time_ms() + duration_ms);
    }

    /// Prefers the leader, whose faults matter most.
    fn draw_replica(&self, world: &World) -> HostId {
        let leader = self.cluster.state.lock().last_leader.filter(|_| self.context.draw_bool(0.3));
        leader.or(self.context.draw_item(world.list_hosts(Role::Coordinator))).unwrap_or(1)
    }

    fn draw_host(&self, world: &World) -> HostId {
        let worker = self.context.draw_item(world.list_hosts(Role::Worker));
        worker.filter(|_| self.context.draw_bool(0.5)).unwrap_or_else(|| self.draw_replica(world))
    }

    /// Returns `None` if the fault does not apply now.
    fn inject_fault(&mut self, world: &mut World, fault: Fault) -> Option<()> {
        let (host, replica) = (self.draw_host(world), self.draw_replica(world));
        tracing::info!(ms = self.context.get_time_ms(), ?fault, host, replica);
        match fault {
            Fault::Kill => {
                world.kill_process(host);
                self.schedule_boot(host);
            }
            Fault::PowerLoss => self.cut_power(world, host),
            Fault::FullPowerLoss => {
                let replicas = world.list_hosts(Role::Coordinator);
                replicas.into_iter().for_each(|id| self.cut_power(world, id));
            }
            Fault::EmptyDisk | Fault::RolledBackDisk | Fault::DamagedFile => {
                self.lose_data(world, replica, fault)?;
            }
            Fault::BadDevice => {
                let conditions =
                    [DiskCondition::Slow, DiskCondition::Full, DiskCondition::FailingFsync];
                world.get_host(replica).disk.set_condition(self.context.draw_item(conditions)?);
                self.schedule_repair(Repair::Device(replica));
            }
            Fault::Pause => {
                world.get_host(host).process.as_mut()?.set_paused(true);
                self.schedule_repair(Repair::Resume(host));
            }
            Fault::ClockJump => {
                let jump_ms = self.context.draw_log_uniform(100..3_600_000);
                world.get_host(host).process.as_mut()?.jump_clock(jump_ms);
            }
            Fault::Partition => self.cut_links(world, host, false),
            Fault::OneWayPartition => self.cut_links(world, host, true),
            Fault::LossyNetwork => {
                world.network.set_conditions(Conditions {
                    max_delay_ms: self.context.draw_log_uniform(5..500),
                    loss_probability: self.context.draw_number(0..20) as f64 / 100.0,
                });
                self.schedule_repair(Repair::Conditions);
            }
            Fault::ConnectionReset => (0..4).for_each(|_| world.network.reset_connection()),
            Fault::Duplication => (0..4).for_each(|_| world.network.replay_connection()),
            Fault::MembershipChange => self.change_membership(world)?,
        }
        Some(())
    }

    fn cut_power(&mut self, world: &mut World, id: HostId) {
        world.cut_power(id);
        self.schedule_boot(id);
    }

    fn lose_data(&mut self, world: &mut World, id: HostId, fault: Fault) -> Option<()> {
        // A change passes through memberships of 3 or 4, of which one replica is a minority.
        let minority_size =
            if self.has_changed_membership { 1 } else { self.cluster.initial_size / 2 };
        let mut state = self.cluster.state.lock();
        let other_count = state.unrecovered.iter().filter(|other| **other != id).count() as u64;
        (other_count < minority_size).then(|| state.unrecovered.insert(id))?;
        drop(state);
        self.cut_power(world, id);
        let host = world.get_host(id);
        match fault {
            Fault::EmptyDisk => host.disk.replace_files(Files::default()),
            Fault::RolledBackDisk => host.disk.replace_files(host.backup.clone()),
            _ => host.disk.damage_file(),
        }
        Some(())
    }

    /// Separates `host` and some others from the rest, or from a part of the rest.
    fn cut_links(&mut self, world: &mut World, host: HostId, is_one_way: bool) {
        let (inside, mut outside): (Vec<HostId>, Vec<HostId>) =
            world.hosts.keys().partition(|id| **id == host || self.context.draw_bool(0.2));
        if self.context.draw_bool(0.3) {
            outside.retain(|_| self.context.draw_bool(0.5));
        }
        let is_outgoing_cut = self.context.draw_bool(0.5);
        let mut links = BTreeSet::new();
        for (a, b) in inside.iter().flat_map(|a| outside.iter().map(move |b| (*a, *b))) {
            links.extend((!is_one_way || is_outgoing_cut).then_some((a, b)));
            links.extend((!is_one_way || !is_outgoing_cut).then_some((b, a)));
        }
        world.network.set_blocked_links(links);
        self.schedule_repair(Repair::Partition);
    }

    /// Adds a replica, and then removes another unless the cluster is growing towards 5.
    fn change_membership(&mut self, world: &mut World) -> Option<()> {
        let new_id = world.list_hosts(Role::Coordinator).last()? + 1;
        let mut state = self.cluster.state.lock();
        let is_settled = state.pending_changes.is_empty() && state.unrecovered.len() <= 1;
        (is_settled && new_id <= MAX_REPLICA_ID).then_some(())?;
        state.pending_changes.push_back(MembershipChange::Add(new_id));
        if state.members.len() >= 5 || self.context.draw_bool(0.5) {
            let old_id = *self.context.draw_item(&state.members)?;
            state.pending_changes.push_back(MembershipChange::Remove(old_id));
        }
        drop(state);
        self.has_changed_membership = true;
        world.add_host(new_id, Role::Coordinator, self.replica_program.clone());
        Some(())
    }
}
