//! Access control and the HTTP API, as a plain HTTP client sees them.

use reqwest::{
    Method, StatusCode,
    blocking::{Client, RequestBuilder, multipart::Form},
};
use serde_json::Value;
use shunter_transport::ClusterConfig;

use crate::{
    cluster::Cluster,
    models::SMALL_MODEL,
    process::{assert_contains, wait_until},
};

/// An HTTP client of one replica.
pub struct Replica {
    client: Client,
    address: String,
    token: String,
}

impl Replica {
    pub fn new(cluster: &Cluster, index: usize) -> Self {
        let config = ClusterConfig::load(&cluster.get_path("cluster/cluster.toml")).unwrap();
        let credentials = config.get_credentials();
        let tls = credentials.create_api_client_config().unwrap();
        Self {
            client: Client::builder().tls_backend_preconfigured(tls).no_proxy().build().unwrap(),
            address: config.replicas[index].address.clone(),
            token: credentials.read_api_token().unwrap(),
        }
    }

    fn build_anonymous(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("https://{}{path}", self.address))
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.build_anonymous(method, path).bearer_auth(&self.token)
    }
}

#[track_caller]
fn send_request(request: RequestBuilder, expected_status: u16) -> Value {
    let response = request.send().unwrap();
    assert_eq!(response.status(), expected_status, "{:?}", response.text());
    response.json().unwrap()
}

/// Copies `cluster.toml` and the listed credentials to the directory `name`.
fn copy_credentials(cluster: &Cluster, name: &str, file_names: &[&str]) {
    std::fs::create_dir_all(cluster.get_path(&format!("{name}/credentials"))).unwrap();
    let paths = file_names.iter().map(|file_name| format!("credentials/{file_name}"));
    for path in paths.chain(["cluster.toml".to_owned()]) {
        cluster
            .write_file(&format!("{name}/{path}"), &cluster.read_file(&format!("cluster/{path}")));
    }
}

#[test]
fn every_documented_operation_needs_the_token() {
    let cluster = Cluster::start(1, 0);
    let replica = Replica::new(&cluster, 0);
    let document = send_request(replica.build_anonymous(Method::GET, "/openapi.json"), 200);
    let mut public_paths = Vec::new();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{job_id}", "1").replace("{id}", "1");
        for name in operations.as_object().unwrap().keys() {
            let method: Method = name.to_uppercase().parse().unwrap();
            let request = || replica.build_anonymous(method.clone(), &path);
            let statuses = [request(), request().bearer_auth(&replica.token[1..])]
                .map(|request| request.send().unwrap().status());
            if statuses != [StatusCode::UNAUTHORIZED; 2] {
                public_paths.push(template);
            }
        }
    }
    assert_eq!(public_paths, ["/healthz", "/readyz"]);
    assert!(document["paths"].as_object().unwrap().len() > 15);
    let plain_url = format!("http://{}/healthz", replica.address);
    assert!(replica.client.get(plain_url).send().is_err(), "the port answered without TLS");
}

#[test]
fn each_role_works_with_its_own_credentials_and_no_others() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    copy_credentials(&cluster, "worker", &["ca.pem", "worker.pem"]);
    copy_credentials(&cluster, "client", &["ca.pem", "api.token"]);
    let _worker = cluster.spawn_node("worker --threads 1 --cluster worker/cluster.toml");
    assert_eq!(cluster.run_json("solve small.lp --cluster client/cluster.toml")["objective"], 18.0);

    for (command, missing_file) in [
        ("submit small.lp --cluster worker/cluster.toml", "api.token"),
        ("coordinator --id 1 --data-dir data --cluster worker/cluster.toml", "coordinator.pem"),
        ("worker --cluster client/cluster.toml", "worker.pem"),
    ] {
        assert_contains(&cluster.expect_error(command, 2, "bad_input"), missing_file);
    }
    cluster.write_file("client/credentials/api.token", "wrong");
    let message = cluster.expect_error("jobs --cluster client/cluster.toml", 2, "unauthorized");
    assert_contains(&message, "credentials/api.token");
}

