//! The state transitions of one job: its tree, incumbent, bound and final status.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    audit_log::AuditLog,
    command::{JobChange, JobClock, LedgerError, Preparation, RefinementBatch, Reply},
    cutoff::{Cutoff, CutoffRule, is_bound_undercut},
    history::{History, HistoryPoint},
    open_tree::OpenTree,
    record::{BlobHash, Incumbent, JobId, JobRecord, JobSpec, JobStatus, WorkerId},
    root_state::RootState,
    subtree::{LeafId, Refinement, Subtree, SubtreeNode},
};

/// Without a new incumbent, the history gets at most one point in this interval.
const HISTORY_INTERVAL_MS: u64 = 250;

#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub record: JobRecord,
    pub history: History,
    /// `None` before presolve, and once nothing is left to resume.
    pub tree: Option<OpenTree>,
    /// A subset of the open leaves.
    pub quarantined_leaves: BTreeSet<LeafId>,
    /// For an audited job, each refinement of the current tree in order, the ledger's own prunes included.
    pub audit_log: AuditLog,
    pub connected_thread_seconds: f64,
    /// [`crate::Ledger::encode_snapshot`] stores it.
    #[serde(skip)]
    pub root: RootState,
    /// Identifies the submission in place of the model blob, if that depends on another job's solution.
    #[serde(skip)]
    pub submission_hash: Option<BlobHash>,
    /// The lowest cutoff that an applied refinement has assumed.
    pub lowest_cutoff: f64,
    pub next_sequences: BTreeMap<WorkerId, u64>,
}

impl Job {
    pub(crate) fn new(record: JobRecord) -> Self {
        Self {
            record,
            history: History::default(),
            tree: None,
            quarantined_leaves: BTreeSet::new(),
            audit_log: AuditLog::default(),
            connected_thread_seconds: 0.0,
            root: RootState::default(),
            submission_hash: None,
            lowest_cutoff: f64::INFINITY,
            next_sequences: BTreeMap::new(),
        }
    }

    /// Returns the lowest cutoff that a refinement may assume.
    pub fn get_cutoff(&self) -> Cutoff {
        self.record.get_cutoff_rule().get_cutoff(self.record.get_objective())
    }

    /// Returns the id of the root, once presolve is committed.
    pub fn get_root_id(&self) -> Option<LeafId> {
        let record = &self.record;
        let identity = (record.id, &record.spec.request_id, record.presolved_blob?);
        let mut bytes = postcard::to_stdvec(&identity).expect("plain data");
        if self.root.tree_epoch > 0 {
            bytes.extend(self.root.tree_epoch.to_le_bytes());
        }
        Some(LeafId::derive_root(&bytes))
    }

    /// Returns this job for a submission with its request id, unless that defines another job.
    /// The limits are not compared, because an update may have changed them since.
    pub fn match_submission(
        &self,
        spec: &JobSpec,
        submission_hash: Option<BlobHash>,
    ) -> Result<JobId, LedgerError> {
        let own = &self.record.spec;
        let is_same_model = match self.submission_hash {
            Some(hash) => submission_hash == Some(hash),
            None => self.record.get_version_0_model().unwrap_or(own.model) == spec.model,
        };
        let get_rules = |spec: &JobSpec| (spec.options.objective_limit, spec.options.is_counting);
        let lacks_audit = spec.options.is_audited && !own.options.is_audited;
        if is_same_model && get_rules(own) == get_rules(spec) && !lacks_audit {
            return Ok(self.record.id);
        }
        let request_id = spec.request_id.clone();
        Err(LedgerError::RequestIdConflict { request_id, job: self.record.id })
    }

    pub(crate) fn advance_clock(&mut self, clock: JobClock) {
        self.record.running_seconds = self.record.running_seconds.max(clock.running_seconds);
        self.connected_thread_seconds =
            self.connected_thread_seconds.max(clock.connected_thread_seconds);
    }

