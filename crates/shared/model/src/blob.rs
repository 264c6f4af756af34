//! Binary encodings whose arrays are used in place, so that decoding copies nothing.
//!
//! A blob is an 8-byte tag (kind and version) followed by sections. A section is a `u64` byte length
//! and that many bytes, padded to a multiple of 8. Numbers are little-endian.

use bytemuck::{NoUninit, checked::CheckedBitPattern};
use serde::{Serialize, de::DeserializeOwned};
use shunter_parallel::{ThreadPool, map_items};

use crate::{
    Array, LiteralSides, Model, Problem, RowBlocks, Sense, SparseMatrix, StatedConstraint,
    compressed_blob::{expand_blob, update_hash},
};

const _: () = assert!(cfg!(target_endian = "little"), "blobs store arrays in little-endian order");

const ALIGNMENT: usize = 8;
/// What one thread copies at a time.
const COPY_CHUNK_BYTES: usize = 4 << 20;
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
    /// The tag, or a complete blob that `sections` extend.
    prefix: Vec<u8>,
    /// They share the memory of their source until [`Self::into_bytes`].
    sections: Vec<Array<u8>>,
    /// Of the problem, if there is one. Other blobs are written beside a search, on one thread.
    nonzero_count: usize,
}

fn count_padding_bytes(section: &[u8]) -> usize {
    section.len().next_multiple_of(ALIGNMENT) - section.len()
}

impl BlobWriter {
    /// Starts a blob. `tag` names its kind and version.
    pub fn new(tag: [u8; 8]) -> Self {
        Self { prefix: tag.to_vec(), sections: Vec::new(), nonzero_count: 0 }
    }

    pub fn write_array<T: NoUninit>(&mut self, elements: &[T]) {
        self.write_shared_array(&bytemuck::cast_slice::<T, u8>(elements).to_vec().into());
    }

    /// As [`Self::write_array`], without an intermediate copy.
    pub fn write_shared_array<T: NoUninit>(&mut self, elements: &Array<T>) {
        self.sections.push(elements.cast_to_bytes());
    }

    /// Appends a value that is copied when it is read.
    pub fn write_value(&mut self, value: &(impl Serialize + ?Sized)) {
        let bytes = postcard::to_stdvec(value).expect("postcard supports the value's type");
        self.sections.push(bytes.into());
    }

    /// Appends a last section, unless `list` is empty.
    pub fn write_optional_list(&mut self, list: &[impl Serialize]) {
        if !list.is_empty() {
            self.write_value(list);
        }
    }

    pub fn write_problem(&mut self, problem: &Problem) {
        self.nonzero_count += problem.nonzero_count();
        self.write_value(&problem.objective_offset);
        self.write_shared_array(&problem.objective);
        self.write_shared_array(&problem.column_lower);
        self.write_shared_array(&problem.column_upper);
        self.write_shared_array(&problem.is_integer);
        self.write_shared_array(&problem.row_lower);
        self.write_shared_array(&problem.row_upper);
        for matrix in [&problem.columns, &problem.rows] {
            self.write_shared_array(&matrix.starts);
            self.write_shared_array(&matrix.indices);
            self.write_shared_array(&matrix.values);
        }
    }

    fn count_bytes(&self) -> usize {
        let measure =
            |section: &Array<u8>| size_of::<u64>() + section.len().next_multiple_of(ALIGNMENT);
        self.prefix.len() + self.sections.iter().map(measure).sum::<usize>()
    }

    /// Returns the BLAKE3 hash of [`Self::into_bytes`].
    fn compute_hash(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.prefix);
        ThreadPool::for_nonzero_count(self.nonzero_count).run_work(|| {
            for section in &self.sections {
                hasher.update(&(section.len() as u64).to_le_bytes());
                update_hash(&mut hasher, section);
                hasher.update(&[0; ALIGNMENT][..count_padding_bytes(section)]);
            }
        });
        hasher.finalize().into()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        if self.sections.is_empty() {
            return self.prefix;
        }
        let mut bytes = vec![0; self.count_bytes()];
        let mut rest = &mut bytes[..];
        let mut take_bytes = |count| rest.split_off_mut(..count).expect("the length includes it");
        let mut copies = vec![(take_bytes(self.prefix.len()), &self.prefix[..])];
        for section in &self.sections {
            take_bytes(size_of::<u64>()).copy_from_slice(&(section.len() as u64).to_le_bytes());
            copies.extend(
                section.chunks(COPY_CHUNK_BYTES).map(|chunk| (take_bytes(chunk.len()), chunk)),
            );
            take_bytes(count_padding_bytes(section));
        }
        let copy_chunks = || map_items(copies, |(target, source)| target.copy_from_slice(source));
        ThreadPool::for_nonzero_count(self.nonzero_count).run_work(copy_chunks);
        bytes
    }
}

