//! Estimates the remaining size of the job's tree from the history of its bound.
//!
//! The number of nodes below a bound grows about exponentially with that bound. So each doubling of
//! the search time closes about as much of the gap as the previous one (`journal/decisions/tree-size.md`).

/// A younger tree is still in its ramp-up.
const MIN_AGE_SECONDS: f64 = 2.0;
/// A sample is kept if the age has grown by this factor, which bounds their count.
const SAMPLE_AGE_FACTOR: f64 = 1.05;

#[derive(Default)]
pub(super) struct TreeSizeEstimator {
    /// `(age of the tree in seconds, bound)`, in ascending order.
    samples: Vec<(f64, f64)>,
}

impl TreeSizeEstimator {
    pub fn record_bound(&mut self, age_seconds: f64, bound: f64) {
        if bound.is_finite()
            && self.samples.last().is_none_or(|&(age, _)| age_seconds > SAMPLE_AGE_FACTOR * age)
        {
            self.samples.push((age_seconds, bound));
        }
    }

    /// Returns the bound at `fraction` of the age of the tree, unless that was within its ramp-up.
    pub fn find_earlier_bound(&self, fraction: f64) -> Option<f64> {
        let ages = MIN_AGE_SECONDS..=fraction * self.samples.last()?.0;
        Some(self.samples.iter().rfind(|(age, _)| ages.contains(age))?.1)
    }

    /// Returns the time until the bound reaches `target`, as a multiple of the age of the tree. A
    /// constant bound gives `None`, because such a tree can be near its end or far from it.
    pub fn estimate_remaining_factor(&self, target: f64) -> Option<f64> {
        let &(age, bound) = self.samples.last().filter(|(age, _)| *age >= MIN_AGE_SECONDS)?;
        let &(earlier_age, earlier_bound) = self
            .samples
            .iter()
            .rfind(|(earlier_age, _)| (1e-3..=age / 2.0).contains(earlier_age))?;
        let step_count = (target - bound).max(0.0) / (bound - earlier_bound);
        // The job keeps the bound of a discarded tree until the new one passes it.
        (earlier_bound > self.samples[0].1 && bound - earlier_bound > 1e-9 * bound.abs())
            .then(|| (age / earlier_age).powf(step_count) - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_estimator(get_bound: impl Fn(f64) -> f64, last_second: u32) -> TreeSizeEstimator {
        let mut estimator = TreeSizeEstimator::default();
        for age in (1..=last_second).map(f64::from) {
            estimator.record_bound(age, get_bound(age));
        }
        estimator
    }

    #[test]
    fn logarithmic_bound_is_extrapolated_from_few_samples() {
        let estimator = create_estimator(f64::log2, 1 << 18);
        let factor = estimator.estimate_remaining_factor(21.0).unwrap();
        assert!((7.0..7.5).contains(&factor), "factor={factor}");
        assert!(estimator.samples.len() < 300);
    }

    #[test]
    fn young_tree_and_constant_bound_have_no_estimate() {
        assert_eq!(create_estimator(f64::log2, 1).estimate_remaining_factor(9.0), None);
        let stalled = create_estimator(|age| age.min(5.0), 100);
        assert_eq!(stalled.estimate_remaining_factor(9.0), None);
    }
}