    pub(crate) fn change_options(&mut self, change: JobChange) -> Result<(), LedgerError> {
        if let Some(gap) = change.gap.filter(|&gap| gap != self.record.spec.options.gap) {
            let rule = CutoffRule { gap, ..self.record.get_cutoff_rule() };
            let pruned_bound = rule.round_bound(self.lowest_cutoff);
            let is_tightened = gap < self.record.spec.options.gap;
            if is_tightened && !rule.get_cutoff(self.record.get_objective()).prunes(pruned_bound) {
                return Err(LedgerError::GapAlreadyPruned { job: self.record.id, gap });
            }
            self.record.spec.options.gap = gap;
            self.record.epoch += 1;
        }
        let options = &mut self.record.spec.options;
        options.time_limit_seconds =
            change.time_limit_seconds.unwrap_or(options.time_limit_seconds);
        options.deadline_unix_ms = change.deadline_unix_ms.unwrap_or(options.deadline_unix_ms);
        change.start.into_iter().for_each(|blob| self.add_start(blob));
        Ok(())
    }

    /// Extends `change` to remove each expired limit that it does not replace.
    pub(crate) fn remove_expired_limits(
        &self,
        mut change: JobChange,
        unix_ms: u64,
    ) -> Result<JobChange, LedgerError> {
        let JobRecord { id: job, running_seconds, .. } = self.record;
        let is_expired = |limit_seconds: f64| limit_seconds <= running_seconds;
        match change.time_limit_seconds {
            Some(Some(limit_seconds)) if is_expired(limit_seconds) => {
                return Err(LedgerError::TimeLimitExpired { job, limit_seconds, running_seconds });
            }
            None if self.record.spec.options.time_limit_seconds.is_some_and(is_expired) => {
                change.time_limit_seconds = Some(None);
            }
            _ => {}
        }
        if change.deadline_unix_ms.is_none() && self.is_past_deadline(unix_ms) {
            change.deadline_unix_ms = Some(None);
        }
        Ok(change)
    }

    pub(crate) fn apply_preparation(&mut self, preparation: Preparation, unix_ms: u64) -> Reply {
        if self.record.presolved_blob.is_some() {
            // The search explains an infeasible root, which it then closes like any leaf.
            if let (Preparation::Infeasible { message }, None) =
                (preparation, &self.record.incumbent)
            {
                self.record.message = Some(message);
            }
            return Reply::Ignored;
        }
        match preparation {
            _ if self.record.needs_upgrade() => return Reply::Ignored,
            Preparation::Presolved { blob, lattice } => {
                (self.record.presolved_blob, self.record.lattice) = (Some(blob), lattice);
                self.tree = self.get_root_id().map(OpenTree::new);
            }
            Preparation::Infeasible { message } if self.record.incumbent.is_some() => {
                let message = format!(
                    "internal error: a model with a verified solution was presolved as infeasible: {message}"
                );
                self.fail_job(message, unix_ms);
            }
            Preparation::Infeasible { message } => {
                self.record.message = Some(message);
                let is_counting = self.record.spec.options.is_counting;
                let status = if is_counting { JobStatus::Counted } else { JobStatus::Infeasible };
                self.finish_job(status, unix_ms);
            }
        }
        Reply::Done
    }

    pub(crate) fn admits_objective(&self, objective: f64) -> bool {
        self.record.has_unbounded_ray || self.record.get_cutoff_rule().admits_objective(objective)
    }

    /// As [`Self::commit_solution`], unless the solution undercuts the bound.
    pub(crate) fn commit_inexact_solution(&mut self, solution: Incumbent, unix_ms: u64) -> Reply {
        let record = &self.record;
        match is_bound_undercut(record.bound, solution.objective) && !record.needs_upgrade() {
            true => Reply::BelowBound(record.bound - solution.objective),
            false => self.commit_solution(solution, unix_ms),
        }
    }

