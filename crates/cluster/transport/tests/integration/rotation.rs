use std::path::Path;

use shunter_transport::{ClusterConfig, Endpoint, Member, Role, RotationStage};

const STAGES: [RotationStage; 3] =
    [RotationStage::Accept, RotationStage::Switch, RotationStage::Revoke];

fn create_config(directory: &Path) -> ClusterConfig {
    ClusterConfig::create(directory, vec![Member { id: 1, address: "127.0.0.1:1".into() }]).unwrap()
}

/// Returns a worker whose copy of the credentials stays at the current stage.
fn create_worker(source: &Path, directory: &Path) -> Endpoint {
    std::fs::create_dir_all(directory.join("credentials")).unwrap();
    for name in ["cluster.toml", "credentials/ca.pem", "credentials/worker.pem"] {
        std::fs::copy(source.join(name), directory.join(name)).unwrap();
    }
    Endpoint::new(&ClusterConfig::load(&directory.join("cluster.toml")).unwrap(), Role::Worker)
        .unwrap()
}

#[tokio::test]
async fn last_stage_closes_and_refuses_connections_with_the_old_identity() {
    let directory = tempfile::tempdir().unwrap();
    let (path, config) = (directory.path(), create_config(directory.path()));
    let server = Endpoint::new(&config, Role::Coordinator).unwrap();
    let mut acceptor = server.listen("127.0.0.1:0").await.unwrap();
    let address = acceptor.get_local_address().to_owned();
    config.get_credentials().enter_rotation_stage(RotationStage::Accept).unwrap();
    // It trusts both authorities, so only the server can refuse.
    let old_worker = create_worker(path, &path.join("old"));
    let mut old_connection = old_worker.connect(&address, Role::Coordinator).await.unwrap();
    let mut accepted = acceptor.accept().await;

    for stage in &STAGES[1..] {
        config.get_credentials().enter_rotation_stage(*stage).unwrap();
    }
    let exchange_until_closed = async {
        while old_connection.writer.send(&7).await.is_ok()
            && matches!(accepted.reader.receive::<u8>().await, Ok(7))
        {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), exchange_until_closed).await.unwrap();
    assert!(old_worker.connect(&address, Role::Coordinator).await.is_err());
    create_worker(path, &path.join("new")).connect(&address, Role::Coordinator).await.unwrap();
}

#[test]
fn stages_are_ordered_and_keep_the_secret_of_commit_marks() {
    let directory = tempfile::tempdir().unwrap();
    let credentials = create_config(directory.path()).get_credentials();
    let secret = credentials.read_coordinator_secret().unwrap();
    for _ in 0..2 {
        let old_token = credentials.read_api_token().unwrap();
        for stage in &STAGES[..2] {
            assert!(credentials.enter_rotation_stage(RotationStage::Revoke).is_err());
            credentials.enter_rotation_stage(*stage).unwrap();
            let tokens = credentials.read_accepted_tokens().unwrap();
            credentials.enter_rotation_stage(*stage).unwrap();
            assert_eq!(credentials.read_accepted_tokens().unwrap(), tokens);
            assert!(tokens.contains(&old_token));
        }
        credentials.enter_rotation_stage(RotationStage::Revoke).unwrap();
        assert!(!credentials.read_accepted_tokens().unwrap().contains(&old_token));
        assert_eq!(credentials.read_coordinator_secret().unwrap(), secret);
    }
}

#[test]
fn new_authority_ignores_the_mark_key_of_other_credentials() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [rotated, new] = [0, 1].map(|i| create_config(directories[i].path()).get_credentials());
    let new_secret = new.read_coordinator_secret().unwrap();
    STAGES.iter().for_each(|stage| rotated.enter_rotation_stage(*stage).unwrap());
    let [source, target] = [0, 1].map(|i| directories[i].path().join("credentials/mark.key"));
    std::fs::copy(source, target).unwrap();
    assert_eq!(new.read_coordinator_secret().unwrap(), new_secret);
    assert_ne!(rotated.read_coordinator_secret().unwrap(), new_secret);
}
