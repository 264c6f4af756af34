//! The set of jobs and their queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use shunter_tree::is_bound_undercut;

use crate::{
    Action, BlobHash, Command, Job, JobChange, JobId, JobRecord, JobSpec, JobStatus, LedgerError,
    Reply, StartOutcome,
};

/// The replicated state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    jobs: BTreeMap<JobId, Job>,
    /// The active jobs. The first one is running.
    queue: VecDeque<JobId>,
    jobs_by_request_id: BTreeMap<String, JobId>,
    submitted_count: u64,
}

impl Ledger {
    pub fn get_job(&self, id: JobId) -> Result<&Job, LedgerError> {
        self.jobs.get(&id).ok_or(LedgerError::UnknownJob(id))
    }

    pub fn find_job_by_request_id(&self, request_id: &str) -> Option<&Job> {
        self.jobs_by_request_id.get(request_id).map(|id| &self.jobs[id])
    }

    pub fn get_running_job(&self) -> Option<&Job> {
        self.iter_queue().next()
    }

    /// Iterates over the running job and then the queued ones.
    pub fn iter_queue(&self) -> impl ExactSizeIterator<Item = &Job> {
        self.queue.iter().map(|id| &self.jobs[id])
    }

    /// Iterates in order of submission.
    pub fn iter_jobs(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.jobs.values()
    }

    pub(crate) fn iter_jobs_mut(&mut self) -> impl Iterator<Item = &mut Job> {
        self.jobs.values_mut()
    }

    /// Returns the blobs that the state refers to.
    pub fn list_blobs(&self) -> BTreeSet<BlobHash> {
        self.iter_jobs().flat_map(|job| job.list_blobs()).collect()
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply, LedgerError> {
        if let Some(clock) = command.clock
            && let Ok(job) = self.get_running_job_mut(clock.job_id)
        {
            job.advance_clock(clock);
        }
        let reply = self.apply_action(command.action, command.unix_ms);
        self.advance_queue(command.unix_ms);
        reply
    }

    fn apply_action(&mut self, action: Action, unix_ms: u64) -> Result<Reply, LedgerError> {
        match action {
            Action::Submit { spec, starts, replaced_job } => {
                return self
                    .submit_job(spec, starts, replaced_job, 0, unix_ms)
                    .map(Reply::Submitted);
            }
            Action::CreateJob { spec, starts, replaced_job, rule_version } => {
                let result = self.submit_job(spec, starts, replaced_job, rule_version, unix_ms);
                return result.map(Reply::Submitted);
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
                return Ok(match is_bound_undercut(job.record.bound, solution.objective) {
                    true => Reply::BelowBound(job.record.bound - solution.objective),
                    false => job.commit_solution(solution, unix_ms),
                });
            }
            Action::Refine(id, batches) => {
                return Ok(Reply::Refined(self.get_running_job_mut(id)?.apply_batches(batches)));
            }
            Action::CommitRoot(id, kind, part) => {
                let is_taken = self.get_running_job_mut(id)?.root.commit_part(kind, part);
                return Ok(if is_taken { Reply::Done } else { Reply::Ignored });
            }
            Action::RestartTree { job, tree_epoch } => {
                return Ok(self.get_running_job_mut(job)?.restart_tree(tree_epoch));
            }
            Action::RaiseBound(id, bound) => self.get_running_job_mut(id)?.raise_leaf_bounds(bound),
            Action::Cancel(id) => self.cancel_job(id, unix_ms)?,
            Action::Update(id, change) => {
                self.get_job_mut(id, JobStatus::is_active)?.change_options(change)?;
            }
            Action::Resume(id, change) => self.resume_job(id, change)?,
            Action::Delete(id) => {
                let job = self.get_job_mut(id, |status| !status.is_active())?;
                let request_id = job.record.spec.request_id.clone();
                self.jobs_by_request_id.remove(&request_id);
                self.jobs.remove(&id);
            }
            Action::Tick => {}
            Action::Quarantine(id, leaves) => {
                self.get_running_job_mut(id)?.quarantine_leaves(leaves)
            }
            Action::ReportUnboundedRay(id) => {
                self.get_running_job_mut(id)?.record.has_unbounded_ray = true;
            }
            Action::ReportStart { job, blob, outcome, message } => {
                let mut starts = self.get_job_mut(job, |_| true)?.record.starts.iter_mut();
                if let Some(start) = starts.find(|start| start.blob == blob)
                    && matches!(start.outcome, StartOutcome::Pending | StartOutcome::Ignored)
                {
                    // The message of a pending start says why it was not accepted as given.
                    if start.outcome == StartOutcome::Ignored || start.message.is_empty() {
                        start.message = message;
                    }
                    start.outcome = outcome;
                }
            }
            Action::ReportOutage(id, outage) => {
                self.get_job_mut(id, |_| true)?.history.record_outage(outage);
            }
            Action::Fail(id, message) => self.get_running_job_mut(id)?.fail_job(message, unix_ms),
        }
        Ok(Reply::Done)
    }

    fn submit_job(
        &mut self,
        spec: JobSpec,
        starts: Vec<BlobHash>,
        replaced_job: Option<JobId>,
        rule_version: u8,
        unix_ms: u64,
    ) -> Result<JobId, LedgerError> {
        if let Some(Job { record, .. }) = self.find_job_by_request_id(&spec.request_id) {
            // The limits are not compared, because an update may have changed them since.
            let get_identity = |spec: &JobSpec| {
                (spec.model, spec.options.objective_limit, spec.options.is_counting)
            };
            if get_identity(&record.spec) != get_identity(&spec) {
                let request_id = spec.request_id;
                return Err(LedgerError::RequestIdConflict { request_id, job: record.id });
            }
            return Ok(record.id);
        }
        if let Some(replaced_job) = replaced_job {
            self.cancel_job(replaced_job, unix_ms)?;
        }
        self.submitted_count += 1;
        let id = JobId(self.submitted_count);
        self.jobs_by_request_id.insert(spec.request_id.clone(), id);
        let mut job = Job::new(JobRecord::new(id, spec, rule_version, unix_ms));
        starts.into_iter().for_each(|blob| job.add_start(blob));
        self.jobs.insert(id, job);
        // A replacement does not preempt a third job.
        let running_count =
            self.iter_queue().filter(|job| job.record.status == JobStatus::Running).count();
        let index = if replaced_job.is_some() { running_count } else { self.queue.len() };
        self.queue.insert(index, id);
        Ok(id)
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
        if !job.record.is_resumable() {
            return Err(LedgerError::NothingToResume(id));
        }
        job.change_options(change)?;
        job.quarantined_leaves.clear();
        job.record.quarantined_leaf_count = 0;
        (job.record.status, job.record.finished_unix_ms) = (JobStatus::Queued, None);
        job.record.message = None;
        self.queue.push_back(id);
        Ok(())
    }

    /// Ends the jobs that are finished or past their deadline, and starts the next one.
    fn advance_queue(&mut self, unix_ms: u64) {
        let mut is_first = true;
        self.queue.retain(|id| {
            let job = self.jobs.get_mut(id).expect("a queued job exists");
            if is_first && job.record.status == JobStatus::Queued {
                job.record.status = JobStatus::Running;
                job.record.epoch += 1;
            }
            match job.record.status {
                JobStatus::Running => job.settle_job(unix_ms),
                JobStatus::Queued if job.is_past_deadline(unix_ms) => {
                    job.finish_job(JobStatus::TimeLimit, unix_ms);
                }
                _ => {}
            }
            is_first &= !job.record.status.is_active();
            job.record.status.is_active()
        });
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
        Ok(job)
    }
}
