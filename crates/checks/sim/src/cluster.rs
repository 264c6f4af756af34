//! The replicas of a simulation: their programs, the operator, and the check that they agree.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shunter_replication::{Phase, Replica, ReplicaError, ReplicaOptions, StateMachine};
use shunter_transport::Member;
use tokio::time::sleep;

use crate::context::Context;
use crate::network::{HostId, get_host_address};
use crate::world::Boot;

const OPERATOR_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MembershipChange {
    Add(HostId),
    Remove(HostId),
}

/// Receives each command once, in log order, when the first replica applies it.
pub type CommitObserver = Arc<dyn Fn(&[u8]) + Send + Sync>;

#[derive(Default)]
pub struct ClusterState {
    pub is_bootstrapped: bool,
    /// Replicas whose disk lost data, or is still new, and that have not passed the barrier since.
    pub unrecovered: BTreeSet<HostId>,
    /// The operator retries the first change on every leader until it succeeds.
    pub pending_changes: VecDeque<MembershipChange>,
    /// The members after the changes that have succeeded.
    pub members: BTreeSet<HostId>,
    pub last_leader: Option<HostId>,
    pub applied_indices: BTreeMap<HostId, u64>,
    /// The hash of each committed entry, by log index.
    entry_hashes: Vec<Option<blake3::Hash>>,
}

impl ClusterState {
    pub fn get_commit_index(&self) -> u64 {
        self.entry_hashes.len().saturating_sub(1) as u64
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub context: Context,
    pub state: Arc<Mutex<ClusterState>>,
    pub initial_size: u64,
    compaction_bytes: u64,
}

pub fn create_member(id: HostId) -> Member {
    Member { id, address: get_host_address(id) }
}

impl Cluster {
    pub fn new(context: Context) -> Self {
        let initial_size = if context.draw_bool(0.7) { 3 } else { 5 };
        Self::with_size(context, initial_size)
    }

    pub fn with_size(context: Context, initial_size: u64) -> Self {
        let members: BTreeSet<_> = (1..=initial_size).collect();
        let state = ClusterState { unrecovered: members.clone(), members, ..Default::default() };
        let compaction_bytes = 1 << context.draw_number(10..20);
        Self { context, state: Arc::new(Mutex::new(state)), initial_size, compaction_bytes }
    }

    pub fn create_options(&self, boot: &Boot, on_commit: CommitObserver) -> ReplicaOptions {
        let (cluster, host) = (self.clone(), boot.host);
        let (endpoint, disk) = (boot.endpoint.clone(), Arc::new(boot.disk.clone()));
        let configured_members =
            self.state.lock().members.iter().copied().map(create_member).collect();
        ReplicaOptions {
            configured_members,
            seed: boot.seed,
            compaction_bytes: self.compaction_bytes,
            blob_retention: Duration::from_secs(2),
            observer: Some(Arc::new(move |index, command| {
                if let (true, Some(command)) = (cluster.record_entry(host, index, command), command)
                {
                    on_commit(command);
                }
            })),
            ..ReplicaOptions::new(host, get_host_address(host), endpoint, disk)
        }
    }

    /// Checks that all replicas apply the same entry at `index`. Returns whether it is new.
    fn record_entry(&self, host: HostId, index: u64, command: Option<&[u8]>) -> bool {
        let (hash, hashes) = (command.map(blake3::hash), &mut self.state.lock().entry_hashes);
        let is_new = index == hashes.len() as u64;
        if is_new {
            hashes.push(hash);
        }
        self.context.check_condition(hashes.get(index as usize) == Some(&hash), || {
            format!("replica {host} applies another entry at index {index} than was committed")
        });
        is_new
    }

    /// Acts as the operator of `replica`, and returns when the replica fails.
    pub async fn supervise_replica<M: StateMachine>(&self, replica: &Replica<M>) {
        let error = tokio::select! {
            error = replica.wait_for_failure() => error,
            () = self.publish_health(replica) => return,
            () = self.change_membership(replica) => return,
        };
        let is_injected = ["simulated fsync failure", "no storage space", "log writer has stopped"]
            .iter()
            .any(|cause| error.to_string().contains(cause));
        self.context
            .check_condition(is_injected, || format!("replica {}: {error}", replica.get_id()));
        self.context.count_event("replica stopped by a disk error");
    }

    async fn publish_health<M: StateMachine>(&self, replica: &Replica<M>) {
        let mut snapshot_index = None;
        loop {
            sleep(OPERATOR_INTERVAL).await;
            let (health, mut state) = (replica.get_health(), self.state.lock());
            if !matches!(health.phase, Phase::NotBootstrapped | Phase::Recovering | Phase::Stopped)
            {
                state.unrecovered.remove(&health.id);
                state.is_bootstrapped = true;
            }
            if health.leader_id == Some(health.id)
                && state.last_leader.replace(health.id) != Some(health.id)
            {
                self.context.count_event("leader changed");
            }
            if std::mem::replace(&mut snapshot_index, health.snapshot_index)
                != health.snapshot_index
            {
                self.context.count_event("snapshot built or received");
            }
            state.applied_indices.insert(health.id, health.applied_index);
        }
    }

    async fn change_membership<M: StateMachine>(&self, replica: &Replica<M>) {
        while replica.get_id() == 1 && !self.state.lock().is_bootstrapped {
            replica.bootstrap((1..=self.initial_size).map(create_member).collect()).await.ok();
            sleep(OPERATOR_INTERVAL).await;
        }
        loop {
            sleep(OPERATOR_INTERVAL).await;
            let Some(change) = self.state.lock().pending_changes.front().copied() else { continue };
            let result: Result<(), ReplicaError> = match change {
                MembershipChange::Add(id) => replica.add_member(create_member(id)).await,
                MembershipChange::Remove(id) => replica.remove_member(id).await,
            };
            let mut state = self.state.lock();
            if result.is_ok()
                && state.pending_changes.pop_front_if(|next| *next == change).is_some()
            {
                self.context.count_event("membership changed");
                match change {
                    MembershipChange::Add(id) => state.members.insert(id),
                    MembershipChange::Remove(id) => state.members.remove(&id),
                };
            }
        }
    }
}
