//! Lift-and-project cuts on windows of rows.
//!
//! An LP only proposes multipliers. The cut is the mixed-integer rounding of their aggregation, so it
//! is valid whatever the LP returns.

mod contraction;
mod lattice;
mod membership;
mod tableau;

use rand::{Rng, seq::SliceRandom};

use self::{contraction::Contraction, lattice::list_thin_splits, membership::MembershipLp};
use crate::{
    CutKind, accumulator::Accumulator, clusters::Cluster, generator::Generator, point::Variable,
};

const MIN_COLUMN_FRACTIONALITY: f64 = 0.05;
/// This share of the columns of a window, those closest to its seed, seeds no other window.
const CORE_SHARE: f64 = 0.4;
/// A window stops growing at this many rows or columns, where its dense tableau takes 16 MB.
const MAX_WINDOW_SIZE: usize = 1400;

impl Generator<'_> {
    /// Covers the fractional columns with windows of `row_count` rows, and separates the splits of each.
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
        let contraction = Contraction::new(point, &mut window, model_row_count);
        let is_candidate = |state: &Variable| {
            state.is_integral && state.get_fractionality() > MIN_COLUMN_FRACTIONALITY
        };
        let mut is_pending: Vec<bool> = columns.iter().map(is_candidate).collect();
        let mut seeds: Vec<usize> = (0..columns.len())
            .filter(|&column| is_pending[column] && contraction.is_root(column))
            .collect();
        seeds.shuffle(random);
        let mut aggregation = Accumulator::new(point);
        for seed in seeds {
            if !is_pending[seed] || self.should_stop(u64::MAX) {
                continue;
            }
            window.clear();
            window.grow_from(seed, row_count.min(MAX_WINDOW_SIZE), MAX_WINDOW_SIZE);
            let core_count = (CORE_SHARE * window.columns.len() as f64).ceil() as usize;
            window.columns[..core_count].iter().for_each(|&column| is_pending[column] = false);
            let mut lp = None;
            for split in list_thin_splits(point, &window) {
                let lp = lp.get_or_insert_with(|| MembershipLp::new(point, &window));
                if let Some(mut multipliers) =
                    lp.find_multipliers(&split, &|| self.should_stop(u64::MAX))
                {
                    contraction.expand_multipliers(&mut multipliers);
                    self.separate_multipliers(&multipliers, CutKind::Gomory, &mut aggregation);
                }
            }
        }
    }
}
