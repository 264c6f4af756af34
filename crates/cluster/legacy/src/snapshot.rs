//! The stored form of the ledger.
//!
//! A snapshot is:
//! 1. The serde form of the ledger. Storage format 2 ends here.
//! 2. The root state of each job. Storage format 3 ends here.
//! 3. Sections by name. Each holds one `#[serde(skip)]` field, which keeps its default if the section is absent.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Ledger, job::Job, root_state::RootState};

#[derive(Default)]
struct Sections(BTreeMap<String, Bytes>);

impl Sections {
    fn put_value(&mut self, name: &str, value: &impl Serialize) {
        self.0.insert(name.to_owned(), postcard::to_stdvec(value).expect("plain data").into());
    }

    fn take_value<T: DeserializeOwned + Default>(&mut self, name: &str) -> postcard::Result<T> {
        self.0.remove(name).map_or_else(|| Ok(T::default()), |bytes| postcard::from_bytes(&bytes))
    }

    fn put_job_field<T: Serialize>(
        &mut self,
        name: &str,
        ledger: &Ledger,
        get_field: impl Fn(&Job) -> &T,
    ) {
        self.put_value(name, &Vec::from_iter(ledger.iter_jobs().map(get_field)));
    }

    fn take_job_field<T: DeserializeOwned>(
        &mut self,
        name: &str,
        ledger: &mut Ledger,
        get_field: impl Fn(&mut Job) -> &mut T,
    ) -> postcard::Result<()> {
        let values: Vec<T> = self.take_value(name)?;
        ledger.iter_jobs_mut().zip(values).for_each(|(job, value)| *get_field(job) = value);
        Ok(())
    }
}

impl Ledger {
    /// Writes format 4, for a replica that may have further commands of that format to apply.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let roots = Vec::from_iter(self.iter_jobs().map(|job| &job.root));
        let mut sections = Sections::default();
        sections.put_job_field("rule_version", self, |job| &job.record.rule_version);
        sections.put_job_field("submission_hash", self, |job| &job.submission_hash);
        sections.put_job_field("audit_archives", self, |job| &job.audit_log.archives);
        sections.put_job_field("inheritance", self, |job| &job.record.inheritance);
        sections.put_value("requests", &self.requests);
        sections.put_value("deleted_jobs", &self.requests.deleted_jobs);
        postcard::to_stdvec(&(self, roots, sections.0)).expect("plain data")
    }

    /// Reads storage formats 2 to 4. An unknown section is an error, since its state would be lost.
    pub fn decode_snapshot(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut ledger, rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        let (roots, rest): (Vec<RootState>, _) = take_optional_part(rest)?;
        ledger.iter_jobs_mut().zip(roots).for_each(|(job, root)| job.root = root);
        let mut sections = Sections(take_optional_part(rest)?.0);
        sections.take_job_field("rule_version", &mut ledger, |job| &mut job.record.rule_version)?;
        sections.take_job_field("submission_hash", &mut ledger, |job| &mut job.submission_hash)?;
        sections
            .take_job_field("audit_archives", &mut ledger, |job| &mut job.audit_log.archives)?;
        sections.take_job_field("inheritance", &mut ledger, |job| &mut job.record.inheritance)?;
        ledger.requests = sections.take_value("requests")?;
        ledger.requests.deleted_jobs = sections.take_value("deleted_jobs")?;
        ledger.mark_queue_changed();
        if sections.0.is_empty() {
            Ok(ledger)
        } else {
            Err(postcard::Error::DeserializeBadEncoding)
        }
    }
}

/// Returns the default where a snapshot of an earlier format has ended.
fn take_optional_part<T: DeserializeOwned + Default>(bytes: &[u8]) -> postcard::Result<(T, &[u8])> {
    if bytes.is_empty() { Ok((T::default(), bytes)) } else { postcard::take_from_bytes(bytes) }
}
