//! Carries out the recovery barrier: obtains a plan, copies the log and its blobs, stores them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, select_all};
use shunter_defects::{Defect, is_enabled};
use shunter_transport::{Connection, ReplicaId};
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::{Obstacle, Plan, PollRound, decide_from_polls, select_higher_vote};
use crate::blob_transfer::{TRANSFER_STEP_TIMEOUT, receive_blob};
use crate::log_image::{LogImage, Record};
use crate::messages::{Reply, Request};
use crate::node::{FORCE_FILE_NAME, Node};
use crate::peer_client::{CONTROL_TIMEOUT, PeerClient, create_unexpected_reply_error};
use crate::types::Vote;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An obstacle is logged once it has lasted this long: a normal startup has several brief ones.
const OBSTACLE_LOG_DELAY: Duration = Duration::from_secs(3);
/// An override raises the term this far, so that the log it continues is more recent than that of
/// any replica that returns later.
const FORCED_TERM_INCREMENT: u64 = 1 << 20;

/// Returns when the log store holds, durably, a state with which the replica may run Raft.
pub(crate) async fn pass_barrier(node: &Arc<Node>) -> io::Result<()> {
    loop {
        let plan = tokio::select! {
            biased;
            plan = obtain_plan_from_polls(node) => plan,
            plan = obtain_plan_from_leader(node) => plan,
        };
        let _exclusive = node.image_lock.lock().await;
        match copy_log(node, plan).await {
            Ok(image) => {
                tracing::info!(source = plan.source, "passed the recovery barrier");
                return install_image(node, image).await;
            }
            Err(error) => tracing::info!(source = plan.source, %error, "cannot copy the log"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// One client per contact, kept between rounds.
#[derive(Default)]
struct ContactClients(BTreeMap<ReplicaId, PeerClient>);

impl ContactClients {
    fn update_clients(&mut self, node: &Arc<Node>) {
        for (id, address) in node.contacts.borrow().iter() {
            if self.0.get(id).is_none_or(|client| client.get_address() != address) {
                self.0.insert(*id, PeerClient::new(node.clone(), *id, address.clone()));
            }
        }
    }

    async fn poll_contacts(&mut self, node: &Arc<Node>) -> PollRound {
        self.update_clients(node);
        let polls = self
            .0
            .iter_mut()
            .map(|(id, client)| async { Some((*id, client.fetch_report().await.ok()?)) });
        let mut round: PollRound = join_all(polls).await.into_iter().flatten().collect();
        round.insert(node.id, node.create_report());
        round
    }
}

async fn obtain_plan_from_polls(node: &Arc<Node>) -> Plan {
    let (mut clients, mut previous_round) = (ContactClients::default(), PollRound::new());
    let mut contacts = node.contacts.subscribe();
    let (start, mut logged_obstacle) = (Instant::now(), None);
    loop {
        contacts.mark_unchanged();
        let round = clients.poll_contacts(node).await;
        if is_enabled(Defect::SkipRecoveryBarrier)
            && round.values().any(|report| report.vote.is_some())
        {
            return Plan { source: node.id, min_log_id: None, min_vote: None };
        }
        // The most recent log has the current addresses.
        if let Some(newest) = round.values().max_by_key(|report| report.last_log_id) {
            let members = newest.members.values();
            node.add_contacts(members.map(|member| (member.id, member.address.clone())));
        }
        let obstacle = match decide_from_polls(node.id, &previous_round, &round) {
            Ok(plan) if node.is_forced.load(Ordering::SeqCst) => return raise_term(plan, node.id),
            Ok(plan) => return plan,
            Err(obstacle) => obstacle,
        };
        let has_new_answer = round.keys().any(|id| !previous_round.contains_key(id));
        previous_round = round;
        if start.elapsed() >= OBSTACLE_LOG_DELAY && logged_obstacle.as_ref() != Some(&obstacle) {
            tracing::warn!("recovery barrier: {obstacle}");
            logged_obstacle = Some(obstacle.clone());
        }
        let delay =
            if obstacle == Obstacle::NotBootstrapped { CONTROL_TIMEOUT } else { RETRY_DELAY };
        *node.obstacle.lock() = Some(obstacle);
        if !has_new_answer {
            timeout(delay, contacts.changed()).await.ok();
        }
    }
}

fn raise_term(plan: Plan, own_id: ReplicaId) -> Plan {
    tracing::warn!("the operator overrode the recovery barrier; acknowledged data may be lost");
    let term = plan.min_vote.map_or(0, |vote| vote.leader_id().term);
    Plan { min_vote: Some(Vote::new(term + FORCED_TERM_INCREMENT, own_id)), ..plan }
}

/// Asks every contact independently, so that a silent one does not delay the leader's answer.
async fn obtain_plan_from_leader(node: &Arc<Node>) -> Plan {
    let mut contacts = node.contacts.subscribe();
    loop {
        let requests: Vec<_> = (contacts.borrow_and_update().iter())
            .map(|(id, address)| Box::pin(request_barrier(node, *id, address.clone())))
            .collect();
        if requests.is_empty() {
            contacts.changed().await.ok();
            continue;
        }
        tokio::select! {
            biased;
            (plan, ..) = select_all(requests) => return plan,
            _ = contacts.changed() => {}
        }
    }
}

async fn request_barrier(node: &Arc<Node>, source: ReplicaId, address: String) -> Plan {
    let mut client = PeerClient::new(node.clone(), source, address);
    loop {
        let reply = client.call_peer(&Request::CommitBarrier, 2 * CONTROL_TIMEOUT).await;
        if let Ok(Reply::BarrierCommitted(log_id)) = reply {
            let leader = log_id.leader_id;
            let min_vote = Some(Vote::new_committed(leader.term, leader.node_id));
            return Plan { source, min_log_id: Some(log_id), min_vote };
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns the state that `plan` demands, with all its blobs durable and pinned.
async fn copy_log(node: &Arc<Node>, plan: Plan) -> io::Result<LogImage> {
    let mut image = node.storage.log.with_image(LogImage::clone);
    if plan.source != node.id {
        let address = node.contacts.borrow()[&plan.source].clone();
        let client = PeerClient::new(node.clone(), plan.source, address);
        let mut connection = client.open_connection().await?;
        image = fetch_entries(&mut connection, image).await?;
        fetch_blobs(&mut connection, node, &mut image).await?;
    }
    if image.get_last_log_id() < plan.min_log_id {
        return Err(io::Error::other("the log of the source became shorter"));
    }
    image.vote = select_higher_vote(image.vote, plan.min_vote);
    Ok(image)
}

/// Returns the peer's log, reusing the prefix that `own` has in common with it.
async fn fetch_entries(connection: &mut Connection, mut own: LogImage) -> io::Result<LogImage> {
    let known_log_ids = [own.get_last_log_id(), own.committed].into_iter().flatten();
    let known_log_ids = known_log_ids.filter(|log_id| own.contains_log_id(*log_id)).collect();
    let request = Request::CopyLog { known_log_ids };
    timeout(CONTROL_TIMEOUT, connection.writer.send(&request)).await??;
    let Reply::CopyLog { mut image, common_log_id, entry_count } =
        timeout(TRANSFER_STEP_TIMEOUT, connection.reader.receive()).await??
    else {
        return Err(create_unexpected_reply_error());
    };
    image.vote = select_higher_vote(image.vote, own.vote);
    if common_log_id.is_some() {
        own.apply_record(Record::TruncateAfter(common_log_id));
        (image.snapshot, image.entries) = (own.snapshot, own.entries);
    }
    for _ in 0..entry_count {
        let entry = timeout(TRANSFER_STEP_TIMEOUT, connection.reader.receive()).await??;
        image.entries.push_back(entry);
    }
    Ok(image)
}

async fn fetch_blobs(
    connection: &mut Connection,
    node: &Node,
    image: &mut LogImage,
) -> io::Result<()> {
    let blobs = &node.storage.blobs;
    for reference in image.list_blobs_mut().collect::<Vec<_>>() {
        if !blobs.pin_blob(reference) {
            let request = Request::CopyBlob(reference.id);
            timeout(CONTROL_TIMEOUT, connection.writer.send(&request)).await??;
            *reference = receive_blob(connection, blobs, reference.id).await?;
        }
    }
    Ok(())
}

/// Rewrites the log file even if nothing was copied. That removes a torn tail, and makes durable
/// what an earlier process left only in the page cache.
async fn install_image(node: &Node, image: LogImage) -> io::Result<()> {
    if node.is_forced.load(Ordering::SeqCst) {
        node.disk.remove_file(FORCE_FILE_NAME).await?;
    }
    node.storage.log.replace_image(image);
    node.storage.log.flush_log().await?;
    node.is_damaged.store(false, Ordering::SeqCst);
    *node.obstacle.lock() = None;
    Ok(())
}
