//! Commit marks, with which workers and clients witness the rollback of a majority of the disks.
//!
//! A mark is the text `INDEX.TERM_ID.HISTORY_IDS[.KEY_ID.ENDORSEMENT].SIGNATURE`. It names an applied,
//! and so committed, command. Every later leader of that history has applied it before it answers a
//! read, so a cluster that has lost nothing never pauses. See `journal/decisions/commit-marks.md`.
//!
//! Only a client gets the optional fields. `KEY_ID` lets it tell a copy of the cluster that has other
//! credentials. `ENDORSEMENT` depends on the cluster's token, so that the mark counts without a valid
//! token of its user, and the key alone, which outlives a rotation, cannot pause the cluster.

use shunter_ledger::{Action, CommitId, Rollback};
use shunter_replication::HistoryId;
use shunter_transport::{ClusterConfig, ConfigError};

use crate::{Coordinator, CoordinatorError};

/// A mark names its history and the nearest ancestors, up to this many in all.
const MAX_HISTORY_COUNT: usize = 16;

/// A secret that only the coordinators of one cluster share.
pub type MarkKey = [u8; 32];

pub fn derive_mark_key(cluster: &ClusterConfig) -> Result<MarkKey, ConfigError> {
    let mut material = cluster.get_credentials().read_coordinator_secret()?;
    material.extend(cluster.cluster_id.0.to_le_bytes());
    Ok(blake3::derive_key("shunter commit mark 1", &material))
}

fn compute_endorsement(content: &str, key: &MarkKey, cluster_token: &str) -> blake3::Hash {
    blake3::keyed_hash(key, format!("endorsement {content} {cluster_token}").as_bytes())
}

#[derive(Debug, PartialEq)]
struct CommitMark {
    commit: CommitId,
    /// The history of `commit`, and then its ancestors.
    history_ids: Vec<HistoryId>,
}

impl CommitMark {
    fn sign_mark(&self, key: &MarkKey, cluster_token: Option<&str>) -> String {
        let history_ids =
            Vec::from_iter(self.history_ids.iter().map(HistoryId::to_string)).join("-");
        let mut content = format!("{}.{:x}.{history_ids}", self.commit.index, self.commit.term_id);
        if let Some(token) = cluster_token {
            content = format!("{content}.{:.16}", blake3::keyed_hash(key, b"key id").to_hex());
            content = format!("{content}.{}", compute_endorsement(&content, key, token));
        }
        format!("{content}.{}", blake3::keyed_hash(key, content.as_bytes()))
    }

    fn verify_mark(text: &str, key: &MarkKey) -> Option<Self> {
        let (content, signature) = text.rsplit_once('.')?;
        // Hashes compare in constant time.
        if blake3::keyed_hash(key, content.as_bytes()) != blake3::Hash::from_hex(signature).ok()? {
            return None;
        }
        let parse_id = |text| u64::from_str_radix(text, 16).ok();
        let mut fields = content.split('.');
        let commit =
            CommitId { index: fields.next()?.parse().ok()?, term_id: parse_id(fields.next()?)? };
        let history_ids = fields.next()?.split('-').map(|id| parse_id(id).map(HistoryId));
        Some(Self { commit, history_ids: history_ids.collect::<Option<_>>()? })
    }
}

impl Coordinator {
    /// Returns the mark of the last command that this replica has applied.
    pub fn create_commit_mark(&self) -> Option<String> {
        self.sign_last_commit(None)
    }

    /// As [`Self::create_commit_mark`], with the fields for a client.
    pub fn create_endorsed_mark(&self, cluster_token: &str) -> Option<String> {
        self.sign_last_commit(Some(cluster_token))
    }

    /// Returns whether the mark `text` was created with `cluster_token`.
    pub fn is_mark_endorsed(&self, text: &str, cluster_token: &str) -> bool {
        let compare_endorsement = || {
            let (content, given) = text.rsplit_once('.')?.0.rsplit_once('.')?;
            let expected = compute_endorsement(content, &self.shared.mark_key?, cluster_token);
            Some(expected == blake3::Hash::from_hex(given).ok()?)
        };
        compare_endorsement() == Some(true)
    }

