//! Gives each request its [`Reservation`], and keeps it until the reply is sent.

use axum::{
    Extension, RequestExt,
    body::{Body, HttpBody, to_bytes},
    extract::{Path, Request},
    http::Method,
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use shunter_client::ApiError;
use tokio_util::sync::CancellationToken;

use super::{ErrorResponse, memory::Reservation, memory_budget::RequestKind};
use crate::{Service, service::JobPart};

/// How the memory of a route is reserved.
#[derive(Clone, Copy, Debug)]
enum MemoryUse {
    /// It does not depend on any job or request body.
    Constant,
    /// It follows from the job in the path, and is reserved before the handler runs.
    Job(JobPart),
    /// The handler reserves it as it goes.
    Incremental,
}

/// Every route needs an entry.
fn find_memory_use(method: &Method, path: &str) -> Option<MemoryUse> {
    use MemoryUse::{Constant, Incremental, Job};
    Some(match Vec::from_iter(path.split('/').skip(1))[..] {
        ["v1", "jobs", _] if method == Method::PATCH => Incremental,
        ["v1", "jobs", _] | ["v1", "jobs", _, "cancel"] => Job(JobPart::Status),
        ["v1", "jobs", _, "events" | "history" | "log"] => Job(JobPart::Progress),
        ["v1", "jobs", _, "solution" | "solution.sol" | "conflict" | "violations"] => {
            Job(JobPart::Names)
        }
        ["v1", "jobs", _, "audit"] => Job(JobPart::Audit),
        ["v1", "jobs", _, "resume" | "comparison" | "duals" | "pool" | "report" | "export"] => {
            Incremental
        }
        ["v1", "jobs" | "imports" | "dashboard"] => Incremental,
        ["v1", "tokens" | "replicas"] if method == Method::POST => Incremental,
        ["v1", "tokens" | "token" | "cluster" | "usage" | "leader" | "bootstrap"] => Constant,
        ["v1", "tokens" | "replicas", _] | ["metrics" | "healthz" | "readyz"] => Constant,
        _ => return None,
    })
}

struct ReservedReply {
    content: Bytes,
    _memory: Reservation,
}

impl AsRef<[u8]> for ReservedReply {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

pub async fn reserve_memory(
    Extension(service): Extension<Service>,
    mut request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let kind = if request.method().is_safe() { RequestKind::Query } else { RequestKind::Upload };
    let memory = Reservation::new(&service, kind);
    if kind == RequestKind::Query
        && let Some(connection) = request.extensions().get::<CancellationToken>()
    {
        memory.register_query(connection.clone());
    }
    let service = service.with_reservation(memory.clone());
    if let Some(MemoryUse::Job(part)) = find_memory_use(request.method(), request.uri().path())
        && let Ok(Path(job_id)) = request.extract_parts::<Path<String>>().await
    {
        memory.add_last_demand(service.estimate_job_demand(&job_id, part).await).await?;
    }
    request.extensions_mut().insert(service);
    let (head, body) = next.run(request).await.into_parts();
    // The writer of a streamed reply holds the reservation through its `Service`.
    if body.size_hint().exact().is_none() {
        return Ok(Response::from_parts(head, body));
    }
    let content = to_bytes(body, usize::MAX).await.map_err(ApiError::failed)?;
    memory.keep_only_reply(content.len());
    let content = Bytes::from_owner(ReservedReply { content, _memory: memory });
    Ok(Response::from_parts(head, Body::from(content)))
}

#[cfg(test)]
mod tests {
    use shunter_client::HttpTransport;
    use shunter_transport::{ClusterConfig, Credentials, Member, Reloading};

    use super::*;
    use crate::{http::build_api_routes, service::tests::start_service};

    #[tokio::test]
    async fn every_route_has_its_memory_use() {
        let (service, directory) = start_service().await;
        let members = vec![Member { id: 1, address: "replica:1".into() }];
        let config = ClusterConfig::create(&directory.path().join("config"), members).unwrap();
        let credentials = config.get_credentials();
        let tokens = Reloading::new(&credentials, Credentials::read_accepted_tokens).unwrap();
        let routes = build_api_routes(&service, HttpTransport::new(&credentials).unwrap(), tokens);
        let paths = routes.into_openapi().paths.paths;
        assert!(paths.contains_key("/v1/jobs/{job_id}/duals"));
        for (path, item) in paths {
            let operations = [item.get, item.post, item.put, item.patch, item.delete];
            let methods = [Method::GET, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];
            for (method, operation) in methods.iter().zip(operations) {
                let Some(operation) = operation else { continue };
                let memory_use = find_memory_use(method, &path);
                let is_valid = match memory_use {
                    Some(MemoryUse::Incremental) => true,
                    Some(MemoryUse::Job(_)) => operation.request_body.is_none(),
                    Some(MemoryUse::Constant) => {
                        operation.request_body.is_none() && !path.starts_with("/v1/jobs")
                    }
                    None => false,
                };
                assert!(is_valid, "find_memory_use returns {memory_use:?} for {method} {path}");
            }
        }
    }
}
