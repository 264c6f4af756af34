//! The ledger as a replicated state machine.

use std::{collections::BTreeSet, io};

use serde::{Deserialize, Serialize};
use shunter_ledger::{Command, Ledger, LedgerError, Reply};
use shunter_replication::{BlobId, Replica, StateMachine};

pub type LedgerReplica = Replica<LedgerMachine>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LedgerMachine(pub Ledger);

impl StateMachine for LedgerMachine {
    type Command = Command;
    type Reply = Result<Reply, LedgerError>;

    fn apply(&mut self, command: Command) -> Self::Reply {
        self.0.apply(command)
    }

    fn list_command_blobs(command: &Command) -> Vec<BlobId> {
        command.list_blobs().into_iter().map(|hash| hash.0).collect()
    }

    fn releases_blobs(command: &Command) -> bool {
        command.is_deletion()
    }

    fn is_refusal(reply: &Self::Reply) -> bool {
        reply.is_err()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        self.0.list_blobs().into_iter().map(|hash| hash.0).collect()
    }

    fn list_undeleted_blobs(&self, later_ids: &BTreeSet<BlobId>) -> Vec<BlobId> {
        // A job refers to its model until it is deleted.
        let jobs = self.0.iter_jobs().filter(|job| later_ids.contains(&job.record.spec.model.0));
        jobs.flat_map(|job| job.list_blobs()).map(|hash| hash.0).collect()
    }

    fn encode_snapshot(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.encode_snapshot())
    }

    fn decode_snapshot(data: &[u8]) -> io::Result<Self> {
        let ledger = Ledger::decode_snapshot(data);
        ledger.map(Self).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
