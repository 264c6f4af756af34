//! Binary encodings whose arrays are used in place, so that decoding copies nothing.
//!
//! A blob is an 8-byte tag (kind and version) followed by sections. A section is a `u64` byte length
//! and that many bytes, padded to a multiple of 8. Numbers are little-endian.

use bytemuck::{NoUninit, checked::CheckedBitPattern};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Array, LiteralSides, Model, Problem, RowBlocks, Sense, SparseMatrix};

const _: () = assert!(cfg!(target_endian = "little"), "blobs store arrays in little-endian order");

const ALIGNMENT: usize = 8;
const MODEL_TAG: [u8; 8] = *b"SHMODEL1";
/// Version 2 has an attachment before the problem. A model without one is still written as version 1,
/// so that its hash identifies a stored job.
const ATTACHMENT_TAG: [u8; 8] = *b"SHMODEL2";
const PROBLEM_TAG: [u8; 8] = *b"SHPROBL1";
/// The sections that [`BlobWriter::write_problem`] appends.
const PROBLEM_SECTION_COUNT: usize = 13;

/// The bytes are not a valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct DecodeError(pub String);

/// Appends sections to a blob. [`BlobReader`] reads them in the same order.
pub struct BlobWriter {
    bytes: Vec<u8>,
}

impl BlobWriter {
    /// Starts a blob. `tag` names its kind and version.
    pub fn new(tag: [u8; 8]) -> Self {
        Self { bytes: tag.to_vec() }
    }

    pub fn write_array<T: NoUninit>(&mut self, elements: &[T]) {
        let bytes: &[u8] = bytemuck::cast_slice(elements);
        self.bytes.extend((bytes.len() as u64).to_le_bytes());
        self.bytes.extend(bytes);
        self.bytes.resize(self.bytes.len().next_multiple_of(ALIGNMENT), 0);
    }

    /// Appends a value that is copied when it is read.
    pub fn write_value(&mut self, value: &(impl Serialize + ?Sized)) {
        self.write_array(&postcard::to_stdvec(value).expect("postcard supports the value's type"));
    }

    /// Appends a last section, unless `list` is empty.
    pub fn write_optional_list(&mut self, list: &[impl Serialize]) {
        if !list.is_empty() {
            self.write_value(list);
        }
    }

