//! Compact, lossless encodings of a solution vector: about 2 bytes per listed binary value.
//!
//! Equal vectors have equal encodings, so a solution can be addressed by its hash.

use serde::{Deserialize, Serialize};

use crate::DecodeError;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Base {
    Zero,
    Solution,
}

#[derive(Serialize, Deserialize)]
enum Value {
    Zero,
    One,
    Integer(i32),
    Real(f64),
}

#[derive(Serialize, Deserialize)]
struct Encoding {
    base: Base,
    column_count: usize,
    /// The number of columns since the previous entry that equal the base, and the value.
    entries: Vec<(u32, Value)>,
}

/// Encodes the nonzero values.
pub fn encode_solution(values: &[f64]) -> Vec<u8> {
    encode_entries(values, Base::Zero, std::iter::repeat(&0.0))
}

/// Encodes the values that differ from `base`, which must have the same length.
pub fn encode_solution_difference(values: &[f64], base: &[f64]) -> Vec<u8> {
    assert_eq!(values.len(), base.len(), "values and base differ in length");
    encode_entries(values, Base::Solution, base.iter())
}

/// Decodes the result of [`encode_solution`]. The caller still has to verify the solution.
pub fn decode_solution(bytes: &[u8], column_count: usize) -> Result<Vec<f64>, DecodeError> {
    apply_entries(bytes, Base::Zero, vec![0.0; column_count])
}

/// Decodes the result of [`encode_solution_difference`] against the same `base`.
pub fn decode_solution_difference(bytes: &[u8], base: Vec<f64>) -> Result<Vec<f64>, DecodeError> {
    apply_entries(bytes, Base::Solution, base)
}

fn encode_entries<'a>(
    values: &[f64],
    base: Base,
    base_values: impl Iterator<Item = &'a f64>,
) -> Vec<u8> {
    let mut entries = Vec::new();
    let mut skipped_count = 0;
    for (&value, &base_value) in values.iter().zip(base_values) {
        if value == base_value {
            skipped_count += 1;
            continue;
        }
        let value = match value {
            0.0 => Value::Zero,
            1.0 => Value::One,
            _ if f64::from(value as i32) == value => Value::Integer(value as i32),
            _ => Value::Real(value),
        };
        entries.push((std::mem::take(&mut skipped_count), value));
    }
    postcard::to_stdvec(&Encoding { base, column_count: values.len(), entries })
        .expect("postcard supports Encoding")
}

fn apply_entries(bytes: &[u8], base: Base, mut values: Vec<f64>) -> Result<Vec<f64>, DecodeError> {
    let (encoding, rest): (Encoding, _) = postcard::take_from_bytes(bytes)
        .map_err(|error| DecodeError(format!("solution: {error}")))?;
    let (actual, expected) =
        ((encoding.base, encoding.column_count, rest.len()), (base, values.len(), 0));
    if actual != expected {
        return Err(DecodeError(format!(
            "solution has (base, column count, trailing bytes) {actual:?}, expected {expected:?}"
        )));
    }
    let mut remaining = values.iter_mut();
    for (skipped_count, value) in encoding.entries {
        let target = remaining
            .nth(skipped_count as usize)
            .ok_or_else(|| DecodeError("solution has an entry past its last column".into()))?;
        *target = match value {
            Value::Zero => 0.0,
            Value::One => 1.0,
            Value::Integer(value) => f64::from(value),
            Value::Real(value) => value,
        };
    }
    Ok(values)
}
