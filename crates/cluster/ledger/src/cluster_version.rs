//! The protocol version that every replica supports, and the rules of the ledger that it selects.
//! A leader proposes no command of a later version.

use serde::{Deserialize, Serialize};

use crate::{Action, JobRecord, Ledger, LedgerError, Operation};

/// The version of an empty ledger, and of one that is converted from storage formats 2 to 4.
const FIRST_CLUSTER_VERSION: u32 = 4;

/// The rules by which commands apply, named after the cluster version that introduced them.
/// Stored commands are replayed, so the rules of a released version never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    #[default]
    Version4,
    Version5,
    Version6,
}

impl Rules {
    pub const LATEST: Self = Self::Version6;

    fn select_rules(cluster_version: u32) -> Self {
        match cluster_version {
            ..=4 => Self::Version4,
            5 => Self::Version5,
            6.. => Self::Version6,
        }
    }

    pub fn get_cluster_version(self) -> u32 {
        match self {
            Self::Version4 => 4,
            Self::Version5 => 5,
            Self::Version6 => 6,
        }
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Action {
    /// Returns the action that raises the cluster version to `version`.
    pub fn create_version_raise(version: u32) -> Self {
        match Rules::select_rules(version) {
            rules if rules.get_cluster_version() == version => Self::AdoptRules(rules),
            _ => Self::RaiseClusterVersion(version),
        }
    }

    /// Returns the cluster version that introduced this variant, or the latest of the fields that it sets.
    /// The leader proposes a raise only once every node has offered its version.
    fn get_min_cluster_version(&self) -> u32 {
        match self {
            Self::RecordMethods(..) | Self::ReplaceModel(..) => {
                Rules::Version6.get_cluster_version()
            }
            Self::Request(request) if matches!(&request.operation, Operation::Submit(job) if job.spec.settings.is_some()) => {
                Rules::Version6.get_cluster_version()
            }
            Self::UpgradeJob(..) | Self::RetireJob(_) | Self::RecordReplicaAddition(_) => {
                Rules::Version5.get_cluster_version()
            }
            Self::Request(request) if matches!(request.operation, Operation::Import(_)) => {
                Rules::Version6.get_cluster_version()
            }
            _ if self.uses_token_limits() => Rules::Version6.get_cluster_version(),
            _ if self.uses_plan_order() => Rules::Version5.get_cluster_version(),
            _ if self.uses_new_relations() => Rules::Version5.get_cluster_version(),
            _ => FIRST_CLUSTER_VERSION,
        }
    }
}

impl JobRecord {
    /// Returns the rules for the state of this job: those of the ledger at its submit, until it is upgraded.
    pub fn get_rules(&self) -> Rules {
        self.rules
    }
}

impl Ledger {
    pub fn get_cluster_version(&self) -> u32 {
        self.cluster_version.max(FIRST_CLUSTER_VERSION)
    }

    /// Returns the rules of the next command. They change at one position in the log.
    pub fn get_rules(&self) -> Rules {
        Rules::select_rules(self.cluster_version)
    }

    /// Fails if some replica may be unable to decode `action`. The version only rises, so a stale ledger suffices.
    pub fn check_cluster_version(&self, action: &Action) -> Result<(), LedgerError> {
        let (required, current) = (action.get_min_cluster_version(), self.get_cluster_version());
        match required <= current {
            true => Ok(()),
            false => Err(LedgerError::ClusterVersionTooLow { required, current }),
        }
    }

    pub(crate) fn raise_cluster_version(&mut self, version: u32) {
        self.cluster_version = self.cluster_version.max(version);
    }
}
