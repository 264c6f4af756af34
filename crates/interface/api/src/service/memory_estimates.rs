//! The memory of the ledger, and of the requests that read a job.
//! `journal/bugs/duals_request_aborts_coordinators.md` has the measurements.

use std::{collections::BTreeMap, time::Duration};

use shunter_client::{ApiError, ErrorCode};
use shunter_ledger::{HistoryPoint, Job, JobRecord, LogLine, Rules};
use tokio::time::{Instant, sleep};

use super::{Service, parse_job_id, status::JobMetadata};
use crate::http::memory::{Demand, LedgerSize, Reservation};

/// The text of a reply exists as a value and as JSON, whose escapes can double it. A solution file has one more copy.
pub(super) const REPLY_COPY_COUNT: usize = 4;
/// A record is in the ledger, in the log, and in a snapshot that is being written or read.
const RECORD_COPY_COUNT: usize = 3;
/// The name and the totals of one method, in their map.
const METHOD_BYTES: usize = 128;
const STATUS_BYTES: usize = 2048;
/// The longest log, history or list of events.
const PROGRESS_BYTES: usize = 2 << 20;
/// A blob has its matrix by row and by column.
const STORED_NONZERO_BYTES: usize = 24;
/// With a short name.
const STORED_ROW_OR_COLUMN_BYTES: usize = 48;
/// A request that waits for a task may hold the memory that the task needs. Both then fail, and are repeated.
const TASK_WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// After that time, a task that only queries block ends them. Their threads get this long to stop.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(30);
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
/// The base of a new model, its matrix in growing arrays, and its encoding. A submit has admitted more than this.
const LEVEL_MODEL_COUNT: usize = 4;
/// With the problem that verifies its solutions, and the compressed blobs.
const PEAK_DERIVED_MODEL_COUNT: usize = 6;

/// What a request reads of a job, beside its status.
#[derive(Clone, Copy, Debug)]
pub enum JobPart {
    Status,
    /// The log, the history or the events.
    Progress,
    /// The model and a solution, and a reply with up to one entry for each row or column.
    Names,
    /// The model and the presolved model of each level.
    Audit,
    /// The model and one that derives from it: that of a level, of a successor, or of a completion.
    DerivedModel,
    /// As [`Self::DerivedModel`] for a job that is retired or may become so, and otherwise nothing.
    Successor,
}

fn estimate_status_bytes(record: &JobRecord) -> usize {
    REPLY_COPY_COUNT * (STATUS_BYTES + record.spec.metadata.len())
}

/// Returns the expanded size of a stored model.
pub(crate) fn estimate_model_bytes(nonzero_count: usize, row_and_column_count: usize) -> usize {
    STORED_NONZERO_BYTES * nonzero_count + STORED_ROW_OR_COLUMN_BYTES * row_and_column_count
}

fn estimate_record_bytes(job: &Job) -> usize {
    let lines = job.log.lines.iter().map(|line| size_of::<LogLine>() + line.text.len());
    let solutions = job.record.incumbent.iter().chain(&job.pool);
    size_of::<Job>()
        + job.record.spec.metadata.len()
        + job.history.points.len() * size_of::<HistoryPoint>()
        + lines.sum::<usize>()
        + job.methods.0.len() * METHOD_BYTES
        + solutions.map(|solution| solution.difference.len()).sum::<usize>()
}

