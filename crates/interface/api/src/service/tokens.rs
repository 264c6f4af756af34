//! Creates, lists and revokes the tokens of users.

use shunter_client::{
    ApiError, CurrentToken, NewToken, Role, TokenLimits, TokenList, TokenStatus, USER_TOKEN_PREFIX,
    generate_token,
};
use shunter_ledger::{
    self as ledger, Author, BlobHash, CLUSTER_USER, Ledger, LedgerError, Operation, Token,
};

use super::{
    Service,
    error::convert_error,
    request::{convert_error_after_commit, validate_label},
    status::convert_time,
};

const TOKEN_ID_LENGTH: usize = 16;

fn format_token_id(hash: BlobHash) -> String {
    hash.to_string()[..TOKEN_ID_LENGTH].to_owned()
}

fn describe_token((hash, token): (BlobHash, &Token), history_id: u64) -> TokenStatus {
    TokenStatus {
        token_id: format_token_id(hash),
        user: token.user.clone(),
        role: match token.role {
            ledger::Role::Viewer => Role::Viewer,
            ledger::Role::Submitter => Role::Submitter,
            ledger::Role::Admin => Role::Admin,
        },
        limits: TokenLimits {
            max_priority: token.limits.max_priority,
            max_threads: token.limits.max_thread_count,
        },
        created_at: convert_time(token.created_unix_ms),
        revoked_at: token.revoked_unix_ms.map(convert_time),
        is_expired: token.history_id != history_id,
        token: None,
    }
}

fn validate_token(user: &str, token: &str) -> Result<(), ApiError> {
    validate_label("user", user)?;
    if user.is_empty()
        || user.trim() != user
        || user.contains(char::is_control)
        || user == CLUSTER_USER
    {
        return Err(ApiError::bad_input(format!(
            "user is {user:?}; expected a name other than {CLUSTER_USER:?}, without control characters or outer spaces"
        )));
    }
    let digits = token.strip_prefix(USER_TOKEN_PREFIX).unwrap_or_default();
    if digits.len() != 64 || !digits.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(ApiError::bad_input(format!(
            "token is invalid; expected {USER_TOKEN_PREFIX} and 64 hexadecimal digits"
        )));
    }
    Ok(())
}

fn convert_limits(limits: TokenLimits, role: Role) -> Result<ledger::TokenLimits, ApiError> {
    // An admin could create a token without them.
    if role != Role::Submitter && !limits.is_empty() {
        return Err(ApiError::bad_input(format!(
            "role is {role}; only a submitter can have limits"
        )));
    }
    if limits.max_threads == Some(0) {
        return Err(ApiError::bad_input("max_threads is 0; expected at least 1"));
    }
    Ok(ledger::TokenLimits {
        max_priority: limits.max_priority,
        max_thread_count: limits.max_threads,
    })
}

impl Service {
    /// Returns a service whose writes the ledger authorizes for `author`.
    pub(crate) fn with_author(self, author: Author) -> Self {
        Self { author, ..self }
    }

    pub async fn create_token(
        &self,
        NewToken { user, role, limits, token }: NewToken,
    ) -> Result<TokenStatus, ApiError> {
        let token = token.unwrap_or_else(generate_token);
        validate_token(&user, &token)?;
        let limits = convert_limits(limits, role)?;
        let role = match role {
            Role::Viewer => ledger::Role::Viewer,
            Role::Submitter => ledger::Role::Submitter,
            Role::Admin => ledger::Role::Admin,
        };
        let hash = BlobHash::hash_bytes(token.as_bytes());
        self.confirm_leader().await?;
        let operation = Operation::CreateToken {
            hash,
            user,
            role,
            history_id: self.get_token_history_id(),
            limits,
        };
        drop(self.commit_request(None, Ok(operation)).await?);
        let status = self.read_token(hash).await.map_err(convert_error_after_commit)?;
        Ok(TokenStatus { token: Some(token), ..status })
    }

    pub async fn list_tokens(&self) -> Result<TokenList, ApiError> {
        let stored =
            self.coordinator.read(|ledger| ledger.tokens.clone()).await.map_err(convert_error)?;
        let history_id = self.get_token_history_id();
        let mut tokens =
            Vec::from_iter(stored.iter_tokens().map(|token| describe_token(token, history_id)));
        tokens.sort_by_key(|token| token.created_at);
        Ok(TokenList { tokens })
    }

    pub async fn revoke_token(&self, token_id: &str) -> Result<(), ApiError> {
        let find_hash = |ledger: &Ledger| {
            ledger
                .tokens
                .iter_tokens()
                .map(|(hash, _)| hash)
                .find(|&hash| format_token_id(hash) == token_id)
        };
        let hash = self.coordinator.read(find_hash).await.map_err(convert_error)?;
        let hash = hash.ok_or_else(|| {
            ApiError::bad_input("no token has this id; `shunter token list` shows the ids")
        })?;
        self.commit_request(None, Ok(Operation::RevokeToken(hash))).await.map(drop)
    }

    pub(crate) async fn get_current_token(&self) -> Result<CurrentToken, ApiError> {
        match self.author {
            Author::UserToken(hash) => self.read_token(hash).await.map(CurrentToken::User),
            Author::ClusterToken => {
                Ok(CurrentToken::Cluster { user: CLUSTER_USER.to_owned(), role: Role::Admin })
            }
        }
    }

    /// A replica that a quorum has confirmed as the leader has a history.
    fn get_token_history_id(&self) -> u64 {
        self.coordinator.get_replica().get_history_id().map_or(0, |id| id.0)
    }

    pub(crate) async fn read_token(&self, hash: BlobHash) -> Result<TokenStatus, ApiError> {
        let find_token = |ledger: &Ledger| ledger.tokens.find_valid_token(hash).cloned();
        let token = self.coordinator.read(find_token).await.map_err(convert_error)?;
        (token.map(|token| describe_token((hash, &token), self.get_token_history_id())))
            .filter(|token| !token.is_expired)
            .ok_or_else(|| convert_error(LedgerError::InvalidToken))
    }
}
