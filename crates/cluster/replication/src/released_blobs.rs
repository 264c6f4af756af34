//! Removes released blobs from a disk that has no space to rewrite the log that refers to them.
//!
//! An empty tombstone file, which takes no data block, tells the next boot that such a blob was
//! released and is not missing. The next rewrite of the log makes the tombstones obsolete.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;

use crate::blob_store::{BlobId, format_blob_id, parse_file_name};
use crate::disk::{Disk, replace_file};

const TOMBSTONE_PREFIX: &str = "released-";

pub(crate) fn parse_tombstone_name(name: &str) -> Option<BlobId> {
    parse_file_name(name, TOMBSTONE_PREFIX)
}

pub(crate) fn list_released_blobs(file_names: &[String]) -> BTreeSet<BlobId> {
    file_names.iter().filter_map(|name| parse_tombstone_name(name)).collect()
}

pub(crate) async fn write_tombstones(disk: &dyn Disk, ids: Vec<BlobId>) -> io::Result<()> {
    for id in ids {
        let name = format!("{TOMBSTONE_PREFIX}{}", format_blob_id(&id));
        replace_file(disk, &name, Bytes::new()).await?;
    }
    Ok(())
}

pub(crate) async fn remove_tombstones(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list_files().await? {
        if parse_tombstone_name(&name).is_some() {
            disk.remove_file(&name).await?;
        }
    }
    Ok(())
}
