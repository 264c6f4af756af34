//! The compressed form in which a large blob is hashed, stored, replicated and distributed.
//!
//! Its sections are a [`Header`], and one zstd frame for each [`CHUNK_BYTES`] of the expanded blob. Every
//! decoder accepts both forms. See `journal/decisions/serial-path.md`.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use serde::{Deserialize, Serialize};
use shunter_parallel::{ThreadPool, is_parallel, map_items};

use crate::{Array, BlobReader, BlobWriter, DecodeError, blob::AlignedBytes};

const COMPRESSED_TAG: [u8; 8] = *b"SHZSTD01";
const CHUNK_BYTES: usize = 1 << 20;
/// Compressing a smaller blob saves a job at most about 0.1 s.
const MIN_COMPRESSED_BYTES: usize = 32 << 20;
const COMPRESSION_LEVEL: i32 = 1;
const BYTES_PER_NONZERO: usize = 24;

/// The expansions that are in use, by hash. The replica and the worker of a local solve share them.
static EXPANSIONS: Mutex<Expansions> = Mutex::new(Vec::new());
type Expansions = Vec<([u8; 32], Weak<Array<u8>>)>;

/// The length and the BLAKE3 hash of an expanded blob.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub length: usize,
    pub hash: [u8; 32],
}

struct CompressedBlob {
    bytes: Vec<u8>,
    _expansion: Arc<Array<u8>>,
}

impl AsRef<[u8]> for CompressedBlob {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn lock_expansions() -> MutexGuard<'static, Expansions> {
    let mut expansions = EXPANSIONS.lock().unwrap_or_else(PoisonError::into_inner);
    expansions.retain(|(_, bytes)| bytes.strong_count() > 0);
    expansions
}

fn create_pool(byte_count: usize) -> ThreadPool {
    ThreadPool::for_nonzero_count(byte_count / BYTES_PER_NONZERO)
}

pub(crate) fn update_hash(hasher: &mut blake3::Hasher, bytes: &[u8]) {
    if is_parallel() {
        hasher.update_rayon(bytes)
    } else {
        hasher.update(bytes)
    };
}

/// Returns the form in which `blob` is stored: compressed if it is large. The result keeps `blob` as its
/// expansion.
pub fn compress_blob(blob: Vec<u8>) -> Array<u8> {
    if blob.len() < MIN_COMPRESSED_BYTES {
        return blob.into();
    }
    let compress_chunk =
        |chunk| zstd::bulk::compress(chunk, COMPRESSION_LEVEL).expect("the level is valid");
    let (mut hasher, mut writer) = (blake3::Hasher::new(), BlobWriter::new(COMPRESSED_TAG));
    let bytes = create_pool(blob.len()).run_work(|| {
        update_hash(&mut hasher, &blob);
        writer.write_value(&Header { length: blob.len(), hash: hasher.finalize().into() });
        for frame in map_items(blob.chunks(CHUNK_BYTES), compress_chunk) {
            writer.write_shared_array(&frame.into());
        }
        writer.into_bytes()
    });
    let expansion = Arc::new(Array::from(blob));
    lock_expansions().push((hasher.finalize().into(), Arc::downgrade(&expansion)));
    Array::from_owner(CompressedBlob { bytes, _expansion: expansion })
}

/// Returns `None` unless `blob` is compressed.
pub fn read_compression_header(blob: Array<u8>) -> Option<Header> {
    BlobReader::open_sections(blob, COMPRESSED_TAG).ok()?.read_value().ok()
}

/// Reverses [`compress_blob`]. While the result is in use, further calls share it.
pub fn expand_blob(blob: Array<u8>) -> Result<Array<u8>, DecodeError> {
    if !blob.starts_with(&COMPRESSED_TAG) {
        return Ok(blob);
    }
    let mut reader = BlobReader::open_sections(blob, COMPRESSED_TAG)?;
    let Header { length, hash } = reader.read_value()?;
    // A concurrent caller waits, instead of holding a second copy.
    let mut expansions = lock_expansions();
    let known = expansions.iter().find(|(other, _)| *other == hash);
    if let Some(bytes) = known.and_then(|(_, bytes)| bytes.upgrade()) {
        return Ok(Array::from_shared_owner(bytes));
    }
    let frames = (0..length.div_ceil(CHUNK_BYTES)).map(|_| reader.read_array());
    let bytes = Arc::new(decompress_frames(frames.collect::<Result<_, _>>()?, length)?);
    expansions.push((hash, Arc::downgrade(&bytes)));
    Ok(Array::from_shared_owner(bytes))
}

fn decompress_frames(frames: Vec<Array<u8>>, length: usize) -> Result<Array<u8>, DecodeError> {
    let mut words = vec![0u64; length.div_ceil(size_of::<u64>())];
    let chunks = bytemuck::cast_slice_mut(&mut words).chunks_mut(CHUNK_BYTES);
    let decompress_frame = |(chunk, frame): (&mut [u8], Array<u8>)| {
        zstd::bulk::decompress_to_buffer(&frame, chunk).is_ok_and(|length| length == chunk.len())
    };
    let results = create_pool(length).run_work(|| map_items(chunks.zip(frames), decompress_frame));
    match results.iter().position(|is_complete| !is_complete) {
        Some(index) => Err(DecodeError(format!("compressed chunk {index} is damaged"))),
        None => Ok(Array::from_owner(AlignedBytes(words))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Problem, ProblemBuilder};

    fn create_large_problem(seed: usize) -> Problem {
        let mut builder = ProblemBuilder::default();
        (0..1000).for_each(|column| _ = builder.add_column((seed + column) as f64, 0.0, 1.0, true));
        for row in 0..1500 {
            builder.add_row(
                0.0,
                9.0,
                (0..1000).map(|column| (column, (1 + (row ^ column)) as f64)),
            );
        }
        builder.build()
    }

    #[test]
    fn decoders_share_one_expansion_with_the_hash_of_the_header() {
        let problem = create_large_problem(0);
        let (plain, blob) =
            (problem.encode_blob(), Array::from(compress_blob(problem.encode_blob()).to_vec()));
        assert!(blob.len() < plain.len() / 2);
        assert_eq!(blake3::hash(&plain), read_compression_header(blob.clone()).unwrap().hash);
        assert!(*expand_blob(blob.clone()).unwrap() == *plain);
        let [first, second] = [(); 2].map(|()| Problem::decode_blob(blob.clone()).unwrap());
        assert!(first == problem);
        assert_eq!(first.objective.as_ptr(), second.objective.as_ptr());
    }

    #[test]
    fn truncated_or_damaged_blob_is_refused() {
        let mut blob = compress_blob(create_large_problem(1).encode_blob()).to_vec();
        assert!(expand_blob(blob[..blob.len() - 64].to_vec().into()).is_err());
        let frame_start = memchr::memmem::find(&blob, b"\x28\xb5\x2f\xfd").unwrap();
        blob[frame_start] ^= 1;
        assert_eq!(expand_blob(blob.into()).unwrap_err().0, "compressed chunk 0 is damaged");
    }
}
