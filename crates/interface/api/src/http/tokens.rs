//! The handlers for the tokens of users. Their comments are the OpenAPI descriptions.

use axum::{Extension, Json, extract::Path, http::StatusCode};
use shunter_client::{CurrentToken, NewToken, TokenList, TokenStatus};

use super::{ErrorResponse, JsonResult, upload::JsonBody};
use crate::Service;

/// Create a token. Only this reply contains it.
#[utoipa::path(post, path = "/v1/tokens", request_body = NewToken, responses((status = OK, body = TokenStatus)))]
pub async fn create_token(
    Extension(service): Extension<Service>,
    JsonBody(token): JsonBody<NewToken>,
) -> JsonResult<TokenStatus> {
    Ok(Json(service.create_token(token).await?))
}

/// List the tokens of all users.
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = TokenList)))]
pub async fn list_tokens(Extension(service): Extension<Service>) -> JsonResult<TokenList> {
    Ok(Json(service.list_tokens().await?))
}

/// Revoke a token. After the reply, no replica accepts it.
#[utoipa::path(delete, path = "/v1/tokens/{token_id}", responses((status = NO_CONTENT)))]
pub async fn revoke_token(
    Extension(service): Extension<Service>,
    Path(token_id): Path<String>,
) -> Result<StatusCode, ErrorResponse> {
    service.revoke_token(&token_id).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get the user and the role of the token of this request.
#[utoipa::path(get, path = "/v1/token", responses((status = OK, body = CurrentToken)))]
pub async fn get_current_token(Extension(service): Extension<Service>) -> JsonResult<CurrentToken> {
    Ok(Json(service.get_current_token().await?))
}
