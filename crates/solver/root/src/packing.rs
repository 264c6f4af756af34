//! Compact forms of cuts and iterates, for a format with variable-length integers.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shunter_cuts::{Cut, CutKind};
use shunter_first_order::FirstOrderSolver;

/// The first byte of each message and state. It changes with their layout.
const FORMAT_VERSION: u8 = 4;

pub fn encode_payload(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("postcard supports the type").into()
}

/// Returns `None` for another format version.
pub fn decode_payload<Value: DeserializeOwned>(payload: &[u8]) -> Option<Value> {
    decode_payload_with_suffix::<Value, ()>(payload).map(|(value, _)| value)
}

/// Decodes the payload of a pair, or that of its first value alone. Earlier releases ignore the suffix.
pub fn decode_payload_with_suffix<Value: DeserializeOwned, Suffix: DeserializeOwned>(
    payload: &[u8],
) -> Option<(Value, Option<Suffix>)> {
    let (value, suffix) =
        postcard::take_from_bytes(payload.strip_prefix(&[FORMAT_VERSION])?).ok()?;
    Some((value, postcard::from_bytes(suffix).ok()))
}

/// An exact copy of a cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedCut {
    index_differences: Vec<u32>,
    values: PackedValues,
    upper: f64,
    kind: CutKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum PackedValues {
    Fractions { numerators: Vec<i32>, denominator: u32 },
    Reals(Vec<f64>),
}

impl PackedCut {
    pub fn pack_cut(cut: &Cut) -> Self {
        let scale = cut.get_integer_scale();
        let numerators = cut.values.iter().map(|value| value * scale);
        let values = if numerators.clone().all(|value| f64::from(value as i32) == value) {
            PackedValues::Fractions {
                numerators: numerators.map(|value| value as i32).collect(),
                denominator: scale as u32,
            }
        } else {
            PackedValues::Reals(cut.values.clone())
        };
        let index_differences = compute_differences(&cut.indices);
        Self { index_differences, values, upper: cut.upper, kind: cut.kind }
    }

    pub fn unpack_cut(&self) -> Cut {
        let values = match &self.values {
            PackedValues::Fractions { numerators, denominator } => {
                numerators.iter().map(|&value| f64::from(value) / f64::from(*denominator)).collect()
            }
            PackedValues::Reals(values) => values.clone(),
        };
        let indices = accumulate_differences(&self.index_differences).collect();
        Cut { indices, values, upper: self.upper, kind: self.kind }
    }
}

/// The nonzero entries of a vector, in single precision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedVector {
    length: usize,
    index_differences: Vec<u32>,
    values: Vec<f32>,
}

impl PackedVector {
    pub fn pack_vector(vector: &[f64]) -> Self {
        let entries = (0..).zip(vector).map(|(index, &value)| (index, value as f32));
        let (indices, values): (Vec<u32>, _) = entries.filter(|entry| entry.1 != 0.0).unzip();
        Self { length: vector.len(), index_differences: compute_differences(&indices), values }
    }

    pub fn unpack_vector(&self) -> Vec<f64> {
        let mut vector = vec![0.0; self.length];
        for (index, &value) in accumulate_differences(&self.index_differences).zip(&self.values) {
            vector[index as usize] = value.into();
        }
        vector
    }
}

/// What a [`FirstOrderSolver`] continues from. It only guides, so it has single precision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedIterate {
    pub values: PackedVector,
    pub duals: PackedVector,
    primal_weight: f64,
    step_adaptations: Vec<i8>,
}

impl PackedIterate {
    /// Packs the part in `columns` and `rows`. `adaptations` are those that `solver` has exported.
    pub fn pack_iterate(
        solver: &FirstOrderSolver,
        adaptations: &[i8],
        columns: impl Iterator<Item = usize> + Clone,
        rows: impl Iterator<Item = usize> + Clone,
    ) -> Self {
        let (values, duals) = (solver.get_primal_values(), solver.get_row_duals());
        let variables = columns.clone().chain(rows.clone().map(|row| values.len() + row));
        Self {
            values: PackedVector::pack_vector(&Vec::from_iter(
                columns.map(|column| values[column]),
            )),
            duals: PackedVector::pack_vector(&Vec::from_iter(rows.map(|row| duals[row]))),
            primal_weight: solver.get_primal_weight(),
            step_adaptations: variables.map(|variable| adaptations[variable]).collect(),
        }
    }

    pub fn load_into(&self, solver: &mut FirstOrderSolver) {
        solver.set_iterate(&self.values.unpack_vector(), &self.duals.unpack_vector());
        solver.set_primal_weight(self.primal_weight);
        solver.set_step_adaptations(&self.step_adaptations);
    }
}

/// `indices` ascend.
pub fn compute_differences(indices: &[u32]) -> Vec<u32> {
    let previous_indices = std::iter::once(&0).chain(indices);
    indices.iter().zip(previous_indices).map(|(index, previous)| index - previous).collect()
}

pub fn accumulate_differences(differences: &[u32]) -> impl Iterator<Item = u32> {
    differences.iter().scan(0, |index, difference| {
        *index += difference;
        Some(*index)
    })
}
