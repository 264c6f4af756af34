//! The state transitions of one job: its incumbent, bound and final status.

use std::collections::BTreeMap;

use shunter_settings::MethodStatistics;
use shunter_tree::{Cutoff, CutoffRule};

use crate::{
    BlobHash, Conflict, History, HistoryPoint, Incumbent, JobChange, JobClock, JobId, JobRecord,
    JobSpec, JobStatus, LedgerError, LimitChange, OpenTree, Preparation, Reply, Search, SolverLog,
};

/// Without a new incumbent, the history gets at most one point in this interval.
const HISTORY_INTERVAL_MS: u64 = 250;

/// `stored_job` has its form in a snapshot.
#[derive(Clone)]
pub struct Job {
    pub record: JobRecord,
    pub search: Search,
    pub history: History,
    pub log: SolverLog,
    pub methods: MethodStatistics,
    /// The best first.
    pub pool: Vec<Incumbent>,
    pub connected_thread_seconds: f64,
    /// Identifies the submission in place of the model blob, if that depends on another job's solution.
    pub submission_hash: Option<BlobHash>,
    /// The other objective levels that have begun, by index. Only their records and searches count.
    pub(crate) suspended_levels: BTreeMap<usize, Job>,
}

impl Job {
    pub(crate) fn new(record: JobRecord) -> Self {
        Self {
            record,
            search: Search::default(),
            history: History::default(),
            log: SolverLog::default(),
            methods: MethodStatistics::default(),
            pool: Vec::new(),
            connected_thread_seconds: 0.0,
            submission_hash: None,
            suspended_levels: BTreeMap::new(),
        }
    }

    /// Returns the lowest cutoff that a refinement may assume.
    pub fn get_cutoff(&self) -> Cutoff {
        self.record.get_cutoff_rule().get_cutoff(self.record.get_objective())
    }

    /// Returns [`Self::list_blobs`], the audit archives of every level, and a retained plan.
    pub fn list_stored_blobs(&self) -> Vec<BlobHash> {
        let levels = self.suspended_levels.values().chain([self]);
        let plan_blobs =
            self.record.relations.retained_plan.iter().flat_map(|plan| plan.list_blobs());
        let audit_blobs = levels.flat_map(|level| level.search.audit_log.iter_blobs());
        audit_blobs.chain(plan_blobs).chain(self.list_blobs()).collect()
    }

    /// Returns the blobs that the job needs to run.
    pub fn list_blobs(&self) -> Vec<BlobHash> {
        let root_blobs = self.search.root.parts.values().flatten().map(|part| part.blob);
        let level_blobs = self.suspended_levels.values().flat_map(Job::list_blobs);
        self.record
            .list_blobs()
            .into_iter()
            .chain(root_blobs)
            .chain(self.search.root.confirmed_bound.and_then(|bound| bound.certificate))
            .chain(level_blobs)
            .chain(self.pool.iter().flat_map(Incumbent::list_blobs))
            .collect()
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
            let has_pruned = |level: &Job| {
                level.has_pruned_beyond(CutoffRule { gap, ..level.record.get_cutoff_rule() })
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
        self.search.quarantined_leaves.clear();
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
                self.record.has_pending_reformulation =
                    self.record.get_rules() >= crate::Rules::Version6;
                self.search.tree = self.get_root_id().map(OpenTree::new);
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

    /// Brings the bound, the tree and the status of a running job up to date after a command.
    pub(crate) fn settle_job(&mut self, unix_ms: u64) {
        self.apply_trivial_bound();
        let exact_rule = CutoffRule { gap: 0.0, ..self.record.get_cutoff_rule() };
        if exact_rule
            .get_cutoff(self.record.get_objective())
            .prunes(self.search.root.get_confirmed_bound())
        {
            self.raise_leaf_bounds(self.search.root.get_confirmed_bound());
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
                let count = self.search.quarantined_leaves.len();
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

    pub(crate) fn finish_job(&mut self, status: JobStatus, unix_ms: u64) {
        match status {
            JobStatus::Optimal => self.close_optimal_search(),
            JobStatus::Unbounded => self.search.tree = None,
            _ => {}
        }
        self.search.release_if_finished(self.record.spec.options.is_audited);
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
        let leaf_count =
            self.search.tree.as_ref().map(OpenTree::leaf_count).or(is_released.then_some(0));
        let is_proven = leaf_count == Some(0) || self.is_gap_reached();
        let is_stalled = leaf_count == Some(self.search.quarantined_leaves.len());
        let is_out_of_time = self.is_out_of_time(unix_ms);
        Some(match record.get_objective() {
            _ if is_proven && options.is_counting => JobStatus::Counted,
            Some(_) if record.has_unbounded_ray => JobStatus::Unbounded,
            Some(objective) if record.get_cutoff_rule().proves_optimal(objective, record.bound) => {
                JobStatus::Optimal
            }
            Some(_) if is_proven => JobStatus::GapLimit,
            None if is_proven && self.search.lowest_cutoff == f64::INFINITY => {
                JobStatus::Infeasible
            }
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
        if let Some(tree) =
            self.search.tree.as_ref().filter(|_| !self.record.spec.options.is_counting)
        {
            let rule = self.record.get_cutoff_rule();
            let open_bound = tree.get_lowest_bound().max(self.search.root.get_confirmed_bound());
            let bound = rule.compute_job_bound(open_bound, self.search.lowest_cutoff);
            self.record.bound = self.record.bound.max(bound);
        }
    }

    fn publish_progress(&mut self, unix_ms: u64) {
        let record = &mut self.record;
        record.open_node_count = self.search.tree.as_ref().map_or(0, OpenTree::leaf_count) as u64;
        record.quarantined_leaf_count = self.search.quarantined_leaves.len() as u64;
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