async fn extend_reservation(memory: Reservation, demand: Demand) -> Result<Reservation, ApiError> {
    let evict_queries = async {
        sleep(TASK_WAIT_TIMEOUT).await;
        let deadline = Instant::now() + EVICTION_TIMEOUT;
        while Instant::now() < deadline && memory.evict_queries() {
            sleep(EVICTION_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = memory.add_last_demand(demand) => result?,
        () = evict_queries => {
            let message = "other requests hold the leader's memory; try again";
            return Err(ApiError::new(ErrorCode::NoQuorum, message));
        }
    }
    Ok(memory)
}

impl Service {
    /// The operations of the result take their memory from `memory`. Those of a local solve have no limit.
    pub(crate) fn with_reservation(self, memory: Reservation) -> Self {
        Self { memory: Some(memory), ..self }
    }

    pub(crate) fn get_reservation(&self) -> Reservation {
        self.memory.clone().unwrap_or_default()
    }

    pub(crate) async fn reserve_memory(&self, demand: Demand) -> Result<(), ApiError> {
        match &self.memory {
            Some(memory) => memory.add_demand(demand).await,
            None => Ok(()),
        }
    }

    /// Reserves `demand` for a task of the leader that belongs to no request, until the result is dropped.
    pub(super) async fn reserve_task_memory(
        &self,
        demand: Demand,
    ) -> Result<Reservation, ApiError> {
        if self.is_local {
            return Ok(Reservation::default());
        }
        extend_reservation(Reservation::create_for_task(self), demand).await
    }

    /// As [`Self::reserve_task_memory`], for a request that has added its last demand already.
    pub(super) async fn extend_request_memory(
        &self,
        demand: Demand,
    ) -> Result<Reservation, ApiError> {
        match self.memory.clone() {
            Some(memory) => extend_reservation(memory, demand).await,
            None => self.reserve_task_memory(demand).await,
        }
    }

    pub(super) async fn reserve_statuses(&self, records: &[JobRecord]) -> Result<(), ApiError> {
        let required_bytes = records.iter().map(estimate_status_bytes).sum();
        self.reserve_memory(Demand::from_required_bytes(required_bytes)).await
    }

    /// Reserves a copy of each record, which shares its metadata and its solution with the ledger, and one status.
    pub(super) async fn reserve_job_list(&self) -> Result<(), ApiError> {
        let peak_bytes = self.coordinator.get_replica().with_state(|state| {
            let status_bytes = state.0.iter_jobs().map(|job| estimate_status_bytes(&job.record));
            state.0.iter_jobs().count() * size_of::<Job>() + status_bytes.max().unwrap_or(0)
        });
        self.get_reservation().add_last_demand(Demand { required_bytes: 0, peak_bytes }).await
    }

    pub(crate) fn estimate_ledger_size(&self) -> LedgerSize {
        self.coordinator.get_replica().with_state(|state| {
            let mut size = LedgerSize::default();
            for job in state.0.iter_jobs() {
                let levels = (0..job.record.list_levels().len())
                    .filter_map(|index| job.get_level_search(index))
                    .filter(|search| !std::ptr::eq(*search, job));
                for search in levels.chain([job]) {
                    size.tree_bytes +=
                        search.search.tree.as_ref().map_or(0, |tree| tree.estimate_memory_bytes());
                    size.record_bytes += RECORD_COPY_COUNT * estimate_record_bytes(search);
                }
            }
            size
        })
    }

    /// Whether this replica's ledger has a job of the author with `request_id`.
    pub(crate) fn has_request_id(&self, request_id: &str) -> bool {
        self.coordinator
            .get_replica()
            .with_state(|state| self.find_own_job_id(&state.0, request_id).is_some())
    }

    /// Counts a model that several jobs share once.
    pub(crate) fn estimate_active_model_bytes(&self) -> usize {
        let records = self.coordinator.get_replica().with_state(|state| {
            let records = state.0.iter_jobs().map(|job| &job.record);
            let active_records = records.filter(|record| record.status.is_active());
            BTreeMap::from_iter(active_records.map(|record| (record.spec.model, record.clone())))
        });
        let models = records.values().filter_map(|record| JobMetadata::decode(record).ok());
        models
            .map(|JobMetadata { model, .. }| {
                estimate_model_bytes(model.nonzero_count, model.row_count + model.column_count)
            })
            .sum()
    }

    /// Reads this replica's ledger, so it only estimates. The handler reports an unknown job.
    pub(crate) async fn estimate_job_demand(&self, job_id: &str, part: JobPart) -> Demand {
        let record = parse_job_id(job_id).ok().and_then(|id| {
            let replica = self.coordinator.get_replica();
            replica.with_state(|state| Some(state.0.get_job(id).ok()?.record.clone()))
        });
        match record {
            Some(record) => self.estimate_demand(&record, part).await,
            None => Demand::default(),
        }
    }

    pub(super) async fn estimate_demand(&self, record: &JobRecord, part: JobPart) -> Demand {
        let status_bytes = estimate_status_bytes(record);
        let model_count = match part {
            JobPart::Status => return Demand { required_bytes: 0, peak_bytes: status_bytes },
            JobPart::Progress => {
                return Demand { required_bytes: 0, peak_bytes: status_bytes + PROGRESS_BYTES };
            }
            JobPart::Successor
                if record.get_retirement().is_none() && !record.needs_upgrade(Rules::LATEST) =>
            {
                return Demand::default();
            }
            JobPart::DerivedModel | JobPart::Successor if record.levels.is_empty() => 2,
            JobPart::DerivedModel | JobPart::Successor => LEVEL_MODEL_COUNT,
            JobPart::Names => 1,
            JobPart::Audit => 2 * record.list_levels().len().max(1),
        };
        let blob_bytes = self.coordinator.measure_blob(record.spec.model).await.unwrap_or(0);
        let nonzero_count = JobMetadata::decode(record).map_or(0, |data| data.model.nonzero_count);
        // The names, and some tens of bytes for each row and column.
        let name_bytes = blob_bytes.saturating_sub(STORED_NONZERO_BYTES * nonzero_count);
        if let JobPart::DerivedModel | JobPart::Successor = part {
            let required_bytes = model_count * blob_bytes + 2 * name_bytes;
            let peak_bytes = PEAK_DERIVED_MODEL_COUNT * (blob_bytes + name_bytes);
            return Demand { required_bytes, peak_bytes };
        }
        let required_bytes = model_count * blob_bytes + name_bytes;
        let peak_bytes = required_bytes + REPLY_COPY_COUNT * name_bytes + status_bytes;
        Demand { required_bytes, peak_bytes }
    }
}
