//! The operations of the API, without HTTP. An embedded solve calls them directly.

mod audit;
mod audit_certificate;
mod audit_cutoff;
mod change;
mod cluster;
mod comparison;
mod conflict;
mod converted_jobs;
mod dependencies;
mod detail;
mod duals;
mod error;
mod estimate;
mod events;
mod job_builder;
mod job_file;
mod job_list;
mod levels;
mod memory_estimates;
mod metrics;
mod model_cache;
mod options;
mod plan;
mod pool;
mod postponed_restarts;
mod request;
mod resubmit;
mod revocation;
mod snapped_bounds;
mod solution;
mod solver_log;
mod solver_memory;
mod start;
mod start_checks;
mod status;
mod status_log;
mod streaming;
mod submission;
mod submit;
mod submit_relations;
mod successor;
#[cfg(test)]
pub(crate) mod tests;
mod tokens;
mod upgrade_verdicts;
mod upgraded_jobs;
mod usage;
mod variable_keys;
mod verdict;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
pub use converted_jobs::judge_converted_job;
pub(crate) use memory_estimates::{JobPart, estimate_model_bytes};
use parking_lot::Mutex;
pub(crate) use revocation::ClusterToken;
use shunter_client::{ApiError, JobHistory, JobList, JobState, JobStatus, PagePosition};
use shunter_coordinator::{ClusterSummary, Coordinator};
use shunter_ledger::{Author, BlobHash, Job, JobId, JobRecord, Ledger};
use shunter_transport::Member;
pub use solution::{PlanChanges, format_solution};
pub use status::{compute_gap, describe_job};
pub use submission::Submission;
pub use upgraded_jobs::{judge_checked_job, judge_upgraded_job};
pub use verdict::compare_results;

use self::error::convert_error;
use crate::http::memory::Reservation;

const FULL_DISKS_MESSAGE: &str = "the disks of the coordinators are full; free space on them, or remove jobs with `shunter delete`";

/// The user-facing operations of one coordinator. Clones are cheap.
#[derive(Clone)]
pub struct Service {
    coordinator: Coordinator,
    author: Author,
    /// That of the HTTP request, unless it has a user's token.
    cluster_token: Option<ClusterToken>,
    /// The ids that no job had when the request arrived. Its client means no job that gets one of them later.
    unknown_ids: Arc<[JobId]>,
    /// That of the HTTP request, if this clone serves one.
    memory: Option<Reservation>,
    completion_memory: solver_memory::CompletionMemory,
    /// Set in a local solve, whose tasks reserve no memory: it has no other job to protect.
    is_local: bool,
    /// The replicas that a bootstrap starts the cluster with.
    initial_members: Arc<[Member]>,
    cached_model: Arc<tokio::sync::Mutex<model_cache::ModelCache>>,
    cached_plans: Arc<Mutex<plan::PlanCache>>,
    start_checks: Arc<start_checks::StartChecks>,
    release_failures: Arc<dependencies::ReleaseFailures>,
    switch_errors: Arc<Mutex<levels::SwitchErrors>>,
    /// Held from the proposal of a client's change until its reply has been read.
    change_lock: Arc<tokio::sync::Mutex<()>>,
    /// The lock of each membership request in progress, by the hash of its id.
    membership_locks: Arc<Mutex<BTreeMap<BlobHash, Weak<tokio::sync::Mutex<()>>>>>,
    /// Held while a job of an earlier version is checked, which needs the memory of its model.
    conversion_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held during a restart by the upgrade, so that concurrent reads do not repeat it.
    restart_lock: Arc<tokio::sync::Mutex<()>>,
    /// The jobs whose restart by the upgrade has failed once, or is slow. It is repeated in the background.
    postponed_restarts: Arc<Mutex<BTreeSet<JobId>>>,
    upgrade_verdicts: Arc<Mutex<upgrade_verdicts::Verdicts>>,
}

fn parse_job_id(job_id: &str) -> Result<JobId, ApiError> {
    job_id.parse().map_err(|_| ApiError::unknown_job(job_id))
}

impl Service {
    /// Also starts the tasks that switch objective levels and release jobs, which end with `coordinator`.
    pub fn new(coordinator: Coordinator, initial_members: Vec<Member>) -> Self {
        Self::start_tasks(coordinator, initial_members, false)
    }

    /// As [`Self::new`], for the embedded coordinator of a local solve.
    pub fn create_local(coordinator: Coordinator, initial_members: Vec<Member>) -> Self {
        Self::start_tasks(coordinator, initial_members, true)
    }

