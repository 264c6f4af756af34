//! Evaluates the certificates of other jobs, which have no second worker of their own.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use shunter_ledger::{BlobHash, JobId};
use shunter_model::{Array, expand_blob, read_compression_header};
use shunter_protocol::{CertificateBound, GuestEvaluation, SharingReport, ToCoordinator};
use shunter_transport::run_blocking;
use tokio::{sync::OnceCell, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    GuestEvaluator, SearchBackend, blob_store::BlobStore, certificates::download_from_leader,
    job_tasks::StopOnDrop, memory::measure_memory,
};

/// A loaded job is kept this long after its last certificate.
const RETENTION: Duration = Duration::from_secs(20);
/// The memory of a loaded job and its evaluation, as a multiple of its expanded blobs.
const MEMORY_FACTOR: u64 = 4;

/// `None` if this worker cannot load the job.
type LoadedJob = OnceCell<Option<GuestEvaluator>>;

#[derive(Default)]
pub(crate) struct GuestEvaluations {
    /// By the hashes of the model and of the presolved model.
    jobs: BTreeMap<[BlobHash; 2], Weak<LoadedJob>>,
    /// By the job and the hash of the certificate.
    tasks: BTreeMap<(JobId, BlobHash), AbortOnDropHandle<()>>,
}

impl GuestEvaluations {
    /// The leader repeats its request if no result arrives.
    pub fn start_evaluation(
        &mut self,
        request: GuestEvaluation,
        (backend, blobs): (impl SearchBackend, BlobStore),
        memory_limit_bytes: Option<u64>,
    ) {
        self.tasks.retain(|_, task| !task.is_finished());
        self.jobs.retain(|_, job| job.strong_count() > 0);
        let hashes = [request.model_blob, request.presolved_blob];
        let job = self.jobs.get(&hashes).and_then(Weak::upgrade).unwrap_or_default();
        self.jobs.insert(hashes, Arc::downgrade(&job));
        let evaluation = async move {
            let load = || load_job(backend, &blobs, hashes, memory_limit_bytes);
            let result = async {
                let Some(evaluator) = job.get_or_try_init(load).await?.clone() else {
                    return io::Result::Ok(SharingReport::EvaluationDeclined);
                };
                let blob = request.certificate_blob;
                let certificate = download_from_leader(&blobs, blob).await?;
                let stop = StopOnDrop(Arc::default());
                let flag = stop.0.clone();
                let bound = run_blocking(move || evaluator(&certificate, &flag)).await;
                tracing::debug!(
                    job = request.run_id.job_id.0,
                    bound,
                    "evaluated a bound as a guest"
                );
                Ok(SharingReport::EvaluatedBound(CertificateBound { blob, bound }))
            };
            match result.await {
                Ok(report) => blobs.send_message(ToCoordinator::Sharing(request.run_id, report)),
                Err(error) => tracing::debug!(%error, "cannot fetch the blobs of another job"),
            }
            tokio::spawn(async move {
                sleep(RETENTION).await;
                drop(job);
            });
        };
        self.tasks
            .entry((request.run_id.job_id, request.certificate_blob))
            .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(evaluation)));
    }

    pub fn release_certificate(&mut self, job_id: JobId, blob: BlobHash) {
        self.tasks.remove(&(job_id, blob));
    }
}

async fn load_job(
    backend: impl SearchBackend,
    blobs: &BlobStore,
    hashes: [BlobHash; 2],
    memory_limit_bytes: Option<u64>,
) -> io::Result<Option<GuestEvaluator>> {
    let [model, presolved] = hashes.map(|hash| download_from_leader(blobs, hash));
    let stored = [model.await?, presolved.await?].map(Array::from_owner);
    let get_length = |blob: &Array<u8>| {
        read_compression_header(blob.clone()).map_or(blob.len(), |header| header.length)
    };
    let required_bytes = MEMORY_FACTOR * stored.iter().map(get_length).sum::<usize>() as u64;
    if measure_memory(memory_limit_bytes)
        .is_some_and(|usage| usage.get_spare_bytes() < required_bytes)
    {
        return Ok(None);
    }
    let load = move || {
        let [model, presolved] = stored.map(|blob| expand_blob(blob).ok().map(Bytes::from_owner));
        backend.create_guest_evaluator(model?, presolved?)
    };
    Ok(run_blocking(load).await)
}
