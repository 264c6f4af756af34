//! The operator's procedures, with disks from any earlier time and replicas that never restart.
//!
//! A run is a sequence of procedures under load. A restore or a bootstrap begins an epoch, and
//! discards what was acknowledged before. Within an epoch, every answer extends all earlier ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shunter_replication::{BlobId, Replica, ReplicaOptions, StateMachine};
use shunter_transport::Role;
use tokio::time::sleep;

use crate::cluster::{MembershipChange, create_member};
use crate::context::{Context, Outcome};
use crate::disk::Files;
use crate::network::{Conditions, HostId, get_host_address};
use crate::world::{Boot, World};

const PROCEDURE_TIMEOUT_MS: u64 = 120_000;
/// The operator repeats an override that a crash has interrupted after this long.
const OVERRIDE_TIMEOUT_MS: u64 = 20_000;
const MAX_REPLICA_ID: HostId = 7;

#[derive(Clone, Default, Serialize, Deserialize)]
struct List(Vec<u64>);

impl StateMachine for List {
    type Command = u64;
    type Reply = Vec<u64>;

    fn apply(&mut self, value: u64) -> Vec<u64> {
        self.0.push(value);
        self.0.clone()
    }

    fn list_command_blobs(_: &u64) -> Vec<BlobId> {
        Vec::new()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        Vec::new()
    }
}

/// What the operator and the clients share.
#[derive(Default)]
struct State {
    /// The contents of every `cluster.toml`.
    members: BTreeSet<HostId>,
    epoch: u64,
    /// The longest list that a client has been told of in this epoch.
    acknowledged: Vec<u64>,
    /// The replicas whose running boot has applied a value that was proposed after `marker_ms`.
    current_ids: BTreeSet<HostId>,
    marker_ms: u64,
    /// The replicas that have reported a conflict of histories.
    conflicting_ids: BTreeSet<HostId>,
    should_bootstrap: bool,
    forced_id: Option<HostId>,
    pending_change: Option<MembershipChange>,
}

#[derive(Clone)]
struct Workload {
    context: Context,
    state: Arc<Mutex<State>>,
    compaction_bytes: u64,
}

impl Workload {
    async fn run_replica(self, boot: Boot) {
        let (id, disk) = (boot.host, Arc::new(boot.disk));
        if self.state.lock().forced_id.take_if(|forced_id| *forced_id == id).is_some() {
            let result = shunter_replication::force_recovery(disk.clone()).await;
            self.context.check_condition(result.is_ok(), || format!("cannot force: {result:?}"));
        }
        let options = ReplicaOptions {
            configured_members: self
                .state
                .lock()
                .members
                .iter()
                .copied()
                .map(create_member)
                .collect(),
            seed: boot.seed,
            compaction_bytes: self.compaction_bytes,
            ..ReplicaOptions::new(id, get_host_address(id), boot.endpoint, disk)
        };
        let replica = match Replica::start(options, List::default()).await {
            Ok(replica) => replica,
            Err(error) => return self.context.report_violation(format!("cannot start: {error}")),
        };
        let error = tokio::select! {
            error = replica.wait_for_failure() => error,
            () = self.run_client(&replica) => return,
            () = self.run_commands(&replica) => return,
        };
        self.context.check_condition(replica.is_restart_required(), || format!("{id}: {error}"));
        self.context.count_event("replica restarted to pass the barrier again");
    }

    /// A value holds the time of its proposal in the upper bits.
    async fn run_client(&self, replica: &Replica<List>) {
        loop {
            sleep(Duration::from_millis(self.context.draw_number(50..600))).await;
            let (epoch, min_length) = {
                let mut state = self.state.lock();
                let is_current = |List(values): &List| {
                    values.last().is_some_and(|value| value >> 32 > state.marker_ms)
                        && state.acknowledged.starts_with(values)
                };
                if replica.with_state(is_current) {
                    state.current_ids.insert(replica.get_id());
                }
                if replica.get_health().reason.is_some_and(|text| text.contains("hold history")) {
                    state.conflicting_ids.insert(replica.get_id());
                }
                (state.epoch, state.acknowledged.len())
            };
            let value = self.context.get_time_ms() << 32 | self.context.draw_number(0..1 << 32);
            let answer = match self.context.draw_bool(0.5) {
                true => replica.propose(value).await,
                false => replica.read(|list| list.0.clone()).await,
            };
            let mut state = self.state.lock();
            let (Ok(values), true) = (answer, state.epoch == epoch) else { continue };
            let is_prefix = values.len() >= min_length && state.acknowledged.starts_with(&values);
            if values.starts_with(&state.acknowledged) {
                state.acknowledged = values;
            } else {
                self.context.check_condition(is_prefix, || {
                    format!("the answer of replica {} lacks acknowledged values", replica.get_id())
                });
            }
        }
    }

