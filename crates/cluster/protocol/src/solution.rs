//! The vector of a committed solution.

use shunter_ledger::Incumbent;
use shunter_model::{DecodeError, decode_solution, decode_solution_difference};

/// Returns the values of `incumbent`. `base` holds the bytes of its `base_blob`, if it has one.
pub fn decode_incumbent(
    incumbent: &Incumbent,
    base: Option<&[u8]>,
) -> Result<Vec<f64>, DecodeError> {
    match base {
        Some(base) => {
            let base_values = decode_solution(base, incumbent.column_count)?;
            decode_solution_difference(&incumbent.difference, base_values)
        }
        None => decode_solution(&incumbent.difference, incumbent.column_count),
    }
}
