//! Views and bound literals. A binary variable is an integer variable with the bounds 0 and 1.

use std::ops::{Neg, Not};

use serde::{Deserialize, Serialize};

/// No bound has a larger magnitude, so that a sum of three bounds fits into `i32`.
pub(crate) const MAX_BOUND: i32 = 1 << 29;

/// A variable `x`, or `-x`. The upper bound of a view is the negated lower bound of its negation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct View(pub u32);

impl View {
    #[inline]
    pub fn from_variable(variable: usize) -> Self {
        Self(2 * variable as u32)
    }

    #[inline]
    pub fn get_index(self) -> usize {
        self.0 as usize
    }

    #[inline]
    pub fn get_variable(self) -> usize {
        self.0 as usize / 2
    }

    /// Returns 1 for `x` and -1 for `-x`.
    #[inline]
    pub fn get_sign(self) -> i32 {
        1 - 2 * (self.0 & 1) as i32
    }

    pub fn replace_variable(self, variable: usize) -> Self {
        Self(2 * variable as u32 + (self.0 & 1))
    }

    /// Returns the literal that puts this view of a binary variable at its higher value.
    #[inline]
    pub fn to_binary_literal(self) -> Literal {
        Literal::at_least(self, 1 - (self.0 & 1) as i32)
    }

    pub fn evaluate(self, values: &[i32]) -> i32 {
        self.get_sign() * values[self.get_variable()]
    }
}

impl Neg for View {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// The statement `view >= bound`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Literal {
    pub view: View,
    pub bound: i32,
}

impl Literal {
    pub fn is_satisfied_by(self, values: &[i32]) -> bool {
        self.view.evaluate(values) >= self.bound
    }

    #[inline]
    pub fn at_least(view: View, bound: i32) -> Self {
        Self { view, bound }
    }

    #[inline]
    pub fn at_most(view: View, bound: i32) -> Self {
        Self { view: -view, bound: -bound }
    }
}

impl Not for Literal {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        Self::at_most(self.view, self.bound - 1)
    }
}

/// The product `weight * view`, with a positive weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Term {
    pub view: View,
    pub weight: i64,
}

impl Term {
    /// `coefficient` is not 0.
    pub fn from_coefficient(view: View, coefficient: i64) -> Self {
        Self { view: if coefficient > 0 { view } else { -view }, weight: coefficient.abs() }
    }
}
