//! Raises the cluster version once every replica and connected worker supports the next one, and refuses earlier nodes from then on.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use shunter_ledger::{Action, Ledger};
use shunter_transport::Role;
use tokio::time::{sleep, timeout};

use crate::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The workers reconnect to a new leader within this many checks.
const MIN_CHECK_COUNT: u32 = 8;
/// How long a read waits for the members' versions.
const READ_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns once the cluster has the highest version of this coordinator.
pub(crate) async fn raise_cluster_version(coordinator: Coordinator) {
    let mut passed_count = 0;
    while let Some(version) = coordinator.find_next_version() {
        let is_supported = coordinator.is_version_supported(version).await;
        passed_count = if is_supported { passed_count + 1 } else { 0 };
        if passed_count >= MIN_CHECK_COUNT
            && Arc::strong_count(&coordinator.shared.version_delays) == 1
        {
            coordinator.propose_version(version).await;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

impl Coordinator {
    /// Delays the periodic raise of the cluster version until the result is dropped.
    pub fn delay_version_raise(&self) -> Arc<()> {
        self.shared.version_delays.clone()
    }

    /// Raises the version of a cluster without jobs, or of a single replica, so that its first
    /// request already gets the latest rules.
    pub(crate) async fn raise_version_before_read(&self) {
        let Some(version) = self.find_next_version() else { return };
        let is_empty = self.read_local(|ledger| ledger.iter_jobs().next().is_none());
        if (is_empty || self.list_member_addresses().len() == 1)
            && timeout(READ_CHECK_TIMEOUT, self.is_version_supported(version)).await == Ok(true)
        {
            self.propose_version(version).await;
        }
    }

    /// Delays the next version for a worker of `protocol_version`. Returns once this coordinator refuses
    /// that worker's new connections.
    pub(crate) async fn wait_until_outdated(&self, protocol_version: u32) {
        let get_versions = || self.shared.endpoint.get_protocol_versions();
        if protocol_version >= *get_versions().end() {
            return std::future::pending().await;
        }
        let _earlier_worker = self.shared.earlier_workers.clone();
        while get_versions().contains(&protocol_version) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Also makes the endpoint refuse the nodes that lack the present version.
    fn find_next_version(&self) -> Option<u32> {
        let version = self.read_local(Ledger::get_cluster_version);
        self.shared.endpoint.raise_min_version(version);
        (version < *self.shared.endpoint.get_protocol_versions().end()).then_some(version + 1)
    }

    /// Returns whether this replica leads, and every other member and connected worker offers `version`.
    async fn is_version_supported(&self, version: u32) -> bool {
        let view = self.get_replica().watch_leadership().borrow().clone();
        let peers = view.members.iter().filter(|member| member.id != self.get_replica().get_id());
        let checks = peers.map(async |member| {
            let connection = self.shared.endpoint.connect(&member.address, Role::Coordinator).await;
            connection.is_ok_and(|connection| connection.protocol_version >= version)
        });
        view.is_leader
            && Arc::strong_count(&self.shared.earlier_workers) == 1
            && !join_all(checks).await.contains(&false)
    }

    /// A proposal that fails is repeated by the next check.
    async fn propose_version(&self, version: u32) {
        if self.read_local(Ledger::get_cluster_version) < version
            && self.propose(Action::create_version_raise(version)).await.is_ok()
        {
            tracing::info!(version, "raised the cluster version");
        }
    }
}