    pub(crate) fn commit_solution(&mut self, solution: Incumbent, unix_ms: u64) -> Reply {
        let is_admitted = self.admits_objective(solution.objective);
        let (record, objective) = (&mut self.record, solution.objective);
        let is_better = objective < record.get_objective().unwrap_or(f64::INFINITY);
        if !(objective.is_finite() && is_admitted && is_better) {
            return Reply::Ignored;
        }
        record.incumbent = Some(solution);
        record.last_improvement_unix_ms = Some(unix_ms);
        if record.inheritance.is_some_and(|stored| is_bound_undercut(stored.bound, objective)) {
            self.withdraw_inherited_results();
        }
        let record = &mut self.record;
        let undercut = record.bound - objective;
        if record.needs_upgrade()
            && (is_bound_undercut(record.bound, objective)
                || matches!(record.status, JobStatus::Infeasible | JobStatus::Cutoff))
        {
            self.discard_refuted_search(unix_ms);
        } else if record.is_bound_refuted() {
            let message = format!(
                "internal error: an exactly feasible solution is {undercut:e} better than the proven bound"
            );
            self.fail_job(message, unix_ms);
        } else if is_bound_undercut(record.bound, objective) {
            record.message = Some(format!(
                "the solution uses the feasibility tolerance, and is {undercut:e} better than the bound on exactly feasible points"
            ));
        }
        Reply::Done
    }

    pub(crate) fn apply_batch(&mut self, batch: RefinementBatch) {
        if batch.sequence != self.next_sequences.get(&batch.worker).copied().unwrap_or(0) {
            return;
        }
        self.next_sequences.insert(batch.worker, batch.sequence + 1);
        let (justified_cutoff, mut is_refused) =
            (self.get_cutoff().value, !batch.refinements.is_empty());
        for refinement in batch.refinements {
            if refinement.cutoff >= justified_cutoff && self.apply_refinement(refinement) {
                is_refused = false;
            }
        }
        // Work whose every refinement was refused is another worker's work done twice.
        let mut statistics = batch.statistics;
        if is_refused {
            statistics.node_count = 0;
            statistics.thread_seconds.discarded +=
                std::mem::take(&mut statistics.thread_seconds.search);
        }
        self.record.statistics += statistics;
    }

    /// The audit log shows it as one refinement for each leaf that it raises.
    pub(crate) fn raise_leaf_bounds(&mut self, bound: f64) {
        let is_counting = self.record.spec.options.is_counting;
        let tree =
            self.tree.as_ref().filter(|tree| !is_counting && tree.get_lowest_bound() < bound);
        let leaves = tree.into_iter().flat_map(OpenTree::iter_leaves);
        let mut ids = Vec::from_iter(leaves.filter(|leaf| leaf.1 < bound).map(|(id, _)| id));
        ids.sort_unstable();
        for leaf_id in ids {
            let subtree =
                if bound == f64::INFINITY { Subtree::CLOSED } else { Subtree::create_open(bound) };
            self.apply_refinement(Refinement { leaf_id, subtree, cutoff: f64::INFINITY });
        }
    }

    /// A counting job would count its closed leaves again, so it never restarts.
    pub(crate) fn restart_tree(&mut self, tree_epoch: u64) -> Reply {
        let is_current = self.tree.is_some() && tree_epoch == self.root.tree_epoch;
        if !is_current || self.record.spec.options.is_counting {
            return Reply::Ignored;
        }
        self.root.tree_epoch += 1;
        self.tree = self.get_root_id().map(OpenTree::new);
        self.quarantined_leaves.clear();
        self.audit_log = AuditLog::default();
        self.raise_leaf_bounds(self.record.bound);
        Reply::Done
    }

