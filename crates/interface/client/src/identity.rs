//! Keeps a client from taking two jobs for one, since a restore issues job ids again.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reqwest::RequestBuilder;

use crate::{JOB_IDENTITY_HEADER, JobStatus, OTHER_JOB_IDENTITIES_HEADER};

/// Returns the value of [`JOB_IDENTITY_HEADER`] that matches `job`.
pub fn format_job_identity(job: &JobStatus) -> String {
    format!("{} {} {}", job.job_id, job.submitted_at, job.model.hash)
}

/// The identity of each job id that a client has used.
#[derive(Default)]
pub(crate) struct KnownJobs(Mutex<BTreeMap<String, String>>);

impl KnownJobs {
    pub fn record_job(&self, job_id: &str, job: &JobStatus) {
        self.0.lock().insert(job_id.to_owned(), format_job_identity(job));
    }

    /// Keeps the identity of an id that the client has already used.
    pub fn record_new_jobs<'a>(&self, jobs: impl IntoIterator<Item = &'a JobStatus>) {
        let mut identities = self.0.lock();
        for job in jobs {
            identities.entry(job.job_id.clone()).or_insert_with(|| format_job_identity(job));
        }
    }

    pub fn get_identity(&self, job_id: &str) -> Option<String> {
        self.0.lock().get(job_id).cloned()
    }
}

pub(crate) fn attach_identity(request: RequestBuilder, identity: Option<&str>) -> RequestBuilder {
    identity.into_iter().fold(request, |request, value| request.header(JOB_IDENTITY_HEADER, value))
}

pub(crate) fn attach_other_identities(
    request: RequestBuilder,
    identities: &[String],
) -> RequestBuilder {
    match identities.is_empty() {
        true => request,
        false => request.header(OTHER_JOB_IDENTITIES_HEADER, identities.join(",")),
    }
}
