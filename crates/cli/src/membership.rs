//! The commands that create a cluster and change its replicas.

use std::path::Path;

use serde_json::json;
use shunter_client::{ApiError, Client, NewReplica};
use shunter_transport::{ClusterConfig, Member};

use crate::{
    CommandResult,
    arguments::ReplicaCommand,
    output::{Output, print_notice, quote_path},
};

pub fn create_config(addresses: Vec<String>, directory: &Path) -> Result<ClusterConfig, ApiError> {
    let replicas = addresses.into_iter().zip(1..).map(|(address, id)| Member { id, address });
    ClusterConfig::create(directory, replicas.collect()).map_err(ApiError::bad_input)
}

pub fn initialize_cluster(
    addresses: Vec<String>,
    directory: &Path,
    output: Output,
) -> CommandResult {
    let config = create_config(addresses, directory)?;
    let path = quote_path(config.get_path());
    let coordinators: String = (config.replicas.iter())
        .map(|Member { id, address }| {
            format!("  shunter coordinator --cluster {path} --id {id} --data-dir DIR    # on {address}\n")
        })
        .collect();
    let text = format!(
        "Wrote {path} and credentials/ beside it. Copy both to each coordinator. A worker needs\n\
         only ca.pem and worker.pem from credentials/, and a client ca.pem and api.token. Then run:\n\
         {coordinators}  shunter bootstrap --cluster {path}    # once\n  \
         shunter worker --cluster {path}    # on each worker machine"
    );
    let cluster = config.get_path().to_string_lossy();
    output.print_result(&json!({ "cluster": cluster, "replicas": config.replicas }), &text)
}

pub async fn bootstrap_cluster(cluster_file: &Path, output: Output) -> CommandResult {
    let config = ClusterConfig::load(cluster_file)?;
    let client = Client::new(&config)?;
    client.bootstrap_cluster(&config.replicas).await?;
    let cluster = client.get_cluster().await?;
    let text = format!("The cluster is running. Replica {} is the leader.", cluster.leader_id);
    output.print_result(&cluster, &text)
}

pub async fn change_membership(command: ReplicaCommand, output: Output) -> CommandResult {
    let (ReplicaCommand::Add { id, cluster, .. } | ReplicaCommand::Remove { id, cluster }) =
        &command;
    let (id, mut config) = (*id, ClusterConfig::load(&cluster.path)?);
    let client = Client::new(&config)?;
    let listed_address = config.find_member(id).map(|member| member.address.clone());
    config.replicas.retain(|member| member.id != id);
    let text = if let ReplicaCommand::Add { address, .. } = command {
        let address = address.or(listed_address).ok_or_else(|| {
            ApiError::bad_input(format!(
                "cluster.toml has no replica {id}; pass --address HOST:PORT"
            ))
        })?;
        client.add_replica(&NewReplica { id, address: address.clone() }).await?;
        config.replicas.push(Member { id, address });
        config.replicas.sort_by_key(|member| member.id);
        format!("Replica {id} is a voter.")
    } else {
        let is_member = client.get_cluster().await?.replicas.iter().any(|replica| replica.id == id);
        client.remove_replica(id).await?;
        match is_member {
            true => format!("Replica {id} is removed. Stop its process."),
            false => format!("Replica {id} was not a member. `shunter status` lists the members."),
        }
    };
    match config.save() {
        Ok(()) => output.print_progress("Updated cluster.toml. Copy it to the other machines."),
        Err(error) => print_notice(&format!("warning: update the list of replicas in {error}")),
    }
    output.print_result(&json!({ "id": id, "replicas": config.replicas }), &text)
}
