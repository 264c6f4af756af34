//! The replicas and the workers.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use shunter_client::{
    ApiError, ClusterStatus, ErrorCode, FailingWorker, MachineStatus, NewReplica, ReplicaStatus,
    WorkerLoss,
};
use shunter_ledger::{Operation, Reply, RequestKey};
use shunter_replication::{Health, Leadership, PeerHealth};
use shunter_transport::{Member, split_address};
use tokio::sync::Mutex;

use super::{
    Service,
    error::convert_error,
    request::{convert_error_after_commit, create_key},
};

impl Service {
    /// Succeeds if this replica is the leader, and a quorum confirms it.
    pub async fn confirm_leader(&self) -> Result<(), ApiError> {
        let result = self.coordinator.read(|_| ()).await.map_err(convert_error);
        result.map_err(|error| self.explain_missing_quorum(error))
    }

    /// Returns `None` if this replica leads, and else the leader, as soon as there is one.
    pub async fn wait_for_other_leader(
        &self,
        timeout: Duration,
    ) -> Result<Option<Member>, ApiError> {
        let mut leadership = self.coordinator.get_replica().watch_leadership();
        let has_leader = |view: &Leadership| view.is_leader || view.leader.is_some();
        match tokio::time::timeout(timeout, leadership.wait_for(has_leader)).await {
            Ok(Ok(view)) => Ok(view.leader.clone().filter(|_| !view.is_leader)),
            _ => {
                let message = "no quorum; start or reconnect a majority of the coordinators";
                Err(self.explain_missing_quorum(ApiError::new(ErrorCode::NoQuorum, message)))
            }
        }
    }

    /// Adds what this replica waits for, if it is recovering or cannot write.
    fn explain_missing_quorum(&self, mut error: ApiError) -> ApiError {
        if let Some(reason) = self.coordinator.get_replica().get_health().reason {
            error.message = format!("{} ({reason})", error.message);
        }
        error
    }

    pub(crate) fn get_round_trip(&self) -> Duration {
        self.coordinator.get_replica().get_round_trip()
    }

    pub async fn is_ready(&self) -> bool {
        self.coordinator.get_replica().check_readiness().await
            && self.coordinator.check_rollback().is_ok()
    }

    pub(crate) async fn check_commit_mark(&self, mark: &str) -> Result<(), ApiError> {
        self.coordinator.check_commit_mark(mark, "a client").await.map_err(convert_error)
    }

    /// Checks the `mark` of a request without a valid token, if one of `cluster_tokens` has endorsed it.
    pub(crate) async fn check_endorsed_mark(
        &self,
        mark: &str,
        cluster_tokens: &[String],
    ) -> Result<(), ApiError> {
        match cluster_tokens.iter().any(|token| self.coordinator.is_mark_endorsed(mark, token)) {
            true => self.check_commit_mark(mark).await,
            false => Ok(()),
        }
    }

    pub(crate) fn create_commit_mark(&self, cluster_token: &str) -> Option<String> {
        self.coordinator.create_endorsed_mark(cluster_token)
    }

    /// As [`Self::get_cluster`], with the health that each replica reports now.
    pub async fn poll_cluster(&self) -> Result<ClusterStatus, ApiError> {
        let cluster = self.get_cluster().await?;
        let health = self.coordinator.get_replica().poll_health().await;
        Ok(ClusterStatus { replicas: describe_replicas(&health), ..cluster })
    }

