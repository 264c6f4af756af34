//! The protocol version that every replica supports. A leader proposes no command of a later one.

use crate::{Action, Ledger, LedgerError};

/// The version of a new cluster, and of one that is converted from storage formats 2 to 4.
const FIRST_CLUSTER_VERSION: u32 = 4;

impl Action {
    /// Returns the cluster version that introduced this variant, or the latest of the fields that it sets.
    fn get_min_cluster_version(&self) -> u32 {
        match self {
            // A release supports the version before its own, so none may be skipped.
            Self::RaiseClusterVersion(version) => version.saturating_sub(1),
            _ => FIRST_CLUSTER_VERSION,
        }
    }
}

impl Ledger {
    pub fn get_cluster_version(&self) -> u32 {
        self.cluster_version.max(FIRST_CLUSTER_VERSION)
    }

    /// Fails if some replica may be unable to decode `action`. The version only rises, so a stale ledger suffices.
    pub fn check_cluster_version(&self, action: &Action) -> Result<(), LedgerError> {
        let (required, current) = (action.get_min_cluster_version(), self.get_cluster_version());
        match required <= current {
            true => Ok(()),
            false => Err(LedgerError::ClusterVersionTooLow { required, current }),
        }
    }
}
