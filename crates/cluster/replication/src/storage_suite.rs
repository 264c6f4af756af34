//! openraft's conformance tests, on the log store and the state machine with a real directory.

use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use shunter_transport::ClusterId;
use tempfile::TempDir;
use tokio_util::task::AbortOnDropHandle;

use crate::blob_store::{BlobId, BlobStore};
use crate::disk::FileDisk;
use crate::log_format::Identity;
use crate::log_store::LogStore;
use crate::state_machine::{Applier, StateMachine, Storage};
use crate::types::Types;

/// The suite applies only Raft's own entries.
#[derive(Clone, Serialize, Deserialize)]
struct EmptyState;

impl StateMachine for EmptyState {
    type Command = ();
    type Reply = ();

    fn apply(&mut self, (): ()) {}

    fn list_command_blobs((): &()) -> Vec<BlobId> {
        Vec::new()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        Vec::new()
    }
}

/// The log writer and its directory.
type Guard = (AbortOnDropHandle<()>, TempDir);

struct FileStoreBuilder {
    /// Shared by all stores, in place of the transfer that precedes the installation of a snapshot.
    blobs: Arc<BlobStore>,
}

impl StoreBuilder<Types, LogStore, Applier, Guard> for FileStoreBuilder {
    async fn build(&self) -> Result<(Guard, LogStore, Applier), StorageError<Types>> {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let log = LogStore::default();
        log.replace_image(Default::default());
        let storage = Storage {
            state: Arc::new(RwLock::new(EmptyState)),
            observer: None,
            log: log.clone(),
            blobs: self.blobs.clone(),
            applied_index: Default::default(),
            snapshot_bytes: Default::default(),
            release_index: Default::default(),
        };
        let identity = Identity { cluster_id: ClusterId(1), replica_id: 0 };
        let writer =
            tokio::spawn(async move { log.write_batches(&*disk, identity).await.unwrap() });
        Ok((
            (AbortOnDropHandle::new(writer), directory),
            storage.log.clone(),
            Applier::new(storage),
        ))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let blobs = Arc::new(BlobStore::open(disk, &[], None, Default::default()).await.unwrap());
    Suite::test_all(FileStoreBuilder { blobs }).await.unwrap();
}
