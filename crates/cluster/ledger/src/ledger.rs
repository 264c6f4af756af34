//! The set of jobs, and the commands that change it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    Action, BlobHash, CLUSTER_USER, ChangeKind, CheckedStart, Command, CommitLog, Job, JobChange,
    JobEvent, JobId, JobRecord, JobRelations, JobStatus, LedgerError, Levels, NewJob, Operation,
    Reply, Request, Rules, RunId, Tokens, events::EventLog, request_log::RequestLog,
};

/// The replicated state.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    pub(crate) jobs: BTreeMap<JobId, Job>,
    /// The active jobs, by descending priority.
    pub(crate) queue: VecDeque<JobId>,
    /// The running jobs other than the first of `queue`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) concurrent_ids: BTreeSet<JobId>,
    /// The request ids from before [`Rules::Version5`].
    pub(crate) jobs_by_request_id: BTreeMap<String, JobId>,
    /// By the user and the request id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) jobs_by_user: BTreeMap<(String, String), JobId>,
    pub(crate) submitted_count: u64,
    #[serde(default)]
    pub tokens: Tokens,
    /// The latest first.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub(crate) replica_additions: VecDeque<crate::ReplicaAddition>,
    #[serde(default)]
    pub(crate) events: EventLog,
    #[serde(default)]
    pub commits: CommitLog,
    pub(crate) requests: RequestLog,
    /// The deadlines of the queued jobs, and outdated ones until they pass.
    pub(crate) deadlines: BTreeSet<(u64, JobId)>,
    /// The queued jobs that the current command may have ended or given a deadline. Empty between commands.
    #[serde(skip)]
    pub(crate) changed_ids: Vec<JobId>,
    /// 0 until it is first raised.
    #[serde(default)]
    pub(crate) cluster_version: u32,
    #[serde(default, skip_serializing_if = "crate::Usage::is_empty")]
    pub usage: crate::Usage,
}

impl Ledger {
    pub fn encode_snapshot(&self) -> Vec<u8> {
        shunter_encoding::encode_stored(self).expect("plain data")
    }

    pub fn decode_snapshot(bytes: &[u8]) -> std::io::Result<Self> {
        shunter_encoding::decode_stored(bytes)
    }

    pub fn get_job(&self, id: JobId) -> Result<&Job, LedgerError> {
        self.jobs.get(&id).ok_or(LedgerError::UnknownJob(id))
    }

    /// Returns the last state of a deleted job, while an earlier request for it is remembered. Its
    /// blobs and the values of its solution are gone.
    pub fn find_deleted_record(&self, id: JobId) -> Option<JobRecord> {
        self.requests.find_deleted_record(id)
    }

    /// Returns whether the job of `run_id` has switched its objective level since that run began.
    pub fn has_switched_level(&self, run_id: RunId) -> bool {
        self.get_job(run_id.job_id).is_ok_and(|job| run_id.epoch < job.record.levels.first_epoch)
    }

    /// A solution or a refutation holds for any model of its level, and a leaf id names its own.
    fn is_for_replaced_model(&self, action: &Action, run_id: Option<RunId>) -> bool {
        let is_outdated = |RunId { job_id, epoch }| {
            let model = self.get_job(job_id).ok().and_then(|job| job.record.replaced_model);
            model.is_some_and(|model| epoch < model.first_epoch)
        };
        matches!(action, Action::CommitRoot(..) | Action::RaiseBound(..))
            && run_id.is_some_and(is_outdated)
    }

    /// Iterates in order of submission.
    pub fn iter_jobs(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.jobs.values()
    }

