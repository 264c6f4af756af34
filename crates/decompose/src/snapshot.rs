//! The published state: the partition and the cuts for all processes, followed by the progress of the
//! combiner. An audited job adds the partition, the cuts and the evaluation of its best bound.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shunter_model::Problem;

use crate::{
    Partition, bounding::Bounding, budget::Budget, evaluation::Evaluation, pricing::PricingState,
    protocol::encode_value, root_cuts::RootCuts, structure::Structure,
};

/// A state with another tag is ignored.
const FORMAT_TAG: [u8; 8] = *b"SHDECO02";
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub centre: Vec<f64>,
    /// By block.
    pub points: Vec<Vec<Bytes>>,
    pub pricing: PricingState,
    pub bounding: Bounding,
    pub budget: Budget,
}

pub(crate) fn encode_section(value: &impl Serialize) -> Bytes {
    zstd::bulk::compress(&encode_value(value), COMPRESSION_LEVEL)
        .expect("zstd compresses any bytes")
        .into()
}

pub(crate) fn encode_partition(structure: &Structure) -> Bytes {
    encode_section(&(&structure.partition, &structure.cuts))
}

/// `certificate` has an encoded partition and an encoded evaluation, or two empty sections.
pub(crate) fn encode_state(
    partition: &Bytes,
    snapshot: &Snapshot,
    certificate: &[Bytes; 2],
) -> Bytes {
    encode_value(&(FORMAT_TAG, partition, encode_section(snapshot), certificate))
}

pub(crate) fn decode_partition(payload: &[u8], problem: &Problem) -> Option<(Partition, RootCuts)> {
    decode_partition_section(payload, 0, problem)
}

pub(crate) fn decode_certificate(
    payload: &[u8],
    problem: &Problem,
) -> Option<(Structure, Evaluation)> {
    let (partition, cuts) = decode_partition_section(payload, 2, problem)?;
    Some((Structure::new(problem, partition, cuts), decode_section(payload, 3)?))
}

fn decode_partition_section(
    payload: &[u8],
    index: usize,
    problem: &Problem,
) -> Option<(Partition, RootCuts)> {
    let (partition, cuts): (Partition, _) = decode_section(payload, index)?;
    let is_valid = partition.row_blocks.len() == problem.row_count()
        && (1..=problem.row_count()).contains(&partition.block_count)
        && partition
            .row_blocks
            .iter()
            .flatten()
            .all(|&block| (block as usize) < partition.block_count);
    is_valid.then_some((partition, cuts))
}

/// Also returns the sections of the certificate.
pub(crate) fn decode_snapshot(payload: &[u8]) -> Option<(Snapshot, [Bytes; 2])> {
    let [_, _, certificate @ ..] = split_sections(payload)?;
    Some((decode_section(payload, 1)?, certificate.map(Bytes::copy_from_slice)))
}

fn split_sections(payload: &[u8]) -> Option<[&[u8]; 4]> {
    postcard::from_bytes(payload.strip_prefix(&FORMAT_TAG)?).ok()
}

fn decode_section<T: DeserializeOwned>(payload: &[u8], index: usize) -> Option<T> {
    postcard::from_bytes(&zstd::decode_all(split_sections(payload)?[index]).ok()?).ok()
}