    fn sign_last_commit(&self, cluster_token: Option<&str>) -> Option<String> {
        let key = self.shared.mark_key.as_ref()?;
        let mut history_ids = self.get_replica().list_history_ids()?;
        history_ids.truncate(MAX_HISTORY_COUNT);
        let commit = self.read_local(|ledger| ledger.commits.get_last_commit())?;
        Some(CommitMark { commit, history_ids }.sign_mark(key, cluster_token))
    }

    /// Pauses the cluster if it lacks the command of the mark `text`, which `witness` has sent.
    /// An invalid mark is ignored.
    pub async fn check_commit_mark(
        &self,
        text: &str,
        witness: &str,
    ) -> Result<(), CoordinatorError> {
        let mark = self.shared.mark_key.and_then(|key| CommitMark::verify_mark(text, &key));
        let Some(mark) = mark.filter(|mark| self.lacks_mark(mark)) else { return Ok(()) };
        // This replica may only be stale.
        self.read(|_| ()).await?;
        if !self.lacks_mark(&mark) {
            return Ok(());
        }
        let history_id = self.get_replica().get_history_id().expect("it has answered a read").0;
        let evidence = format!(
            "{witness} has seen commit {} of history {}",
            mark.commit.index, mark.history_ids[0]
        );
        let rollback = Rollback { history_id, evidence: evidence.clone() };
        // If this fails, the witness is refused all the same, and repeats its mark.
        self.propose(Action::RecordRollback(rollback)).await.ok();
        Err(CoordinatorError::RolledBack(evidence))
    }

    /// Fails if this history is paused. An override or a restore begins another.
    pub fn check_rollback(&self) -> Result<(), CoordinatorError> {
        let rollback = self.read_local(|ledger| ledger.commits.rollback.clone());
        let is_current = |rollback: &Rollback| {
            self.get_replica().get_history_id() == Some(HistoryId(rollback.history_id))
        };
        rollback
            .filter(is_current)
            .map_or(Ok(()), |rollback| Err(CoordinatorError::RolledBack(rollback.evidence)))
    }

    /// Returns the id of this leader's term, until a command has applied it.
    pub(crate) fn find_new_term_id(&self) -> Option<u64> {
        self.shared.mark_key?;
        // Boot ids are random, so the sums of two boots do not meet.
        let term_id =
            self.shared.boot_id.wrapping_add(self.get_replica().watch_leadership().borrow().term);
        let last_commit = self.read_local(|ledger| ledger.commits.get_last_commit());
        last_commit.is_none_or(|commit| commit.term_id != term_id).then_some(term_id)
    }

    /// A mark of a descendant shows a rollback to before an override. The operator has given up any
    /// other history, with a restore, an override or a bootstrap.
    fn lacks_mark(&self, mark: &CommitMark) -> bool {
        match self.get_replica().get_history_id() {
            Some(id) if id == mark.history_ids[0] => {
                self.read_local(|ledger| ledger.commits.lacks_commit(mark.commit))
            }
            Some(id) => mark.history_ids.contains(&id),
            None => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unchanged_mark_of_the_same_key_is_valid() {
        let commit = CommitId { term_id: u64::MAX, index: 12 };
        let mark = CommitMark { commit, history_ids: vec![HistoryId(3), HistoryId(0)] };
        let text = mark.sign_mark(&[1; 32], Some("token"));
        assert_eq!(CommitMark::verify_mark(&text, &[1; 32]), Some(mark));
        assert_eq!(CommitMark::verify_mark(&text, &[2; 32]), None);
        for index in 0..text.len() {
            let mut changed = text.clone();
            changed
                .replace_range(index..=index, if &text[index..=index] == "7" { "8" } else { "7" });
            assert_eq!(CommitMark::verify_mark(&changed, &[1; 32]), None);
            assert_eq!(CommitMark::verify_mark(&text[..index], &[1; 32]), None);
        }
    }
}
