//! The set of jobs and their queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    command::{
        Action, ChangeKind, Command, JobChange, LedgerError, NewJob, Operation, Reply, Request,
    },
    job::Job,
    record::{JobId, JobRecord, JobStatus},
    request_log::RequestLog,
    starts::CheckedStart,
};

/// The replicated state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) jobs: BTreeMap<JobId, Job>,
    /// The active jobs. The first one is running.
    pub(crate) queue: VecDeque<JobId>,
    pub(crate) jobs_by_request_id: BTreeMap<String, JobId>,
    pub(crate) submitted_count: u64,
    #[serde(skip)]
    pub(crate) requests: RequestLog,
    /// The deadlines of the queued jobs, and outdated ones until they pass.
    #[serde(skip)]
    deadlines: BTreeSet<(u64, JobId)>,
    /// The queued jobs that the current command may have ended or given a deadline.
    #[serde(skip)]
    changed_ids: Vec<JobId>,
}

impl Ledger {
    pub(crate) fn find_job_by_request_id(&self, request_id: &str) -> Option<&Job> {
        self.jobs_by_request_id.get(request_id).map(|id| &self.jobs[id])
    }

    /// Iterates over the running job and then the queued ones.
    pub(crate) fn iter_queue(&self) -> impl ExactSizeIterator<Item = &Job> {
        self.queue.iter().map(|id| &self.jobs[id])
    }

    /// Iterates in order of submission.
    pub(crate) fn iter_jobs(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.jobs.values()
    }

    pub(crate) fn iter_jobs_mut(&mut self) -> impl Iterator<Item = &mut Job> {
        self.jobs.values_mut()
    }

    pub fn apply_command(&mut self, command: Command) {
        if let Some(clock) = command.clock
            && let Ok(job) = self.get_running_job_mut(clock.job_id)
        {
            job.advance_clock(clock);
        }
        // No client awaits the reply to a stored command.
        self.apply_action(command.action, command.unix_ms).ok();
        self.advance_queue(command.unix_ms);
    }

