//! Writers of models and solutions. Numbers are written with enough digits to read back exactly.

pub(crate) mod file;
pub(crate) mod mps;
mod names;
pub(crate) mod solution;

use std::fmt;

/// Displays the shortest decimal that parses to the same value, and infinity as 1e30.
struct Number(f64);

impl fmt::Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            value if value.is_infinite() => write!(formatter, "{:e}", 1e30f64.copysign(value)),
            value if value.abs() < 1e15 && value as i64 as f64 == value => {
                (value as i64).fmt(formatter)
            }
            value => write!(formatter, "{value:?}"),
        }
    }
}
