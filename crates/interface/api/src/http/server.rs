//! The HTTP server. It shares the coordinator's port, and bounds its connections.

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use axum::{Router, http::Request, response::Response};
use hyper::{
    body::Incoming,
    service::{Service as _, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use shunter_client::{ApiError, BODY_STALL_TIMEOUT, HttpTransport};
use shunter_transport::{ApiClient, Credentials, Endpoint, Reloading};
use tokio::sync::{OnceCell, Semaphore, mpsc};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;

use super::middleware::FORWARDED_HEADER;
use crate::Service;

/// Keeps clients from using the file descriptors that workers need.
const MAX_CONNECTION_COUNT: usize = 1024;
/// Further connections, which only leader probes and followers can use at once. Without them, a leader
/// at its limit would look lost to the whole cluster.
const RESERVED_CONNECTION_COUNT: usize = 1024;
/// Also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// The HTTPS server of one coordinator.
pub struct ApiServer {
    clients: mpsc::Receiver<ApiClient>,
    transport: HttpTransport,
    tokens: Reloading<Vec<String>>,
}

impl ApiServer {
    /// Takes the clients of `endpoint` that are not nodes, with a certificate for `host_name`.
    pub fn attach(
        endpoint: &mut Endpoint,
        host_name: &str,
        credentials: &Credentials,
        data_directory: &Path,
    ) -> Result<Self, ApiError> {
        let (host_name, cache_path) = (host_name.to_owned(), data_directory.join("https.pem"));
        let tls = Reloading::new(credentials, move |credentials| {
            credentials.create_api_server_config(&[&host_name], Some(&cache_path))
        })?;
        Ok(Self {
            clients: endpoint.divert_api_clients(tls),
            transport: HttpTransport::new(credentials)?,
            tokens: Reloading::new(credentials, Credentials::read_accepted_tokens)?,
        })
    }

    /// Serves requests until the endpoint closes.
    pub async fn serve_requests(mut self, service: Service) {
        let router = super::build_router(service, self.transport, self.tokens);
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT + RESERVED_CONNECTION_COUNT));
        let client_permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        while let Ok(permit) = permits.clone().acquire_owned().await
            && let Some(ApiClient { stream, peer_address }) = self.clients.recv().await
        {
            let mut stream = Box::pin(TimeoutWriter::new(stream));
            stream.as_mut().set_timeout_pinned(Some(BODY_STALL_TIMEOUT));
            let closure = CancellationToken::new();
            let router = limit_clients(router.clone(), client_permits.clone(), closure.clone());
            let connection = hyper::server::conn::http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .serve_connection(TokioIo::new(stream), router);
            tokio::spawn(async move {
                if let Some(Err(error)) = closure.run_until_cancelled(connection).await {
                    tracing::debug!(peer_address, %error, "API connection failed");
                }
                drop(permit);
            });
        }
    }
}

/// Returns the service of one connection. Its first request of a client waits for one of `permits`,
/// which the connection then keeps. Each request gets `closure`, which closes the connection, as an extension.
fn limit_clients(
    router: Router,
    permits: Arc<Semaphore>,
    closure: CancellationToken,
) -> impl hyper::service::Service<
    Request<Incoming>,
    Response = Response,
    Error = Infallible,
    Future: Send,
> + Send {
    let (router, permit) = (TowerToHyperService::new(router), Arc::new(OnceCell::new()));
    service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(closure.clone());
        let (router, permits, permit) = (router.clone(), permits.clone(), permit.clone());
        async move {
            if request.uri().path() != "/v1/leader"
                && !request.headers().contains_key(FORWARDED_HEADER)
            {
                permit.get_or_init(|| permits.acquire_owned()).await;
            }
            router.call(request).await
        }
    })
}
