//! The client against a scripted replica, which loses replies at exact points.

use shunter_client::{ApiError, Client, ErrorCode, JobOptions, JobUpdate, Upload};
use shunter_transport::{ApiClient, ClusterConfig, Endpoint, Member, Reloading, Role};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

#[derive(Clone, Copy)]
enum Reply {
    Lost,
    Truncated,
    Error(ErrorCode),
}

/// Starts a replica that leads until it has answered one write with each of `replies`.
async fn start_replica(replies: &[Reply]) -> (Client, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let member = Member { id: 1, address: "127.0.0.1:0".into() };
    let mut config = ClusterConfig::create(directory.path(), vec![member]).unwrap();
    let mut endpoint = Endpoint::new(&config, Role::Coordinator).unwrap();
    let tls = Reloading::new(&config.get_credentials(), |files| {
        files.create_api_server_config(&[], None)
    })
    .unwrap();
    let mut clients = endpoint.divert_api_clients(tls);
    let acceptor = endpoint.listen("127.0.0.1:0").await.unwrap();
    config.replicas[0].address = acceptor.get_local_address().to_owned();
    let mut replies = Vec::from_iter(replies.iter().rev().copied());
    tokio::spawn(async move {
        let _acceptor = acceptor;
        while let Some(client) = clients.recv().await {
            let _ = answer_request(client, &mut replies).await;
        }
    });
    (Client::new(&config).unwrap(), directory)
}

async fn answer_request(client: ApiClient, replies: &mut Vec<Reply>) -> std::io::Result<()> {
    let (mut stream, mut head) = (BufReader::new(client.stream), String::new());
    while stream.read_line(&mut head).await? > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    stream.read_exact(&mut vec![0; length.unwrap_or(0)]).await?;
    let code = match head.starts_with("GET /v1/leader") {
        true => replies.is_empty().then_some(ErrorCode::NoQuorum),
        false if head.starts_with("GET /v1/jobs/") => Some(ErrorCode::UnknownJob),
        false => match replies.pop().expect("a write followed a failed probe") {
            Reply::Lost => return Ok(()),
            Reply::Truncated => {
                stream.write_all(b"HTTP/1.1 200 \r\ncontent-length: 9\r\n\r\nhalf").await?;
                return stream.shutdown().await;
            }
            Reply::Error(code) => Some(code),
        },
    };
    let (status, body) = match code {
        Some(code) => (503, serde_json::to_string(&ApiError::new(code, "scripted"))?),
        None => (200, String::new()),
    };
    let response = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}");
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await
}

async fn submit_job(replies: &[Reply]) -> ApiError {
    let (client, _directory) = start_replica(replies).await;
    let model = Upload { file_name: "model.mps".into(), content: "NAME".into() };
    let options = JobOptions { request_id: Some("monday".into()), ..JobOptions::default() };
    client.submit_job(&model, &options, None, None, None).await.unwrap_err()
}

#[tokio::test]
async fn lost_reply_makes_the_outcome_unknown_whatever_later_attempts_say() {
    let error = submit_job(&[Reply::Lost, Reply::Error(ErrorCode::NoQuorum)]).await;
    assert_eq!(
        (error.code, error.request_id.as_deref()),
        (ErrorCode::OutcomeUnknown, Some("monday"))
    );
}

#[tokio::test]
async fn unknown_outcome_on_the_leader_reaches_the_caller() {
    let error = submit_job(&[Reply::Error(ErrorCode::OutcomeUnknown)]).await;
    assert_eq!(error.code, ErrorCode::OutcomeUnknown);
}

#[tokio::test]
async fn refused_attempts_are_no_quorum() {
    let error = submit_job(&[ErrorCode::NotLeader, ErrorCode::NoQuorum].map(Reply::Error)).await;
    assert_eq!((error.code, error.request_id), (ErrorCode::NoQuorum, None));
}

#[tokio::test]
async fn refusal_after_a_lost_reply_stays_a_refusal() {
    let [unknown_job, conflict] = [ErrorCode::UnknownJob, ErrorCode::Conflict].map(Reply::Error);
    let (client, _directory) =
        start_replica(&[Reply::Lost, unknown_job, Reply::Lost, conflict]).await;
    assert_eq!(client.delete_job("1", None).await.unwrap_err().code, ErrorCode::UnknownJob);
    let result = client.update_job("1", &JobUpdate::default(), None).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Conflict);
}

#[tokio::test]
async fn unknown_outcome_of_a_change_names_its_request_id() {
    let (client, _directory) = start_replica(&[Reply::Lost]).await;
    let error = client.cancel_job("1", Some("stop-1")).await.unwrap_err();
    assert_eq!(
        (error.code, error.request_id.as_deref()),
        (ErrorCode::OutcomeUnknown, Some("stop-1"))
    );
}

#[tokio::test]
async fn truncated_replies_of_a_leader_are_not_reported_as_a_lost_quorum() {
    let (client, _directory) = start_replica(&[Reply::Truncated; 1000]).await;
    let (read, write) = tokio::join!(client.list_jobs(), client.delete_job("1", None));
    let errors = [read.unwrap_err(), write.unwrap_err()];
    for (error, code) in errors.iter().zip([ErrorCode::NoQuorum, ErrorCode::OutcomeUnknown]) {
        assert!(error.code == code && error.message.contains("the reply is incomplete"), "{error}");
    }
}