    pub fn write_problem(&mut self, problem: &Problem) {
        self.write_value(&problem.objective_offset);
        self.write_array(&problem.objective);
        self.write_array(&problem.column_lower);
        self.write_array(&problem.column_upper);
        self.write_array(&problem.is_integer);
        self.write_array(&problem.row_lower);
        self.write_array(&problem.row_upper);
        for matrix in [&problem.columns, &problem.rows] {
            self.write_array(&matrix.starts);
            self.write_array(&matrix.indices);
            self.write_array(&matrix.values);
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

/// Reads the sections of a blob. Arrays share the blob's memory.
pub struct BlobReader {
    bytes: Array<u8>,
    position: usize,
}

impl BlobReader {
    /// Checks the tag. A buffer that is not aligned to 8 bytes is copied once.
    pub fn new(bytes: Array<u8>, expected_tag: [u8; 8]) -> Result<Self, DecodeError> {
        if !bytes.starts_with(&expected_tag) {
            let tag = bytes[..bytes.len().min(expected_tag.len())].escape_ascii();
            let expected = expected_tag.escape_ascii();
            return Err(DecodeError(format!("blob tag is \"{tag}\", expected \"{expected}\"")));
        }
        if !bytes.len().is_multiple_of(ALIGNMENT) {
            return Err(DecodeError(format!("blob length {} is truncated", bytes.len())));
        }
        let bytes = if bytes.as_ptr().addr().is_multiple_of(ALIGNMENT) {
            bytes
        } else {
            Array::from_owner(AlignedBytes(bytemuck::pod_collect_to_vec(&bytes)))
        };
        Ok(Self { bytes, position: expected_tag.len() })
    }

    pub fn read_array<T: CheckedBitPattern>(&mut self) -> Result<Array<T>, DecodeError> {
        let offset = self.position;
        let (length, _) = self.bytes[offset..]
            .split_first_chunk()
            .map(|(length, rest)| (u64::from_le_bytes(*length), rest.len() as u64))
            .filter(|(length, available)| length <= available)
            .ok_or_else(|| DecodeError(format!("section at offset {offset} is truncated")))?;
        let start = offset + size_of::<u64>();
        let end = start + length as usize;
        self.position = end.next_multiple_of(ALIGNMENT);
        self.bytes
            .cast_range(start..end)
            .map_err(|error| DecodeError(format!("section at offset {offset}: {error}")))
    }

    pub fn read_optional_list<T: DeserializeOwned>(&mut self) -> Result<Vec<T>, DecodeError> {
        if self.position < self.bytes.len() { self.read_value() } else { Ok(Vec::new()) }
    }

    pub fn read_value<T: DeserializeOwned>(&mut self) -> Result<T, DecodeError> {
        let offset = self.position;
        postcard::from_bytes(&self.read_array::<u8>()?)
            .map_err(|error| DecodeError(format!("section at offset {offset}: {error}")))
    }

    /// Reads and validates a problem.
    pub fn read_problem(&mut self) -> Result<Problem, DecodeError> {
        let problem = Problem {
            objective_offset: self.read_value()?,
            objective: self.read_array()?,
            column_lower: self.read_array()?,
            column_upper: self.read_array()?,
            is_integer: self.read_array()?,
            row_lower: self.read_array()?,
            row_upper: self.read_array()?,
            columns: self.read_matrix()?,
            rows: self.read_matrix()?,
        };
        problem.validate().map_err(DecodeError)?;
        Ok(problem)
    }

    fn read_matrix(&mut self) -> Result<SparseMatrix, DecodeError> {
        Ok(SparseMatrix {
            starts: self.read_array()?,
            indices: self.read_array()?,
            values: self.read_array()?,
        })
    }
}

struct AlignedBytes(Vec<u64>);

impl AsRef<[u8]> for AlignedBytes {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

/// Returns a reader at the problem of a model blob of any version.
fn open_model(bytes: Array<u8>) -> Result<BlobReader, DecodeError> {
    if !bytes.starts_with(&ATTACHMENT_TAG) {
        return BlobReader::new(bytes, MODEL_TAG);
    }
    let mut reader = BlobReader::new(bytes, ATTACHMENT_TAG)?;
    reader.read_array::<u8>()?;
    Ok(reader)
}

/// Converts `model_blob` from version 1 to version 2.
pub fn add_attachment(mut model_blob: Vec<u8>, attachment: &impl Serialize) -> Vec<u8> {
    assert!(model_blob.starts_with(&MODEL_TAG), "model_blob must have version 1");
    let mut writer = BlobWriter::new(ATTACHMENT_TAG);
    writer.write_value(attachment);
    model_blob.splice(..MODEL_TAG.len(), writer.into_bytes());
    model_blob
}

pub fn decode_attachment<T: DeserializeOwned>(bytes: Array<u8>) -> Result<Option<T>, DecodeError> {
    let has_attachment = bytes.starts_with(&ATTACHMENT_TAG);
    has_attachment.then(|| BlobReader::new(bytes, ATTACHMENT_TAG)?.read_value()).transpose()
}

impl Problem {
    pub fn encode_blob(&self) -> Vec<u8> {
        let mut writer = BlobWriter::new(PROBLEM_TAG);
        writer.write_problem(self);
        writer.into_bytes()
    }

    /// Decodes a problem blob, or the problem of a model blob without touching its names.
    pub fn decode_blob(bytes: Array<u8>) -> Result<Self, DecodeError> {
        match bytes.starts_with(&PROBLEM_TAG) {
            true => BlobReader::new(bytes, PROBLEM_TAG)?.read_problem(),
            false => open_model(bytes)?.read_problem(),
        }
    }
}

/// `(column, key)` for each column that has a key. Equal keys identify a variable across models.
pub type VariableKeys = Vec<(usize, u64)>;

/// Appends `literal_sides` and `keys` to a `model_blob` that was encoded with `row_blocks`. Empty lists at
/// the end are omitted.
pub fn add_optional_lists(
    model_blob: Vec<u8>,
    row_blocks: &[Option<u32>],
    literal_sides: &LiteralSides,
    keys: &VariableKeys,
) -> Vec<u8> {
    let mut writer = BlobWriter { bytes: model_blob };
    let LiteralSides { rows, columns } = literal_sides;
    let needs_keys = !keys.is_empty() || !rows.is_empty();
    if needs_keys || !columns.is_empty() {
        if row_blocks.is_empty() {
            writer.write_value(row_blocks);
        }
        writer.write_value(columns);
    }
    if needs_keys {
        writer.write_value(keys);
    }
    writer.write_optional_list(rows);
    writer.into_bytes()
}

/// Returns the blocks that a model blob stores, or an empty list.
pub fn decode_row_blocks(bytes: Array<u8>) -> Result<RowBlocks, DecodeError> {
    Ok(decode_optional_lists(bytes)?.0)
}

/// Returns the sides of [`add_optional_lists`], or empty lists.
pub fn decode_literal_sides(bytes: Array<u8>) -> Result<LiteralSides, DecodeError> {
    Ok(decode_optional_lists(bytes)?.1)
}

/// Returns the keys of [`add_optional_lists`], or an empty list.
pub fn decode_variable_keys(bytes: Array<u8>) -> Result<VariableKeys, DecodeError> {
    Ok(decode_optional_lists(bytes)?.2)
}

fn decode_optional_lists(
    bytes: Array<u8>,
) -> Result<(RowBlocks, LiteralSides, VariableKeys), DecodeError> {
    if bytes.starts_with(&PROBLEM_TAG) {
        return Ok(Default::default());
    }
    let mut reader = open_model(bytes)?;
    // Skips the problem and the names.
    for _ in 0..=PROBLEM_SECTION_COUNT {
        reader.read_array::<u8>()?;
    }
    let (row_blocks, columns) = (reader.read_optional_list()?, reader.read_optional_list()?);
    let (keys, rows) = (reader.read_optional_list()?, reader.read_optional_list()?);
    Ok((row_blocks, LiteralSides { rows, columns }, keys))
}

impl Model {
    pub fn encode_blob(&self) -> Vec<u8> {
        self.encode_blob_with_blocks(&[])
    }

    /// `row_blocks` is empty, or has an entry for each row.
    pub fn encode_blob_with_blocks(&self, row_blocks: &[Option<u32>]) -> Vec<u8> {
        let mut writer = BlobWriter::new(MODEL_TAG);
        writer.write_problem(&self.problem);
        writer.write_value(&(&self.name, self.sense, &self.column_names, &self.row_names));
        writer.write_optional_list(row_blocks);
        writer.into_bytes()
    }

    pub fn decode_blob(bytes: Array<u8>) -> Result<Self, DecodeError> {
        let mut reader = open_model(bytes)?;
        let problem = reader.read_problem()?;
        let (name, sense, column_names, row_names): (String, Sense, Vec<String>, Vec<String>) =
            reader.read_value()?;
        if column_names.len() != problem.column_count() || row_names.len() != problem.row_count() {
            return Err(DecodeError("name counts differ from the problem's dimensions".into()));
        }
        Ok(Self { name, sense, problem, column_names, row_names })
    }
}
