//! The ledger as a replicated state machine.

use std::{collections::BTreeSet, io, ops::Deref, sync::OnceLock};

use serde::{Deserialize, Serialize};
use shunter_encoding::{create_invalid_data_error, decode_stored, encode_stored, is_tagged};
use shunter_ledger::{Action, Command, Ledger, LedgerError, Reply};
use shunter_replication::{BlobId, HistoryId, Replica, StateMachine};
use shunter_transport::Member;

pub type LedgerReplica = Replica<LedgerMachine>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LedgerMachine(pub StoredLedger);

/// Dereferences to the ledger.
///
/// Replicas differ in how much of an earlier format's log they hold, and in which of its entries commit.
/// So they convert at one position in the log: before its first command of the current format.
#[derive(Clone, Serialize, Deserialize)]
pub enum StoredLedger {
    Current(Ledger),
    /// With its conversion, once a reader has needed that.
    #[serde(skip)]
    Legacy(Box<shunter_legacy::Ledger>, OnceLock<Ledger>),
}

impl Default for StoredLedger {
    fn default() -> Self {
        Self::Legacy(Box::default(), OnceLock::new())
    }
}

impl Deref for StoredLedger {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        match self {
            Self::Current(ledger) => ledger,
            Self::Legacy(legacy, converted) => converted.get_or_init(|| convert_ledger(legacy)),
        }
    }
}

fn convert_ledger(legacy: &shunter_legacy::Ledger) -> Ledger {
    legacy
        .convert_state()
        .expect("each field that was added to a stored type has #[serde(default)]")
}

impl StateMachine for LedgerMachine {
    type Command = Command;
    type Reply = Result<Reply, LedgerError>;

    fn apply(&mut self, command: Command) -> Self::Reply {
        match &mut self.0 {
            StoredLedger::Current(ledger) => ledger.apply(command),
            StoredLedger::Legacy(legacy, converted) => {
                let ledger = converted.take().unwrap_or_else(|| convert_ledger(legacy));
                self.0 = StoredLedger::Current(ledger);
                self.apply(command)
            }
        }
    }

    fn apply_legacy_command(&mut self, command: &[u8]) -> io::Result<()> {
        let StoredLedger::Legacy(legacy, converted) = &mut self.0 else {
            return Err(create_invalid_data_error(
                "a command of an earlier format follows the conversion",
            ));
        };
        legacy.apply_command(shunter_legacy::Command::decode_bytes(command)?);
        converted.take();
        Ok(())
    }

    fn list_command_blobs(command: &Command) -> Vec<BlobId> {
        command.list_blobs().into_iter().map(|hash| hash.0).collect()
    }

    fn releases_blobs(command: &Command) -> bool {
        // The state of an earlier format is smaller, and the space reserve follows the snapshot's size.
        command.is_deletion() || matches!(command.action, Action::JudgeConvertedJob(..))
    }

    fn is_refusal(reply: &Self::Reply) -> bool {
        reply.is_err()
    }

    fn permits_promotion(
        &self,
        learner: &Member,
        history_id: HistoryId,
        accepted_token_hashes: &[[u8; 32]],
    ) -> bool {
        self.0.find_adding_token(learner.id, &learner.address).is_none_or(|hash| {
            let token = self.0.tokens.find_valid_token(hash);
            token.is_some_and(|token| token.history_id == history_id.0)
                || accepted_token_hashes.contains(&hash.0)
        })
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        self.0.list_blobs().into_iter().map(|hash| hash.0).collect()
    }

    fn list_undeleted_blobs(&self, later_ids: &BTreeSet<BlobId>) -> Vec<BlobId> {
        // A job refers to its model until it is deleted.
        let jobs = self.0.iter_jobs().filter(|job| later_ids.contains(&job.record.spec.model.0));
        jobs.flat_map(|job| job.list_stored_blobs()).map(|hash| hash.0).collect()
    }

    fn encode_snapshot(&self) -> io::Result<Vec<u8>> {
        match &self.0 {
            StoredLedger::Current(_) => encode_stored(self),
            StoredLedger::Legacy(legacy, _) => Ok(legacy.encode_snapshot()),
        }
    }

    fn decode_snapshot(data: &[u8]) -> io::Result<Self> {
        if is_tagged(data) {
            return decode_stored(data);
        }
        let legacy =
            shunter_legacy::Ledger::decode_snapshot(data).map_err(create_invalid_data_error)?;
        Ok(Self(StoredLedger::Legacy(legacy.into(), OnceLock::new())))
    }
}
