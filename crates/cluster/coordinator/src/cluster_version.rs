//! Raises the cluster version once every replica and connected worker supports a later one, and refuses earlier nodes from then on.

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
    let (mut passed_version, mut passed_count) = (None, 0);
    while coordinator.can_raise_version() {
        let version = coordinator.find_supported_version().await;
        let is_unchanged = std::mem::replace(&mut passed_version, version) == version;
        passed_count = if is_unchanged { passed_count + 1 } else { 1 };
        if let Some(version) = version
            && passed_count >= MIN_CHECK_COUNT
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
        if !self.can_raise_version() {
            return;
        }
        let is_empty = self.read_local(|ledger| ledger.iter_jobs().next().is_none());
        if (is_empty || self.list_member_addresses().len() == 1)
            && let Ok(Some(version)) =
                timeout(READ_CHECK_TIMEOUT, self.find_supported_version()).await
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
    fn can_raise_version(&self) -> bool {
        let version = self.read_local(Ledger::get_cluster_version);
        self.shared.endpoint.raise_min_version(version);
        version < *self.shared.endpoint.get_protocol_versions().end()
    }

    /// Returns the highest version that every member and connected worker offers, or `None` if this
    /// replica does not lead or cannot reach a member.
    async fn find_supported_version(&self) -> Option<u32> {
        let view = self.get_replica().watch_leadership().borrow().clone();
        if !view.is_leader {
            return None;
        }
        let peers = view.members.iter().filter(|member| member.id != self.get_replica().get_id());
        let checks = peers.map(async |member| {
            let connection = self.shared.endpoint.connect(&member.address, Role::Coordinator).await;
            connection.ok().map(|connection| connection.protocol_version)
        });
        let member_versions = join_all(checks).await;
        let offered = self.shared.endpoint.get_protocol_versions();
        let has_earlier_worker = Arc::strong_count(&self.shared.earlier_workers) > 1;
        let own_version = *if has_earlier_worker { offered.start() } else { offered.end() };
        member_versions.into_iter().try_fold(own_version, |min, version| Some(min.min(version?)))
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
