//! Raises the cluster version once every replica supports the next one, and refuses earlier nodes from then on.

use std::time::Duration;

use futures::future::join_all;
use shunter_ledger::{Action, Ledger};
use shunter_transport::{Endpoint, Role};
use tokio::time::sleep;

use crate::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Returns once the cluster has the highest version of `endpoint`.
pub(crate) async fn raise_cluster_version(coordinator: Coordinator, endpoint: Endpoint) {
    loop {
        let version = coordinator.read_local(Ledger::get_cluster_version);
        endpoint.raise_min_version(version);
        if version >= *endpoint.get_protocol_versions().end() {
            return;
        }
        let supports_next_version = async |address: String| {
            let connection = endpoint.connect(&address, Role::Coordinator).await;
            connection.is_ok_and(|connection| connection.protocol_version > version)
        };
        let is_leader = coordinator.get_replica().watch_leadership().borrow().is_leader;
        let checks = coordinator.list_member_addresses().into_iter().map(supports_next_version);
        if is_leader
            && !join_all(checks).await.contains(&false)
            && coordinator.propose(Action::RaiseClusterVersion(version + 1)).await.is_ok()
        {
            tracing::info!(version = version + 1, "raised the cluster version");
        }
        sleep(CHECK_INTERVAL).await;
    }
}