/// Reads the sections of a blob. Arrays share the blob's memory.
pub struct BlobReader {
    bytes: Array<u8>,
    position: usize,
}

impl BlobReader {
    /// Expands a compressed blob, and checks the tag.
    pub fn new(bytes: Array<u8>, expected_tag: [u8; 8]) -> Result<Self, DecodeError> {
        Self::open_sections(expand_blob(bytes)?, expected_tag)
    }

    /// A buffer that is not aligned to 8 bytes is copied once.
    pub(crate) fn open_sections(
        bytes: Array<u8>,
        expected_tag: [u8; 8],
    ) -> Result<Self, DecodeError> {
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
        let pool = ThreadPool::for_nonzero_count(problem.nonzero_count());
        pool.run_work(|| problem.validate()).map_err(DecodeError)?;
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

pub(crate) struct AlignedBytes(pub Vec<u64>);

impl AsRef<[u8]> for AlignedBytes {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

/// Returns a reader at the problem of a model blob of any version.
fn open_model(bytes: Array<u8>) -> Result<BlobReader, DecodeError> {
    let bytes = expand_blob(bytes)?;
    if !bytes.starts_with(&ATTACHMENT_TAG) {
        return BlobReader::new(bytes, MODEL_TAG);
    }
    let mut reader = BlobReader::new(bytes, ATTACHMENT_TAG)?;
    reader.read_array::<u8>()?;
    Ok(reader)
}

pub fn decode_attachment<T: DeserializeOwned>(bytes: Array<u8>) -> Result<Option<T>, DecodeError> {
    let bytes = expand_blob(bytes)?;
    let has_attachment = bytes.starts_with(&ATTACHMENT_TAG);
    has_attachment.then(|| BlobReader::new(bytes, ATTACHMENT_TAG)?.read_value()).transpose()
}

/// The name of a column or row, if it is auxiliary.
#[derive(serde::Deserialize)]
#[serde(from = "String")]
struct AuxiliaryName(Option<Box<str>>);

impl From<String> for AuxiliaryName {
    fn from(name: String) -> Self {
        Self(crate::is_auxiliary_name(&name).then(|| name.into()))
    }
}

/// The index and the name of each auxiliary column, or of each auxiliary row.
type AuxiliaryNames = Vec<(usize, Box<str>)>;

/// Returns the problem of a model blob, and its auxiliary columns and rows. Keeps no other name in memory.
pub(crate) fn decode_auxiliary_names(
    bytes: Array<u8>,
) -> Result<(Problem, [AuxiliaryNames; 2]), DecodeError> {
    let mut reader = open_model(bytes)?;
    let problem = reader.read_problem()?;
    let (_, _, columns, rows): (String, Sense, Vec<AuxiliaryName>, Vec<AuxiliaryName>) =
        reader.read_value()?;
    let select_names = |names: Vec<AuxiliaryName>| {
        names.into_iter().enumerate().filter_map(|(index, name)| Some((index, name.0?))).collect()
    };
    Ok((problem, [columns, rows].map(select_names)))
}

impl Problem {
    pub fn encode_blob(&self) -> Vec<u8> {
        let mut writer = BlobWriter::new(PROBLEM_TAG);
        writer.write_problem(self);
        writer.into_bytes()
    }

    /// Decodes a problem blob, or the problem of a model blob without touching its names.
    pub fn decode_blob(bytes: Array<u8>) -> Result<Self, DecodeError> {
        let bytes = expand_blob(bytes)?;
        match bytes.starts_with(&PROBLEM_TAG) {
            true => BlobReader::new(bytes, PROBLEM_TAG)?.read_problem(),
            false => open_model(bytes)?.read_problem(),
        }
    }
}

/// `(column, key)` for each column that has a key. Equal keys identify a variable across models.
pub type VariableKeys = Vec<(usize, u64)>;

/// Appends `literal_sides`, `keys` and `constraints` to a `model_blob` that was encoded with `row_blocks`.
/// Empty lists at the end are omitted, and an earlier version ignores those that it does not know.
pub fn add_optional_lists(
    model_blob: Vec<u8>,
    row_blocks: &[Option<u32>],
    literal_sides: &LiteralSides,
    keys: &VariableKeys,
    constraints: &[StatedConstraint],
) -> Vec<u8> {
    let mut writer = BlobWriter { prefix: model_blob, sections: Vec::new(), nonzero_count: 0 };
    let LiteralSides { rows, columns, conditional_rows } = literal_sides;
    let needs_constraints = !constraints.is_empty() || !conditional_rows.is_empty();
    let needs_rows = !rows.is_empty() || needs_constraints;
    let needs_keys = needs_rows || !keys.is_empty();
    if needs_keys || !columns.is_empty() {
        if row_blocks.is_empty() {
            writer.write_value(row_blocks);
        }
        writer.write_value(columns);
    }
    if needs_keys {
        writer.write_value(keys);
    }
    if needs_rows {
        writer.write_value(rows);
    }
    if needs_constraints {
        writer.write_value(constraints);
    }
    writer.write_optional_list(conditional_rows);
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

/// Returns the constraints of [`add_optional_lists`] for a model blob, or an empty list.
pub fn decode_stated_constraints(bytes: Array<u8>) -> Result<Vec<StatedConstraint>, DecodeError> {
    let mut reader = open_optional_lists(bytes)?;
    read_optional_lists(&mut reader)?;
    reader.read_optional_list()
}

fn decode_optional_lists(
    bytes: Array<u8>,
) -> Result<(RowBlocks, LiteralSides, VariableKeys), DecodeError> {
    let bytes = expand_blob(bytes)?;
    if bytes.starts_with(&PROBLEM_TAG) {
        return Ok(Default::default());
    }
    let mut reader = open_optional_lists(bytes)?;
    let (row_blocks, mut literal_sides, keys) = read_optional_lists(&mut reader)?;
    // Skips the stated constraints.
    if reader.position < reader.bytes.len() {
        reader.read_array::<u8>()?;
    }
    literal_sides.conditional_rows = reader.read_optional_list()?;
    Ok((row_blocks, literal_sides, keys))
}

fn open_optional_lists(bytes: Array<u8>) -> Result<BlobReader, DecodeError> {
    let mut reader = open_model(bytes)?;
    // Skips the problem and the names.
    for _ in 0..=PROBLEM_SECTION_COUNT {
        reader.read_array::<u8>()?;
    }
    Ok(reader)
}

fn read_optional_lists(
    reader: &mut BlobReader,
) -> Result<(RowBlocks, LiteralSides, VariableKeys), DecodeError> {
    let (row_blocks, columns) = (reader.read_optional_list()?, reader.read_optional_list()?);
    let (keys, rows) = (reader.read_optional_list()?, reader.read_optional_list()?);
    Ok((row_blocks, LiteralSides { rows, columns, conditional_rows: Vec::new() }, keys))
}

impl Model {
    pub fn encode_blob(&self) -> Vec<u8> {
        self.encode_blob_with_blocks(&[])
    }

    /// `row_blocks` is empty, or has an entry for each row.
    pub fn encode_blob_with_blocks(&self, row_blocks: &[Option<u32>]) -> Vec<u8> {
        self.encode_after_header(BlobWriter::new(MODEL_TAG), row_blocks)
    }

    /// As [`Self::encode_blob_with_blocks`], in version 2.
    pub fn encode_blob_with_attachment(
        &self,
        row_blocks: &[Option<u32>],
        attachment: &impl Serialize,
    ) -> Vec<u8> {
        let mut header = BlobWriter::new(ATTACHMENT_TAG);
        header.write_value(attachment);
        self.encode_after_header(header, row_blocks)
    }

    fn encode_after_header(&self, header: BlobWriter, row_blocks: &[Option<u32>]) -> Vec<u8> {
        let mut writer = self.write_sections(header, &self.name);
        writer.write_optional_list(row_blocks);
        writer.into_bytes()
    }

    /// Returns the BLAKE3 hash of the blob that this model has with an empty name.
    pub fn hash_without_name(&self) -> [u8; 32] {
        self.write_sections(BlobWriter::new(MODEL_TAG), "").compute_hash()
    }

    fn write_sections(&self, mut writer: BlobWriter, name: &str) -> BlobWriter {
        writer.write_problem(&self.problem);
        writer.write_value(&(name, self.sense, &self.column_names, &self.row_names));
        writer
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