    async fn run_commands(&self, replica: &Replica<List>) {
        loop {
            sleep(Duration::from_millis(self.context.draw_number(50..300))).await;
            let (members, should_bootstrap, change) = {
                let state = self.state.lock();
                (state.members.clone(), state.should_bootstrap, state.pending_change)
            };
            if should_bootstrap {
                replica.bootstrap(members.into_iter().map(create_member).collect()).await.ok();
            }
            let result = match change {
                Some(MembershipChange::Add(id)) => replica.add_member(create_member(id)).await,
                Some(MembershipChange::Remove(id)) => replica.remove_member(id).await,
                None => continue,
            };
            if result.is_ok() {
                self.state.lock().pending_change.take_if(|pending| Some(*pending) == change);
            }
        }
    }
}

struct Backup {
    id: HostId,
    members: BTreeSet<HostId>,
    files: Files,
}

struct Operator {
    context: Context,
    world: World,
    workload: Workload,
    backups: Vec<Backup>,
}

impl Operator {
    fn get_members(&self) -> Vec<HostId> {
        self.workload.state.lock().members.iter().copied().collect()
    }

    fn add_replica_host(&mut self, id: HostId) {
        let workload = self.workload.clone();
        let program = Arc::new(move |boot| Box::pin(workload.clone().run_replica(boot)) as _);
        self.world.add_host(id, Role::Coordinator, program);
    }

    /// Returns false after `duration_ms`, or at a violation.
    fn run_until(&mut self, duration_ms: u64, is_done: impl Fn(&State) -> bool) -> bool {
        let end_ms = self.context.get_time_ms() + duration_ms;
        while self.context.get_time_ms() < end_ms && !self.context.has_violation() {
            if is_done(&self.workload.state.lock()) {
                return true;
            }
            self.world.run_step().into_iter().for_each(|id| self.world.boot_host(id));
        }
        false
    }

    fn run_briefly(&mut self) {
        self.run_until(self.context.draw_log_uniform(4..6000), |_| false);
    }

    fn set_marker(&self) {
        let mut state = self.workload.state.lock();
        (state.marker_ms, state.current_ids) = (self.context.get_time_ms(), BTreeSet::new());
        state.conflicting_ids.clear();
    }

    /// Waits until all members apply a new value. Empties each of `old_ids` that reports a conflict.
    fn wait_for_members(&mut self, old_ids: &[HostId]) {
        self.set_marker();
        let find_conflicting =
            |state: &State| old_ids.iter().copied().find(|id| state.conflicting_ids.contains(id));
        let is_complete = |state: &State| state.members.is_subset(&state.current_ids);
        while self
            .run_until(PROCEDURE_TIMEOUT_MS, |s| is_complete(s) || find_conflicting(s).is_some())
        {
            let Some(id) = find_conflicting(&self.workload.state.lock()) else { return };
            // The conflict must be harmless for as long as the operator takes.
            self.run_briefly();
            self.context.count_event("disk of another history emptied");
            self.replace_disk(id, Files::default());
            self.set_marker();
            self.world.boot_host(id);
        }
        self.context.report_violation("the members do not catch up".to_owned());
    }

    fn replace_disk(&mut self, id: HostId, files: Files) {
        self.world.cut_power(id);
        self.world.get_host(id).disk.replace_files(files);
    }

    fn boot_in_random_order(&mut self, mut ids: Vec<HostId>) {
        while !ids.is_empty() {
            let index = self.context.draw_number(0..ids.len() as u64) as usize;
            self.world.boot_host(ids.swap_remove(index));
            self.run_briefly();
        }
    }

    /// Returns a random minority of the members, usually a largest one, and the other members.
    fn split_members(&self) -> (Vec<HostId>, Vec<HostId>) {
        let (mut minority, mut others) = (Vec::new(), self.get_members());
        for _ in 0..(others.len() - 1) / 2 {
            let index = self.context.draw_number(0..others.len() as u64) as usize;
            minority.extend(self.context.draw_bool(0.9).then(|| others.remove(index)));
        }
        (minority, others)
    }

    fn begin_epoch(&self) {
        let mut state = self.workload.state.lock();
        (state.epoch, state.acknowledged) = (state.epoch + 1, Vec::new());
    }

    fn bootstrap_cluster(&mut self) {
        self.get_members().into_iter().for_each(|id| self.replace_disk(id, Files::default()));
        self.begin_epoch();
        self.workload.state.lock().should_bootstrap = true;
        self.boot_in_random_order(self.get_members());
        self.wait_for_members(&[]);
        self.workload.state.lock().should_bootstrap = false;
    }

