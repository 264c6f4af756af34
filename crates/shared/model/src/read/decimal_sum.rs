//! Sums of the decimal numbers of a file: in binary, `4.4 - 2.4` is not 2.

use bigdecimal::BigDecimal;

use crate::{Decimal, EXACT_INTEGER_LIMIT, decimal::round_to_f64, is_integer};

/// A sum in which each term counts as the shortest decimal that parses to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct DecimalSum {
    binary_sum: f64,
    /// `None` while `binary_sum` is a single term or an exact sum of integers.
    exact_sum: Option<Box<ExactSum>>,
}

#[derive(Clone, Debug, Default)]
struct ExactSum {
    value: BigDecimal,
    /// The rounding error of the terms with over 15 digits, which a program computed in binary.
    uncertainty: f64,
}

impl ExactSum {
    fn add_term(&mut self, term: f64) {
        self.value += BigDecimal::from(Decimal::from_shortest(term));
        if !is_integer(term) && count_digits(term) > f64::DIGITS as usize {
            self.uncertainty += f64::EPSILON * term.abs();
        }
    }
}

impl DecimalSum {
    #[inline]
    pub fn from_term(term: f64) -> Self {
        Self { binary_sum: term, exact_sum: None }
    }

    #[inline]
    pub fn add_term(&mut self, term: f64) {
        let previous = self.binary_sum;
        self.binary_sum += term;
        if term == 0.0 || !self.binary_sum.is_finite() {
            return;
        }
        if self.exact_sum.is_none() {
            let is_small_integer = |value| is_integer(value) && value.abs() < EXACT_INTEGER_LIMIT;
            if previous == 0.0
                || [previous, term, self.binary_sum].map(is_small_integer) == [true; 3]
            {
                return;
            }
            self.exact_sum.insert(Box::default()).add_term(previous);
        }
        self.exact_sum.iter_mut().for_each(|sum| sum.add_term(term));
    }

    /// Returns the sum, rounded once.
    #[inline]
    pub fn to_f64(&self) -> f64 {
        let Some(exact_sum) = self.exact_sum.as_ref().filter(|_| self.binary_sum.is_finite())
        else {
            return self.binary_sum;
        };
        let decimal_sum = round_to_f64(&exact_sum.value);
        // A writer that subtracts in binary states the range from 2 to 4.4 as 2.4000000000000004.
        let is_binary_intended = (self.binary_sum - decimal_sum).abs() <= exact_sum.uncertainty
            && count_digits(self.binary_sum) < count_digits(decimal_sum);
        if is_binary_intended { self.binary_sum } else { decimal_sum }
    }
}

/// Unlike [`crate::add_decimals`], it allows for a writer that computed in binary.
pub(crate) fn add_file_numbers(first: f64, second: f64) -> f64 {
    let mut sum = DecimalSum::from_term(first);
    sum.add_term(second);
    sum.to_f64()
}

/// Returns the number of significant digits of the shortest decimal that parses to `value`.
pub(crate) fn count_digits(value: f64) -> usize {
    let mantissa = if value.is_finite() { Decimal::from_shortest(value).mantissa } else { 0 };
    mantissa.unsigned_abs().checked_ilog10().map_or(0, |exponent| exponent as usize + 1)
}
