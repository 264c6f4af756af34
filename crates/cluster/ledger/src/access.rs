//! The tokens of users, and what each role may change. Only the hash of a token is stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BlobHash, Ledger, LedgerError, Operation};

/// The user of the cluster's own token, which the coordinators read from a file.
pub const CLUSTER_USER: &str = "admin";
/// Includes the revoked ones.
const MAX_TOKEN_COUNT: usize = 100_000;

/// Each role has the permissions of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Viewer,
    Submitter,
    Admin,
}

/// The sender of a request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Author {
    ClusterToken,
    UserToken(BlobHash),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub user: String,
    pub role: Role,
    /// The history of the replicas at its creation. A later one may lack its revocation, and refuses it.
    pub history_id: u64,
    pub created_unix_ms: u64,
    /// A revoked token stays, so that a delayed attempt of its creation cannot restore it.
    pub revoked_unix_ms: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tokens(BTreeMap<BlobHash, Token>);

impl Tokens {
    pub fn find_valid_token(&self, hash: BlobHash) -> Option<&Token> {
        self.0.get(&hash).filter(|token| token.revoked_unix_ms.is_none())
    }

    pub fn iter_tokens(&self) -> impl Iterator<Item = (BlobHash, &Token)> {
        self.0.iter().map(|(&hash, token)| (hash, token))
    }

    pub(crate) fn create_token(
        &mut self,
        hash: BlobHash,
        user: String,
        role: Role,
        history_id: u64,
        unix_ms: u64,
    ) -> Result<(), LedgerError> {
        match self.0.get(&hash) {
            Some(known)
                if (&known.user, known.role, known.history_id, known.revoked_unix_ms)
                    == (&user, role, history_id, None) =>
            {
                Ok(())
            }
            Some(_) => Err(LedgerError::TokenExists),
            None if self.0.len() == MAX_TOKEN_COUNT => {
                Err(LedgerError::TooManyTokens(MAX_TOKEN_COUNT))
            }
            None => {
                self.0.insert(
                    hash,
                    Token {
                        user,
                        role,
                        history_id,
                        created_unix_ms: unix_ms,
                        revoked_unix_ms: None,
                    },
                );
                Ok(())
            }
        }
    }

    pub(crate) fn revoke_token(&mut self, hash: BlobHash, unix_ms: u64) {
        if let Some(token) = self.0.get_mut(&hash) {
            token.revoked_unix_ms.get_or_insert(unix_ms);
        }
    }
}

impl Ledger {
    /// Returns the name of `author`, also after the revocation of its token.
    pub fn find_user(&self, author: Author) -> Option<&str> {
        match author {
            Author::ClusterToken => Some(CLUSTER_USER),
            Author::UserToken(hash) => self.tokens.0.get(&hash).map(|token| &*token.user),
        }
    }

    /// Returns the name of `author`, who may apply `operation`. A token that was valid at the start of
    /// a long upload may have been revoked since.
    pub fn authorize_operation(
        &self,
        author: Author,
        operation: &Operation,
    ) -> Result<String, LedgerError> {
        let Author::UserToken(hash) = author else { return Ok(CLUSTER_USER.to_owned()) };
        let Token { user, role, .. } =
            self.tokens.find_valid_token(hash).ok_or(LedgerError::InvalidToken)?;
        let (required_role, changed_id) = match operation {
            Operation::CreateToken { .. } | Operation::RevokeToken(_) => (Role::Admin, None),
            Operation::Submit(job) => (Role::Submitter, job.resumed_job.or(job.replaced_job)),
            Operation::Change { job, .. }
            | Operation::Resubmit { job, .. }
            | Operation::Cancel(job)
            | Operation::Delete(job) => (Role::Submitter, Some(*job)),
            Operation::RecordResult(_) => (Role::Submitter, None),
        };
        match changed_id.and_then(|id| self.jobs.get(&id)).map(|job| &job.record) {
            _ if *role < required_role => Err(LedgerError::InsufficientRole),
            Some(record)
                if *role < Role::Admin && record.relations.owner.as_ref() != Some(user) =>
            {
                Err(LedgerError::NotOwner { job: record.id, user: user.clone() })
            }
            _ => Ok(user.clone()),
        }
    }
}
