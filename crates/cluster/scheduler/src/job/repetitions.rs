//! Has a sample of the closed leaves searched again by other workers (`journal/decisions/repeated-leaves.md`).
//!
//! Only a solution that the leader has verified, or two other counts on one side of the claimed one, refutes a leaf.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use shunter_ledger::{Action, Incumbent, Job, JobId, OpenTree, RefinementBatch, RunId, Search};
use shunter_protocol::{Refutation, Repetition, RepetitionResult, SharingUpdate, ToWorker};
use shunter_tree::{Decision, Refinement, SubtreeNode};

use super::JobContext;
use crate::{ConnectionId, Output, outbox::Outbox};

/// Of the time that a worker spends in checkpoints with closed leaves.
const TIME_FRACTION: f64 = 0.01;
/// What a worker has searched before its first repetition, and what the shortest one is charged, in thread-seconds.
const MIN_CHARGE_SECONDS: f64 = 0.02;
/// A repetition lacks the job's cuts, so it gets this multiple of the mean time of a closed leaf.
const TIME_LIMIT_FACTOR: f64 = 10.0;
const TIME_LIMIT_SECONDS: (f64, f64) = (2.0, 60.0);
/// Bounds the leader's work in a large cluster.
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const CANDIDATE_COUNT: usize = 64;
/// The refinements of a checkpoint whose paths are looked up.
const SAMPLED_REFINEMENT_COUNT: usize = 8;
const SOLUTION_REASON: &str = "closed a leaf that has a better solution";

struct Member {
    cache_id: u64,
    /// The thread-seconds that repetitions of its leaves may take.
    credit_seconds: f64,
    /// Its closed leaf with the shortest path since its last repetition. A wrong prune removes a
    /// subtree, so it is closer to the root than most correct ones.
    shallowest: Option<Check>,
    /// The check that it performs, and since when.
    check: Option<(Check, Duration)>,
}

struct Check {
    closer: ConnectionId,
    repetition: Repetition,
    solution_count: u128,
    /// The worker whose count differed, and that count.
    dissent: Option<(ConnectionId, u128)>,
}

#[derive(Default)]
pub(crate) struct Repetitions {
    members: BTreeMap<ConnectionId, Member>,
    /// Also those that have left, whose leaves still count.
    names: BTreeMap<ConnectionId, String>,
    last_repeater: Option<ConnectionId>,
    next_start_at: Duration,
}

impl Repetitions {
    /// A checkpoint makes its sender a member.
    pub fn handle_checkpoint(
        &mut self,
        closer: ConnectionId,
        batch: &RefinementBatch,
        context: &JobContext,
        outbox: &mut Outbox,
    ) {
        let Some(worker) = context.workers.get_worker(closer) else { return };
        let member = self.members.entry(closer).or_insert_with(|| {
            self.names.insert(closer, worker.description.name.clone());
            Member {
                cache_id: worker.description.cache_id,
                credit_seconds: 0.0,
                shallowest: None,
                check: None,
            }
        });
        let Job { record, search: Search { tree: Some(tree), .. }, .. } = context.job else {
            return;
        };
        let nodes = batch.refinements.iter().flat_map(|refinement| refinement.subtree.nodes());
        let closed_count = nodes.filter(|node| matches!(node, SubtreeNode::Closed { .. })).count();
        let rule = record.get_cutoff_rule();
        // A count up to a cutoff depends on the rounding of the presolved objective.
        if closed_count == 0
            || record.has_unbounded_ray
            || rule.is_counting && rule.objective_limit.is_some()
        {
            return;
        }
        let (seconds, (min_limit, max_limit)) =
            (batch.statistics.thread_seconds.search, TIME_LIMIT_SECONDS);
        member.credit_seconds = max_limit.min(member.credit_seconds + TIME_FRACTION * seconds);
        let time_limit = TIME_LIMIT_FACTOR * seconds / closed_count as f64;
        let time_limit = Duration::from_secs_f64(time_limit.clamp(min_limit, max_limit));
        let step = batch.refinements.len().div_ceil(SAMPLED_REFINEMENT_COUNT);
        for refinement in
            batch.refinements.iter().skip(batch.sequence as usize % step).step_by(step)
        {
            let max_depth = member.shallowest.as_ref().map(|check| check.repetition.path.len());
            if let Some((path, solution_count)) = find_shallowest_leaf(refinement, tree)
                && max_depth.is_none_or(|depth| path.len() < depth)
            {
                let cutoff = (!rule.is_counting).then_some(refinement.cutoff);
                let repetition = Repetition { path, cutoff, time_limit };
                member.shallowest =
                    Some(Check { closer, repetition, solution_count, dissent: None });
            }
        }
        let is_due =
            member.credit_seconds >= MIN_CHARGE_SECONDS && context.now >= self.next_start_at;
        if let Some(check) = member.shallowest.take_if(|_| is_due) {
            self.start_check(check, context.now, outbox);
        }
    }

