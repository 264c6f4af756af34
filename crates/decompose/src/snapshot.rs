//! The published state: the partition and the cuts for all processes, followed by the progress of the combiner.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shunter_model::Problem;

use crate::{
    Partition, bounding::Bounding, budget::Budget, pricing::PricingState, protocol::encode_value,
    root_cuts::RootCuts, structure::Structure,
};

/// A state with another tag is ignored.
const FORMAT_TAG: [u8; 8] = *b"SHDECO01";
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

pub(crate) fn encode_state(structure: &Structure, snapshot: &Snapshot) -> Bytes {
    let compress = |bytes: Bytes| {
        Bytes::from(
            zstd::bulk::compress(&bytes, COMPRESSION_LEVEL).expect("zstd compresses any bytes"),
        )
    };
    encode_value(&(
        FORMAT_TAG,
        [encode_value(&(&structure.partition, &structure.cuts)), encode_value(&snapshot)]
            .map(compress),
    ))
}

pub(crate) fn decode_partition(payload: &[u8], problem: &Problem) -> Option<(Partition, RootCuts)> {
    let (partition, cuts): (Partition, _) = decode_section(payload, 0)?;
    let is_valid = partition.row_blocks.len() == problem.row_count()
        && (1..=problem.row_count()).contains(&partition.block_count)
        && partition
            .row_blocks
            .iter()
            .flatten()
            .all(|&block| (block as usize) < partition.block_count);
    is_valid.then_some((partition, cuts))
}

pub(crate) fn decode_snapshot(payload: &[u8]) -> Option<Snapshot> {
    decode_section(payload, 1)
}

fn decode_section<T: DeserializeOwned>(payload: &[u8], index: usize) -> Option<T> {
    let sections: [&[u8]; 2] = postcard::from_bytes(payload.strip_prefix(&FORMAT_TAG)?).ok()?;
    postcard::from_bytes(&zstd::decode_all(sections[index]).ok()?).ok()
}
