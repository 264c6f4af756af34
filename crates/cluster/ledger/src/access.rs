//! The tokens of users, and what each role may change. Only the hash of a token is stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Action, BlobHash, EventKind, JobId, Ledger, LedgerError, Operation};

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
    #[serde(default, skip_serializing_if = "TokenLimits::is_empty")]
    pub limits: TokenLimits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenLimits {
    pub max_priority: Option<i32>,
    /// Becomes the [`crate::JobRelations::thread_quota`] of each job that the token submits or changes.
    pub max_thread_count: Option<u32>,
}

impl TokenLimits {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Action {
    pub(crate) fn uses_token_limits(&self) -> bool {
        matches!(self, Self::Request(request)
            if matches!(request.operation, Operation::CreateToken { limits, .. } if !limits.is_empty()))
    }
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

    pub(crate) fn create_token(&mut self, hash: BlobHash, token: Token) -> Result<(), LedgerError> {
        match self.0.get(&hash) {
            Some(known)
                if *known == Token { created_unix_ms: known.created_unix_ms, ..token.clone() } =>
            {
                Ok(())
            }
            Some(_) => Err(LedgerError::TokenExists),
            None if self.0.len() == MAX_TOKEN_COUNT => {
                Err(LedgerError::TooManyTokens(MAX_TOKEN_COUNT))
            }
            None => {
                self.0.insert(hash, token);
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
        let Token { user, role, limits, .. } =
            self.tokens.find_valid_token(hash).ok_or(LedgerError::InvalidToken)?;
        let (required_role, changed_id) = match operation {
            // An import is trusted with its bound, its owner and its priority.
            Operation::CreateToken { .. } | Operation::RevokeToken(_) | Operation::Import(_) => {
                (Role::Admin, None)
            }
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
            _ => self.check_priority(limits, operation).map(|()| user.clone()),
        }
    }

    /// A job keeps a higher priority that an admin has given it, and so does its successor.
    fn check_priority(
        &self,
        limits: &TokenLimits,
        operation: &Operation,
    ) -> Result<(), LedgerError> {
        let (priority, previous_id) = match operation {
            Operation::Submit(job) => (Some(job.spec.options.priority), job.resumed_job),
            Operation::Change { job, change, .. } => (change.priority, Some(*job)),
            _ => return Ok(()),
        };
        let previous_job = previous_id.and_then(|id| self.jobs.get(&id));
        let previous_priority = previous_job.map(|job| job.record.spec.options.priority);
        match priority.zip(limits.max_priority) {
            Some((priority, max_priority))
                if priority > max_priority && Some(priority) != previous_priority =>
            {
                Err(LedgerError::PriorityTooHigh { priority, max_priority })
            }
            _ => Ok(()),
        }
    }

    /// Lowers the quota of job `id` to the limit of `author`, who has caused an event of `kind` in it.
    pub(crate) fn apply_thread_quota(
        &mut self,
        author: Option<Author>,
        id: JobId,
        kind: &EventKind,
    ) {
        if let (Some(Author::UserToken(hash)), EventKind::Submitted | EventKind::Changed { .. }) =
            (author, kind)
            && let Some(limit) =
                self.tokens.0.get(&hash).and_then(|token| token.limits.max_thread_count)
            && let Some(job) = self.jobs.get_mut(&id)
        {
            let quota = job.record.relations.thread_quota.get_or_insert(limit);
            *quota = limit.min(*quota);
        }
    }
}