    fn start_tasks(coordinator: Coordinator, initial_members: Vec<Member>, is_local: bool) -> Self {
        let service = Self {
            coordinator,
            author: Author::ClusterToken,
            cluster_token: None,
            unknown_ids: Arc::default(),
            initial_members: initial_members.into(),
            cached_model: Arc::default(),
            memory: None,
            completion_memory: Default::default(),
            is_local,
            cached_plans: Arc::default(),
            start_checks: Arc::default(),
            release_failures: Arc::default(),
            switch_errors: Arc::default(),
            change_lock: Arc::default(),
            membership_locks: Arc::default(),
            conversion_lock: Arc::default(),
            restart_lock: Arc::default(),
            postponed_restarts: Arc::default(),
            upgrade_verdicts: Arc::default(),
        };
        solver_memory::register_memory_guard();
        service.coordinator.spawn_task(service.clone().switch_levels());
        service.coordinator.spawn_task(service.clone().check_converted_jobs());
        service.coordinator.spawn_task(service.clone().prepare_verdicts());
        service.coordinator.spawn_task(service.clone().release_jobs());
        service
    }

    pub async fn get_job(&self, job_id: &str) -> Result<JobStatus, ApiError> {
        self.build_status(&self.read_shown_record(parse_job_id(job_id)?).await?).await
    }

    pub(crate) fn with_unknown_ids(self, job_ids: &[&str]) -> Self {
        Self { unknown_ids: job_ids.iter().filter_map(|id| id.parse().ok()).collect(), ..self }
    }

    fn check_job_id(&self, id: JobId) -> Result<JobId, ApiError> {
        match self.unknown_ids.contains(&id) {
            true => Err(ApiError::unknown_job(&id.to_string())),
            false => Ok(id),
        }
    }

    /// Returns the status without the plan and the leader's soft state.
    pub(crate) async fn describe_committed_job(&self, job_id: &str) -> Result<JobStatus, ApiError> {
        describe_job(&self.read_shown_record(parse_job_id(job_id)?).await?)
    }

    pub(crate) fn list_member_addresses(&self) -> Vec<String> {
        self.coordinator.list_member_addresses()
    }

    /// Returns the status as soon as its revision differs from `revision`, or after `timeout`.
    pub async fn poll_job(
        &self,
        job_id: &str,
        revision: &str,
        timeout: Duration,
    ) -> Result<JobStatus, ApiError> {
        if self.is_leader() {
            self.wait_for_revision(job_id, revision, timeout).await?;
        }
        self.get_job(job_id).await
    }

    pub fn is_leader(&self) -> bool {
        self.coordinator.get_replica().watch_leadership().borrow().is_leader
    }

    /// Returns when this replica's ledger has another revision of the job, when the leader changes,
    /// or after `timeout`. That ledger may be stale, so it only decides when to answer.
    pub async fn wait_for_revision(
        &self,
        job_id: &str,
        revision: &str,
        timeout: Duration,
    ) -> Result<(), ApiError> {
        let id = parse_job_id(job_id)?;
        let replica = self.coordinator.get_replica();
        let mut changes = self.coordinator.subscribe_changes();
        let is_unchanged = |ledger: &Ledger| {
            ledger.get_job(id).is_ok_and(|job| status::get_revision(&job.record) == revision)
        };
        let leadership = replica.watch_leadership();
        let initial_view = leadership.borrow().clone();
        let has_leader = initial_view.is_leader || initial_view.leader.is_some();
        let wait_for_change = async {
            while has_leader
                && *leadership.borrow() == initial_view
                && replica.with_state(|state| is_unchanged(&state.0))
                && changes.changed().await.is_ok()
            {}
        };
        let _ = tokio::time::timeout(timeout, wait_for_change).await;
        Ok(())
    }

    pub async fn list_jobs(&self) -> Result<JobList, ApiError> {
        let jobs = self.read_statuses(|ledger| ledger.iter_jobs().collect()).await?;
        Ok(JobList { jobs, page: None })
    }

    /// Returns a page of the queue followed by the finished jobs, latest first. `number` counts
    /// from 1.
    pub async fn list_job_page(
        &self,
        number: usize,
        size: usize,
    ) -> Result<(Vec<JobStatus>, PagePosition), ApiError> {
        let mut job_count = 0;
        let jobs = self.read_statuses(|ledger| {
            job_count = ledger.iter_jobs().count();
            let finished = ledger.iter_jobs().rev().filter(|job| !job.record.status.is_active());
            ledger
                .iter_queue()
                .chain(finished)
                .skip((number - 1).saturating_mul(size))
                .take(size)
                .collect()
        });
        Ok((
            jobs.await?,
            PagePosition { number, page_count: job_count.div_ceil(size).max(1), job_count },
        ))
    }

    pub async fn get_history(&self, job_id: &str) -> Result<(JobStatus, JobHistory), ApiError> {
        let select = |job: &Job| job.history.clone();
        let (record, history) = self.read_record_with(parse_job_id(job_id)?, select).await?;
        let job = self.build_status(&record).await?;
        let history = status::describe_history(&record, &job, &history);
        Ok((job, history))
    }