    /// Overrides the barrier while a minority is down or paused, with intact disks or from a backup.
    fn override_barrier(&mut self, is_restore: bool) -> Option<()> {
        let (absent, present) = self.split_members();
        let (forced_id, members) = (*self.context.draw_item(&present)?, self.get_members());
        let is_usable =
            |backup: &&Backup| backup.id == forced_id && backup.members.iter().eq(&members);
        let files = self.context.draw_item(self.backups.iter().filter(is_usable))?.files.clone();
        for id in absent.iter().copied() {
            match (self.context.draw_bool(0.5), &mut self.world.get_host(id).process) {
                (true, Some(process)) => process.set_paused(true),
                _ => self.world.cut_power(id),
            }
        }
        self.run_briefly();
        if is_restore {
            // A removed replica may have a more recent log than the backup, and so other members.
            let hosts = self.world.list_hosts(Role::Coordinator);
            hosts
                .into_iter()
                .filter(|id| !members.contains(id))
                .for_each(|id| self.world.cut_power(id));
            present.iter().for_each(|id| self.replace_disk(*id, Files::default()));
            self.replace_disk(forced_id, files);
            self.begin_epoch();
        }
        self.set_marker();
        for attempt in 0..5 {
            self.world.kill_process(forced_id);
            self.workload.state.lock().forced_id = Some(forced_id);
            self.boot_in_random_order(present.clone());
            if attempt == 0 && self.context.draw_bool(0.3) {
                let id = *self.context.draw_item(&present)?;
                self.world.cut_power(id);
                self.world.boot_host(id);
            }
            let is_done = |state: &State| present.iter().all(|id| state.current_ids.contains(id));
            if self.run_until(OVERRIDE_TIMEOUT_MS, is_done) {
                break;
            }
        }
        if self.context.draw_bool(0.5) {
            present.iter().for_each(|id| self.world.cut_power(*id));
        }
        for id in absent.iter().copied() {
            self.world
                .get_host(id)
                .process
                .iter_mut()
                .for_each(|process| process.set_paused(false));
        }
        self.boot_in_random_order(members);
        self.wait_for_members(&absent);
        Some(())
    }

    fn return_old_disks(&mut self) -> Option<()> {
        let (old_ids, others) = self.split_members();
        for id in old_ids.iter().copied() {
            let backup = self.context.draw_item(self.backups.iter().filter(|b| b.id == id));
            self.replace_disk(id, backup.map(|backup| backup.files.clone()).unwrap_or_default());
        }
        if self.context.draw_bool(0.7) {
            others.into_iter().for_each(|id| self.world.cut_power(id));
        }
        self.boot_in_random_order(self.get_members());
        self.wait_for_members(&old_ids);
        Some(())
    }

    /// Adds or removes two replicas. A removed one keeps running, or is switched off for good.
    fn resize_cluster(&mut self) -> Option<()> {
        let next_id = self.world.list_hosts(Role::Coordinator).last()? + 1;
        let size = self.get_members().len();
        let should_grow = size == 1 || (size == 3 && self.context.draw_bool(0.7));
        (!should_grow || next_id < MAX_REPLICA_ID).then_some(())?;
        for new_id in [next_id, next_id + 1] {
            let old_id = self.context.draw_item(self.get_members())?;
            let change = match should_grow {
                true => MembershipChange::Add(new_id),
                false => MembershipChange::Remove(old_id),
            };
            if should_grow {
                self.add_replica_host(new_id);
            }
            self.workload.state.lock().pending_change = Some(change);
            let is_done = self.run_until(PROCEDURE_TIMEOUT_MS, |s| s.pending_change.is_none());
            self.context.check_condition(is_done, || format!("{change:?} does not finish"));
            let members = &mut self.workload.state.lock().members;
            _ = if should_grow { members.insert(new_id) } else { members.remove(&old_id) };
            if !should_grow && self.context.draw_bool(0.5) {
                self.world.cut_power(old_id);
            }
        }
        self.wait_for_members(&[]);
        Some(())
    }

    fn back_up_disks(&mut self) {
        let members = self.workload.state.lock().members.clone();
        for id in members.iter().copied() {
            let files = self.world.get_host(id).disk.copy_files();
            self.backups.push(Backup { id, members: members.clone(), files });
        }
    }
}

pub fn run_scenario(seed: u64) -> Outcome {
    let context = Context::new(seed);
    let members: BTreeSet<_> = (1..=1 + 2 * context.draw_number(0..3)).collect();
    let state = Arc::new(Mutex::new(State { members: members.clone(), ..State::default() }));
    let compaction_bytes = 1 << context.draw_number(8..16);
    let workload = Workload { context: context.clone(), state, compaction_bytes };
    let world = World::new(context.clone());
    let mut operator = Operator { context: context.clone(), world, workload, backups: Vec::new() };
    let max_delay_ms = context.draw_log_uniform(5..100);
    operator.world.network.set_conditions(Conditions { max_delay_ms, ..Conditions::default() });
    members.into_iter().for_each(|id| operator.add_replica_host(id));
    operator.bootstrap_cluster();
    for _ in 0..context.draw_number(3..9) {
        if context.has_violation() {
            break;
        }
        operator.back_up_disks();
        operator.run_briefly();
        let procedure = context.draw_number(0..9);
        tracing::info!(ms = context.get_time_ms(), procedure);
        let event = match procedure {
            0 => {
                operator.bootstrap_cluster();
                Some("second bootstrap")
            }
            1 => operator.override_barrier(false).map(|()| "override"),
            2 | 3 => operator.override_barrier(true).map(|()| "restore"),
            4 | 5 => operator.resize_cluster().map(|()| "cluster resized"),
            _ => operator.return_old_disks().map(|()| "old disks returned"),
        };
        event.into_iter().for_each(|name| context.count_event(name));
    }
    context.get_outcome()
}