    pub async fn get_cluster(&self) -> Result<ClusterStatus, ApiError> {
        let read_queue = self.coordinator.read(|ledger| {
            let ids =
                Vec::from_iter(ledger.iter_running_jobs().map(|job| job.record.id.to_string()));
            let requested_count =
                super::usage::count_requested_threads(ledger, &self.coordinator.get_summary());
            (
                ledger.iter_queue().len() - ids.len(),
                ids,
                ledger.get_cluster_version(),
                requested_count,
            )
        });
        let (queued_job_count, running_job_ids, cluster_version, requested_thread_count) =
            read_queue.await.map_err(convert_error)?;
        let (health, summary) =
            (self.coordinator.get_replica().get_health(), self.coordinator.get_summary());
        let mut machines = BTreeMap::<&str, MachineStatus>::new();
        for worker in &summary.workers {
            let create = || MachineStatus { name: worker.name.clone(), ..MachineStatus::default() };
            let machine = machines.entry(&worker.name).or_insert_with(create);
            machine.worker_count += 1;
            machine.versions.insert(worker.version.clone());
            machine.thread_count += worker.thread_count as usize;
            machine.busy_thread_count += worker.busy_thread_count as usize;
        }
        let mut losses = BTreeMap::<&str, WorkerLoss>::new();
        for worker in &summary.lost_workers {
            let loss = losses.entry(&worker.name).or_insert_with(|| WorkerLoss {
                name: worker.name.clone(),
                elapsed_seconds: worker.elapsed_seconds,
                ..WorkerLoss::default()
            });
            loss.worker_count += 1;
            loss.thread_count += worker.thread_count as usize;
            loss.elapsed_seconds = loss.elapsed_seconds.min(worker.elapsed_seconds);
        }
        let mut worker_losses = Vec::from_iter(losses.into_values());
        worker_losses.sort_by(|a, b| a.elapsed_seconds.total_cmp(&b.elapsed_seconds));
        let mut failing_workers =
            Vec::from_iter(summary.failing_workers.iter().map(|worker| FailingWorker {
                name: worker.name.clone(),
                thread_count: worker.thread_count as usize,
                reason: worker.reason.clone(),
                failure_count: worker.failure_count as usize,
                retry_seconds: worker.retry_seconds,
            }));
        failing_workers.sort_by_key(|worker| std::cmp::Reverse(worker.failure_count));
        Ok(ClusterStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            cluster_version,
            leader_id: health.id,
            term: health.term,
            replicas: describe_replicas(&health),
            is_out_of_space: self.coordinator.get_replica().is_out_of_space(),
            worker_count: summary.worker_count,
            thread_count: summary.thread_count as usize,
            busy_thread_count: summary.busy_thread_count as usize,
            requested_thread_count,
            pool_leaf_count: summary.count_pooled_bundles(),
            running_job_id: running_job_ids.first().cloned(),
            running_job_ids,
            queued_job_count,
            machines: machines.into_values().collect(),
            worker_losses,
            failing_workers,
        })
    }

    pub async fn bootstrap_cluster(&self) -> Result<(), ApiError> {
        let members = self.initial_members.to_vec();
        self.coordinator.get_replica().bootstrap(members).await.map_err(convert_error)
    }

    pub async fn add_replica(
        &self,
        NewReplica { id, address }: NewReplica,
        request_id: Option<&str>,
    ) -> Result<(), ApiError> {
        if split_address(&address).is_none() {
            return Err(ApiError::bad_input(format!("address is {address:?}; expected HOST:PORT")));
        }
        let key = create_key(request_id, &[b"add replica", &id.to_le_bytes(), address.as_bytes()])?;
        let change = async {
            let member = Member { id, address };
            let _watch = self.bind_learner_to_token(&member).await?;
            self.coordinator.get_replica().add_member(member).await.map_err(convert_error)
        };
        self.change_members_once(key, change).await
    }

    pub async fn remove_replica(&self, id: u64, request_id: Option<&str>) -> Result<(), ApiError> {
        let key = create_key(request_id, &[b"remove replica", &id.to_le_bytes()])?;
        let change = self.coordinator.get_replica().remove_member(id);
        self.change_members_once(key, async { change.await.map_err(convert_error) }).await
    }

    /// Runs the idempotent `change`, unless or until another attempt with `key` has a result. The
    /// result is committed before the reply, so no attempt takes effect after that.
    ///
    /// The attempts run one at a time, so that none changes the membership while a refusal is queued.
    async fn change_members_once(
        &self,
        key: Option<RequestKey>,
        change: impl Future<Output = Result<(), ApiError>>,
    ) -> Result<(), ApiError> {
        let change = self.run_while_authorized(change);
        let Some(key) = key else { return change.await };
        self.confirm_leader().await?;
        let exclusive = self.get_membership_lock(key).lock_owned().await;
        let replica = self.coordinator.get_replica();
        let mut applied_index = replica.watch_applied_index();
        let wait_for_result = async {
            while replica
                .with_state(|state| state.0.find_request_result(key, Some(self.author)).is_none())
            {
                applied_index.changed().await.ok();
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_for_result => Ok(()),
            result = change => result,
        };
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::Unauthorized) {
            return result;
        }
        let is_changed = result.is_ok();
        let operation = result.map(|()| Operation::RecordResult(Ok(Reply::Done)));
        let service = self.clone();
        // A proposal outlives a request whose client disconnects, so the lock must do so too.
        let commit = tokio::spawn(async move {
            let _exclusive = exclusive;
            service.commit_request(Some(key), operation).await.map(drop)
        });
        match commit.await.map_err(|error| ApiError::new(ErrorCode::OutcomeUnknown, error))? {
            Err(error) if is_changed => Err(convert_error_after_commit(error)),
            result => result,
        }
    }

    fn get_membership_lock(&self, key: RequestKey) -> Arc<Mutex<()>> {
        let mut locks = self.membership_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key.id_hash).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key.id_hash, Arc::downgrade(&lock));
        lock
    }
}

fn describe_replicas(leader: &Health) -> Vec<ReplicaStatus> {
    leader.peers.iter().map(|peer| describe_replica(peer, leader)).collect()
}

fn describe_replica(peer: &PeerHealth, leader: &Health) -> ReplicaStatus {
    let role = match peer.is_voter {
        _ if peer.member.id == leader.id => "leader",
        true => "follower",
        false => "learner",
    };
    let indices = leader.last_log_index.zip(peer.matched_index);
    ReplicaStatus {
        id: peer.member.id,
        address: peer.member.address.clone(),
        role: role.to_owned(),
        is_healthy: peer.is_reachable && peer.matched_index.is_some(),
        is_disk_full: peer.is_disk_full,
        version: peer.version.clone(),
        lag_entry_count: indices.map(|(last, matched)| last.saturating_sub(matched)),
    }
}
