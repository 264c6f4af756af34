//! Operations on the data directory of a stopped replica.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::blob_store::{BlobId, BlobStore};
use crate::disk::{Disk, TEMPORARY_PREFIX, replace_file};
use crate::error::StopSignal;
use crate::history::HistoryId;
use crate::log_format::{LOG_END_FILE_NAME, LOG_FILE_NAME, encode_frame, is_earlier_format};
use crate::node::{
    FORCE_FILE_NAME, RESTORE_MARKER, check_backup, is_restore_requested, load_directory,
};
use crate::state_machine::{StateMachine, read_snapshot, replay_log};

/// The state according to one replica's disk. It may lack the latest commits, and may include
/// commands that were proposed but never committed.
pub struct OfflineState<M> {
    pub state: M,
    /// Part of the directory is unreadable, so `state` may end early or refer to missing blobs.
    pub is_damaged: bool,
    /// The directory may be an interrupted copy, so a restore refuses it.
    pub may_be_truncated: bool,
    /// The next boot overrides the recovery barrier.
    pub is_forced: bool,
    /// That override is a restore.
    pub is_restoring: bool,
    pub history_id: HistoryId,
    blobs: BlobStore,
}

impl<M> OfflineState<M> {
    pub async fn get_blob(&self, id: BlobId) -> io::Result<Bytes> {
        self.blobs.read_blob(id).await
    }
}

/// Returns the names of the files on `disk`. Fails if it is not the directory of a replica.
pub async fn list_replica_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let file_names = disk.list_files().await?;
    if !file_names.iter().any(|name| name == LOG_FILE_NAME) {
        return Err(io::Error::new(io::ErrorKind::NotFound, "the data directory holds no log"));
    }
    Ok(file_names)
}

/// Returns whether a start would convert `disk`, after which the version that wrote it refuses it.
pub async fn has_earlier_format(disk: &dyn Disk) -> bool {
    // A start reports an unreadable log.
    disk.read_file(LOG_FILE_NAME).await.is_ok_and(|file| is_earlier_format(&file))
}

/// Replays the whole log on `disk` onto `initial_state`. Changes nothing on the disk.
pub async fn read_offline_state<M: StateMachine>(
    disk: Arc<dyn Disk>,
    initial_state: M,
) -> io::Result<OfflineState<M>> {
    let file_names = list_replica_files(&*disk).await?;
    let (log, blobs) =
        load_directory(disk.clone(), &file_names, StopSignal::default(), true).await?;
    let snapshot = read_snapshot(&log.image, &blobs).await?;
    let state = replay_log(initial_state, snapshot.as_deref(), &log.image)?;
    let is_forced = file_names.iter().any(|name| name == FORCE_FILE_NAME);
    let is_restoring = is_forced && is_restore_requested(&*disk).await?;
    let history_id = log.image.history.get_id();
    Ok(OfflineState {
        state,
        is_damaged: log.is_damaged,
        may_be_truncated: log.may_be_truncated,
        is_forced,
        is_restoring,
        history_id,
        blobs,
    })
}

/// Overrides the recovery barrier for the next boot on `disk`: as soon as a majority of the voters
/// answers, empty ones included, they all begin a new history from the most recent log among them.
///
/// This is safe only if none of them has lost data. Otherwise, whatever only the unreachable
/// replicas hold is lost for good, acknowledged jobs and solutions included.
pub async fn force_recovery(disk: Arc<dyn Disk>) -> io::Result<()> {
    write_offline_file(&*disk, FORCE_FILE_NAME, Bytes::new()).await
}

/// Like [`force_recovery`], but the new history begins from the log on `disk`, and the replicas
/// discard whatever they hold beyond it. Fails if `disk` is damaged or incomplete.
pub async fn request_restore(disk: Arc<dyn Disk>) -> io::Result<()> {
    let file_names = list_replica_files(&*disk).await?;
    let (log, _) = load_directory(disk.clone(), &file_names, StopSignal::default(), true).await?;
    check_backup(&log)?;
    write_offline_file(&*disk, FORCE_FILE_NAME, Bytes::from_static(RESTORE_MARKER)).await
}

/// Records the operator's word that a log without the file `log-end` is complete, by writing that
/// file. It changes no other directory.
pub async fn confirm_log_end(disk: Arc<dyn Disk>) -> io::Result<()> {
    let file_names = list_replica_files(&*disk).await?;
    if file_names.iter().any(|name| name == LOG_END_FILE_NAME) {
        return Ok(());
    }
    let (log, _) = load_directory(disk.clone(), &file_names, StopSignal::default(), true).await?;
    let frame = encode_frame(&log.image.get_last_log_id());
    write_offline_file(&*disk, LOG_END_FILE_NAME, frame.into()).await
}

/// Replaces the file `name`, also after an interrupted attempt, and with the reserve of a full disk.
async fn write_offline_file(disk: &dyn Disk, name: &str, contents: Bytes) -> io::Result<()> {
    let temporary_name = format!("{TEMPORARY_PREFIX}{name}");
    if list_replica_files(disk).await?.contains(&temporary_name) {
        disk.remove_file(&temporary_name).await?;
    }
    if disk.is_full().await {
        disk.update_reserve(true).await;
    }
    replace_file(disk, name, contents).await
}
