//! The status of each variable, in two bits.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BitSet {
    pub words: Vec<u64>,
}

impl BitSet {
    pub fn new(bit_count: usize) -> Self {
        Self { words: vec![0; bit_count.div_ceil(64)] }
    }

    /// Returns false for an `index` beyond the end.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.words.get(index / 64).is_some_and(|word| word >> (index % 64) & 1 != 0)
    }

    #[inline]
    pub fn set(&mut self, index: usize, value: bool) {
        let word = &mut self.words[index / 64];
        *word = *word & !(1 << (index % 64)) | u64::from(value) << (index % 64);
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.words.iter().enumerate().flat_map(|(index, &word)| iterate_bits(index, word))
    }
}

/// Iterates over the indices of the set bits of word number `word_index`.
#[inline]
pub(super) fn iterate_bits(word_index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(word_index * 64 + bit)
    })
}

/// A warm start. It is only a hint: any value is safe to pass to [`super::Simplex::set_basis`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    pub(super) variable_count: usize,
    pub(super) is_basic: BitSet,
    /// The preferred bound of a nonbasic variable. It persists while the variable is fixed.
    pub(super) is_at_upper: BitSet,
    /// The encoded steepest-edge weight of each basic variable, in the order of the variables. Without
    /// them, a solve computes several rows of the inverse for each pivot.
    #[serde(skip)]
    pub(super) weights: Option<Arc<[u8]>>,
}

/// A weight keeps its exponent and 3 bits of its mantissa, from 2^-6 on.
const WEIGHT_SHIFT: u32 = 49;
const WEIGHT_OFFSET: u64 = (1.0f64 / 64.0).to_bits() >> WEIGHT_SHIFT;

#[inline]
pub(super) fn encode_weight(weight: f64) -> u8 {
    let rounded = (weight.to_bits() >> (WEIGHT_SHIFT - 1)).div_ceil(2);
    rounded.saturating_sub(WEIGHT_OFFSET).min(u8::MAX.into()) as u8
}

#[inline]
pub(super) fn decode_weight(code: u8) -> f64 {
    f64::from_bits((u64::from(code) + WEIGHT_OFFSET) << WEIGHT_SHIFT)
}

impl Basis {
    pub(super) fn new(variable_count: usize) -> Self {
        let empty = BitSet::new(variable_count);
        Self { variable_count, is_basic: empty.clone(), is_at_upper: empty, weights: None }
    }

    /// Creates a basis from `(is_basic, is_at_upper)` of each column, and then of each logical.
    pub fn from_statuses(statuses: impl ExactSizeIterator<Item = (bool, bool)>) -> Self {
        let mut basis = Self::new(statuses.len());
        for (variable, (is_basic, is_at_upper)) in statuses.enumerate() {
            basis.is_basic.set(variable, is_basic);
            basis.is_at_upper.set(variable, is_at_upper);
        }
        basis
    }

    /// Returns the basis in which variable `k` has the status of `sources[k]`, or is basic without one.
    pub fn select_variables(&self, sources: &[Option<usize>]) -> Self {
        let mut basis = Self::new(sources.len());
        for (variable, &source) in sources.iter().enumerate() {
            basis.is_basic.set(variable, source.is_none_or(|source| self.is_basic(source)));
            basis.is_at_upper.set(variable, source.is_some_and(|source| self.is_at_upper(source)));
        }
        basis
    }

    /// As [`Self::select_variables`], for a matrix with the same scales, in which the weights stay useful.
    pub fn select_weighted_variables(&self, sources: &[Option<usize>]) -> Self {
        self.select_edited_variables(sources, 0)
    }

    /// As [`Self::select_weighted_variables`], but the first `column_count` variables are nonbasic without a source.
    pub fn select_edited_variables(&self, sources: &[Option<usize>], column_count: usize) -> Self {
        let (mut basis, unknown) = (self.select_variables(sources), encode_weight(1.0));
        for column in (0..column_count).filter(|&column| sources[column].is_none()) {
            basis.is_basic.set(column, false);
        }
        let weights = self.weights.as_ref().map(|weights| {
            let mut codes = vec![unknown; self.variable_count];
            self.is_basic
                .iter()
                .zip(weights.iter())
                .for_each(|(variable, &code)| codes[variable] = code);
            basis
                .is_basic
                .iter()
                .map(|variable| sources[variable].map_or(unknown, |source| codes[source]))
                .collect()
        });
        Self { weights, ..basis }
    }

    pub fn get_variable_count(&self) -> usize {
        self.variable_count
    }

    pub fn is_basic(&self, variable: usize) -> bool {
        self.is_basic.contains(variable)
    }

    /// The logical of a row is its negated activity, so its upper bound is the lower side.
    pub fn is_at_upper(&self, variable: usize) -> bool {
        self.is_at_upper.contains(variable)
    }

    #[inline]
    pub(super) fn record_exchange(
        &mut self,
        entering: usize,
        leaving: usize,
        leaves_at_upper: bool,
    ) {
        self.is_basic.set(entering, true);
        self.is_basic.set(leaving, false);
        self.is_at_upper.set(leaving, leaves_at_upper);
    }

    /// Copies `source` without allocating.
    pub(super) fn assign(&mut self, source: &Self) {
        self.variable_count = source.variable_count;
        self.is_basic.words.clone_from(&source.is_basic.words);
        self.is_at_upper.words.clone_from(&source.is_at_upper.words);
    }

    /// Iterates over the variables whose status differs in `other`, a basis of the same size.
    pub(super) fn iterate_differences<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = usize> + 'a {
        (0..self.is_basic.words.len()).flat_map(|index| {
            let basic = self.is_basic.words[index] ^ other.is_basic.words[index];
            let at_upper = self.is_at_upper.words[index] ^ other.is_at_upper.words[index];
            iterate_bits(index, basic | at_upper)
        })
    }
}