    /// Takes the workers in turn, and prefers another machine. The check is dropped if none is free.
    fn start_check(&mut self, check: Check, now: Duration, outbox: &mut Outbox) {
        let closer_cache_id = self.members.get(&check.closer).map(|member| member.cache_id);
        let first = ConnectionId(self.last_repeater.map_or(0, |last| last.0 + 1));
        let candidates = self.members.range(first..).chain(self.members.range(..first));
        let candidates = candidates.take(CANDIDATE_COUNT).filter(|&(&connection, member)| {
            member.check.is_none()
                && connection != check.closer
                && check.dissent.is_none_or(|(dissenter, _)| dissenter != connection)
        });
        let Some((&repeater, _)) =
            candidates.min_by_key(|(_, member)| Some(member.cache_id) == closer_cache_id)
        else {
            return;
        };
        (self.last_repeater, self.next_start_at) = (Some(repeater), now + MIN_INTERVAL);
        // The unused time returns with the result.
        self.add_credit(check.closer, -check.repetition.time_limit.as_secs_f64());
        let update = SharingUpdate::RepeatLeaf(Box::new(check.repetition.clone()));
        outbox.send_message(repeater, ToWorker::Sharing(update));
        self.members.get_mut(&repeater).expect("it is a candidate").check = Some((check, now));
    }

    fn add_credit(&mut self, connection: ConnectionId, seconds: f64) {
        self.members.entry(connection).and_modify(|member| member.credit_seconds += seconds);
    }

    fn take_check(&mut self, repeater: ConnectionId, now: Duration) -> Option<Check> {
        let (check, started_at) = self.members.get_mut(&repeater)?.check.take()?;
        let used_seconds = (now - started_at).as_secs_f64().max(MIN_CHARGE_SECONDS);
        self.add_credit(check.closer, check.repetition.time_limit.as_secs_f64() - used_seconds);
        Some(check)
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, now: Duration) {
        self.take_check(connection, now);
        self.members.remove(&connection);
        let checks = self.members.values().filter_map(|member| member.check.as_ref());
        let closers = Vec::from_iter(checks.map(|(check, _)| check.closer));
        self.names.retain(|other, _| self.members.contains_key(other) || closers.contains(other));
    }

    pub fn handle_result(
        &mut self,
        repeater: ConnectionId,
        result: RepetitionResult,
        context: &mut JobContext,
        outbox: &mut Outbox,
    ) {
        let Some(check) = self.take_check(repeater, context.now) else { return };
        context.metrics.repeated_leaf_count += 1;
        let run_id = context.job.record.get_run_id();
        match (result, check.repetition.cutoff, check.dissent) {
            (RepetitionResult::Solution { objective, values }, Some(cutoff), _)
                if objective < cutoff =>
            {
                let solution = Some((objective, values));
                self.refute_leaf(
                    run_id,
                    (check.closer, repeater),
                    SOLUTION_REASON,
                    solution,
                    outbox,
                );
            }
            (RepetitionResult::Closed(count), _, dissent) if count == check.solution_count => {
                context.metrics.confirmed_leaf_count += 1;
                if let Some((dissenter, other_count)) = dissent {
                    let reason = format!(
                        "it counted {other_count} points in a leaf, and two other workers {count}"
                    );
                    outbox.report_fault(dissenter, reason);
                }
            }
            (RepetitionResult::PartialCount(count), ..) if count <= check.solution_count => {}
            (
                RepetitionResult::Closed(count) | RepetitionResult::PartialCount(count),
                None,
                None,
            ) => {
                tracing::warn!(
                    count,
                    claimed = check.solution_count,
                    "two workers disagree on the count of a leaf"
                );
                self.start_check(
                    Check { dissent: Some((repeater, count)), ..check },
                    context.now,
                    outbox,
                );
            }
            (
                RepetitionResult::Closed(count) | RepetitionResult::PartialCount(count),
                None,
                Some((_, other_count)),
            ) if (count > check.solution_count) == (other_count > check.solution_count) => {
                let reason = format!(
                    "counted {} points in a leaf, and two other workers found {other_count} and {count}",
                    check.solution_count
                );
                outbox.report_fault(check.closer, format!("it {reason}"));
                self.refute_leaf(run_id, (check.closer, repeater), &reason, None, outbox);
            }
            _ => {}
        }
    }

