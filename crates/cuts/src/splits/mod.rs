//! Lift-and-project cuts on windows of rows.
//!
//! An LP only proposes multipliers. The cut is the mixed-integer rounding of their aggregation, so it
//! is valid whatever the LP returns.

mod candidates;
mod membership;
mod tableau;

use rand::{Rng, seq::SliceRandom};
use rustc_hash::FxHashSet;

use self::{candidates::list_column_sets, membership::MembershipLp};
use crate::{
    CutKind, accumulator::Accumulator, clusters::Cluster, generator::Generator, point::Variable,
};

const MIN_COLUMN_FRACTIONALITY: f64 = 0.05;
const MIN_SUM_FRACTIONALITY: f64 = 0.2;
/// This share of the columns of a window, those closest to its seed, is split on.
const CORE_SHARE: f64 = 0.2;
/// The sums that are split on for each column.
const SUM_LIMIT: usize = 2;
/// Limits the dense tableau of a window to 16 MB.
const TABLEAU_ENTRY_LIMIT: usize = 2 << 20;

impl Generator<'_> {
    /// Splits on each fractional column, and on sums that contain it, in a window of `row_count` rows.
    pub fn separate_splits(
        &mut self,
        model_row_count: usize,
        row_count: usize,
        random: &mut impl Rng,
    ) {
        let point = self.point;
        let columns = &point.variables[..point.problem.column_count()];
        let values: Vec<f64> = columns.iter().map(|state| state.value).collect();
        let mut window = Cluster::new(point.problem, &values, model_row_count, random);
        let is_candidate = |state: &Variable| {
            state.is_integral && state.get_fractionality() > MIN_COLUMN_FRACTIONALITY
        };
        let mut is_pending: Vec<bool> = columns.iter().map(is_candidate).collect();
        let mut seeds: Vec<usize> =
            (0..columns.len()).filter(|&column| is_pending[column]).collect();
        seeds.shuffle(random);
        let (mut known_sums, mut aggregation) = (FxHashSet::default(), Accumulator::new(point));
        for seed in seeds {
            if !is_pending[seed] || self.should_stop(u64::MAX) {
                continue;
            }
            window.clear();
            window.grow_from(seed, row_count, TABLEAU_ENTRY_LIMIT / row_count);
            let mut lp = MembershipLp::new(point, &window);
            let core =
                &window.columns[..(CORE_SHARE * window.columns.len() as f64).ceil() as usize];
            for &column in core.iter().filter(|&&column| std::mem::take(&mut is_pending[column])) {
                let mut sets = list_column_sets(point, &window, model_row_count, column);
                sets.shuffle(random);
                let sets = sets.into_iter().filter(|set| {
                    let sum: f64 = set.iter().map(|&column| values[column]).sum();
                    set.len() > 1
                        && (sum - sum.round()).abs() > MIN_SUM_FRACTIONALITY
                        && known_sums.insert(set.clone())
                });
                for set in std::iter::once(vec![column]).chain(sets.take(SUM_LIMIT)) {
                    if let Some(multipliers) =
                        lp.find_multipliers(&set, &|| self.should_stop(u64::MAX))
                    {
                        self.separate_multipliers(&multipliers, CutKind::Gomory, &mut aggregation);
                    }
                }
            }
        }
    }
}