    /// Discards the presolve result and all that rests on it. Only the solution stays.
    pub(crate) fn discard_search(&mut self) {
        let record = &mut self.record;
        (record.presolved_blob, record.lattice, record.message) = (None, None, None);
        (record.bound, record.solution_count) = (f64::NEG_INFINITY, 0);
        (record.open_node_count, record.quarantined_leaf_count) = (0, 0);
        (record.has_unbounded_ray, record.statistics.uncertified_bound_count) = (false, 0);
        record.epoch += 1;
        (self.tree, self.lowest_cutoff) = (None, f64::INFINITY);
        self.root = RootState { tree_epoch: self.root.tree_epoch + 1, ..RootState::default() };
        self.quarantined_leaves.clear();
        self.audit_log = AuditLog::default();
    }

    pub(crate) fn quarantine_leaves(&mut self, ids: Vec<LeafId>) {
        if let Some(tree) = &self.tree {
            self.quarantined_leaves.extend(ids.into_iter().filter(|&id| tree.is_open(id)));
        }
    }

    /// Brings the bound, the tree and the status of a running job up to date after a command.
    pub(crate) fn settle_job(&mut self, unix_ms: u64) {
        self.raise_bound();
        // A job that has reached its gap keeps its leaves, so that it can resume with a smaller one.
        if !self.is_gap_reached() {
            self.prune_leaves(self.get_cutoff());
            self.raise_bound();
        }
        if self.record.solution_count == u128::MAX {
            return self.fail_job("the solution count exceeds 2^128 - 2".into(), unix_ms);
        }
        if self.record.needs_upgrade() {
            self.settle_inherited_search(self.find_final_status(unix_ms));
        }
        match self.find_final_status(unix_ms) {
            Some(JobStatus::Failed) => {
                let count = self.quarantined_leaves.len();
                self.fail_job(format!(
                    "{count} subproblems could not be solved: the solver could not certify them, or \
                     every worker that held them crashed or was killed; `shunter resume` retries them"
                ), unix_ms);
            }
            Some(status) => self.finish_job(status, unix_ms),
            None => self.publish_progress(unix_ms),
        }
    }

    pub(crate) fn fail_job(&mut self, message: String, unix_ms: u64) {
        self.record.message = Some(message);
        self.finish_job(JobStatus::Failed, unix_ms);
    }

    pub(crate) fn finish_job(&mut self, status: JobStatus, unix_ms: u64) {
        if let (JobStatus::Optimal, Some(objective)) = (status, self.record.get_objective()) {
            let rule = CutoffRule { gap: 0.0, ..self.record.get_cutoff_rule() };
            self.prune_leaves(rule.get_cutoff(Some(objective)));
            self.record.bound = self.record.bound.max(rule.compute_optimal_bound(objective));
        }
        self.tree.take_if(|tree| tree.leaf_count() == 0 || status == JobStatus::Unbounded);
        if self.tree.is_none() {
            self.root.release_parts(self.record.spec.options.is_audited);
            self.next_sequences.clear();
            self.quarantined_leaves.clear();
        }
        // Idle and lost workers have not reported their last interval, which counts as waiting.
        let thread_seconds = &mut self.record.statistics.thread_seconds;
        thread_seconds.waiting +=
            (self.connected_thread_seconds - thread_seconds.get_total()).max(0.0);
        (self.record.status, self.record.finished_unix_ms) = (status, Some(unix_ms));
        self.publish_progress(unix_ms);
    }

    pub(crate) fn is_past_deadline(&self, unix_ms: u64) -> bool {
        self.record.spec.options.deadline_unix_ms.is_some_and(|deadline| unix_ms >= deadline)
    }

    fn is_gap_reached(&self) -> bool {
        self.record.incumbent.is_some() && self.get_cutoff().prunes(self.record.bound)
    }