    /// `solution` is the verified one of `suspicion`, or `None` if the leader has refused it.
    pub fn handle_verification(
        &mut self,
        job_id: JobId,
        suspicion: Suspicion,
        solution: Option<Incumbent>,
        outbox: &mut Outbox,
    ) {
        if solution.is_none() {
            let reason = "it sent an infeasible solution for a leaf of another worker";
            return outbox.report_fault(suspicion.repeater, reason.to_owned());
        }
        if let Some(closer) = suspicion.closer {
            outbox.report_fault(closer, format!("it {SOLUTION_REASON}"));
        }
        propose_refutation(job_id, solution, suspicion.message, outbox);
    }

    /// The repeater keeps a copy of the refutation, since a proposal is lost with its leader.
    fn refute_leaf(
        &self,
        run_id: RunId,
        (closer, repeater): (ConnectionId, ConnectionId),
        reason: &str,
        solution: Option<(f64, Bytes)>,
        outbox: &mut Outbox,
    ) {
        let name = self.names.get(&closer).map_or("that has left", String::as_str);
        let message = format!(
            "the worker {name} {reason}, so the bound and the count are withdrawn; check its machine"
        );
        let refutation = Refutation { message, solution };
        let update = SharingUpdate::RetainRefutation(Box::new(refutation.clone()));
        outbox.send_message(repeater, ToWorker::Sharing(update));
        submit_refutation(run_id, (Some(closer), repeater), refutation, outbox);
    }
}

/// Proposes a refutation, after the verification of its solution if it has one.
pub(super) fn submit_refutation(
    run_id: RunId,
    (closer, repeater): (Option<ConnectionId>, ConnectionId),
    Refutation { message, solution }: Refutation,
    outbox: &mut Outbox,
) {
    match solution {
        Some((objective, values)) => {
            let suspicion = Suspicion { closer, repeater, objective, message };
            outbox.push_output(Output::VerifyRefutation(run_id, suspicion, values));
        }
        None => propose_refutation(run_id.job_id, None, message, outbox),
    }
}

fn propose_refutation(
    job: JobId,
    solution: Option<Incumbent>,
    message: String,
    outbox: &mut Outbox,
) {
    tracing::error!(job = job.0, "{message}");
    outbox.propose_action(Action::RefuteLeaf { job, solution, message });
}

/// A repeater has reported a solution with `objective` in a leaf of the closer.
#[derive(Clone, Debug, PartialEq)]
pub struct Suspicion {
    /// `None` if an earlier leader has requested the repetition.
    closer: Option<ConnectionId>,
    repeater: ConnectionId,
    pub objective: f64,
    message: String,
}

/// Returns the path and the count of the closed node next to the root of `refinement`, if the ledger has that root.
fn find_shallowest_leaf(refinement: &Refinement, tree: &OpenTree) -> Option<(Vec<Decision>, u128)> {
    let (mut path, mut shallowest) = (Vec::new(), None::<(Vec<Decision>, u128)>);
    refinement.subtree.walk_nodes(0, |node, parent_depth, decision| {
        path.truncate(parent_depth);
        path.extend(decision);
        if let SubtreeNode::Closed { solution_count } = node
            && shallowest.as_ref().is_none_or(|(other, _)| path.len() < other.len())
        {
            shallowest = Some((path.clone(), solution_count));
        }
        path.len()
    });
    let (suffix, solution_count) = shallowest.filter(|_| tree.is_open(refinement.leaf_id))?;
    let leaf = tree.extract_leaves(&[refinement.leaf_id]).list_leaves(tree.root_id()).pop()?;
    Some(([leaf.path, suffix].concat(), solution_count))
}
