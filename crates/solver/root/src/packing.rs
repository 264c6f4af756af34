//! The encoding of messages and states. Their fields are tagged, so they can gain fields and separation
//! methods. The cuts and vectors inside them are positional byte strings.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shunter_cuts::{accumulate_differences, compute_differences};
use shunter_first_order::FirstOrderSolver;

pub fn encode_payload(value: &impl Serialize) -> Bytes {
    shunter_encoding::encode_stored(value).expect("MessagePack supports the type").into()
}

/// Returns `None` for a payload of another type or format.
pub fn decode_payload<Value: DeserializeOwned>(payload: &[u8]) -> Option<Value> {
    shunter_encoding::decode_stored(payload).ok()
}

/// For `#[serde(with)]`: a field as one byte string with variable-length integers. Its layout must not change.
pub mod positional {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(&postcard::to_stdvec(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, Value: de::DeserializeOwned>(
        input: D,
    ) -> Result<Value, D::Error> {
        postcard::from_bytes(&Bytes::deserialize(input)?).map_err(de::Error::custom)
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
    #[serde(with = "positional")]
    pub values: PackedVector,
    #[serde(with = "positional")]
    pub duals: PackedVector,
    pub primal_weight: f64,
    #[serde(with = "positional")]
    pub step_adaptations: Vec<i8>,
}

pub struct Iterate {
    pub values: Vec<f64>,
    pub duals: Vec<f64>,
    primal_weight: f64,
    /// By column, and then by row.
    step_adaptations: Vec<i8>,
}

impl Iterate {
    pub fn from_solver(solver: &FirstOrderSolver) -> Self {
        Self {
            values: solver.get_primal_values().to_vec(),
            duals: solver.get_row_duals().to_vec(),
            primal_weight: solver.get_primal_weight(),
            step_adaptations: solver.export_step_adaptations(),
        }
    }

    pub fn pack_part(
        &self,
        columns: impl Iterator<Item = usize> + Clone,
        rows: impl Iterator<Item = usize> + Clone,
    ) -> PackedIterate {
        let Self { values, duals, .. } = self;
        let variables = columns.clone().chain(rows.clone().map(|row| values.len() + row));
        PackedIterate {
            values: PackedVector::pack_vector(&Vec::from_iter(
                columns.map(|column| values[column]),
            )),
            duals: PackedVector::pack_vector(&Vec::from_iter(rows.map(|row| duals[row]))),
            primal_weight: self.primal_weight,
            step_adaptations: variables.map(|variable| self.step_adaptations[variable]).collect(),
        }
    }
}

impl PackedIterate {
    pub fn load_into(&self, solver: &mut FirstOrderSolver) {
        solver.set_iterate(&self.values.unpack_vector(), &self.duals.unpack_vector());
        solver.set_primal_weight(self.primal_weight);
        solver.set_step_adaptations(&self.step_adaptations);
    }
}
