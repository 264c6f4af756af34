//! The one form in which a cut is sent or stored.

use serde::{Deserialize, Serialize};
use shunter_model::SparseVector;

use crate::{Cut, CutKind, cut::find_integer_scale};

/// The index of [`CutKind::Local`] in version 0.4.0, which reads the certificates of later ones.
const STORED_KIND: u32 = 9;

/// An exact copy of an inequality, for a format with variable-length integers. Stored certificates and states
/// contain it by position, so its layout never changes. It omits the kind, so that a new kind changes no format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedCut {
    index_differences: Vec<u32>,
    values: PackedValues,
    upper: f64,
    unused_kind: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum PackedValues {
    Fractions { numerators: Vec<i32>, denominator: u32 },
    Reals(Vec<f64>),
}

impl PackedCut {
    pub fn pack_cut(cut: &Cut) -> Self {
        Self::pack_row(cut.get_vector(), cut.upper)
    }

    /// Packs `entries * x <= upper`. The indices of `entries` ascend.
    pub fn pack_row(entries: SparseVector, upper: f64) -> Self {
        let scale = find_integer_scale(entries.values);
        let numerators = entries.values.iter().map(|value| value * scale);
        let values = if numerators.clone().all(|value| f64::from(value as i32) == value) {
            PackedValues::Fractions {
                numerators: numerators.map(|value| value as i32).collect(),
                denominator: scale as u32,
            }
        } else {
            PackedValues::Reals(entries.values.to_vec())
        };
        let index_differences = compute_differences(entries.indices);
        Self { index_differences, values, upper, unused_kind: STORED_KIND }
    }

    pub fn unpack_cut(&self) -> Cut {
        let values = match &self.values {
            PackedValues::Fractions { numerators, denominator } => {
                numerators.iter().map(|&value| f64::from(value) / f64::from(*denominator)).collect()
            }
            PackedValues::Reals(values) => values.clone(),
        };
        let indices = accumulate_differences(&self.index_differences).collect();
        Cut { indices, values, upper: self.upper, kind: CutKind::Local }
    }
}

/// `indices` ascend.
pub fn compute_differences(indices: &[u32]) -> Vec<u32> {
    let previous_indices = std::iter::once(&0).chain(indices);
    indices.iter().zip(previous_indices).map(|(index, previous)| index - previous).collect()
}

pub fn accumulate_differences(differences: &[u32]) -> impl ExactSizeIterator<Item = u32> {
    let mut index = 0;
    differences.iter().map(move |difference| {
        index += difference;
        index
    })
}
