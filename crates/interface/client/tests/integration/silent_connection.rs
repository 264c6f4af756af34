//! Requests to a server that accepts them and then sends nothing more.

use std::time::Duration;

use http_body_util::BodyExt;
use reqwest::Method;
use shunter_client::{ErrorCode, HttpTransport, send_with_timeout};
use shunter_transport::{ClusterConfig, Endpoint, Member, Reloading, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const BASE_TIMEOUT: Duration = Duration::from_secs(1000);

/// Returns a transport and the URL of a server that answers one request with `response`, keeps the
/// connection open, and pauses the clock so that the timeouts expire at once.
async fn start_server(response: &'static str) -> (HttpTransport, String) {
    let directory = tempfile::tempdir().unwrap();
    let member = Member { id: 1, address: "127.0.0.1:0".into() };
    let config = ClusterConfig::create(directory.path(), vec![member]).unwrap();
    let mut endpoint = Endpoint::new(&config, Role::Coordinator).unwrap();
    let tls = Reloading::new(&config.get_credentials(), |files| {
        files.create_api_server_config(&[], None)
    })
    .unwrap();
    let mut clients = endpoint.divert_api_clients(tls);
    let acceptor = endpoint.listen("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", acceptor.get_local_address());
    tokio::spawn(async move {
        let (_acceptor, mut stream) = (acceptor, clients.recv().await.unwrap().stream);
        stream.read_u8().await.unwrap();
        stream.write_all(response.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        if response.is_empty() {
            tokio::time::pause();
        }
        std::future::pending::<()>().await;
    });
    (HttpTransport::new(&config.get_credentials()).unwrap(), url)
}

async fn assert_times_out(path: &str, body_bytes: usize, expected_message: &str) {
    let (transport, url) = start_server("").await;
    let request = transport.build_request(Method::POST, &url, path).body(vec![0; body_bytes]);
    let result = send_with_timeout(request, Some(body_bytes as u64), BASE_TIMEOUT).await;
    let error = result.err().unwrap();
    assert_eq!((error.code, &error.message[..]), (ErrorCode::OutcomeUnknown, expected_message));
    tokio::time::resume();
}

#[tokio::test]
async fn every_kind_of_request_has_a_timeout() {
    assert_times_out("/v1/jobs/1/cancel", 0, "no reply in 1000s").await;
    assert_times_out("/v1/jobs/1?revision=a&timeout=2.5", 0, "no reply in 1002.5s").await;
    assert_times_out("/v1/jobs/1?revision=a", 0, "no reply in 1060s").await;
    assert_times_out("/v1/jobs/1/audit", 0, "no reply in 1300s").await;
    assert_times_out("/v1/replicas", 0, "no reply in 1300s").await;
    assert_times_out("/v1/jobs", 64 << 20, "no reply in 1300s").await;
}

#[tokio::test]
async fn response_body_that_stalls_is_an_error() {
    let (transport, url) = start_server("HTTP/1.1 200 \r\ncontent-length: 9\r\n\r\nhalf").await;
    let request = transport.build_request(Method::GET, &url, "/v1/jobs/1/audit");
    let response = send_with_timeout(request, Some(0), BASE_TIMEOUT).await.unwrap();
    tokio::time::pause();
    let error = response.into_body().collect().await.unwrap_err();
    assert!(error.is::<tower_http::timeout::TimeoutError>(), "{error}");
}