    fn find_final_status(&self, unix_ms: u64) -> Option<JobStatus> {
        let record = &self.record;
        let options = &record.spec.options;
        let leaf_count = self.tree.as_ref().map(OpenTree::leaf_count);
        let is_proven = leaf_count == Some(0) || self.is_gap_reached();
        let is_stalled = leaf_count == Some(self.quarantined_leaves.len());
        let is_out_of_time = self.is_past_deadline(unix_ms)
            || options.time_limit_seconds.is_some_and(|limit| record.running_seconds >= limit);
        Some(match record.get_objective() {
            _ if is_proven && options.is_counting => JobStatus::Counted,
            Some(_) if record.has_unbounded_ray => JobStatus::Unbounded,
            Some(objective) if record.get_cutoff_rule().proves_optimal(objective, record.bound) => {
                JobStatus::Optimal
            }
            Some(_) if is_proven => JobStatus::GapLimit,
            None if is_proven && self.lowest_cutoff == f64::INFINITY => JobStatus::Infeasible,
            None if is_proven => JobStatus::Cutoff,
            _ if is_stalled && record.has_unbounded_ray && record.rule_version >= 1 => {
                JobStatus::InfeasibleOrUnbounded
            }
            _ if is_stalled => JobStatus::Failed,
            _ if is_out_of_time && record.has_unbounded_ray => JobStatus::InfeasibleOrUnbounded,
            _ if is_out_of_time => JobStatus::TimeLimit,
            _ => return None,
        })
    }

    /// A counting job has no bound: its closed leaves hold feasible points of any objective.
    fn raise_bound(&mut self) {
        if let Some(tree) = self.tree.as_ref().filter(|_| !self.record.spec.options.is_counting) {
            let rule = self.record.get_cutoff_rule();
            let bound = rule.compute_job_bound(tree.get_lowest_bound(), self.lowest_cutoff);
            self.record.bound = self.record.bound.max(bound);
        }
    }

    fn prune_leaves(&mut self, cutoff: Cutoff) {
        let Some(tree) = &self.tree else { return };
        let mut ids = tree.list_pruned_leaves(cutoff);
        if self.record.spec.options.is_audited {
            // Every replica has to record the same order.
            ids.sort_unstable();
        }
        for leaf_id in ids {
            let subtree = Subtree::CLOSED;
            self.apply_refinement(Refinement { leaf_id, subtree, cutoff: cutoff.value });
        }
    }

    /// Returns false if the leaf is not open.
    fn apply_refinement(&mut self, refinement: Refinement) -> bool {
        let Some(tree) = &mut self.tree else { return false };
        if !tree.refine_leaf(refinement.leaf_id, &refinement.subtree) {
            return false;
        }
        if self.quarantined_leaves.contains(&refinement.leaf_id)
            && !tree.is_open(refinement.leaf_id)
        {
            self.quarantined_leaves.remove(&refinement.leaf_id);
        }
        self.record_refinement(refinement);
        true
    }

    fn record_refinement(&mut self, refinement: Refinement) {
        self.lowest_cutoff = self.lowest_cutoff.min(refinement.cutoff);
        for node in refinement.subtree.iter_nodes() {
            if let SubtreeNode::Closed { solution_count } = node {
                self.record.solution_count =
                    self.record.solution_count.saturating_add(solution_count);
            }
        }
        if self.record.spec.options.is_audited {
            self.audit_log.push_refinement(refinement);
        }
    }

    fn publish_progress(&mut self, unix_ms: u64) {
        let record = &mut self.record;
        record.open_node_count = self.tree.as_ref().map_or(0, OpenTree::leaf_count) as u64;
        record.quarantined_leaf_count = self.quarantined_leaves.len() as u64;
        let is_due = self.history.points.last().is_none_or(|last| {
            last.objective != record.get_objective()
                || last.unix_ms.abs_diff(unix_ms) >= HISTORY_INTERVAL_MS
        });
        if is_due || !record.status.is_active() {
            self.history.record_point(HistoryPoint {
                unix_ms,
                running_seconds: record.running_seconds,
                objective: record.get_objective(),
                bound: record.get_reported_bound(),
                node_count: record.statistics.node_count,
                open_node_count: record.open_node_count,
                thread_seconds: record.statistics.thread_seconds,
            });
        }
    }
}
