//! Handshakes, roles and credential files, on loopback.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use shunter_transport::{
    ClusterConfig, ClusterId, Endpoint, Member, MemoryNetwork, Network, Reloading, Role, TcpNetwork,
};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;

fn create_cluster() -> (TempDir, ClusterConfig) {
    let directory = TempDir::new().unwrap();
    let member = Member { id: 1, address: "127.0.0.1:1".into() };
    let config = ClusterConfig::create(directory.path(), vec![member]).unwrap();
    (directory, config)
}

/// Starts a server that sends the name of each client's role, and returns its address.
async fn start_server(endpoint: Endpoint) -> String {
    let mut acceptor = endpoint.listen("127.0.0.1:0").await.unwrap();
    let address = acceptor.get_local_address().to_owned();
    tokio::spawn(async move {
        loop {
            let mut connection = acceptor.accept().await;
            connection.writer.send(&format!("{:?}", connection.peer_role)).await.unwrap();
        }
    });
    address
}

async fn fetch_role(client: &Endpoint, address: &str) -> std::io::Result<String> {
    client.connect(address, Role::Coordinator).await?.reader.receive().await
}

#[tokio::test]
async fn server_learns_the_certified_role() {
    let (_directory, config) = create_cluster();
    let address = start_server(Endpoint::new(&config, Role::Coordinator).unwrap()).await;
    for role in [Role::Worker, Role::Coordinator] {
        let client = Endpoint::new(&config, role).unwrap();
        assert_eq!(fetch_role(&client, &address).await.unwrap(), format!("{role:?}"));
    }
}

#[tokio::test]
async fn worker_certificate_cannot_act_as_coordinator() {
    let (directory, config) = create_cluster();
    let coordinator = Endpoint::new(&config, Role::Coordinator).unwrap();
    let address = start_server(coordinator.clone()).await;
    let credentials = directory.path().join("credentials");
    std::fs::copy(credentials.join("worker.pem"), credentials.join("coordinator.pem")).unwrap();
    let misconfigured = Endpoint::new(&config, Role::Coordinator).unwrap();
    assert!(fetch_role(&misconfigured, &address).await.is_err());
    assert!(fetch_role(&coordinator, &start_server(misconfigured).await).await.is_err());
}

#[tokio::test]
async fn foreign_and_plaintext_clients_are_refused() {
    let (_directory, config) = create_cluster();
    let address = start_server(Endpoint::new(&config, Role::Coordinator).unwrap()).await;
    let (_other_directory, other_config) = create_cluster();
    let foreign = Endpoint::new(&other_config, Role::Worker).unwrap();
    let plaintext = Endpoint::new_in_process(Arc::new(TcpNetwork), config.cluster_id, Role::Worker);
    assert!(fetch_role(&foreign, &address).await.is_err());
    assert!(fetch_role(&plaintext, &address).await.is_err());
}

#[tokio::test]
async fn other_cluster_id_is_refused_by_name() {
    let network = Arc::new(MemoryNetwork::default());
    let server = Endpoint::new_in_process(network.clone(), ClusterId(1), Role::Coordinator);
    let client = Endpoint::new_in_process(network, ClusterId(2), Role::Worker);
    let error = fetch_role(&client, &start_server(server).await).await.unwrap_err();
    assert!(error.to_string().contains("belongs to cluster"), "{error}");
}

#[tokio::test]
async fn earlier_protocol_version_is_refused_by_name() {
    let network = Arc::new(MemoryNetwork::default());
    let mut listener = network.listen("server:1").await.unwrap();
    let client = Endpoint::new_in_process(network, ClusterId(1), Role::Worker);
    let serve = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(b"SHNT\x03\0\0\0").await.unwrap();
        stream
    };
    let (result, _stream) = tokio::join!(fetch_role(&client, "server:1"), serve);
    assert!(result.unwrap_err().to_string().contains("protocol version 3, expected at least 5"));
}

#[tokio::test]
async fn peers_agree_on_the_highest_common_protocol_version() {
    let network = Arc::new(MemoryNetwork::default());
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
    let server = endpoint.clone().with_protocol_versions(5..=6);
    let mut acceptor = server.listen("server:1").await.unwrap();
    for (versions, expected) in [
        (4..=4, Err("needs protocol version 5, expected at most 4; upgrade this node")),
        (4..=5, Ok(5)),
        (4..=7, Ok(6)),
        (6..=7, Ok(6)),
        (7..=99, Err("uses protocol version 6, expected at least 7; upgrade the peer")),
    ] {
        let client = endpoint.clone().with_protocol_versions(versions);
        let result = client.connect("server:1", Role::Coordinator).await;
        match expected {
            Ok(version) => {
                assert_eq!(result.as_ref().unwrap().protocol_version, version);
                assert_eq!(acceptor.accept().await.protocol_version, version);
            }
            Err(message) => assert!(result.err().unwrap().to_string().ends_with(message)),
        }
    }
}

#[test]
fn secrets_are_private_and_a_worker_needs_only_its_own() {
    let (directory, config) = create_cluster();
    for name in ["ca.key", "api.token", "coordinator.pem", "worker.pem"] {
        let path = directory.path().join("credentials").join(name);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{name}");
        if name != "worker.pem" {
            std::fs::remove_file(path).unwrap();
        }
    }
    assert!(Endpoint::new(&config, Role::Worker).is_ok());
    let error = Endpoint::new(&config, Role::Coordinator).err().unwrap();
    assert!(error.to_string().contains("coordinator.pem"), "{error}");
}

#[test]
fn config_loads_as_editors_save_it_and_refuses_other_versions() {
    let (directory, config) = create_cluster();
    let text = std::fs::read_to_string(config.get_path()).unwrap();
    std::fs::write(config.get_path(), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(ClusterConfig::load(config.get_path()).unwrap(), config);
    assert!(ClusterConfig::create(directory.path(), config.replicas.clone()).is_err());

    let text = text.replace("format_version = 1", "format_version = 7");
    std::fs::write(config.get_path(), text).unwrap();
    let error = ClusterConfig::load(config.get_path()).unwrap_err();
    assert!(error.to_string().contains("format_version is 7"), "{error}");
}

#[tokio::test]
async fn api_shares_the_port_and_verifies_only_for_its_hosts() {
    // The credentials come from another `init`, as they do after a rotation.
    let ((_directory, original), (_new_directory, replacement)) =
        (create_cluster(), create_cluster());
    std::fs::copy(original.get_path(), replacement.get_path()).unwrap();
    let config = ClusterConfig::load(replacement.get_path()).unwrap();
    let credentials = config.get_credentials();
    let server_config = Reloading::new(&credentials, |files| {
        files.create_api_server_config(&["planner.example"], None)
    })
    .unwrap();
    let mut endpoint = Endpoint::new(&config, Role::Coordinator).unwrap();
    let mut api_clients = endpoint.divert_api_clients(server_config);
    let address = start_server(endpoint.clone()).await;
    let client_config = credentials.create_api_client_config().unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(client_config));
    for (host, is_valid) in [("planner.example", true), ("127.0.0.1", true), ("b.example", false)] {
        let stream = TcpNetwork.connect(&address).await.unwrap();
        let client = connector.connect(host.try_into().unwrap(), stream).await;
        assert_eq!(client.is_ok(), is_valid, "{host}");
        if is_valid {
            assert!(api_clients.recv().await.is_some());
        }
    }
    assert_eq!(fetch_role(&endpoint, &address).await.unwrap(), "Coordinator");
    assert!(api_clients.is_empty());
}
