//! A bound that stays in memory for a long time, and that no certificate can restore.

use serde::{Deserialize, Serialize};

/// Stores its value twice, so that corrupt memory fails the worker instead of closing a region.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "f64", into = "f64")]
pub struct GuardedBound {
    bits: u64,
    complement: u64,
}

impl GuardedBound {
    /// Panics if the two copies differ.
    #[inline]
    pub fn get_value(self) -> f64 {
        let [value, copy] = [self.bits, !self.complement].map(f64::from_bits);
        assert!(
            self.bits == !self.complement,
            "memory is corrupt: the two copies of a bound are {value} and {copy}"
        );
        value
    }

    /// Takes `bound` if it is higher, and returns whether it is.
    #[inline]
    pub fn raise_value(&mut self, bound: f64) -> bool {
        let is_higher = bound > self.get_value();
        if is_higher {
            *self = bound.into();
        }
        is_higher
    }
}

impl From<f64> for GuardedBound {
    #[inline]
    fn from(bound: f64) -> Self {
        Self { bits: bound.to_bits(), complement: !bound.to_bits() }
    }
}

impl From<GuardedBound> for f64 {
    fn from(bound: GuardedBound) -> Self {
        bound.get_value()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_flipped_bit_is_detected() {
        let bound = GuardedBound::from(1234.5);
        assert_eq!(bound.get_value(), 1234.5);
        for mask in (0..64).map(|index| 1 << index) {
            for mut corrupt in [
                GuardedBound { bits: bound.bits ^ mask, ..bound },
                GuardedBound { complement: bound.complement ^ mask, ..bound },
            ] {
                assert!(std::panic::catch_unwind(move || corrupt.raise_value(2000.0)).is_err());
            }
        }
    }
}
