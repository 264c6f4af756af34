//! Simulated annealing whose steps are sub-MIPs with random costs.
//!
//! Near a local optimum, almost every sub-MIP only proves that nothing gains. With random costs many of
//! them change the point, by a compound move that no single flip could make.

use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{Move, Subproblem, find_fusion_move};

use super::TrialSearch;

/// The neighbourhoods have their centres in a region of up to this multiple of their size.
const MAX_REGION_FACTOR: usize = 4;
/// For each such multiple.
const STEP_COUNT: usize = 15;
/// The range of the first temperature, in typical costs.
const TEMPERATURES: std::ops::Range<f64> = 0.03..0.15;
/// The temperature reaches 0 after this share of the steps.
const COOLING_SHARE: f64 = 0.8;

impl TrialSearch<'_> {
    /// Anneals a random region until it gains as a whole or has cooled. Returns the parts that gain.
    pub fn anneal_region(mut self) -> Option<Move> {
        let random = self.context.get_random();
        let factor = random.random_range(1..=MAX_REGION_FACTOR);
        let centres = self.selector.select_free_columns(
            self.start,
            (self.selection, factor * self.size),
            None,
            random,
        );
        let typical_cost = Subproblem::new(self.start, centres.clone(), 0.0).compute_typical_cost();
        let (temperature, step_count) =
            (random.random_range(TEMPERATURES) * typical_cost, factor * STEP_COUNT);
        for index in 0..step_count {
            let column = *centres.choose(self.context.get_random())?;
            let progress = index as f64 / (COOLING_SHARE * step_count as f64);
            self.search_around_column(column, temperature * (1.0 - progress).max(0.0));
            if self.context.should_stop() || self.trial.has_gained() {
                break;
            }
        }
        let values = self.trial.get_point().get_values();
        Some(find_fusion_move(self.start, values, self.context.get_random()))
    }
}
