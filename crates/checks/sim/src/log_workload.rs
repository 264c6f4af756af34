//! Replication alone, under clients that append to a list and read it.
//!
//! The clients run on every replica, so a cut-off leader keeps getting requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shunter_encoding::decode_stored;
use shunter_replication::{BlobId, Replica, ReplicaError, StateMachine};

use crate::cluster::Cluster;
use crate::context::Context;
use crate::scenario::Workload;
use crate::world::{Boot, Program};

type Append = (u64, Option<BlobId>);

/// The length and a digest of the list, and its last blob.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct List {
    length: usize,
    digest: u64,
    blob: Option<BlobId>,
}

impl StateMachine for List {
    type Command = Append;
    type Reply = usize;

    fn apply(&mut self, (value, blob): Append) -> usize {
        self.length += 1;
        self.digest = self.digest.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ value;
        self.blob = blob.or(self.blob);
        self.length
    }

    fn list_command_blobs((_, blob): &Append) -> Vec<BlobId> {
        blob.iter().copied().collect()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        self.blob.into_iter().collect()
    }
}

#[derive(Default)]
struct History {
    /// The list after each committed command, the empty one first.
    versions: Vec<List>,
    /// The length of the list after each committed value.
    positions: BTreeMap<u64, usize>,
    /// Values whose proposal was refused, and that therefore must never appear.
    refused_values: BTreeSet<u64>,
    /// The longest list that any client has been told of.
    acknowledged_length: usize,
    is_finishing: bool,
    has_written_after_faults: bool,
}

#[derive(Clone)]
pub struct LogWorkload {
    context: Context,
    cluster: Cluster,
    history: Arc<Mutex<History>>,
    max_pause_ms: u64,
}

impl Workload for LogWorkload {
    fn new(cluster: Cluster) -> Self {
        let history = History { versions: vec![List::default()], ..History::default() };
        let context = cluster.context.clone();
        let max_pause_ms = context.draw_log_uniform(100..2000);
        Self { context, cluster, history: Arc::new(Mutex::new(history)), max_pause_ms }
    }

    fn create_replica_program(&self) -> Program {
        let workload = self.clone();
        Arc::new(move |boot| Box::pin(workload.clone().run_replica(boot)))
    }

    fn finish_clients(&self) {
        self.history.lock().is_finishing = true;
    }

    fn find_unfinished_work(&self) -> Option<String> {
        (!self.history.lock().has_written_after_faults).then(|| "no write succeeds".to_owned())
    }
}

impl LogWorkload {
    async fn run_replica(self, boot: Boot) {
        let observer = self.clone();
        let options = self
            .cluster
            .create_options(&boot, Arc::new(move |command| observer.record_commit(command)));
        let replica = match Replica::start(options, List::default()).await {
            Ok(replica) => replica,
            Err(error) => return self.context.report_violation(format!("cannot start: {error}")),
        };
        for _ in 0..2 {
            tokio::spawn(self.clone().run_client(replica.clone()));
        }
        self.cluster.supervise_replica(&replica).await;
    }

    fn record_commit(&self, command: &[u8]) {
        let command: Append = decode_stored(command).expect("clients propose only appends");
        let (value, history) = (command.0, &mut *self.history.lock());
        let mut list = history.versions[history.versions.len() - 1].clone();
        let is_new = history.positions.insert(value, list.apply(command)).is_none();
        history.versions.push(list);
        self.context.check_condition(is_new && !history.refused_values.contains(&value), || {
            format!("value {value} is committed twice, or after it was refused")
        });
    }

    async fn run_client(self, replica: Replica<List>) {
        while !self.history.lock().has_written_after_faults {
            let pause_ms = self.context.draw_number(1..self.max_pause_ms);
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            replica.with_state(|list| self.check_version(list));
            if self.context.draw_bool(0.5) {
                self.read_list(&replica).await;
            } else if replica.watch_leadership().borrow().is_leader {
                self.append_values(&replica).await;
            }
        }
    }

    fn check_version(&self, list: &List) {
        let is_committed = self.history.lock().versions.get(list.length) == Some(list);
        self.context.check_condition(is_committed, || format!("{list:?} was never committed"));
    }

    fn check_length(&self, length: usize, min_length: usize) {
        self.context.check_condition(length >= min_length, || {
            format!("stale answer: length {length}, but {min_length} was acknowledged before")
        });
        let mut history = self.history.lock();
        history.acknowledged_length = history.acknowledged_length.max(length);
    }

    async fn read_list(&self, replica: &Replica<List>) {
        let min_length = self.history.lock().acknowledged_length;
        let Ok(list) = replica.read(List::clone).await else { return };
        self.context.count_event("read answered");
        self.check_version(&list);
        self.check_length(list.length, min_length);
        if let Some(id) = list.blob {
            let is_available = replica.get_blob(id).await.is_ok();
            let is_current = replica.with_state(|list| list.blob) == Some(id);
            self.context.check_condition(is_available || !is_current, || {
                format!("replica {} lacks a committed blob", replica.get_id())
            });
        }
    }

    /// Proposes a burst without waiting in between.
    async fn append_values(&self, replica: &Replica<List>) {
        let is_finishing = self.history.lock().is_finishing;
        let mut blob = None;
        if self.context.draw_bool(0.3) {
            let data = self.context.draw_seed().to_le_bytes().repeat(40);
            blob = replica.put_blob(data.into()).await.ok();
        }
        let mut min_length = self.history.lock().acknowledged_length + 1;
        let values = (0..self.context.draw_log_uniform(2..100)).map(|_| self.context.draw_seed());
        let proposals: Vec<_> =
            values.map(|value| (value, replica.propose((value, blob.take())))).collect();
        for (value, proposal) in proposals {
            let result = proposal.await;
            let position = self.history.lock().positions.get(&value).copied();
            self.context.check_condition(
                result == Err(ReplicaError::OutcomeUnknown) || result.clone().ok() == position,
                || {
                    format!(
                        "value {value} is at position {position:?}, but the reply is {result:?}"
                    )
                },
            );
            match result {
                Ok(length) => {
                    self.context.count_event("write acknowledged");
                    self.check_length(length, min_length);
                    min_length = length + 1;
                    self.history.lock().has_written_after_faults |= is_finishing;
                }
                Err(ReplicaError::OutcomeUnknown) => {}
                Err(_) => drop(self.history.lock().refused_values.insert(value)),
            }
        }
    }
}
