//! The job that a request id of a user denotes, and the successor that takes it over from a retired job.
//!
//! Before [`Rules::Version5`], all users shared the request ids. Such an id now belongs to the owner of its job.

use crate::{CLUSTER_USER, Job, JobId, JobRecord, Ledger, NewJob, Rules};

impl JobRecord {
    /// A job of an earlier storage format has no owner, and was submitted with the cluster's token.
    pub fn get_user(&self) -> &str {
        self.relations.owner.as_deref().unwrap_or(CLUSTER_USER)
    }
}

impl Ledger {
    /// As [`Self::find_user_job`], for the cluster's own token.
    pub fn find_job_by_request_id(&self, request_id: &str) -> Option<&Job> {
        self.find_user_job(CLUSTER_USER, request_id)
    }

    pub fn find_user_job(&self, user: &str, request_id: &str) -> Option<&Job> {
        let own_id = self.jobs_by_user.get(&(user.to_owned(), request_id.to_owned()));
        let job = &self.jobs[own_id.or(self.jobs_by_request_id.get(request_id))?];
        (self.get_rules() < Rules::Version5 || job.record.get_user() == user).then_some(job)
    }

    /// Returns the job that has taken over the request id of `retired`, whether it is its successor or not.
    pub fn find_request_id_holder(&self, retired: &JobRecord) -> Option<&Job> {
        let id = self.jobs_by_request_id.get(&retired.spec.request_id);
        id.filter(|&&id| id != retired.id).map(|id| &self.jobs[id])
    }

    /// Returns `None` if `retired` has no successor, or if that is deleted or from before [`Rules::Version5`].
    pub fn find_successor(&self, retired: &JobRecord) -> Option<&Job> {
        self.jobs.get(&retired.relations.successor?)
    }

    /// Returns the job whose submit `job` repeats. With the request id of a retired job, it creates the successor.
    pub(crate) fn find_repeated_job(&self, user: &str, job: &NewJob) -> Option<&Job> {
        self.find_user_job(user, &job.spec.request_id)
            .filter(|other| job.resumed_job.is_none() && other.record.get_retirement().is_none())
    }

    /// Returns the retired job that `job` succeeds, unless that is a repeated submit.
    pub(crate) fn find_retired_id(&self, user: &str, job: &NewJob) -> Option<JobId> {
        let holder = self.find_user_job(user, &job.spec.request_id);
        let id = job.resumed_job.or(holder.map(|holder| holder.record.id));
        id.filter(|_| self.get_rules() >= Rules::Version5)
    }

    /// Gives the new job of `record` its request id, unless a job other than `retired_id` has reused that.
    pub(crate) fn assign_request_id(&mut self, record: &JobRecord, retired_id: Option<JobId>) {
        let (user, request_id) = (record.get_user(), record.spec.request_id.clone());
        if self.get_rules() < Rules::Version5 {
            self.jobs_by_request_id.insert(request_id, record.id);
            return;
        }
        let holder_id = self.find_user_job(user, &request_id).map(|job| job.record.id);
        if holder_id.is_none() || holder_id == retired_id {
            holder_id.into_iter().for_each(|id| self.release_request_id(id));
            self.jobs_by_user.insert((user.to_owned(), request_id), record.id);
        }
    }

    /// Frees the request id of job `id`, if it still denotes that job.
    pub(crate) fn release_request_id(&mut self, id: JobId) {
        let record = &self.jobs[&id].record;
        let key = (record.get_user().to_owned(), record.spec.request_id.clone());
        if self.jobs_by_request_id.get(&key.1) == Some(&id) {
            self.jobs_by_request_id.remove(&key.1);
        }
        if self.jobs_by_user.get(&key) == Some(&id) {
            self.jobs_by_user.remove(&key);
        }
    }
}
