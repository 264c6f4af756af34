//! Decides which processes may lend to each other. Lent threads run under the limits of the borrower, so
//! those have to be equal.

use std::fs::{read_link, read_to_string};

use rustix::process::{Resource, geteuid, getpriority_process, getrlimit};
use shunter_ledger::BlobHash;
use shunter_protocol::JobDescription;

/// The index of `policy` in `/proc/self/stat`, after the name of the program.
const POLICY_FIELD_INDEX: usize = 38;

/// Returns the prefix of the abstract socket names for the run of `job`.
pub(super) fn derive_socket_prefix(job: &JobDescription) -> String {
    // The path of a cgroup is relative to its namespace, so it is `/` in every container.
    let namespace = read_link("/proc/self/ns/cgroup").ok();
    let cgroup = read_to_string("/proc/self/cgroup").map_err(|_| std::process::id());
    let limits =
        [Resource::As, Resource::Data, Resource::Cpu].map(|limit| getrlimit(limit).current);
    let statistics = read_to_string("/proc/self/stat").unwrap_or_default();
    let policy = (statistics.rsplit_once(") "))
        .and_then(|(_, fields)| fields.split(' ').nth(POLICY_FIELD_INDEX));
    let process = (namespace, cgroup, geteuid(), getpriority_process(None), policy, limits);
    let key = format!("{:?}", (process, job.job_hash, job.run_id));
    format!("\0shunter-{}", BlobHash::hash_bytes(key.as_bytes()))
}