    fn apply_action(&mut self, action: Action, unix_ms: u64) -> Result<Reply, LedgerError> {
        match action {
            Action::Request(request) => return self.apply_request(*request, unix_ms),
            Action::Submit { spec, starts, replaced_job } => {
                let create_start = |blob| CheckedStart::create_pending(blob, String::new());
                let starts = starts.into_iter().map(create_start).collect();
                let job =
                    NewJob { spec, rule_version: 0, submission_hash: None, starts, replaced_job };
                return self.submit_job(job, unix_ms).map(Reply::Submitted);
            }
            Action::Prepare(id, preparation) => {
                return Ok(self.get_running_job_mut(id)?.apply_preparation(preparation, unix_ms));
            }
            Action::CommitSolution(id, solution) => {
                return Ok(self
                    .get_job_mut(id, JobStatus::is_active)?
                    .commit_solution(solution, unix_ms));
            }
            Action::CommitInexactSolution(id, solution) => {
                let job = self.get_job_mut(id, JobStatus::is_active)?;
                return Ok(job.commit_inexact_solution(solution, unix_ms));
            }
            Action::Refine(id, batches) => {
                let job = self.get_running_job_mut(id)?;
                batches.into_iter().for_each(|batch| job.apply_batch(batch));
            }
            Action::CommitRoot(id, kind, part) => {
                let is_taken = self.get_running_job_mut(id)?.root.commit_part(kind, part);
                return Ok(if is_taken { Reply::Done } else { Reply::Ignored });
            }
            Action::RestartTree { job, tree_epoch } => {
                return Ok(self.get_running_job_mut(job)?.restart_tree(tree_epoch));
            }
            Action::MarkInheritedJobs => {
                self.iter_jobs_mut().for_each(Job::mark_inherited);
            }
            Action::DiscardInheritedSearch(id) => {
                return Ok(self.get_running_job_mut(id)?.discard_inherited_search());
            }
            Action::ReplicateBlob { .. } => {}
            Action::UpgradeJob(id, upgrade) => {
                return Ok(self.get_running_job_mut(id)?.apply_upgrade(upgrade));
            }
            Action::RaiseBound(id, bound) => self.get_running_job_mut(id)?.raise_leaf_bounds(bound),
            Action::Cancel(id) => self.cancel_job(id, unix_ms)?,
            Action::Update(id, change) => {
                self.get_job_mut(id, JobStatus::is_active)?.change_options(change)?;
            }
            Action::Resume(id, change) => self.resume_job(id, change)?,
            Action::Delete(id) => _ = self.delete_job(id)?,
            Action::Tick => {}
            Action::ArchiveAudit { job, tree_epoch, archive } => {
                let job = self.get_job_mut(job, |_| true)?;
                let is_taken =
                    job.root.tree_epoch == tree_epoch && job.audit_log.commit_archive(archive);
                return Ok(if is_taken { Reply::Done } else { Reply::Ignored });
            }
            Action::Quarantine(id, leaves) => {
                self.get_running_job_mut(id)?.quarantine_leaves(leaves)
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
        let Request { key, operation } = request;
        if let Some(result) = key.and_then(|key| self.requests.find_result(key)) {
            return result;
        }
        let result = match operation {
            Operation::WithPreparation { operation, running_seconds } => {
                let new_id = JobId(self.submitted_count + 1);
                let result = self.apply_request(Request { key, operation: *operation }, unix_ms);
                if let Some(job) = self.jobs.get_mut(&new_id) {
                    job.record.running_seconds = running_seconds;
                }
                return result;
            }
            Operation::Replace { job, replaced_objective }
                if self.is_replacement_outdated(&job, replaced_objective) =>
            {
                return Ok(Reply::Ignored);
            }
            Operation::Submit(job) | Operation::Replace { job, .. } => {
                self.submit_job(job, unix_ms).map(Reply::Submitted)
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
        };
        if let Some(key) = key {
            self.requests.record_result(key, result.clone(), unix_ms);
        }
        result
    }

    fn is_replacement_outdated(&self, job: &NewJob, replaced_objective: Option<f64>) -> bool {
        let replaced_job = job.replaced_job.and_then(|id| self.jobs.get(&id));
        self.find_job_by_request_id(&job.spec.request_id).is_none()
            && replaced_job.is_some_and(|job| job.record.get_objective() != replaced_objective)
    }

    fn submit_job(&mut self, job: NewJob, unix_ms: u64) -> Result<JobId, LedgerError> {
        let NewJob { spec, rule_version, submission_hash, starts, replaced_job } = job;
        if let Some(job) = self.find_job_by_request_id(&spec.request_id) {
            return job.match_submission(&spec, submission_hash);
        }
        if let Some(replaced_job) = replaced_job {
            self.cancel_job(replaced_job, unix_ms)?;
        }
        self.submitted_count += 1;
        let id = JobId(self.submitted_count);
        self.jobs_by_request_id.insert(spec.request_id.clone(), id);
        let mut job = Job::new(JobRecord::new(id, spec, rule_version, unix_ms));
        job.submission_hash = submission_hash;
        starts.into_iter().for_each(|start| job.add_checked_start(start, unix_ms));
        self.jobs.insert(id, job);
        // A replacement does not preempt a third job.
        let running_count =
            self.iter_queue().take(1).filter(|job| job.record.status == JobStatus::Running).count();
        let index = if replaced_job.is_some() { running_count } else { self.queue.len() };
        self.queue.insert(index, id);
        self.changed_ids.push(id);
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
        self.resume_job(id, change)?;
        let job = self.get_job_mut(id, |_| true)?;
        start.into_iter().for_each(|start| job.add_checked_start(start, unix_ms));
        Ok(())
    }

    fn delete_job(&mut self, id: JobId) -> Result<JobRecord, LedgerError> {
        let record = self.get_job_mut(id, |status| !status.is_active())?.record.clone();
        self.jobs_by_request_id.remove(&record.spec.request_id);
        self.jobs.remove(&id);
        Ok(record)
    }

    /// Cancelling a job that has ended changes nothing, so that a retry succeeds.
    fn cancel_job(&mut self, id: JobId, unix_ms: u64) -> Result<(), LedgerError> {
        let job = self.get_job_mut(id, |_| true)?;
        if job.record.status.is_active() {
            job.finish_job(JobStatus::Cancelled, unix_ms);
            self.queue.retain(|&queued_id| queued_id != id);
        }
        Ok(())
    }

    /// Resuming an active job only applies `change`, so that a retry succeeds.
    fn resume_job(&mut self, id: JobId, change: JobChange) -> Result<(), LedgerError> {
        let job = self.get_job_mut(id, |_| true)?;
        if job.record.status.is_active() {
            return job.change_options(change);
        }
        if !job.record.has_search_left() {
            return Err(LedgerError::NothingToResume(id));
        }
        job.change_options(change)?;
        job.quarantined_leaves.clear();
        job.record.quarantined_leaf_count = 0;
        (job.record.status, job.record.finished_unix_ms) = (JobStatus::Queued, None);
        job.record.message = None;
        self.queue.push_back(id);
        self.changed_ids.push(id);
        Ok(())
    }

    /// Ends the jobs that are finished or past their deadline, and starts the next one.
    fn advance_queue(&mut self, unix_ms: u64) {
        while let Some(id) = self.queue.front() {
            let job = self.jobs.get_mut(id).expect("a queued job exists");
            if job.record.status == JobStatus::Queued {
                job.record.status = JobStatus::Running;
                job.record.epoch += 1;
            }
            if job.record.status == JobStatus::Running {
                job.settle_job(unix_ms);
            }
            if job.record.status.is_active() {
                break;
            }
            self.queue.pop_front();
        }
        let mut ended_ids = BTreeSet::new();
        for job in self.changed_ids.drain(..).filter_map(|id| self.jobs.get(&id)) {
            let (id, deadline) = (job.record.id, job.record.spec.options.deadline_unix_ms);
            match job.record.status.is_active() {
                true => self.deadlines.extend(deadline.map(|deadline| (deadline, id))),
                false => _ = ended_ids.insert(id),
            }
        }
        for (_, id) in self.deadlines.extract_if(..=(unix_ms, JobId(u64::MAX)), |_| true) {
            if let Some(job) = self.jobs.get_mut(&id)
                && job.record.status == JobStatus::Queued
                && job.is_past_deadline(unix_ms)
            {
                job.finish_job(JobStatus::TimeLimit, unix_ms);
                ended_ids.insert(id);
            }
        }
        if !ended_ids.is_empty() {
            self.queue.retain(|id| !ended_ids.contains(id));
        }
    }

    /// Makes the next command rebuild `deadlines`, which a snapshot does not store.
    pub(crate) fn mark_queue_changed(&mut self) {
        self.changed_ids.extend(&self.queue);
    }

    fn get_running_job_mut(&mut self, id: JobId) -> Result<&mut Job, LedgerError> {
        self.get_job_mut(id, |status| status == JobStatus::Running)
    }

    fn get_job_mut(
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
