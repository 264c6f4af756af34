//! The result of a job's presolve, as the blob that workers and the leader read.

use std::sync::Arc;

use shunter_model::{Array, BlobReader, BlobWriter, DecodeError, Problem};

use crate::Presolved;

const BLOB_TAG: [u8; 8] = *b"SHPREP01";

#[derive(Clone, Debug, PartialEq)]
pub enum PresolveOutcome {
    Reduced(Arc<Presolved>),
    /// `rows` are the original rows that contradict each other.
    Infeasible {
        original: Box<Problem>,
        rows: Vec<usize>,
    },
}

impl PresolveOutcome {
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BlobWriter::new(BLOB_TAG);
        match self {
            Self::Infeasible { original, rows } => {
                writer.write_problem(original);
                writer.write_value(&Some(rows));
            }
            Self::Reduced(presolved) => {
                writer.write_problem(&presolved.problem);
                writer.write_value(&None::<Vec<usize>>);
                writer.write_value(&presolved.postsolve);
                writer.write_value(&presolved.lattice);
                writer.write_value(&presolved.cliques);
                writer.write_value(&presolved.implications);
                writer.write_value(&presolved.is_implied_integer);
                writer.write_value(&presolved.cardinality_column);
                if presolved.floored_totals.is_empty() {
                    writer.write_optional_list(&presolved.row_blocks);
                } else {
                    writer.write_value(&presolved.row_blocks);
                    writer.write_value(&presolved.floored_totals);
                }
            }
        }
        writer.into_bytes()
    }

    /// The arrays of the problem share the memory of `bytes`, which may be a mapped file.
    pub fn decode(bytes: Array<u8>) -> Result<Self, DecodeError> {
        let mut reader = BlobReader::new(bytes, BLOB_TAG)?;
        let problem = reader.read_problem()?;
        Ok(match reader.read_value()? {
            Some(rows) => Self::Infeasible { original: problem.into(), rows },
            None => Self::Reduced(Arc::new(Presolved {
                problem,
                postsolve: reader.read_value()?,
                lattice: reader.read_value()?,
                cliques: reader.read_value()?,
                implications: reader.read_value()?,
                is_implied_integer: reader.read_value()?,
                cardinality_column: reader.read_value()?,
                row_blocks: reader.read_optional_list()?,
                floored_totals: reader.read_optional_list()?,
            })),
        })
    }
}
