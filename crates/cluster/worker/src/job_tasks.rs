//! The background work of a job: whatever waits for a blob, or takes long.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join;
use shunter_ledger::{BlobHash, ModelOrigin, RunId};
use shunter_protocol::{
    JobDescription, PackedBlob, Repetition, RepetitionResult, Request, SharingReport,
    ToCoordinator, send_blob,
};
use shunter_transport::run_blocking;
use tokio::time::{sleep, timeout};

use crate::{
    EventSender, LeafRepeater, ModelBuilder, PreparedJob, PresolvedModel, ReformulationSetup,
    Search, SearchBackend, SearchSetup, blob_store::BlobStore, lending::Resources,
    shell::ResourceRequest, stopping::watch_stopped_work,
};

const SUBMIT_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Covers copying a large blob to the replicas.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) enum TaskResult<S> {
    /// With its thread count.
    SearchStarted(Result<(S, usize), String>),
    StartFetched(BlobHash, Bytes),
}

/// Stops blocking work when its task is aborted.
pub(crate) struct StopOnDrop(pub Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
        // The blocking work holds the only other references.
        let flag = Arc::downgrade(&self.0);
        watch_stopped_work(move || flag.strong_count() == 0);
    }
}

/// Presolves the job and commits the result. Returns the message for the leader, if there is one.
pub(crate) async fn presolve_job(
    backend: impl SearchBackend,
    blobs: BlobStore,
    job: JobDescription,
    is_minimal: bool,
) -> Option<ToCoordinator> {
    let run_id = job.run_id;
    let stop = StopOnDrop(Arc::new(AtomicBool::new(is_minimal)));
    let prepare_job = async {
        let model = blobs.get_expanded_blob(job.model_blob).await?;
        tracing::debug!("starting the presolve");
        let (is_counting, scope) = (job.cutoff_rule.is_counting, job.create_scope());
        let result = backend.prepare_job(model, is_counting, scope.clone(), stop.0.clone()).await;
        blobs.send_message(ToCoordinator::Methods(run_id, scope.take_statistics()));
        result
    };
    match prepare_job.await {
        Err(message) => Some(ToCoordinator::PresolveFailed { run_id, message }),
        Ok(PreparedJob::Infeasible(conflict)) => {
            Some(ToCoordinator::PresolveInfeasible { run_id, conflict })
        }
        Ok(PreparedJob::Presolved(model)) => {
            submit_model(&blobs, run_id, model, None).await;
            None
        }
    }
}

/// Reformulates the job's model, and commits the result if there is one. The search needs none, so no error is reported.
pub(crate) async fn reformulate_job(
    backend: impl SearchBackend,
    blobs: BlobStore,
    job: JobDescription,
    setup: ReformulationSetup,
) {
    let (stop, scope) = (StopOnDrop(Arc::default()), setup.scope.clone());
    let reformulate = async {
        let model = blobs.get_expanded_blob(job.model_blob).await?;
        backend.reformulate_model(model, setup, stop.0.clone()).await
    };
    let result = reformulate.await;
    blobs.send_message(ToCoordinator::Methods(job.run_id, scope.take_statistics()));
    match result {
        Ok(Some(model)) => {
            let origin = ModelOrigin::Reformulation { model: job.model_blob };
            submit_model(&blobs, job.run_id, model, Some(origin)).await
        }
        Ok(None) => {}
        Err(message) => tracing::warn!(message, "the reformulation failed; the search goes on"),
    }
}

pub(crate) async fn presolve_again(
    builder: ModelBuilder,
    blobs: BlobStore,
    run_id: RunId,
    origin: ModelOrigin,
) {
    let stop = StopOnDrop(Arc::default());
    let flag = stop.0.clone();
    if let Some(model) = run_blocking(move || builder(&flag)).await {
        submit_model(&blobs, run_id, model, Some(origin)).await;
    }
}

/// Returns once the ledger has taken or refused `model`. Without an `origin`, it is the first presolve.
async fn submit_model(
    blobs: &BlobStore,
    run_id: RunId,
    PresolvedModel { blob, lattice }: PresolvedModel,
    origin: Option<ModelOrigin>,
) {
    tracing::info!(job = run_id.job_id.0, bytes = blob.len(), ?origin, "finished the presolve");
    let (hash, blob) = run_blocking(move || (BlobHash::hash_bytes(&blob), blob)).await;
    blobs.insert_blob(hash, blob.clone()).await;
    let blob = PackedBlob::from_plain(hash, blob);
    let create_request = |boot_id| match origin {
        Some(origin) => Request::ReplaceModel { boot_id, run_id, lattice, origin },
        None => Request::SubmitPresolve { boot_id, run_id, lattice },
    };
    while let Err(error) = send_model(blobs, create_request, &blob).await {
        tracing::info!(%error, "cannot submit the presolved model; retrying");
        sleep(SUBMIT_RETRY_DELAY).await;
    }
}

async fn send_model(
    blobs: &BlobStore,
    create_request: impl Fn(u64) -> Request,
    blob: &PackedBlob,
) -> io::Result<()> {
    let (mut connection, boot_id) = blobs.connect_to_leader().await?;
    connection.writer.enqueue(&create_request(boot_id))?;
    send_blob(&mut connection.writer, blob).await?;
    tokio::select! {
        biased;
        reply = timeout(SUBMIT_TIMEOUT, connection.reader.receive()) => reply?,
        () = blobs.wait_for_new_leader() => Err(io::Error::other("the leader changed")),
    }
}

pub(crate) async fn start_search<B: SearchBackend>(
    backend: B,
    blobs: BlobStore,
    (job, presolved_blob): (JobDescription, BlobHash),
    resources: ResourceRequest,
    events: EventSender,
) -> TaskResult<B::Search> {
    let model = blobs.get_expanded_blob(job.model_blob);
    let (model, presolved) = match try_join(model, blobs.get_expanded_blob(presolved_blob)).await {
        Ok(blobs) => blobs,
        Err(message) => return TaskResult::SearchStarted(Err(message)),
    };
    tracing::info!(job = job.run_id.job_id.0, "has the model");
    blobs.send_message(ToCoordinator::BlobStored(presolved_blob));
    let JobDescription { cutoff_rule, seed, bound, single_thread_run, is_audited, .. } = job;
    let Resources { thread_count, memory_limit_bytes } =
        resources.wait_for_resources(model.len()).await;
    let setup = SearchSetup {
        model,
        presolved,
        cutoff_rule,
        thread_count,
        memory_limit_bytes,
        seed,
        // A worker that joined the cluster later may have lent its threads.
        single_thread_run: single_thread_run.filter(|_| thread_count == 1),
        is_audited,
        scope: job.create_scope(),
        events,
    };
    let search = backend.start_search(setup).await;
    tracing::debug!("started the search");
    search.iter().filter_map(Search::get_job).for_each(|job| job.set_committed_bound(bound));
    TaskResult::SearchStarted(search.map(|search| (search, thread_count)))
}

pub(crate) async fn repeat_leaf(
    repeater: Option<LeafRepeater>,
    repetition: Repetition,
    run_id: RunId,
    blobs: BlobStore,
) {
    let stop = StopOnDrop(Arc::default());
    let flag = stop.0.clone();
    let result = match repeater {
        Some(repeater) => run_blocking(move || repeater(&repetition, &flag)).await,
        None => RepetitionResult::Undecided,
    };
    blobs.send_message(ToCoordinator::Sharing(run_id, SharingReport::RepeatedLeaf(result)));
}