#[test]
fn follower_forwards_an_upload_to_the_leader() {
    let cluster = Cluster::start(3, 1);
    let follower = Replica::new(&cluster, (cluster.find_leader() + 1) % 3);
    let form = Form::new().text("model", SMALL_MODEL).text("options", r#"{"name": "forwarded"}"#);
    let mut job =
        send_request(follower.build_request(Method::POST, "/v1/jobs").multipart(form), 200);
    while job["status"] == "running" {
        let path = format!("/v1/jobs/1?timeout=20&revision={}", job["revision"].as_str().unwrap());
        job = send_request(follower.build_request(Method::GET, &path), 200);
    }
    assert_eq!((&job["name"], &job["objective"]), (&"forwarded".into(), &18.0.into()));
    assert_eq!(
        send_request(follower.build_request(Method::POST, "/v1/jobs/1/cancel"), 200)["status"],
        "optimal"
    );
    let refusal = send_request(follower.build_request(Method::GET, "/v1/leader"), 503);
    assert_eq!(refusal["error"], "not_leader");
    let get_text = |path| follower.build_request(Method::GET, path).send().unwrap().text().unwrap();
    assert_contains(&get_text("/v1/jobs/1/solution.sol"), "=obj= 18\n");
    assert_contains(&get_text("/metrics"), "shunter_is_leader 0");
    assert_eq!(get_text("/readyz"), "ok\n");
}

#[test]
fn bad_requests_get_json_errors() {
    let cluster = Cluster::start(1, 0);
    let replica = Replica::new(&cluster, 0);
    let submit = |options: &'static str| {
        let form = Form::new().text("model", SMALL_MODEL).text("options", options);
        replica.build_request(Method::POST, "/v1/jobs").multipart(form)
    };
    for (request, status, error, expected) in [
        (submit(r#"{"gapp": 1}"#), 400, "bad_input", "gapp"),
        (submit(r#"{"gap": -1}"#), 400, "bad_input", "gap is -1"),
        (submit(r#"{"format": "csv"}"#), 400, "bad_input", "mknap"),
        (submit(r#"{"replace": true}"#), 400, "bad_input", "start_job"),
        (replica.build_request(Method::POST, "/v1/jobs").body("x"), 400, "bad_input", "multipart"),
        (replica.build_request(Method::GET, "/v1/jobs/1?timeout=x"), 400, "bad_input", "timeout"),
        (replica.build_request(Method::GET, "/v2/jobs"), 404, "version_mismatch", "/v1"),
        (replica.build_request(Method::PUT, "/v1/jobs"), 405, "bad_input", "PUT"),
    ] {
        let body = send_request(request, status);
        assert_eq!(body["error"], error, "{body}");
        assert_contains(body["message"].as_str().unwrap(), expected);
    }
    assert_eq!(cluster.run_json("jobs")["jobs"], Value::Array(Vec::new()));
}

#[test]
fn oversized_upload_is_refused_before_its_transfer() {
    let cluster = Cluster::start(1, 0);
    let Replica { address, token, .. } = Replica::new(&cluster, 0);
    let mut curl = cluster.build_command("curl");
    curl.args(["--noproxy", "*", "--cacert", "cluster/credentials/ca.pem", "--request", "POST"]);
    curl.args(["--oauth2-bearer", &token, "--header", "Content-Length: 3000000000"]);
    let output = curl.arg(format!("https://{address}/v1/jobs")).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), r#""error":"too_large""#);

    std::fs::File::create(cluster.get_path("sparse.mps")).unwrap().set_len(1 << 40).unwrap();
    assert_contains(&cluster.expect_error("submit sparse.mps", 2, "too_large"), "gzip");
}

#[test]
fn credentials_of_another_cluster_are_refused() {
    let cluster = Cluster::start(1, 0);
    let address = Replica::new(&cluster, 0).address;
    cluster.run_json(&format!("init --coordinators {address} --output other"));
    let message = cluster.expect_error("jobs --cluster other/cluster.toml", 2, "bad_input");
    assert_contains(&message, "invalid peer certificate");

    // This worker trusts the coordinator, but the coordinator's authority has not signed its key.
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.run_json("submit small.lp");
    copy_credentials(&cluster, "foreign", &["ca.pem"]);
    cluster.write_file(
        "foreign/credentials/worker.pem",
        &cluster.read_file("other/credentials/worker.pem"),
    );
    let _worker = cluster.spawn_node("worker --threads 1 --cluster foreign/cluster.toml");
    let has_refused = || {
        let log = cluster.read_file("cluster/coordinator-1.log");
        log.contains("invalid peer certificate").then_some(())
    };
    wait_until("the refusal of the worker", has_refused);
    let job = cluster.run_json("status 1");
    assert_eq!((&job["worker_count"], &job["objective"]), (&0.into(), &Value::Null));
}
