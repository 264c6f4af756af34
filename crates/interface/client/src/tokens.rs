//! The JSON types of users' tokens.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A user's token is this prefix and 64 hexadecimal digits.
pub const USER_TOKEN_PREFIX: &str = "shunter_";

pub fn generate_token() -> String {
    format!("{USER_TOKEN_PREFIX}{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())
}

/// Each role has the permissions of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads all jobs, the cluster and its metrics.
    Viewer,
    /// Submits jobs, and changes those of the same user.
    Submitter,
    /// Changes all jobs, the replicas and the tokens.
    Admin,
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// What the jobs of a submitter's token may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenLimits {
    /// A submit or an update with a higher priority is refused.
    pub max_priority: Option<i32>,
    /// For all jobs of the user together that a token with this limit has submitted or changed.
    pub max_threads: Option<u32>,
}

impl TokenLimits {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A token to create.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    pub user: String,
    pub role: Role,
    #[serde(default, skip_serializing_if = "TokenLimits::is_empty")]
    pub limits: TokenLimits,
    /// `shunter_` and 64 random hexadecimal digits. It makes a repeated request create one token.
    /// Default: the coordinator draws it.
    pub token: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenStatus {
    pub token_id: String,
    pub user: String,
    pub role: Role,
    #[serde(default)]
    pub limits: TokenLimits,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub revoked_at: Option<Timestamp>,
    /// It precedes a restore or an override of the replicas, and so is refused.
    pub is_expired: bool,
    /// Only in the reply to its creation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The token of a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, deny_unknown_fields)]
pub enum CurrentToken {
    User(TokenStatus),
    /// The cluster's own token has no record.
    Cluster {
        user: String,
        role: Role,
    },
}

/// All tokens but the cluster's own, oldest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<TokenStatus>,
}
