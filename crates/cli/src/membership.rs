//! The commands that create a cluster and change its replicas or credentials.

use std::path::Path;

use serde_json::json;
use shunter_client::{ApiError, Client, ErrorCode, NewReplica, ReplicaStatus};
use shunter_transport::{ClusterConfig, Member, RotationStage};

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

pub fn rotate_credentials(stage_number: u8, cluster_file: &Path, output: Output) -> CommandResult {
    let (stage, next_step) = match stage_number {
        1 => (RotationStage::Accept, "run `shunter rotate 2`"),
        2 => (RotationStage::Switch, "run `shunter rotate 3`"),
        _ => (RotationStage::Revoke, "the old credentials no longer work"),
    };
    ClusterConfig::load(cluster_file)?.get_credentials().enter_rotation_stage(stage)?;
    let text = format!(
        "credentials/ is at stage {stage_number}. Copy the files of each role to every coordinator, \
         worker and client.\nFrom 5 s after the last copy, {next_step}."
    );
    output.print_result(&json!({ "stage": stage_number }), &text)
}

pub async fn bootstrap_cluster(cluster_file: &Path, output: Output) -> CommandResult {
    let config = ClusterConfig::load(cluster_file)?;
    let client = Client::new(&config)?;
    client.bootstrap_cluster(&config.replicas).await?;
    let cluster = client.get_cluster().await?;
    let text = format!("The cluster is running. Replica {} is the leader.", cluster.leader_id);
    output.print_result(&cluster, &text)
}

fn check_planned_stop(id: u64, mut replicas: Vec<ReplicaStatus>) -> Result<(), ApiError> {
    if replicas.iter().all(|replica| replica.id != id) {
        return Err(ApiError::bad_input(format!("replica {id} is not a member")));
    }
    replicas.retain(|replica| replica.role != "learner");
    let (healthy, unhealthy): (Vec<_>, Vec<_>) = (replicas.iter())
        .filter(|replica| replica.id != id)
        .partition(|replica| replica.is_healthy && !replica.is_disk_full);
    if 2 * healthy.len() > replicas.len() {
        return Ok(());
    }
    let remedy = match Vec::from_iter(unhealthy.iter().map(|replica| replica.id)) {
        ids if ids.is_empty() => "only a cluster of three or more tolerates that".to_owned(),
        ids if unhealthy.iter().all(|replica| replica.is_healthy) => {
            format!("first free space on the full disks of replicas {ids:?}")
        }
        ids => format!("first repair or replace replicas {ids:?}"),
    };
    let message = format!("stopping replica {id} would pause the cluster; {remedy}");
    Err(ApiError::new(ErrorCode::Conflict, message))
}

pub async fn change_membership(command: ReplicaCommand, output: Output) -> CommandResult {
    let (ReplicaCommand::Add { id, cluster, .. }
    | ReplicaCommand::CheckStop { id, cluster }
    | ReplicaCommand::Remove { id, cluster }) = &command;
    let (id, mut config) = (*id, ClusterConfig::load(&cluster.path)?);
    let client = Client::new(&config)?;
    if matches!(command, ReplicaCommand::CheckStop { .. }) {
        check_planned_stop(id, client.poll_cluster().await?.replicas)?;
        return output.print_result(&json!({ "id": id }), &format!("Replica {id} may stop."));
    }
    let listed_address = config.find_member(id).map(|member| member.address.clone());
    let is_listed_ahead = matches!(command, ReplicaCommand::Add { address: None, .. });
    let text = if let ReplicaCommand::Add { address, .. } = command {
        let address = address.or(listed_address).ok_or_else(|| {
            ApiError::bad_input(format!(
                "cluster.toml has no replica {id}; pass --address HOST:PORT"
            ))
        })?;
        client.add_replica(&NewReplica { id, address }).await?;
        format!("Replica {id} is a voter.")
    } else {
        let is_member = client.get_cluster().await?.replicas.iter().any(|replica| replica.id == id);
        client.remove_replica(id).await?;
        match is_member {
            true => format!("Replica {id} is removed. Stop its process."),
            false => format!("Replica {id} was not a member. `shunter status` lists the members."),
        }
    };
    // The file may be older than other changes, so the cluster's own list replaces it.
    let cluster = client.get_cluster().await.map_err(|error| {
        let message = format!(
            "{text} But the new list of members is unavailable, so cluster.toml is unchanged; \
             repeat the command. {}",
            error.message
        );
        ApiError::new(ErrorCode::OutcomeUnknown, message)
    })?;
    let voters = cluster.replicas.into_iter().filter(|replica| replica.role != "learner");
    let mut members: Vec<_> =
        voters.map(|replica| Member { id: replica.id, address: replica.address }).collect();
    // A file that named this replica before it was added may name the next one too.
    config.replicas.retain(|listed| {
        let is_member =
            |member: &Member| member.id == listed.id || member.address == listed.address;
        is_listed_ahead && listed.id > id && !members.iter().any(is_member)
    });
    config.replicas.append(&mut members);
    config.replicas.sort_by_key(|member| member.id);
    match config.save() {
        Ok(()) => output.print_progress("Updated cluster.toml. Copy it to the other machines."),
        Err(error) => print_notice(&format!("warning: update the list of replicas in {error}")),
    }
    output.print_result(&json!({ "id": id, "replicas": config.replicas }), &text)
}
