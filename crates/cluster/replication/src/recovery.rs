//! Carries out the recovery barrier: obtains a plan, and stores the log that it demands.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, select_all};
use shunter_defects::{Defect, is_enabled};
use shunter_transport::ReplicaId;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::{
    Obstacle, Plan, PollRound, Report, decide_from_polls, find_restore_conflict, hide_other_logs,
};
use crate::diverged_logs::{check_configured_logs, hide_diverged_logs};
use crate::history::HistoryId;
use crate::history_selection::select_newest_log;
use crate::log_copy::{CopyError, copy_log, lacks_commit};
use crate::log_image::LogImage;
use crate::messages::{Claim, Reply, Request};
use crate::node::Node;
use crate::peer_client::{CONTROL_TIMEOUT, MAX_DATA_TIMEOUT, PeerClient};
use crate::released_blobs::remove_tombstones;
use crate::terms::skip_terms_after_full_stop;
use crate::types::Vote;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An obstacle is logged once it has lasted this long: a normal startup has several brief ones.
const OBSTACLE_LOG_DELAY: Duration = Duration::from_secs(3);
/// A conflict needs the operator, and each attempt may make the leader commit an entry.
const CONFLICT_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Returns when the log store holds, durably, a state with which the replica may run Raft.
pub(crate) async fn pass_barrier(node: &Arc<Node>) -> io::Result<()> {
    let (mut barrier, mut restarted) = (node.barrier.subscribe(), PollRound::new());
    add_reported_contacts(node, &[(node.id, node.create_report())].into());
    loop {
        let fence_count = barrier.borrow_and_update().fence_count;
        let (plan, image, _exclusive) = tokio::select! {
            biased;
            _ = barrier.changed() => continue,
            prepared = prepare_image(node, &mut restarted) => prepared,
        };
        let is_passed = node.barrier.send_if_modified(|state| {
            state.is_passed = state.fence_count == fence_count;
            // A report that has passed the barrier must have the vote of the plan.
            state.is_passed.then(|| replace_image(node, &plan, image)).is_some()
        });
        if is_passed {
            return store_image(node, plan).await;
        }
    }
}

