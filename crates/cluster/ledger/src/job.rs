//! The state transitions of one job: its tree, incumbent, bound and final status.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shunter_defects::{Defect, is_enabled};
use shunter_tree::{Cutoff, CutoffRule, LeafId, Refinement, Subtree, SubtreeNode};

use crate::{
    AuditLog, BlobHash, Conflict, History, HistoryPoint, Incumbent, JobChange, JobClock, JobId,
    JobRecord, JobSpec, JobStatus, LedgerError, LimitChange, OpenTree, Preparation,
    RefinementBatch, RefinementOutcome, Reply, RootState, Rules, SolverLog, WorkerId,
};

/// Without a new incumbent, the history gets at most one point in this interval.
const HISTORY_INTERVAL_MS: u64 = 250;
/// Enough leaves to overlap their cache misses, and few enough for their pages to stay in the TLB.
const PREFETCH_COUNT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Job {
    pub record: JobRecord,
    pub history: History,
    #[serde(default)]
    pub log: SolverLog,
    /// The best first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pool: Vec<Incumbent>,
    /// `None` before presolve, and once nothing is left to resume.
    pub tree: Option<OpenTree>,
    /// A subset of the open leaves.
    pub quarantined_leaves: BTreeSet<LeafId>,
    /// For an audited job, each refinement of the current tree in order, the ledger's own prunes included.
    pub audit_log: AuditLog,
    /// A leaf may have been closed by a proof on the problem before presolve. A new tree inherits the bound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unreduced_proof: bool,
    pub connected_thread_seconds: f64,
    pub root: RootState,
    /// Identifies the submission in place of the model blob, if that depends on another job's solution.
    pub submission_hash: Option<BlobHash>,
    /// The lowest cutoff that an applied refinement has assumed.
    lowest_cutoff: f64,
    next_sequences: BTreeMap<WorkerId, u64>,
    /// The epoch in which the current objective level began, or 0 for the first. It is part of every leaf id.
    #[serde(default)]
    pub(crate) level_epoch: u64,
    /// The searches of the other objective levels that have begun, by index.
    #[serde(default)]
    pub(crate) suspended_levels: BTreeMap<usize, Job>,
}

impl Job {
    pub(crate) fn new(record: JobRecord) -> Self {
        Self {
            record,
            history: History::default(),
            log: SolverLog::default(),
            pool: Vec::new(),
            tree: None,
            quarantined_leaves: BTreeSet::new(),
            audit_log: AuditLog::default(),
            has_unreduced_proof: false,
            connected_thread_seconds: 0.0,
            root: RootState::default(),
            submission_hash: None,
            lowest_cutoff: f64::INFINITY,
            next_sequences: BTreeMap::new(),
            level_epoch: 0,
            suspended_levels: BTreeMap::new(),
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
        if self.root.tree_epoch > 0 || self.level_epoch > 0 {
            bytes.extend(self.root.tree_epoch.to_le_bytes());
        }
        if self.level_epoch > 0 {
            bytes.extend(self.level_epoch.to_le_bytes());
        }
        Some(LeafId::derive_root(&bytes))
    }

    /// Returns [`Self::list_blobs`], the audit archives of every level, and a retained plan.
    pub fn list_stored_blobs(&self) -> Vec<BlobHash> {
        let searches = self.suspended_levels.values().chain([self]);
        let plan_blobs =
            self.record.relations.retained_plan.iter().flat_map(|plan| plan.list_blobs());
        let audit_blobs = searches.flat_map(|search| search.audit_log.iter_blobs());
        audit_blobs.chain(plan_blobs).chain(self.list_blobs()).collect()
    }

    /// Returns the blobs that the job needs to run.
    pub fn list_blobs(&self) -> Vec<BlobHash> {
        let root_blobs = self.root.parts.values().flatten().map(|part| part.blob);
        let level_blobs = self.suspended_levels.values().flat_map(Job::list_blobs);
        self.record
            .list_blobs()
            .into_iter()
            .chain(root_blobs)
            .chain(self.root.confirmed_bound.and_then(|bound| bound.certificate))
            .chain(level_blobs)
            .chain(self.pool.iter().flat_map(Incumbent::list_blobs))
            .collect()
    }

    /// Returns the sequence number of the next batch that applies for `worker`.
    pub fn get_next_sequence(&self, worker: WorkerId) -> u64 {
        self.next_sequences.get(&worker).copied().unwrap_or(0)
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
            None => own.model == spec.model,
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
            let has_pruned = |search: &Job| {
                let rule = CutoffRule { gap, ..search.record.get_cutoff_rule() };
                let pruned_bound = rule.round_bound(search.lowest_cutoff);
                !rule.get_cutoff(search.record.get_objective()).prunes(pruned_bound)
            };
            let is_tightened = gap < self.record.spec.options.gap;
            let has_pruned =
                is_tightened && self.suspended_levels.values().chain([&*self]).any(has_pruned);
            if has_pruned && !self.record.has_plan_order() {
                return Err(LedgerError::GapAlreadyPruned { job: self.record.id, gap });
            }
            self.record.epoch += 1;
            if is_tightened && self.record.has_plan_order() {
                self.reopen_last_level(has_pruned);
            }
        }
        change.update_options(&mut self.record.spec.options);
        Ok(())
    }

