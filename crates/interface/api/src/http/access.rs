//! Authenticates a request, and refuses what the role of its token does not allow.
//!
//! The cluster's own token is compared with a file. A user's token is looked up by a linearizable read,
//! so no replica accepts it after its revocation.

use std::time::Duration;

use axum::{
    Extension,
    extract::{Request, State},
    http::{HeaderMap, Method, header},
    middleware::Next,
    response::Response,
};
use shunter_client::{
    ApiError, COMMIT_MARK_HEADER, ErrorCode, HttpTransport, NO_FORWARD_HEADER, Role, TokenStatus,
    USER_TOKEN_PREFIX, build_base_url,
};
use shunter_ledger::{Author, BlobHash};
use shunter_transport::Reloading;

use super::{
    ErrorResponse,
    identity::list_commit_marks,
    middleware::{FORWARDED_HEADER, LEADER_TIMEOUT},
};
use crate::{Service, service::ClusterToken};

const CURRENT_TOKEN_PATH: &str = "/v1/token";
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn authenticate_request(
    State((service, transport, cluster_tokens)): State<(
        Service,
        HttpTransport,
        Reloading<Vec<String>>,
    )>,
    mut request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let headers = request.headers();
    let given = (headers.get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map_or("", |(_, token)| token.trim());
    let cluster_token = ClusterToken { given: given.to_owned(), accepted: cluster_tokens.clone() };
    let (service, role) = if cluster_token.is_accepted() {
        (service.with_cluster_token(cluster_token), Role::Admin)
    } else if given.starts_with(USER_TOKEN_PREFIX) {
        let hash = BlobHash::hash_bytes(given.as_bytes());
        let token = look_up_token(&service, &transport, hash, headers).await;
        if token.as_ref().is_err_and(|error| error.code == ErrorCode::Unauthorized)
            && service.is_leader()
        {
            // A rollback may have lost the token.
            for mark in list_commit_marks(headers) {
                service.check_endorsed_mark(mark, &cluster_tokens.get_current()).await?;
            }
        }
        (service.with_author(Author::UserToken(hash)), token?.role)
    } else {
        let message = "the API token is missing or wrong; use credentials/api.token from the directory \
                       that `shunter init` or `shunter up` wrote for this cluster, or one from `shunter token create`";
        return Err(ApiError::new(ErrorCode::Unauthorized, message).into());
    };
    request.extensions_mut().insert(service);
    request.extensions_mut().insert(role);
    request.extensions_mut().insert(cluster_tokens);
    Ok(next.run(request).await)
}

/// Replaces the token of a follower, so that the leader sees the one of its client.
pub fn copy_authorization(headers: &HeaderMap) -> HeaderMap {
    let value = headers.get(header::AUTHORIZATION);
    HeaderMap::from_iter(value.map(|value| (header::AUTHORIZATION, value.clone())))
}

async fn look_up_token(
    service: &Service,
    transport: &HttpTransport,
    hash: BlobHash,
    headers: &HeaderMap,
) -> Result<TokenStatus, ApiError> {
    let leader = match headers.contains_key(NO_FORWARD_HEADER) {
        true => None,
        false => service.wait_for_other_leader(LEADER_TIMEOUT).await?,
    };
    let Some(leader) = leader else { return service.read_token(hash).await };
    let request =
        (transport.build_request(Method::GET, &build_base_url(&leader), CURRENT_TOKEN_PATH))
            .header(FORWARDED_HEADER, "1")
            .headers(copy_authorization(headers))
            .header(COMMIT_MARK_HEADER, Vec::from_iter(list_commit_marks(headers)).join(","))
            .timeout(LOOKUP_TIMEOUT);
    let convert_error =
        |error| ApiError::new(ErrorCode::NoQuorum, format!("lost the leader, try again: {error}"));
    let response = request.send().await.map_err(convert_error)?;
    match response.status().is_success() {
        true => response.json().await.map_err(convert_error),
        false => Err(response.json().await.map_err(convert_error)?),
    }
}

/// A new route that changes anything needs an admin, unless it is a job's. The ledger checks the owner.
fn get_required_role(method: &Method, path: &str) -> Role {
    match path {
        "/v1/tokens" => Role::Admin,
        _ if method.is_safe() => Role::Viewer,
        _ if path.starts_with("/v1/jobs") => Role::Submitter,
        _ => Role::Admin,
    }
}

pub async fn require_role(
    Extension(role): Extension<Role>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let required_role = get_required_role(request.method(), request.uri().path());
    if role < required_role {
        let message = format!(
            "this operation needs the role {required_role}, and the API token has the role {role}"
        );
        return Err(ApiError::new(ErrorCode::Forbidden, message).into());
    }
    Ok(next.run(request).await)
}
