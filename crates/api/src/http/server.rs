//! The HTTP server. It shares the coordinator's port, and bounds its connections.

use std::{sync::Arc, time::Duration};

use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use shunter_client::{ApiError, BODY_STALL_TIMEOUT, HttpTransport};
use shunter_transport::{ApiClient, Credentials, Endpoint};
use tokio::sync::{Semaphore, mpsc};
use tokio_io_timeout::TimeoutWriter;

use crate::Service;

/// Keeps clients from using the file descriptors that workers need.
const MAX_CONNECTION_COUNT: usize = 1024;
/// Also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// The HTTPS server of one coordinator.
pub struct ApiServer {
    clients: mpsc::Receiver<ApiClient>,
    transport: HttpTransport,
    token: String,
}

impl ApiServer {
    /// Takes the clients of `endpoint` that are not nodes, with a certificate for `host_name`.
    pub fn attach(
        endpoint: &mut Endpoint,
        host_name: &str,
        credentials: &Credentials,
    ) -> Result<Self, ApiError> {
        Ok(Self {
            clients: endpoint
                .divert_api_clients(credentials.create_api_server_config(&[host_name])?),
            transport: HttpTransport::new(credentials)?,
            token: credentials.read_api_token()?,
        })
    }

    /// Serves requests until the endpoint closes.
    pub async fn serve_requests(mut self, service: Service) {
        let router = super::build_router(service, self.transport, self.token);
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        while let Ok(permit) = permits.clone().acquire_owned().await
            && let Some(ApiClient { stream, peer_address }) = self.clients.recv().await
        {
            let mut stream = Box::pin(TimeoutWriter::new(stream));
            stream.as_mut().set_timeout_pinned(Some(BODY_STALL_TIMEOUT));
            let connection = hyper::server::conn::http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
            tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(peer_address, %error, "API connection failed");
                }
                drop(permit);
            });
        }
    }
}
