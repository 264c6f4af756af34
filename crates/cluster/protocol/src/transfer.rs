//! A blob on a connection: a header, then chunks of its bytes or of their compressed form.

use std::{io, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_ledger::BlobHash;
use shunter_transport::{FrameReader, FrameWriter, run_blocking};
use tokio::time::timeout;

const CHUNK_BYTES: usize = 256 << 10;
const MAX_BLOB_BYTES: u64 = 16 << 30;
/// A paused peer must not hold a transfer slot for long.
pub const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// It shrinks a model to about a sixth, faster than a gigabit link would send the rest.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
pub struct BlobHeader {
    hash: BlobHash,
    payload_length: u64,
    /// The length of the blob, if the payload is compressed.
    unpacked_length: Option<u64>,
}

impl BlobHeader {
    pub async fn receive_header(reader: &mut FrameReader) -> io::Result<Self> {
        let header: Self = timeout(CHUNK_TIMEOUT, reader.receive()).await??;
        let length = header.get_max_length();
        if length > MAX_BLOB_BYTES {
            let message =
                format!("blob of {length} bytes exceeds the limit of {MAX_BLOB_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(header)
    }

    fn get_max_length(&self) -> u64 {
        self.payload_length.max(self.unpacked_length.unwrap_or(0))
    }

    /// Returns the memory of [`Self::receive_contents`], whose buffer grows by doubling.
    pub fn estimate_memory_bytes(&self) -> usize {
        (2 * self.payload_length + self.unpacked_length.unwrap_or(0)) as usize
    }

    /// Returns the blob that follows this header as it arrived, and its verified contents.
    pub async fn receive_contents(
        self,
        reader: &mut FrameReader,
    ) -> io::Result<(PackedBlob, Bytes)> {
        let Self { hash, payload_length, unpacked_length } = self;
        let mut payload = Vec::new();
        while (payload.len() as u64) < payload_length {
            payload.extend_from_slice(&timeout(CHUNK_TIMEOUT, reader.receive_payload()).await??);
        }
        let packed = PackedBlob { hash, payload: payload.into(), unpacked_length };
        let blob = packed.unpack_blob().await?;
        Ok((packed, blob))
    }
}

/// A blob as it travels. A receiver can pass it on without compressing it again.
#[derive(Clone, Debug, PartialEq)]
pub struct PackedBlob {
    pub hash: BlobHash,
    payload: Bytes,
    unpacked_length: Option<u64>,
}

impl PackedBlob {
    /// For a blob that travels too few times to pay for its compression.
    pub fn from_plain(hash: BlobHash, blob: Bytes) -> Self {
        Self { hash, payload: blob, unpacked_length: None }
    }

    pub async fn compress_blob(hash: BlobHash, blob: Bytes) -> io::Result<Self> {
        let unpacked_length = Some(blob.len() as u64);
        let payload = run_blocking(move || zstd::encode_all(&*blob, COMPRESSION_LEVEL)).await?;
        Ok(Self { hash, payload: payload.into(), unpacked_length })
    }

    pub fn is_compressed(&self) -> bool {
        self.unpacked_length.is_some()
    }

    pub fn payload_length(&self) -> usize {
        self.payload.len()
    }

    /// Returns the blob, if it has the announced hash.
    pub async fn unpack_blob(&self) -> io::Result<Bytes> {
        let Self { hash: expected_hash, payload, unpacked_length } = self.clone();
        run_blocking(move || {
            let blob = match unpacked_length {
                Some(length) => zstd::bulk::decompress(&payload, length as usize)?.into(),
                None => payload,
            };
            let hash = BlobHash::hash_bytes(&blob);
            if hash != expected_hash {
                let message = format!("received blob has hash {hash}, expected {expected_hash}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            Ok(blob)
        })
        .await
    }
}

pub async fn send_blob(writer: &mut FrameWriter, blob: &PackedBlob) -> io::Result<()> {
    let PackedBlob { hash, ref payload, unpacked_length } = *blob;
    writer.enqueue(&BlobHeader { hash, payload_length: payload.len() as u64, unpacked_length })?;
    for chunk in payload.chunks(CHUNK_BYTES) {
        writer.enqueue_payload(chunk)?;
        timeout(CHUNK_TIMEOUT, writer.flush()).await??;
    }
    timeout(CHUNK_TIMEOUT, writer.flush()).await?
}

/// Returns a blob as it arrived, and its verified contents.
pub async fn receive_blob(reader: &mut FrameReader) -> io::Result<(PackedBlob, Bytes)> {
    receive_blob_if(reader, |_| true).await
}

/// Fails with `OutOfMemory` before it reads the payload, unless `accepts_length` holds for the contents.
pub async fn receive_blob_if(
    reader: &mut FrameReader,
    accepts_length: impl FnOnce(u64) -> bool,
) -> io::Result<(PackedBlob, Bytes)> {
    let header = BlobHeader::receive_header(reader).await?;
    if !accepts_length(header.get_max_length()) {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    header.receive_contents(reader).await
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn transfer_blob(blob: &PackedBlob) -> io::Result<(PackedBlob, Bytes)> {
        let (sender, receiver) = tokio::io::duplex(4096);
        let (mut writer, mut reader) = (FrameWriter::new(sender), FrameReader::new(receiver));
        let (sent, received) =
            tokio::join!(send_blob(&mut writer, blob), receive_blob(&mut reader));
        sent.and(received)
    }

    async fn pack_both_ways(hash: BlobHash, blob: Bytes) -> [PackedBlob; 2] {
        let compressed = PackedBlob::compress_blob(hash, blob.clone()).await.unwrap();
        [PackedBlob::from_plain(hash, blob), compressed]
    }

    #[tokio::test]
    async fn blobs_of_any_chunk_count_arrive_unchanged() {
        for length in [0, 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1] {
            let blob: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
            for packed in pack_both_ways(BlobHash::hash_bytes(&blob), blob.clone()).await {
                assert_eq!(transfer_blob(&packed).await.unwrap(), (packed, blob.clone()));
            }
        }
    }

    #[tokio::test]
    async fn blob_with_another_hash_is_refused() {
        for packed in pack_both_ways(BlobHash::hash_bytes(b"model"), "nodel".into()).await {
            let error = transfer_blob(&packed).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