    /// Returns the blobs that the state refers to.
    pub fn list_blobs(&self) -> BTreeSet<BlobHash> {
        self.iter_jobs().flat_map(Job::list_stored_blobs).collect()
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply, LedgerError> {
        if let Some(term_id) = command.term_id {
            self.commits.begin_term(term_id);
        }
        for clock in command.clocks {
            self.advance_job_clock(clock, command.unix_ms);
        }
        let previous_rules = self.get_rules();
        let reply = match command.run_id.filter(|&run_id| self.has_switched_level(run_id)) {
            Some(run_id) => Err(LedgerError::LevelSwitched(run_id.job_id)),
            None if self.is_for_replaced_model(&command.action, command.run_id) => {
                Ok(Reply::Ignored)
            }
            None => self.apply_action(command.action, command.unix_ms),
        };
        if previous_rules < Rules::Version6 && self.get_rules() >= Rules::Version6 {
            self.charge_earlier_jobs(command.unix_ms);
        }
        self.advance_queue(command.unix_ms);
        self.commits.count_command();
        reply
    }

    fn apply_action(&mut self, action: Action, unix_ms: u64) -> Result<Reply, LedgerError> {
        match action {
            Action::Request(request) => return self.apply_request(*request, unix_ms),
            Action::Prepare(id, preparation) => {
                return Ok(self.get_running_job_mut(id)?.apply_preparation(preparation, unix_ms));
            }
            Action::CommitSolution(id, solution) => {
                return Ok(self.get_job_mut(id, JobStatus::is_active)?.commit_search_solution(
                    solution,
                    &[],
                    unix_ms,
                ));
            }
            Action::CommitSolutionWithCompletions(id, solution, completions) => {
                return Ok(self.get_job_mut(id, JobStatus::is_active)?.commit_search_solution(
                    solution,
                    &completions,
                    unix_ms,
                ));
            }
            Action::Refine(id, batches) => {
                return Ok(Reply::Refined(self.get_running_job_mut(id)?.apply_batches(batches)));
            }
            Action::CommitRoot(id, kind, part) => {
                let is_taken = self.get_running_job_mut(id)?.search.root.commit_part(kind, part);
                return Ok(if is_taken { Reply::Done } else { Reply::Ignored });
            }
            Action::RestartTree { job, tree_epoch } => {
                return Ok(self.get_running_job_mut(job)?.restart_tree(tree_epoch));
            }
            Action::ReplaceModel(id, replacement) => {
                return Ok(self.get_running_job_mut(id)?.replace_model(replacement));
            }
            Action::JudgeConvertedJob(id, verdict) => {
                if let Ok(Job { record, .. }) = self.get_job_mut(id, |_| true) {
                    record.apply_verdict(verdict);
                    if !record.status.is_active() {
                        record.finished_unix_ms.get_or_insert(unix_ms);
                    }
                }
            }
            Action::RaiseClusterVersion(version) => self.raise_cluster_version(version),
            Action::AdoptRules(rules) => self.raise_cluster_version(rules.get_cluster_version()),
            Action::UpgradeJob(id, upgrade) => return self.upgrade_job(id, upgrade, unix_ms),
            Action::RetireJob(id) => {
                let record = &mut self.get_job_mut(id, |_| true)?.record;
                record.withdraw_result(false);
                record.finished_unix_ms.get_or_insert(unix_ms);
            }
            Action::RecordReplicaAddition(addition) => self.record_addition(addition),
            Action::ReplicateBlob(_) => {}
            Action::CommitGuidedSolution(id, solution) => {
                return Ok(self.get_running_job_mut(id)?.commit_guided_solution(solution, unix_ms));
            }
            Action::SwitchLevel(id, switch) => {
                return Ok(self.get_running_job_mut(id)?.switch_level(switch, unix_ms));
            }
            Action::RaiseBound(id, bound) => {
                self.get_running_job_mut(id)?.search.root.commit_bound(bound)
            }
            Action::Tick => {}
            Action::RefuteLeaf { job, solution, message } => {
                self.get_running_job_mut(job)?.refute_leaf(solution, message, unix_ms)
            }
            Action::AddPooledSolution(id, solution) => {
                self.get_job_mut(id, |_| true)?.add_pooled_solution(solution)
            }
            Action::ReleaseJob(id, start) => {
                self.get_job_mut(id, JobStatus::is_active)?.release_job(start, unix_ms)
            }
            Action::ReleaseJobWithMetadata(id, start, metadata) => {
                let job = self.get_job_mut(id, JobStatus::is_active)?;
                if job.record.relations.start_source.is_some() {
                    job.record.spec.metadata = metadata;
                }
                job.release_job(start, unix_ms)
            }
            Action::RecordMethods(id, methods) => {
                self.get_job_mut(id, |_| true)?.methods.add_statistics(&methods)
            }
            Action::AppendLog(id, lines) => self.get_job_mut(id, |_| true)?.log.append_lines(lines),
            Action::StartJob(id) => self.start_job(id)?,
            Action::BeginTerm(term_id) => self.commits.begin_term(term_id),
            Action::RecordRollback(rollback) => self.commits.rollback = Some(rollback),
            Action::ArchiveAudit { job, tree_epoch, archive } => {
                let job = self.get_job_mut(job, |_| true)?;
                let is_taken = job.search.root.tree_epoch == tree_epoch
                    && job.search.audit_log.commit_archive(archive);
                return Ok(if is_taken { Reply::Done } else { Reply::Ignored });
            }
            Action::Quarantine(id, leaves) => {
                self.get_running_job_mut(id)?.search.quarantine_leaves(leaves)
            }
            Action::ReportUnboundedRay(id) => {
                self.get_running_job_mut(id)?.record.has_unbounded_ray = true;
            }
            Action::ReportStart { job, blob, outcome, message } => {
                self.get_job_mut(job, |_| true)?.report_start(blob, outcome, message);
            }
            Action::ReportOutage(id, outage) => {
                self.get_job_mut(id, |_| true)?.history.record_outage(outage);
            }
            Action::Fail(id, message) => self.get_running_job_mut(id)?.fail_job(message, unix_ms),
        }
        Ok(Reply::Done)
    }

    fn apply_request(&mut self, request: Request, unix_ms: u64) -> Result<Reply, LedgerError> {
        let Request { key, operation, author } = request;
        if let Some(result) = key.and_then(|key| self.find_request_result(key, author)) {
            return result;
        }
        // A result that the leader has found changes nothing, and must not become a refusal.
        let is_exempt =
            self.get_rules() >= Rules::Version5 && matches!(operation, Operation::RecordResult(_));
        let user = (author.filter(|_| !is_exempt))
            .map(|author| self.authorize_operation(author, &operation))
            .transpose();
        if let (Ok(user), Operation::Submit(job)) = (&user, &operation)
            && self.is_submit_outdated(user.as_deref().unwrap_or(CLUSTER_USER), job)
        {
            return Ok(Reply::Ignored);
        }
        let result = user.and_then(|user| {
            let events = self.predict_events(user.as_deref().unwrap_or(CLUSTER_USER), &operation);
            let reply = self.apply_operation(operation, user.clone(), unix_ms)?;
            for ((id, kind), user) in events.into_iter().zip(user.into_iter().cycle()) {
                self.apply_thread_quota(author, id, &kind);
                self.events.record_event(id, JobEvent { unix_ms, user, kind });
            }
            Ok(reply)
        });
        if let Some(key) = key {
            self.record_request_result((key, author), result.clone(), unix_ms);
        }
        result
    }

    fn apply_operation(
        &mut self,
        operation: Operation,
        user: Option<String>,
        unix_ms: u64,
    ) -> Result<Reply, LedgerError> {
        match operation {
            Operation::Submit(job) => self.submit_job(job, user, unix_ms).map(Reply::Submitted),
            Operation::Change { job, .. } | Operation::Resubmit { job, .. }
                if self.get_job(job).is_ok_and(|job| job.record.conversion.is_some()) =>
            {
                Err(LedgerError::ConvertedJob(job))
            }
            Operation::Change { job, kind, change, start } => {
                self.change_job(job, kind, change, start, unix_ms).map(|()| Reply::Done)
            }
            Operation::Cancel(id) => self.cancel_job(id, unix_ms).map(|()| Reply::Done),
            Operation::Delete(id) => self.delete_job(id).map(|record| {
                self.requests.record_deletion(record, unix_ms);
                Reply::Done
            }),
            Operation::RecordResult(result) => result,
            Operation::Resubmit { job: id, start } => self.get_job_mut(id, |_| true).map(|job| {
                match job.record.status.is_active() {
                    true => job.add_checked_start(start, unix_ms),
                    false => job.add_start_after_end(start, unix_ms),
                }
                Reply::Submitted(id)
            }),
            Operation::CreateToken { hash, user, role, history_id, limits } => {
                let (created_unix_ms, revoked_unix_ms) = (unix_ms, None);
                let token = crate::Token {
                    user,
                    role,
                    history_id,
                    created_unix_ms,
                    revoked_unix_ms,
                    limits,
                };
                self.tokens.create_token(hash, token).map(|()| Reply::Done)
            }
            Operation::Import(job) => self.import_job(job).map(Reply::Submitted),
            Operation::RevokeToken(hash) => {
                self.tokens.revoke_token(hash, unix_ms);
                Ok(Reply::Done)
            }
        }
    }

    fn is_submit_outdated(&self, user: &str, job: &NewJob) -> bool {
        if let Some(retired) = job.resumed_job.and_then(|id| self.jobs.get(&id)) {
            return self.find_successor(&retired.record).is_some();
        }
        let replaced_job = job.replaced_job.and_then(|id| self.jobs.get(&id));
        self.find_repeated_job(user, job).is_none()
            && replaced_job.is_some_and(|replaced| {
                replaced.record.get_best_objective() != job.replaced_objective
                    || job
                        .replaced_plan_key
                        .is_some_and(|key| replaced.record.get_plan_key() != Some(key))
            })
    }

    fn submit_job(
        &mut self,
        job: NewJob,
        mut owner: Option<String>,
        unix_ms: u64,
    ) -> Result<JobId, LedgerError> {
        let user = owner.as_deref().unwrap_or(CLUSTER_USER);
        if let Some(repeated) = self.find_repeated_job(user, &job) {
            return repeated.match_submission(&job.spec, job.submission_hash);
        }
        let retired_id = self.find_retired_id(user, &job);
        if let Some(id) = job.resumed_job {
            owner = Some(self.get_job(id)?.record.get_user().to_owned());
        }
        let inherited_relations = (retired_id.and_then(|id| self.jobs.get(&id)))
            .map(|retired| &retired.record.relations)
            .filter(|relations| relations.start_source == job.start_source);
        let retained_plan =
            inherited_relations.and_then(|relations| relations.retained_plan.clone());
        if let Some(source) = job.start_source.filter(|_| job.predecessor.is_some())
            && inherited_relations.is_none()
            && self.get_rules() >= Rules::Version5
        {
            // Its final plan is lost if it was deleted during the submit.
            self.get_job(source.job)?;
        }
        let NewJob {
            spec,
            tolerances,
            submission_hash,
            starts,
            switches,
            replaced_job,
            level_bounds,
            predecessor,
            start_source,
            pool_source,
            pool,
            ..
        } = job;
        let replaced_index = replaced_job.and_then(|id| self.find_queue_index(id));
        if let Some(replaced_job) = replaced_job {
            self.cancel_job(replaced_job, unix_ms)?;
            self.get_job_mut(replaced_job, |_| true)?.record.relations.replaced_by =
                Some(JobId(self.submitted_count + 1));
        }
        self.submitted_count += 1;
        let id = JobId(self.submitted_count);
        let mut job = Job::new(JobRecord::new(id, spec, tolerances, unix_ms));
        job.record.rules = self.get_rules();
        job.submission_hash = submission_hash;
        job.record.relations = JobRelations {
            owner,
            predecessor,
            start_source,
            retained_plan,
            ..JobRelations::default()
        };
        self.assign_request_id(&job.record, retired_id);
        if let Some(retired) = retired_id.and_then(|id| self.jobs.get_mut(&id)) {
            retired.record.relations.successor = Some(id);
        }
        pool_source.into_iter().for_each(|source_id| self.copy_pool(source_id, &mut job));
        pool.into_iter().for_each(|solution| job.add_pooled_solution(solution));
        job.record.levels = Levels::new(job.record.spec.model, level_bounds);
        job.restore_plans(starts, switches, unix_ms);
        self.jobs.insert(id, job);
        match replaced_job {
            Some(_) => self.enqueue_replacement(id, replaced_index),
            None => self.enqueue_job(id),
        }
        Ok(id)
    }

    /// The start is committed before a new limit or gap can end the job.
    fn change_job(
        &mut self,
        id: JobId,
        kind: ChangeKind,
        mut change: JobChange,
        start: Option<CheckedStart>,
        unix_ms: u64,
    ) -> Result<(), LedgerError> {
        let job =
            self.get_job_mut(id, |status| kind != ChangeKind::Update || status.is_active())?;
        if !job.record.status.is_active() && !job.record.is_resumable() {
            if kind == ChangeKind::Restart {
                start.into_iter().for_each(|start| job.add_start_after_end(start, unix_ms));
                return Ok(());
            }
            return Err(match job.record.is_bound_refuted() {
                true => LedgerError::BoundRefuted(id),
                false => LedgerError::NothingToResume(id),
            });
        }
        if kind == ChangeKind::Resume && job.record.is_resumable() {
            change = job.remove_expired_limits(change, unix_ms)?;
        }
        let was_stopped = !job.record.status.is_active();
        self.resume_job(id, change)?;
        // The job of a process that was killed is still active.
        let is_new_run = kind == ChangeKind::Restart && self.get_rules() >= Rules::Version5;
        let job = self.get_job_mut(id, |_| true)?;
        if is_new_run {
            job.reset_run_state();
        }
        start.into_iter().for_each(|start| job.add_checked_start(start, unix_ms));
        if was_stopped && job.record.status.is_active() {
            job.resume_levels(unix_ms);
        }
        Ok(())
    }

    fn delete_job(&mut self, id: JobId) -> Result<JobRecord, LedgerError> {
        let record = self.get_job_mut(id, |status| !status.is_active())?.record.clone();
        self.release_request_id(id);
        if self.get_rules() >= Rules::Version5 {
            self.retain_plan(id);
        }
        self.jobs.remove(&id);
        Ok(record)
    }

    /// Cancelling a job that has ended changes nothing, so that a retry succeeds.
    fn cancel_job(&mut self, id: JobId, unix_ms: u64) -> Result<(), LedgerError> {
        let job = self.get_job_mut(id, |_| true)?;
        if job.record.status.is_active() {
            job.finish_job(JobStatus::Cancelled, unix_ms);
            self.dequeue_job(id);
        }
        Ok(())
    }

    /// Resuming an active job only applies `change`, so that a retry succeeds.
    fn resume_job(&mut self, id: JobId, change: JobChange) -> Result<(), LedgerError> {
        let job = self.get_job_mut(id, |_| true)?;
        if job.record.status.is_active() {
            let previous_priority = job.record.spec.options.priority;
            job.change_options(change)?;
            if job.record.spec.options.priority != previous_priority {
                self.dequeue_job(id);
                self.enqueue_job(id);
            }
            return Ok(());
        }
        if !job.record.has_search_left() {
            return Err(LedgerError::NothingToResume(id));
        }
        job.change_options(change)?;
        job.reset_run_state();
        job.record.relations.replaced_by = None;
        (job.record.status, job.record.finished_unix_ms) = (JobStatus::Queued, None);
        (job.record.message, job.record.conflict_rows) = (None, Vec::new());
        self.enqueue_job(id);
        Ok(())
    }

    pub(crate) fn get_running_job_mut(&mut self, id: JobId) -> Result<&mut Job, LedgerError> {
        self.get_job_mut(id, |status| status == JobStatus::Running)
    }

    pub(crate) fn get_job_mut(
        &mut self,
        id: JobId,
        is_allowed: impl Fn(JobStatus) -> bool,
    ) -> Result<&mut Job, LedgerError> {
        let job = self.jobs.get_mut(&id).ok_or(LedgerError::UnknownJob(id))?;
        if !is_allowed(job.record.status) {
            return Err(LedgerError::InvalidStatus(id, job.record.status));
        }
        self.changed_ids.extend((job.record.status == JobStatus::Queued).then_some(id));
        Ok(job)
    }
}
