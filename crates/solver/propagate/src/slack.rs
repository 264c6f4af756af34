//! The slack of an inequality over a box, and the column bounds that follow from it.

use shunter_model::{EXACT_INTEGER_LIMIT, is_integer};

/// Bounds the distance of `value` from the decimal number that it stands for.
#[inline]
pub fn get_representation_error(value: f64) -> f64 {
    let is_exact = is_integer(value) && value.abs() < EXACT_INTEGER_LIMIT || value.is_infinite();
    if is_exact { 0.0 } else { 0.5 * f64::EPSILON * value.abs() }
}

/// Returns `factor` such that a sum of `term_count` products, evaluated in `f64` in any order, with
/// or without FMA, differs from its exact value by at most `factor * magnitude`. `magnitude` is the
/// sum of the absolute values of the products, and may itself be computed in `f64`.
///
/// This is twice Higham's gamma: the excess covers the rounding of `magnitude` and of the product.
#[inline]
pub fn get_rounding_error_factor(term_count: usize) -> f64 {
    (term_count + 1) as f64 * f64::EPSILON
}

/// `side` minus the minimum of `a x`, for the inequality `a x <= side`.
#[derive(Clone, Copy, Debug)]
pub struct Slack {
    /// The computed slack without the infinite terms. It is not a safe bound.
    pub finite_part: f64,
    pub infinite_term_count: u32,
    magnitude: f64,
    term_count: usize,
}

impl Slack {
    /// `minimum_terms` holds the minimum of each `a[j] * x[j]`.
    #[inline]
    pub fn compute(side: f64, minimum_terms: impl Iterator<Item = f64>) -> Self {
        let (mut finite_part, mut magnitude) = (side, side.abs());
        let (mut term_count, mut infinite_term_count) = (0, 0);
        for term in minimum_terms {
            term_count += 1;
            if term.is_finite() {
                finite_part -= term;
                magnitude += term.abs();
            } else {
                infinite_term_count += 1;
            }
        }
        Self { finite_part, infinite_term_count, magnitude, term_count }
    }

    /// Returns an upper bound on `finite_part` for the decimal data.
    #[inline]
    pub fn get_upper_bound(&self) -> f64 {
        // The 4 extra terms cover the rounding of each coefficient and bound, and these additions.
        self.finite_part + get_rounding_error_factor(self.term_count + 4) * self.magnitude
    }
}

/// Returns the bound on `x` that `coefficient * (x - reference) <= slack` implies: an upper bound if
/// `coefficient` is positive, else a lower bound. It is rounded outward, and then inward to an
/// integer if `is_integer`. `slack` includes its own rounding error.
#[inline]
pub fn derive_bound(reference: f64, coefficient: f64, slack: f64, is_integer: bool) -> f64 {
    const MAX_INWARD_STEP: f64 = 1e300;
    let step = slack / coefficient;
    if step == 0.0 && !is_integer {
        return reference;
    }
    // An inward step saturates, since one that overflows would give NaN below.
    let step = if slack < 0.0 { step.clamp(-MAX_INWARD_STEP, MAX_INWARD_STEP) } else { step };
    let error = f64::EPSILON * (3.0 * step.abs() + reference.abs());
    match (coefficient > 0.0, is_integer) {
        (true, true) => (reference + step + error).floor(),
        (true, false) => reference + step + error,
        (false, true) => (reference + step - error).ceil() + 0.0,
        (false, false) => reference + step - error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integer_bound_keeps_a_value_that_is_tight_in_decimal() {
        assert!((13_769_064.0f64 / 68_845.32).floor() < 200.0);
        assert_eq!(derive_bound(0.0, 68_845.32, 13_769_064.0, true), 200.0);
        assert_eq!(derive_bound(0.0, -68_845.32, 13_769_064.0, true), -200.0);
        assert_eq!(derive_bound(0.0, 68_845.32, 13_769_063.99, true), 199.0);
    }

    #[test]
    fn step_that_overflows_gives_a_valid_bound() {
        for sign in [1.0, -1.0] {
            assert!(sign * derive_bound(0.0, sign * 1e-307, -50.0, true) < -1e299);
            assert_eq!(derive_bound(0.0, sign * 1e-307, 50.0, true), sign * f64::INFINITY);
        }
    }

    #[test]
    fn slack_of_a_row_that_is_tight_in_decimal_is_not_negative() {
        let slack = Slack::compute(0.3, [0.1, 0.2, f64::NEG_INFINITY].into_iter());
        assert!(slack.finite_part < 0.0);
        assert!((0.0..1e-14).contains(&slack.get_upper_bound()));
        assert_eq!(slack.infinite_term_count, 1);
    }
}
