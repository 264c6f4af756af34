//! The published state: the partition and the cuts for all processes, followed by the progress of the
//! combiner. The partition of its best bound follows if it is another one, and then that bound's evaluation.

use std::sync::Arc;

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

/// The terms of one bound.
pub(crate) struct CertificateTerms {
    /// The result of [`encode_partition`].
    pub partition: Bytes,
    pub evaluation: Evaluation,
}

fn encode_section(value: &impl Serialize) -> Bytes {
    zstd::bulk::compress(&encode_value(value), COMPRESSION_LEVEL)
        .expect("zstd compresses any bytes")
        .into()
}

pub(crate) fn encode_partition(structure: &Structure) -> Bytes {
    encode_section(&(&structure.partition, &structure.cuts))
}

pub(crate) fn encode_state(
    partition: &Bytes,
    snapshot: &Snapshot,
    certificate: Option<&CertificateTerms>,
) -> Bytes {
    let other_partition =
        certificate.map(|terms| &terms.partition).filter(|&other| other != partition);
    let sections =
        [other_partition.cloned(), certificate.map(|terms| encode_section(&terms.evaluation))];
    encode_value(&(
        FORMAT_TAG,
        partition,
        encode_section(snapshot),
        sections.map(Option::unwrap_or_default),
    ))
}

/// Returns a state without a snapshot.
pub(crate) fn encode_certificate(terms: &CertificateTerms) -> Bytes {
    encode_value(&(
        FORMAT_TAG,
        &terms.partition,
        [Bytes::new(), Bytes::new(), encode_section(&terms.evaluation)],
    ))
}

pub(crate) fn decode_partition(payload: &[u8], problem: &Problem) -> Option<(Partition, RootCuts)> {
    decode_partition_section(split_sections(payload)?[0], problem)
}

pub(crate) fn decode_certificate(
    payload: &[u8],
    problem: &Problem,
) -> Option<(Structure, Evaluation)> {
    let CertificateTerms { partition, evaluation } = decode_terms(payload)?;
    let (partition, cuts) = decode_partition_section(&partition, problem)?;
    let structure = Structure::new(problem, partition, cuts);
    let has_all_terms = evaluation.multipliers.len() == structure.links.len()
        && evaluation.proofs.len() == structure.blocks.len();
    has_all_terms.then_some((structure, evaluation))
}

fn decode_terms(payload: &[u8]) -> Option<CertificateTerms> {
    let [partition, _, other_partition, evaluation] = split_sections(payload)?;
    let partition = if other_partition.is_empty() { partition } else { other_partition };
    Some(CertificateTerms {
        evaluation: decode_section(evaluation)?,
        partition: Bytes::copy_from_slice(partition),
    })
}

fn decode_partition_section(section: &[u8], problem: &Problem) -> Option<(Partition, RootCuts)> {
    let (partition, cuts): (Partition, _) = decode_section(section)?;
    let is_valid = partition.row_blocks.len() == problem.row_count()
        && (1..=problem.row_count()).contains(&partition.block_count)
        && partition
            .row_blocks
            .iter()
            .flatten()
            .all(|&block| (block as usize) < partition.block_count);
    is_valid.then_some((partition, cuts))
}

pub(crate) fn decode_snapshot(payload: &[u8]) -> Option<(Snapshot, Option<Arc<CertificateTerms>>)> {
    Some((decode_section(split_sections(payload)?[1])?, decode_terms(payload).map(Arc::new)))
}

fn split_sections(payload: &[u8]) -> Option<[&[u8]; 4]> {
    postcard::from_bytes(payload.strip_prefix(&FORMAT_TAG)?).ok()
}

fn decode_section<T: DeserializeOwned>(section: &[u8]) -> Option<T> {
    postcard::from_bytes(&zstd::decode_all(section).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn state_of_commit_d1d5aa71_is_readable() {
        let archive =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../cli/tests/data/rail-format-4.tar.xz");
        let name = "state/blob-a52c7c42cd5f7a02fcfa6e479af7b4d5e69dc8065b18feb9a2774f0a4161191b";
        let payload = Command::new("tar").args(["-xOf", archive, name]).output().unwrap().stdout;
        let section = split_sections(&payload).unwrap()[0];
        let (partition, _): (Partition, RootCuts) = decode_section(section).unwrap();
        assert_eq!(decode_snapshot(&payload).unwrap().0.points.len(), partition.block_count);
    }
}
