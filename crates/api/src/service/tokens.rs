//! Creates, lists and revokes the tokens of users.

use shunter_client::{
    ApiError, NewToken, Role, TokenList, TokenStatus, USER_TOKEN_PREFIX, generate_token,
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

fn describe_token((hash, token): (BlobHash, &Token)) -> TokenStatus {
    TokenStatus {
        token_id: format_token_id(hash),
        user: token.user.clone(),
        role: match token.role {
            ledger::Role::Viewer => Role::Viewer,
            ledger::Role::Submitter => Role::Submitter,
            ledger::Role::Admin => Role::Admin,
        },
        created_at: convert_time(token.created_unix_ms),
        revoked_at: token.revoked_unix_ms.map(convert_time),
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

impl Service {
    /// Returns a service whose writes the ledger authorizes for `author`.
    pub(crate) fn with_author(self, author: Author) -> Self {
        Self { author, ..self }
    }

    pub async fn create_token(
        &self,
        NewToken { user, role, token }: NewToken,
    ) -> Result<TokenStatus, ApiError> {
        let token = token.unwrap_or_else(generate_token);
        validate_token(&user, &token)?;
        let role = match role {
            Role::Viewer => ledger::Role::Viewer,
            Role::Submitter => ledger::Role::Submitter,
            Role::Admin => ledger::Role::Admin,
        };
        let hash = BlobHash::hash_bytes(token.as_bytes());
        drop(self.commit_request(None, Ok(Operation::CreateToken { hash, user, role })).await?);
        let status = self.read_token(hash).await.map_err(convert_error_after_commit)?;
        Ok(TokenStatus { token: Some(token), ..status })
    }

    pub async fn list_tokens(&self) -> Result<TokenList, ApiError> {
        let list_tokens =
            |ledger: &Ledger| Vec::from_iter(ledger.tokens.iter_tokens().map(describe_token));
        let mut tokens = self.coordinator.read(list_tokens).await.map_err(convert_error)?;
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

    pub(crate) async fn get_current_token(&self) -> Result<TokenStatus, ApiError> {
        match self.author {
            Author::UserToken(hash) => self.read_token(hash).await,
            Author::ClusterToken => Err(ApiError::bad_input(
                "this is the cluster's own token, which has the role admin and no record",
            )),
        }
    }

    async fn read_token(&self, hash: BlobHash) -> Result<TokenStatus, ApiError> {
        let find_token =
            |ledger: &Ledger| Some(describe_token((hash, ledger.tokens.find_valid_token(hash)?)));
        let token = self.coordinator.read(find_token).await.map_err(convert_error)?;
        token.ok_or_else(|| convert_error(LedgerError::InvalidToken))
    }
}