    async fn read_statuses(
        &self,
        select: impl FnOnce(&Ledger) -> Vec<&Job>,
    ) -> Result<Vec<JobStatus>, ApiError> {
        let clone_records = |ledger: &Ledger| {
            Vec::from_iter(select(ledger).into_iter().map(|job| job.record.clone()))
        };
        let mut records = self.coordinator.read(clone_records).await.map_err(convert_error)?;
        self.reserve_statuses(&records).await?;
        self.check_records(&mut records).await?;
        let summary = self.coordinator.get_summary();
        records.iter().map(|record| self.complete_status(record, &summary)).collect()
    }

    async fn read_record(&self, id: JobId) -> Result<JobRecord, ApiError> {
        Ok(self.read_record_with(id, |_| ()).await?.0)
    }

    /// Checks a job of an earlier version first, so that no reply has an unchecked result.
    async fn read_job<T>(&self, id: JobId, select: impl Fn(&Job) -> T) -> Result<T, ApiError> {
        self.check_job_id(id)?;
        let select_checked = |ledger: &Ledger| {
            ledger.get_job(id).map(|job| (!ledger.needs_check(&job.record)).then(|| select(job)))
        };
        loop {
            let result = self.coordinator.read(select_checked).await.map_err(convert_error)?;
            match result.map_err(convert_error)? {
                Some(value) => return Ok(value),
                None => self.check_converted_job(id).await?,
            }
        }
    }

    /// Adds the leader's soft state to the committed status.
    fn complete_status(
        &self,
        record: &JobRecord,
        summary: &ClusterSummary,
    ) -> Result<JobStatus, ApiError> {
        let mut job = describe_job(record)?;
        (job.worker_count, job.thread_count) =
            (summary.worker_count, summary.thread_count as usize);
        if let Some(live) = summary.find_job(record.id).filter(|_| job.status == JobState::Running)
        {
            job.phase = serde_plain::to_string(&live.phase).map_err(ApiError::failed)?;
            job.waiting_reason = live.waiting_reason.clone();
            job.advice = status::build_advice(record, live);
            job.elapsed_seconds = job.elapsed_seconds.max(live.elapsed_seconds);
            (job.assigned_worker_count, job.assigned_thread_count) =
                (live.worker_count, live.thread_count as usize);
        }
        if !job.status.is_finished()
            && job.assigned_worker_count == 0
            && job.waiting_reason.is_none()
        {
            job.waiting_reason = (self.coordinator.get_replica())
                .with_state(|state| status::explain_lack_of_workers(record, &state.0, summary));
        }
        if let Some(reason) = self.explain_switch_delay(record, job.assigned_worker_count > 0) {
            job.waiting_reason = Some(reason);
        }
        self.release_failures.describe_failure(record, &mut job);
        if job.is_resumable && record.get_retirement().is_none() {
            job.is_resumable = self.find_lost_blob(record.id).is_none();
        }
        if job.status == JobState::Running && job.worker_count == 0 {
            let reason = match self.coordinator.get_replica().is_out_of_space() {
                true => FULL_DISKS_MESSAGE,
                false => "no workers are connected; start one with `shunter worker`",
            };
            job.waiting_reason = Some(reason.to_owned());
        }
        Ok(job)
    }

    async fn put_blob(&self, content: Bytes) -> Result<BlobHash, ApiError> {
        if self.coordinator.get_replica().is_out_of_space() {
            return Err(ApiError::failed(FULL_DISKS_MESSAGE));
        }
        self.coordinator.put_blob(content).await.map_err(convert_error)
    }

    /// A blob of a job is missing only if an override has found it on no replica.
    fn contains_blob(&self, hash: BlobHash) -> bool {
        self.coordinator.get_replica().contains_blob(&hash.0)
    }

    pub fn has_lost_blob(&self, job_id: &str) -> Result<bool, ApiError> {
        Ok(self.find_lost_blob(parse_job_id(job_id)?).is_some())
    }

    /// Returns a missing blob that job `id` needs to run.
    fn find_lost_blob(&self, id: JobId) -> Option<BlobHash> {
        self.coordinator.get_replica().with_state(|state| {
            let blobs = state.0.get_job(id).ok()?.list_blobs();
            blobs.into_iter().find(|&hash| !self.contains_blob(hash))
        })
    }

    fn get_rules(&self) -> shunter_ledger::Rules {
        self.coordinator.get_replica().with_state(|state| state.0.get_rules())
    }

    async fn get_blob(&self, hash: BlobHash) -> Result<Bytes, ApiError> {
        self.coordinator.get_blob(hash).await.map_err(convert_error)
    }
}