/// Returns a plan and its log, with the lock that keeps a bootstrap from replacing the log.
async fn prepare_image<'a>(
    node: &'a Arc<Node>,
    restarted: &mut PollRound,
) -> (Plan, LogImage, MutexGuard<'a, ()>) {
    loop {
        let plan = tokio::select! {
            biased;
            plan = obtain_plan_from_polls(node, restarted) => plan,
            plan = obtain_plan_from_leader(node), if !node.is_restoring => plan,
        };
        let exclusive = node.image_lock.lock().await;
        let delay = match copy_log(node, &plan).await {
            Ok(image) => return (plan, image, exclusive),
            Err(CopyError::Conflict(obstacle)) => {
                node.report_obstacle(obstacle);
                CONFLICT_RETRY_DELAY
            }
            Err(CopyError::Transfer(error)) => {
                tracing::info!(source = plan.source, %error, "cannot copy the log");
                RETRY_DELAY
            }
        };
        drop(exclusive);
        sleep(delay).await;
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

    /// Sends each contact the request that `choose_request` returns for it, if any.
    async fn poll_contacts(
        &mut self,
        node: &Arc<Node>,
        choose_request: impl Fn(ReplicaId) -> Option<Request>,
    ) -> PollRound {
        self.update_clients(node);
        let polls = self.0.iter_mut().map(|(id, client)| {
            let request = choose_request(*id);
            async move { Some((*id, client.request_report(&request?).await.ok()?)) }
        });
        join_all(polls).await.into_iter().flatten().collect()
    }
}

/// `restarted` accumulates the last report of each replica that this boot's override told to restart.
async fn obtain_plan_from_polls(node: &Arc<Node>, restarted: &mut PollRound) -> Plan {
    let (mut clients, mut previous_round) = (ContactClients::default(), PollRound::new());
    let (mut contacts, mut claim) = (node.contacts.subscribe(), None::<Claim>);
    let (start, mut obstacle, mut logged_obstacle) = (Instant::now(), None, None);
    loop {
        if node.is_restore_refused.load(Ordering::SeqCst) {
            return std::future::pending().await;
        }
        contacts.mark_unchanged();
        let choose_request = |id| match &obstacle {
            Some(Obstacle::Fencing(history, ids)) if ids.contains(&id) => {
                Some(Request::Fence { overridden_history: Some(history.clone()) })
            }
            // A silent replica would keep the fenced ones waiting.
            Some(Obstacle::Fencing(..)) => {
                previous_round.contains_key(&id).then_some(Request::Poll)
            }
            _ => Some(claim.clone().map_or(Request::Poll, Request::Claim)),
        };
        let mut round = clients.poll_contacts(node, choose_request).await;
        if node.is_forced.load(Ordering::SeqCst) {
            round.values_mut().for_each(Report::include_replayable_log);
        }
        if let Some(Obstacle::Fencing(_, ids)) = &obstacle {
            let silent = ids.iter().filter(|id| !round.contains_key(id));
            restarted.extend(silent.map(|id| (*id, previous_round[id].clone())));
        }
        let restarted_logs =
            restarted.iter().map(|(id, r)| (*id, (r.history.clone(), r.last_log_id)));
        let own = Report { restarted_logs: restarted_logs.collect(), ..node.create_report() };
        round.insert(node.id, own);
        if is_enabled(Defect::SkipRecoveryBarrier)
            && let Some(report) = round.values().find(|report| report.vote.is_some())
            && let Some(claim) = create_claim(node, &round)
        {
            node.storage.log.merge_admissions(&claim.admissions);
            let (source, history) = (node.id, report.history.clone());
            let own = node.storage.log.with_image(LogImage::clone);
            node.storage.log.replace_image(LogImage { history: history.clone(), ..own });
            return Plan {
                source,
                history,
                min_log_id: None,
                min_vote: None,
                fenced_boot_ids: None,
            };
        }
        let conflict = node.is_restoring.then(|| find_restore_conflict(node.id, &round)).flatten();
        if node.is_restoring {
            let logs = round.values().filter_map(|r| Some((r.history.clone(), r.last_log_id?)));
            *node.discarded_logs.lock() = logs.collect();
        }
        if node.is_restoring
            && let Some(running_id) = hide_other_logs(node.id, &mut round)
        {
            // The refusal is final: a later round without a quorum may be only a brief outage.
            node.is_restore_refused.store(true, Ordering::SeqCst);
            node.is_forced.store(false, Ordering::SeqCst);
            node.report_obstacle(Obstacle::RestoreBlocked(running_id));
            continue;
        }
        let divergence = hide_diverged_logs(node.id, &mut round);
        add_reported_contacts(node, &round);
        merge_member_admissions(node, &round);
        let decision = decide_from_polls(node.id, &previous_round, &round)
            .and_then(|plan| check_configured_logs(node.id, plan, &round));
        let current = match decision.and_then(|plan| check_own_log(node, plan, &round)) {
            Ok(plan) => {
                // The only member has no peer that would report its admission.
                claim.inspect(|claim| node.storage.log.merge_admissions(&claim.admissions));
                if !round.values().any(|report| report.is_leader) {
                    node.open_reserve_if_full().await;
                }
                return match node.is_standalone {
                    true => plan,
                    false => skip_terms_after_full_stop(plan, &round),
                };
            }
            // The refusal is final: the operator has to stop a replica to compare its log.
            Err(obstacle @ Obstacle::OverrideConflict { .. }) => {
                node.report_obstacle(obstacle);
                return std::future::pending().await;
            }
            Err(obstacle @ Obstacle::Unreachable(_)) => conflict.unwrap_or(obstacle),
            Err(obstacle @ Obstacle::NotMember) => divergence.unwrap_or(obstacle),
            Err(obstacle) => obstacle,
        };
        // Only the answer to a claim implies that the admission is durable.
        claim = create_claim(node, &round).or(claim);
        *node.claimed_address.lock() = claim.as_ref().map(|claim| claim.address.clone());
        let has_new_answer = round.keys().any(|id| !previous_round.contains_key(id));
        previous_round = round;
        if start.elapsed() >= OBSTACLE_LOG_DELAY && logged_obstacle.as_ref() != Some(&current) {
            tracing::warn!("recovery barrier: {current}");
            logged_obstacle = Some(current.clone());
        }
        obstacle = Some(current);
        *node.obstacle.lock() = obstacle.clone();
        if !has_new_answer {
            timeout(RETRY_DELAY, contacts.changed()).await.ok();
        }
    }
}

/// Refuses a plan that continues from this replica's log, if that lacks a member's committed entry. After
/// a rollback, either side can have the higher terms, and this one must not depose the majority's leader.
fn check_own_log(node: &Node, plan: Plan, round: &PollRound) -> Result<Plan, Obstacle> {
    if plan.source != node.id || plan.fenced_boot_ids.is_some() {
        return Ok(plan);
    }
    let conflict = node.storage.log.with_image(|own| {
        let members = &round[&node.id].members;
        let (&source_id, _) = round.iter().find(|(id, report)| {
            let committed = report.committed.min(report.last_log_id);
            members.contains_key(id)
                && report.history == own.history
                && committed.is_some_and(|log_id| lacks_commit(own, log_id))
        })?;
        Some(Obstacle::LogConflict { source_id, index: own.get_committed_log_id()?.index })
    });
    conflict.map_or(Ok(plan), Err)
}

/// The barrier waits for no former member, whose admission could thus replace a boot that has passed.
fn merge_member_admissions(node: &Node, round: &PollRound) {
    let Ok((_, newest)) = select_newest_log(node.id, round) else { return };
    for report in newest.members.keys().filter_map(|id| round.get(id)) {
        node.storage.log.merge_admissions(&report.admissions);
    }
}

/// Returns `None` unless the newest log in `round` has this replica as a member.
fn create_claim(node: &Node, round: &PollRound) -> Option<Claim> {
    let (_, newest) = select_newest_log(node.id, round).ok()?;
    let (history_id, address) =
        (newest.history.get_id(), newest.members.get(&node.id)?.address.clone());
    let mut admissions = node.storage.log.get_admissions();
    admissions.admit_boot(history_id, node.id, node.seed);
    Some(Claim { history_id, address, admissions })
}

/// Adds everyone whom `round` names. The most recent log has the current addresses, and a
/// `cluster.toml` supplies those that no log has.
fn add_reported_contacts(node: &Node, round: &PollRound) {
    let newest = select_newest_log(node.id, round).map_or(&round[&node.id], |(_, report)| report);
    let mut addresses = BTreeMap::new();
    let others = round.values().flat_map(|report| report.members.values());
    let configured = round.values().flat_map(|report| report.configured_members.values());
    let own_configured = round[&node.id].configured_members.values();
    for member in own_configured.chain(configured).chain(others) {
        if !node.contacts.borrow().contains_key(&member.id) {
            addresses.entry(member.id).or_insert_with(|| member.address.clone());
        }
    }
    addresses.extend(newest.members.values().map(|member| (member.id, member.address.clone())));
    node.add_contacts(addresses);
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
    let mut reply_timeout = 2 * CONTROL_TIMEOUT;
    loop {
        let request = Request::CommitBarrier(node.storage.log.get_admissions());
        let start = Instant::now();
        let reply = client.call_peer(&request, reply_timeout).await;
        // The entry waits for the fsync of a quorum, which may be slow.
        reply_timeout = (2 * start.elapsed()).clamp(2 * CONTROL_TIMEOUT, MAX_DATA_TIMEOUT);
        if let Ok(Reply::BarrierCommitted(history, log_id, admissions)) = reply {
            node.storage.log.merge_admissions(&admissions);
            let leader = log_id.leader_id;
            let min_vote = Some(Vote::new_committed(leader.term, leader.node_id));
            return Plan {
                source,
                history,
                min_log_id: Some(log_id),
                min_vote,
                fenced_boot_ids: None,
            };
        }
        sleep(RETRY_DELAY).await;
    }
}

fn replace_image(node: &Node, plan: &Plan, mut image: LogImage) {
    if plan.fenced_boot_ids.is_some() {
        tracing::warn!("the operator overrode the recovery barrier; acknowledged data may be lost");
        image.history = image.history.create_child(HistoryId(node.seed), image.get_last_log_id());
    }
    let history = image.history.get_id();
    tracing::info!(source = plan.source, %history, "passed the recovery barrier");
    *node.replayable_image.lock() = None;
    node.storage.log.replace_image(image);
}

/// Rewrites the log file even if nothing was copied. That removes a torn tail, and makes durable
/// what an earlier process left only in the page cache.
async fn store_image(node: &Node, plan: Plan) -> io::Result<()> {
    node.storage.log.flush_log().await?;
    remove_tombstones(&*node.disk).await?;
    *node.fenced_boot_ids.lock() = plan.fenced_boot_ids.unwrap_or_default();
    node.is_forced.store(false, Ordering::SeqCst);
    node.is_damaged.store(false, Ordering::SeqCst);
    *node.obstacle.lock() = None;
    Ok(())
}
