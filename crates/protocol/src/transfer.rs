//! A blob on a connection: its length and hash, then chunks.

use std::{io, time::Duration};

use bytes::Bytes;
use shunter_ledger::BlobHash;
use shunter_transport::{FrameReader, FrameWriter, run_blocking};
use tokio::time::timeout;

const CHUNK_BYTES: usize = 256 << 10;
const MAX_BLOB_BYTES: u64 = 16 << 30;
/// A paused peer must not hold a transfer slot for long.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn send_blob(writer: &mut FrameWriter, hash: BlobHash, blob: &[u8]) -> io::Result<()> {
    writer.enqueue(&(blob.len() as u64, hash))?;
    for chunk in blob.chunks(CHUNK_BYTES) {
        writer.enqueue_payload(chunk)?;
        timeout(CHUNK_TIMEOUT, writer.flush()).await??;
    }
    timeout(CHUNK_TIMEOUT, writer.flush()).await?
}

/// Returns a blob and its verified hash.
pub async fn receive_blob(reader: &mut FrameReader) -> io::Result<(BlobHash, Bytes)> {
    let (length, expected_hash): (u64, BlobHash) =
        timeout(CHUNK_TIMEOUT, reader.receive()).await??;
    if length > MAX_BLOB_BYTES {
        let message = format!("blob of {length} bytes exceeds the limit of {MAX_BLOB_BYTES} bytes");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut blob = Vec::new();
    while (blob.len() as u64) < length {
        blob.extend_from_slice(&timeout(CHUNK_TIMEOUT, reader.receive_payload()).await??);
    }
    let (hash, blob) = run_blocking(move || (BlobHash::hash_bytes(&blob), blob)).await;
    if hash != expected_hash {
        let message = format!("received blob has hash {hash}, expected {expected_hash}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok((hash, blob.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn transfer_blob(hash: BlobHash, blob: &[u8]) -> io::Result<(BlobHash, Bytes)> {
        let (sender, receiver) = tokio::io::duplex(4096);
        let (mut writer, mut reader) = (FrameWriter::new(sender), FrameReader::new(receiver));
        let (sent, received) =
            tokio::join!(send_blob(&mut writer, hash, blob), receive_blob(&mut reader));
        sent.and(received)
    }

    #[tokio::test]
    async fn blobs_of_any_chunk_count_arrive_unchanged() {
        for length in [0, 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1] {
            let blob: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
            let hash = BlobHash::hash_bytes(&blob);
            assert_eq!(transfer_blob(hash, &blob).await.unwrap(), (hash, blob.into()));
        }
    }

    #[tokio::test]
    async fn blob_with_another_hash_is_refused() {
        let error = transfer_blob(BlobHash::hash_bytes(b"model"), b"nodel").await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