    /// A resumed job retries its quarantined leaves, and counts its stall from the start.
    pub(crate) fn reset_run_state(&mut self) {
        self.quarantined_leaves.clear();
        (self.record.quarantined_leaf_count, self.record.last_gain) = (0, None);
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
            LimitChange::Set(Some(limit_seconds)) if is_expired(limit_seconds) => {
                return Err(LedgerError::TimeLimitExpired { job, limit_seconds, running_seconds });
            }
            LimitChange::Keep
                if self.record.spec.options.time_limit_seconds.is_some_and(is_expired) =>
            {
                change.time_limit_seconds = LimitChange::Set(None);
            }
            _ => {}
        }
        if change.deadline_unix_ms == LimitChange::Keep && self.is_past_deadline(unix_ms) {
            change.deadline_unix_ms = LimitChange::Set(None);
        }
        Ok(change)
    }

    pub(crate) fn apply_preparation(&mut self, preparation: Preparation, unix_ms: u64) -> Reply {
        // A feasibility guide need not have a solution.
        if matches!(preparation, Preparation::Infeasible(_))
            && self.record.has_plan_order()
            && self.record.get_best_solution().is_some()
            && let Some(guide) = &mut self.record.levels.guide
        {
            guide.has_ended = true;
            return Reply::Done;
        }
        if self.record.presolved_blob.is_some() {
            // The search explains an infeasible root, which it then closes like any leaf.
            if let (Preparation::Infeasible(Conflict { message, rows }), None) =
                (preparation, &self.record.incumbent)
            {
                (self.record.message, self.record.conflict_rows) = (Some(message), rows);
            }
            return Reply::Ignored;
        }
        match preparation {
            Preparation::Presolved { blob, lattice } => {
                (self.record.presolved_blob, self.record.lattice) = (Some(blob), lattice);
                self.tree = self.get_root_id().map(OpenTree::new);
            }
            Preparation::Infeasible(Conflict { message, .. })
                if self.record.get_best_solution().is_some() =>
            {
                let message = format!(
                    "internal error: a model with a verified solution was presolved as infeasible: {message}"
                );
                self.fail_job(message, unix_ms);
            }
            Preparation::Infeasible(Conflict { message, rows }) => {
                (self.record.message, self.record.conflict_rows) = (Some(message), rows);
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

    pub(crate) fn commit_solution(&mut self, mut solution: Incumbent, unix_ms: u64) -> Reply {
        // No exact point is below the bound, so an objective slightly below it has a rounding error.
        let bound = self.record.bound;
        if solution.objective < bound
            && !self.record.get_cutoff_rule().refutes_bound(solution.objective, bound)
        {
            solution.objective = bound;
        }
        let is_admitted = self.admits_objective(solution.objective);
        let (record, objective) = (&mut self.record, solution.objective);
        let is_better = objective < record.get_objective().unwrap_or(f64::INFINITY);
        if !(objective.is_finite() && is_admitted && is_better) {
            return Reply::Ignored;
        }
        record.incumbent = Some(solution);
        record.last_improvement_unix_ms = Some(unix_ms);
        self.discard_later_levels();
        if self.record.is_bound_refuted() {
            let undercut = bound - objective;
            let message = format!(
                "internal error: a feasible solution is {undercut:e} better than the proven bound"
            );
            self.fail_job(message, unix_ms);
        }
        Reply::Done
    }

    pub(crate) fn apply_batches(
        &mut self,
        batches: Vec<RefinementBatch>,
    ) -> Vec<RefinementOutcome> {
        let refinements = batches.iter().flat_map(|batch| &batch.refinements);
        let ids = Vec::from_iter(refinements.map(|refinement| refinement.leaf_id));
        let (cutoff, mut index) = (self.get_cutoff().value, 0);
        let mut outcomes = Vec::with_capacity(batches.len());
        for batch in batches {
            let refinement_count = batch.refinements.len();
            outcomes.push(self.apply_batch(batch, cutoff, (&ids, index)));
            index += refinement_count;
        }
        outcomes
    }

    /// `command_ids` are the leaves of all refinements of the command, and those of `batch` start
    /// at `first_index`.
    fn apply_batch(
        &mut self,
        batch: RefinementBatch,
        justified_cutoff: f64,
        (command_ids, first_index): (&[LeafId], usize),
    ) -> RefinementOutcome {
        let expected_sequence = self.get_next_sequence(batch.worker);
        if batch.sequence > expected_sequence {
            return RefinementOutcome::NotYetApplicable { expected_sequence };
        }
        if batch.sequence < expected_sequence {
            if is_enabled(Defect::ApplyRefinementTwice) {
                batch
                    .refinements
                    .into_iter()
                    .for_each(|duplicate| self.record_refinement(duplicate));
            }
            return RefinementOutcome::AlreadyApplied;
        }
        self.next_sequences.insert(batch.worker, expected_sequence + 1);
        let (mut superseded, mut rejected, mut applied_count) = (Vec::new(), Vec::new(), 0);
        for (index, refinement) in (first_index..).zip(batch.refinements) {
            if let Some(tree) = self.tree.as_ref().filter(|_| index % PREFETCH_COUNT == 0) {
                tree.prefetch_leaves(command_ids[index..].iter().copied().take(PREFETCH_COUNT));
            }
            let leaf_id = refinement.leaf_id;
            let is_justified = refinement.cutoff >= justified_cutoff
                || is_enabled(Defect::AcceptUncommittedCutoff);
            if is_justified && self.apply_refinement(refinement) {
                applied_count += 1;
            } else if self.tree.as_ref().is_some_and(|tree| tree.is_open(leaf_id)) {
                rejected.push(leaf_id);
            } else {
                superseded.push(leaf_id);
            }
        }
        // Work whose every refinement was refused is another worker's work done twice.
        let mut statistics = batch.statistics;
        if applied_count == 0 && superseded.len() + rejected.len() > 0 {
            statistics.node_count = 0;
            statistics.thread_seconds.discarded +=
                std::mem::take(&mut statistics.thread_seconds.search);
        }
        // A replica of version 4 skips this field.
        self.has_unreduced_proof |= std::mem::take(&mut statistics.has_unreduced_proof)
            && self.record.get_rules() >= Rules::Version5;
        self.record.statistics += statistics;
        RefinementOutcome::Applied { superseded, rejected }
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
                if bound == f64::INFINITY { Subtree::closed(0) } else { Subtree::open(bound) };
            self.apply_refinement(Refinement { leaf_id, subtree, cutoff: f64::INFINITY });
        }
    }

    /// A counting job would count its closed leaves again, so it never restarts.
    pub(crate) fn restart_tree(&mut self, tree_epoch: u64) -> Reply {
        let is_current = self.tree.is_some() && tree_epoch == self.root.tree_epoch;
        if !is_current || self.record.spec.options.is_counting {
            return Reply::Ignored;
        }
        self.replace_tree();
        Reply::Done
    }

    /// Discards all that has assumed a cutoff. The incumbent, the bound and the presolve result stay.
    pub(crate) fn discard_search(&mut self) {
        (self.root.parts, self.lowest_cutoff) = (Default::default(), f64::INFINITY);
        self.next_sequences.clear();
        self.replace_tree();
    }

    fn replace_tree(&mut self) {
        self.root.tree_epoch += 1;
        self.tree = self.get_root_id().map(OpenTree::new);
        self.quarantined_leaves.clear();
        self.audit_log = AuditLog::default();
        self.raise_leaf_bounds(self.record.bound);
    }

    pub(crate) fn quarantine_leaves(&mut self, ids: Vec<LeafId>) {
        if let Some(tree) = &self.tree {
            self.quarantined_leaves.extend(ids.into_iter().filter(|&id| tree.is_open(id)));
        }
    }

    /// Brings the bound, the tree and the status of a running job up to date after a command.
    pub(crate) fn settle_job(&mut self, unix_ms: u64) {
        self.apply_trivial_bound();
        let exact_rule = CutoffRule { gap: 0.0, ..self.record.get_cutoff_rule() };
        if exact_rule
            .get_cutoff(self.record.get_objective())
            .prunes(self.root.get_confirmed_bound())
        {
            self.raise_leaf_bounds(self.root.get_confirmed_bound());
        }
        self.raise_bound();
        // A job that has reached its gap keeps its leaves, so that it can resume with a smaller one.
        if !self.is_gap_reached() {
            self.prune_leaves(self.get_cutoff());
            self.raise_bound();
        }
        if self.record.solution_count == u128::MAX {
            return self.fail_job("the solution count exceeds 2^128 - 2".into(), unix_ms);
        }
        self.record.record_gain();
        match self.settle_level(self.find_final_status(unix_ms), unix_ms) {
            Some(JobStatus::Failed) => {
                let count = self.quarantined_leaves.len();
                self.fail_job(format!(
                    "{count} subproblems could not be solved: the solver could not certify them, or \
                     every worker that held them crashed or was killed; `shunter resume` retries them"
                ), unix_ms);
            }
            Some(JobStatus::Infeasible)
                if self.record.has_plan_order() && self.record.get_best_solution().is_some() =>
            {
                let message = "internal error: an objective level has no solution under the limits \
                               of the earlier ones; the job keeps its plan";
                self.fail_job(message.into(), unix_ms);
            }
            Some(status) => self.finish_job(status, unix_ms),
            None => self.publish_progress(unix_ms),
        }
    }

    pub(crate) fn fail_job(&mut self, message: String, unix_ms: u64) {
        self.record.message = Some(message);
        self.finish_job(JobStatus::Failed, unix_ms);
    }

    pub(crate) fn refute_leaf(
        &mut self,
        mut solution: Option<Incumbent>,
        message: String,
        unix_ms: u64,
    ) {
        // No client can fetch the incumbent of a guide.
        let is_guide = self.record.has_plan_order() && self.record.levels.guide.is_some();
        if let Some(solution) = solution.take_if(|_| is_guide) {
            self.offer_guided_plan(&solution, &[], unix_ms);
        }
        self.record.retire_record(JobStatus::Failed, true);
        solution.map(|solution| self.commit_solution(solution, unix_ms));
        self.fail_job(message, unix_ms);
    }

    /// Closes the leaves of a search whose incumbent is proven optimal.
    pub(crate) fn close_optimal_search(&mut self) {
        if let Some(objective) = self.record.get_objective() {
            let rule = CutoffRule { gap: 0.0, ..self.record.get_cutoff_rule() };
            self.prune_leaves(rule.get_cutoff(Some(objective)));
            self.record.bound = self.record.bound.max(rule.compute_optimal_bound(objective));
        }
    }

    /// Frees the state of a search without an open leaf.
    pub(crate) fn release_finished_search(&mut self) {
        self.tree.take_if(|tree| tree.leaf_count() == 0);
        if self.tree.is_none() {
            self.root.release_parts(self.record.spec.options.is_audited);
            self.next_sequences.clear();
            self.quarantined_leaves.clear();
        }
    }

    pub(crate) fn finish_job(&mut self, status: JobStatus, unix_ms: u64) {
        match status {
            JobStatus::Optimal => self.close_optimal_search(),
            JobStatus::Unbounded => self.tree = None,
            _ => {}
        }
        self.release_finished_search();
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

    pub(crate) fn is_out_of_time(&self, unix_ms: u64) -> bool {
        let limit = self.record.spec.options.time_limit_seconds;
        self.is_past_deadline(unix_ms)
            || self.record.is_past_stall_limit()
            || limit.is_some_and(|limit| self.record.running_seconds >= limit)
    }

    fn is_gap_reached(&self) -> bool {
        self.record.incumbent.is_some() && self.get_cutoff().prunes(self.record.bound)
    }

    pub(crate) fn find_final_status(&self, unix_ms: u64) -> Option<JobStatus> {
        let record = &self.record;
        let options = &record.spec.options;
        // A job with levels can resume after it has released a tree without leaves.
        let is_released = record.has_plan_order() && record.presolved_blob.is_some();
        let leaf_count = self.tree.as_ref().map(OpenTree::leaf_count).or(is_released.then_some(0));
        let is_proven = leaf_count == Some(0) || self.is_gap_reached();
        let is_stalled = leaf_count == Some(self.quarantined_leaves.len());
        let is_out_of_time = self.is_out_of_time(unix_ms);
        Some(match record.get_objective() {
            _ if is_proven && options.is_counting => JobStatus::Counted,
            Some(_) if record.has_unbounded_ray => JobStatus::Unbounded,
            Some(objective) if record.get_cutoff_rule().proves_optimal(objective, record.bound) => {
                JobStatus::Optimal
            }
            Some(_) if is_proven => JobStatus::GapLimit,
            None if is_proven && self.lowest_cutoff == f64::INFINITY => JobStatus::Infeasible,
            None if is_proven => JobStatus::Cutoff,
            _ if is_stalled && record.has_unbounded_ray => JobStatus::InfeasibleOrUnbounded,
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
            let open_bound = tree.get_lowest_bound().max(self.root.get_confirmed_bound());
            let bound = rule.compute_job_bound(open_bound, self.lowest_cutoff);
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
            let subtree = Subtree::closed(0);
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
        for node in refinement.subtree.nodes() {
            if let SubtreeNode::Closed { solution_count } = *node {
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
        let (objective, bound) = record.get_last_level_result();
        let is_due = self.history.points.last().is_none_or(|last| {
            last.objective != objective || last.unix_ms.abs_diff(unix_ms) >= HISTORY_INTERVAL_MS
        });
        if is_due || !record.status.is_active() {
            self.history.record_point(HistoryPoint {
                unix_ms,
                running_seconds: record.running_seconds,
                objective,
                bound,
                node_count: record.statistics.node_count,
                open_node_count: record.open_node_count,
                thread_seconds: record.statistics.thread_seconds,
            });
        }
    }
}
