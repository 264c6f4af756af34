//! Commits the root states that this worker publishes, and fetches those of the others.

use std::{io, time::Duration};

use bytes::Bytes;
use shunter_assignment::{ByKind, TaskKind};
use shunter_ledger::{BlobHash, RootPart};
use shunter_protocol::{PackedBlob, Request, RunId, Team, send_blob};
use shunter_task::PublishedState;
use shunter_transport::run_blocking;
use tokio::{
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

use crate::{blob_cache::Retention, blob_store::BlobStore};

const RETRY_DELAY: Duration = Duration::from_millis(500);
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

enum Transfer {
    /// With the version, if the ledger took the state.
    Uploaded(Option<u64>),
    Downloaded(PublishedState),
}

#[derive(Default)]
struct PartState {
    /// The latest version that this worker has committed or passed to its search.
    version: u64,
    is_combiner: bool,
    is_uploading: bool,
    /// The bound and the payload that wait for the upload in progress.
    queued: Option<(f64, Bytes)>,
    /// The latest state that was requested, which the worker then serves to others.
    download: Option<(RootPart, AbortHandle)>,
}

pub(crate) struct RootStates {
    run_id: RunId,
    blobs: BlobStore,
    parts: ByKind<PartState>,
    transfers: JoinSet<(TaskKind, Transfer)>,
    team: Option<Team>,
}

impl RootStates {
    pub fn new(run_id: RunId, blobs: BlobStore) -> Self {
        Self { run_id, blobs, parts: ByKind::default(), transfers: JoinSet::new(), team: None }
    }

    pub fn get_versions(&self) -> ByKind<u64> {
        ByKind::from_fn(|kind| {
            let PartState { version, download, .. } = &self.parts[kind];
            download.as_ref().map_or(0, |(part, _)| part.version).max(*version)
        })
    }

    pub fn is_uploading(&self) -> bool {
        self.parts.values().any(|part| part.is_uploading)
    }

    /// Only the combiner of `kind` publishes.
    pub fn publish_state(&mut self, kind: TaskKind, bound: f64, payload: Bytes) {
        self.parts[kind].queued = Some((bound, payload));
        self.start_upload(kind);
    }

    fn start_upload(&mut self, kind: TaskKind) {
        let part = &mut self.parts[kind];
        let queued = part.queued.take_if(|_| !part.is_uploading);
        let Some((bound, payload)) = queued.filter(|_| part.is_combiner) else { return };
        part.is_uploading = true;
        let (blobs, version) = (self.blobs.clone(), part.version + 1);
        let run_id = self.run_id;
        let create_request =
            move |boot_id| Request::CommitRoot { boot_id, run_id, kind, version, bound };
        self.transfers.spawn(async move {
            let is_taken = loop {
                match upload_state(&blobs, create_request, payload.clone()).await {
                    Ok(is_taken) => break is_taken,
                    Err(error) => tracing::debug!(%error, "cannot commit a root state; retrying"),
                }
                sleep(RETRY_DELAY).await;
            };
            tracing::debug!(?kind, version, bound, bytes = payload.len(), is_taken, "root state");
            (kind, Transfer::Uploaded(is_taken.then_some(version)))
        });
    }

    /// Starts to fetch the states that `team` announces.
    pub fn follow_team(&mut self, team: Team) {
        self.team = Some(team);
        for (kind, part) in &mut self.parts {
            let is_new = |announced: &RootPart| {
                let requested = part.download.as_ref().map(|(requested, _)| requested);
                announced.version > part.version && requested != Some(announced)
            };
            // The announced state may be the one that is being uploaded.
            let Some(announced) = team.root_parts[kind].filter(is_new) else { continue };
            if part.is_uploading {
                continue;
            }
            if let Some((previous, task)) = part.download.take() {
                task.abort();
                self.blobs.retain_blobs(|hash| hash != previous.blob);
            }
            let (RootPart { version, bound, .. }, blob) =
                (announced, self.blobs.get_blob_with_retention(announced.blob, Retention::Short));
            let task = self.transfers.spawn(async move {
                (kind, Transfer::Downloaded(PublishedState { version, bound, payload: blob.await }))
            });
            part.download = Some((announced, task));
        }
    }

    /// Afterwards, a role is confirmed only once the latest state of its kind has arrived.
    pub fn resign_roles(&mut self) {
        self.team = None;
        self.parts.values_mut().for_each(|part| part.is_combiner = false);
    }

    /// Returns the latest team, without the new roles whose state has not arrived.
    pub fn confirm_roles(&mut self) -> Option<Team> {
        let mut team = self.team?;
        for (kind, part) in &mut self.parts {
            let has_state = team.root_parts[kind].is_none_or(|root| root.version <= part.version);
            part.is_combiner = team.assignment.is_combiner[kind] && (has_state || part.is_combiner);
            team.assignment.is_combiner[kind] = part.is_combiner;
        }
        Some(team)
    }

    /// Returns `None` once no transfer is in progress. Cancel safe.
    pub async fn receive_state(&mut self) -> Option<(TaskKind, PublishedState)> {
        loop {
            let Ok((kind, transfer)) = self.transfers.join_next().await? else { continue };
            let part = &mut self.parts[kind];
            match transfer {
                Transfer::Downloaded(state) => {
                    part.version = part.version.max(state.version);
                    return Some((kind, state));
                }
                Transfer::Uploaded(version) => {
                    part.version = part.version.max(version.unwrap_or(0));
                    part.is_uploading = false;
                    self.start_upload(kind);
                }
            }
        }
    }
}

async fn upload_state(
    blobs: &BlobStore,
    create_request: impl Fn(u64) -> Request,
    payload: Bytes,
) -> io::Result<bool> {
    let (hash, payload) = run_blocking(move || (BlobHash::hash_bytes(&payload), payload)).await;
    let blob = PackedBlob::compress_blob(hash, payload).await?;
    let (mut connection, boot_id) = blobs.connect_to_leader().await?;
    connection.writer.enqueue(&create_request(boot_id))?;
    send_blob(&mut connection.writer, &blob).await?;
    tokio::select! {
        biased;
        reply = timeout(REPLY_TIMEOUT, connection.reader.receive()) => reply?,
        () = blobs.wait_for_new_leader() => Err(io::Error::other("the leader changed")),
    }
}
