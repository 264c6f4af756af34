//! Moves the snapshots of a large model's root between workers, as blobs outside the log.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::future::OptionFuture;
use shunter_ledger::BlobHash;
use shunter_protocol::{PackedBlob, Request, RunId, SharingReport, Team, ToCoordinator, send_blob};
use shunter_transport::run_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::blob_store::BlobStore;

const RETRY_DELAY: Duration = Duration::from_millis(500);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// A newer snapshot replaces the transfer of an older one.
#[derive(Default)]
pub(crate) struct RootSnapshots {
    upload: Option<AbortOnDropHandle<()>>,
    download: Option<AbortOnDropHandle<Bytes>>,
    announced_hash: Option<BlobHash>,
}

impl RootSnapshots {
    /// Gives `snapshot` to this leader and to each later one.
    pub fn publish_snapshot(&mut self, run_id: RunId, snapshot: Bytes, blobs: BlobStore) {
        let upload = async move {
            let (hash, snapshot) =
                run_blocking(move || (BlobHash::hash_bytes(&snapshot), snapshot)).await;
            let Ok(snapshot) = PackedBlob::compress_blob(hash, snapshot).await else { return };
            tracing::debug!(bytes = snapshot.payload_length(), "publishing a root snapshot");
            loop {
                if let Err(error) = upload_snapshot(&blobs, &snapshot).await {
                    tracing::debug!(%error, "cannot submit the root snapshot; retrying");
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                let report = SharingReport::RootSnapshot(hash);
                blobs.send_message(ToCoordinator::Sharing(run_id, report));
                blobs.wait_for_new_leader().await;
            }
        };
        self.upload = Some(AbortOnDropHandle::new(tokio::spawn(upload)));
    }

    /// Starts to fetch the snapshot that the leader announces, unless this worker solves the root.
    pub fn follow_team(&mut self, team: &Team, blobs: &BlobStore) {
        self.upload.take_if(|_| !team.solves_root);
        let Some(hash) = team.root_snapshot.filter(|_| self.upload.is_none()) else { return };
        let previous_hash = self.announced_hash.replace(hash);
        if previous_hash != Some(hash) {
            blobs.retain_blobs(|other| Some(other) != previous_hash);
            self.download = Some(AbortOnDropHandle::new(tokio::spawn(blobs.get_blob(hash))));
        }
    }

    /// Returns `None` at once if no download is in progress. Cancel safe.
    pub async fn receive_snapshot(&mut self) -> Option<Bytes> {
        let result = OptionFuture::from(self.download.as_mut()).await?;
        self.download = None;
        result.ok()
    }
}

async fn upload_snapshot(blobs: &BlobStore, snapshot: &PackedBlob) -> io::Result<()> {
    let mut connection = blobs.connect_to_leader().await?;
    connection.writer.enqueue(&Request::SubmitHint)?;
    send_blob(&mut connection.writer, snapshot).await?;
    timeout(REPLY_TIMEOUT, connection.reader.receive()).await?
}
