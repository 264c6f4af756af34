//! Submits the bounds that this worker's tasks offer, and evaluates the certificates that the leader names.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::Bytes;
use futures::future::OptionFuture;
use shunter_ledger::BlobHash;
use shunter_protocol::{
    CertificateBound, PackedBlob, Request, RunId, SharingReport, ToCoordinator, receive_blob,
    send_blob,
};
use shunter_task::{BoundOffer, Job};
use shunter_transport::run_blocking;
use shunter_tree::Cutoff;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{CertificateEvaluator, blob_store::BlobStore};

const RETRY_DELAY: Duration = Duration::from_millis(500);
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
/// A submission is followed by a pause of this many times its duration, within the range below.
const PAUSE_FACTOR: u32 = 10;
const MIN_PAUSE: Duration = Duration::from_millis(200);
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The replicas store the certificates of an audited job for some minutes.
const MAX_AUDITED_PAUSE: Duration = Duration::from_secs(8);

pub(crate) struct Certificates {
    run_id: RunId,
    blobs: BlobStore,
    /// The task returns the end of the pause. The channel passes it the certificates that the leader releases.
    submission: Option<(AbortOnDropHandle<Instant>, mpsc::UnboundedSender<BlobHash>)>,
    paused_until: Option<Instant>,
    evaluations: BTreeMap<BlobHash, AbortOnDropHandle<()>>,
}

impl Certificates {
    pub fn new(run_id: RunId, blobs: BlobStore) -> Self {
        Self { run_id, blobs, submission: None, paused_until: None, evaluations: BTreeMap::new() }
    }

    /// Submits one offer at a time. One that reaches `cutoff` ends the job, so it waits for no pause.
    pub fn submit_due_offer(&mut self, job: &Job, cutoff: Cutoff, now: Instant) {
        self.paused_until.take_if(|time| now >= *time);
        if self.submission.is_none()
            && let Some(offer) =
                job.take_offer_if(|bound| self.paused_until.is_none() || cutoff.prunes(bound))
        {
            let (sender, releases) = mpsc::unbounded_channel();
            let task =
                submit_offer(self.blobs.clone(), self.run_id, offer, job.is_audited(), releases);
            self.submission = Some((AbortOnDropHandle::new(tokio::spawn(task)), sender));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.paused_until
    }

    /// Returns `None` if no submission is in progress. Cancel safe.
    pub async fn finish_submission(&mut self) -> Option<Result<(), String>> {
        let result = OptionFuture::from(self.submission.as_mut().map(|(task, _)| task)).await?;
        self.submission = None;
        Some(result.map(|time| self.paused_until = Some(time)).map_err(|error| error.to_string()))
    }

    /// The leader repeats its request if no result arrives.
    pub fn start_evaluation(&mut self, blob: BlobHash, evaluator: CertificateEvaluator) {
        self.evaluations.retain(|_, task| !task.is_finished());
        let (blobs, run_id) = (self.blobs.clone(), self.run_id);
        let evaluation = async move {
            match download_from_leader(&blobs, blob).await {
                Ok(certificate) => {
                    let bound = run_blocking(move || evaluator(&certificate)).await;
                    let report = SharingReport::EvaluatedBound(CertificateBound { blob, bound });
                    blobs.send_message(ToCoordinator::Sharing(run_id, report));
                }
                Err(error) => tracing::debug!(%error, "cannot fetch a certificate"),
            }
        };
        self.evaluations
            .entry(blob)
            .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(evaluation)));
    }

    pub fn release_certificate(&mut self, blob: BlobHash) {
        self.evaluations.remove(&blob);
        self.submission.iter().for_each(|(_, releases)| _ = releases.send(blob));
    }
}

/// Returns the end of the pause, once the leader has decided the claim.
async fn submit_offer(
    blobs: BlobStore,
    run_id: RunId,
    offer: BoundOffer,
    is_durable: bool,
    mut releases: mpsc::UnboundedReceiver<BlobHash>,
) -> Instant {
    let started_at = Instant::now();
    let (claim, certificate) = run_blocking(move || {
        let (bound, certificate) = offer.encode_claim();
        (CertificateBound { blob: BlobHash::hash_bytes(&certificate), bound }, certificate)
    })
    .await;
    let repeat_claim = async {
        loop {
            tokio::select! {
                biased;
                () = blobs.wait_for_new_leader() => {}
                result = send_claim(&blobs, run_id, claim, certificate.clone(), is_durable) => {
                    tracing::debug!(?result, "the leader does not hold a certificate; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    };
    tokio::select! {
        biased;
        () = async { while releases.recv().await.is_some_and(|blob| blob != claim.blob) {} } => {}
        _ = repeat_claim => {}
    }
    let duration = started_at.elapsed();
    tracing::debug!(claim.bound, bytes = certificate.len(), ?duration, "submitted a bound");
    let max_pause = if is_durable { MAX_AUDITED_PAUSE } else { MAX_PAUSE };
    Instant::now() + (PAUSE_FACTOR * duration).clamp(MIN_PAUSE, max_pause)
}

/// The leader holds the certificate while this connection is open. Returns when it closes.
async fn send_claim(
    blobs: &BlobStore,
    run_id: RunId,
    claim: CertificateBound,
    certificate: Bytes,
    is_durable: bool,
) -> io::Result<()> {
    let packed = PackedBlob::compress_blob(claim.blob, certificate).await?;
    let (mut connection, boot_id) = blobs.connect_to_leader().await?;
    connection.writer.enqueue(&Request::StoreCertificate { boot_id, is_durable })?;
    send_blob(&mut connection.writer, &packed).await?;
    () = timeout(REPLY_TIMEOUT, connection.reader.receive()).await??;
    blobs.send_message(ToCoordinator::Sharing(run_id, SharingReport::ClaimedBound(claim)));
    connection.reader.receive().await
}

pub(crate) async fn download_from_leader(blobs: &BlobStore, hash: BlobHash) -> io::Result<Bytes> {
    let (mut connection, _) = blobs.connect_to_leader().await?;
    connection.writer.send(&Request::FetchBlob(hash)).await?;
    let (packed, blob) = receive_blob(&mut connection.reader).await?;
    (packed.hash == hash).then_some(blob).ok_or(io::ErrorKind::InvalidData.into())
}
