//! The order of the active jobs, and which of them run.

use std::{collections::BTreeSet, ops::Range};

use crate::{Job, JobId, JobRecord, JobStatus, Ledger, LedgerError};

impl JobRecord {
    /// Returns whether the job is queued, and waits only for a worker.
    pub fn is_ready(&self) -> bool {
        self.status == JobStatus::Queued
            && !self.is_unchecked()
            && self.relations.predecessor.is_none()
    }

    pub fn is_running(&self) -> bool {
        self.status == JobStatus::Running && !self.is_unchecked()
    }

    fn begin_run(&mut self) {
        self.status = JobStatus::Running;
        self.epoch += 1;
    }
}

impl Ledger {
    /// Iterates over the active jobs in the order in which they get workers.
    pub fn iter_queue(&self) -> impl ExactSizeIterator<Item = &Job> {
        self.queue.iter().map(|id| &self.jobs[id])
    }

    /// Begins with the first job of the queue, if that runs.
    pub fn iter_running_jobs(&self) -> impl Iterator<Item = &Job> {
        let ids = self.queue.front().into_iter().chain(&self.concurrent_ids);
        ids.filter_map(|&id| self.find_running_job(id))
    }

    pub fn find_running_job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).filter(|job| job.record.is_running())
    }

    /// Returns whether a command at `unix_ms` may end a job by its deadline.
    pub fn has_expired_deadline(&self, unix_ms: u64) -> bool {
        self.deadlines.first().is_some_and(|&(deadline, _)| deadline <= unix_ms)
            || self.iter_running_jobs().any(|job| job.is_past_deadline(unix_ms))
    }

    pub(crate) fn start_job(&mut self, id: JobId) -> Result<(), LedgerError> {
        let record = &mut self.get_job_mut(id, JobStatus::is_active)?.record;
        // The first job of the queue is never ready between two commands.
        if record.is_ready() {
            record.begin_run();
            self.concurrent_ids.insert(id);
        }
        Ok(())
    }

    pub(crate) fn find_queue_index(&self, id: JobId) -> Option<usize> {
        self.queue.iter().position(|&other| other == id)
    }

    /// Appends job `id` to the jobs of its priority.
    pub(crate) fn enqueue_job(&mut self, id: JobId) {
        self.insert_job(self.find_priority_range(id).end, id);
    }

    /// Inserts job `id` before the queued jobs of its priority. It precedes only those running jobs
    /// that the job at `replaced_index` preceded.
    pub(crate) fn enqueue_replacement(&mut self, id: JobId, replaced_index: Option<usize>) {
        let range = self.find_priority_range(id);
        let is_running =
            |&index: &usize| self.jobs[&self.queue[index]].record.status == JobStatus::Running;
        let end = range.clone().rfind(is_running).map_or(range.start, |index| index + 1);
        self.insert_job(replaced_index.unwrap_or(end).clamp(range.start, end), id);
    }

    pub(crate) fn dequeue_job(&mut self, id: JobId) {
        self.queue.retain(|&other| other != id);
        self.concurrent_ids.remove(&id);
    }

    /// Returns the indices of the jobs with the priority of job `id`, which is not in the queue.
    fn find_priority_range(&self, id: JobId) -> Range<usize> {
        let get_priority = |id: &JobId| self.jobs[id].record.spec.options.priority;
        let priority = get_priority(&id);
        self.queue.partition_point(|other| get_priority(other) > priority)
            ..self.queue.partition_point(|other| get_priority(other) >= priority)
    }

    fn insert_job(&mut self, index: usize, id: JobId) {
        let ids = self.queue.front().copied().into_iter().chain([id]);
        self.concurrent_ids
            .extend(ids.filter(|id| self.jobs[id].record.status == JobStatus::Running));
        self.queue.insert(index, id);
        self.changed_ids.push(id);
    }

    /// Ends the jobs that are finished or past their deadline, and starts the first one.
    pub(crate) fn advance_queue(&mut self, unix_ms: u64) {
        while let Some(id) = self.queue.front() {
            self.concurrent_ids.remove(id);
            let job = self.jobs.get_mut(id).expect("a queued job exists");
            if job.record.is_ready() {
                job.record.begin_run();
            }
            if job.record.is_running() {
                job.settle_job(unix_ms);
            }
            if job.record.status.is_active() || job.record.is_unchecked() {
                break;
            }
            self.queue.pop_front();
        }
        let mut ended_ids = BTreeSet::new();
        self.concurrent_ids.retain(|&id| {
            let job = self.jobs.get_mut(&id).expect("a running job exists");
            if job.record.is_running() {
                job.settle_job(unix_ms);
            }
            ended_ids.extend((!job.record.status.is_active()).then_some(id));
            job.record.status.is_active()
        });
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
            let has_first_ended = self.queue.front().is_some_and(|id| ended_ids.contains(id));
            self.queue.retain(|id| !ended_ids.contains(id));
            if has_first_ended {
                self.advance_queue(unix_ms);
            }
        }
    }
}
