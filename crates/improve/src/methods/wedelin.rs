//! Searches the choice rows of a neighbourhood with Wedelin's heuristic.

use std::ops::Range;

use rand::Rng;
use shunter_heuristics::WedelinSearch;
use shunter_lns::{Fusion, Subproblem};
use shunter_task::TaskContext;

use super::add_bias;

const RUN_COUNT: usize = 5;
const SWEEP_COUNT: usize = 300;
/// The discount on the columns of the point, in typical costs. Below this range a run has too little
/// in common with the point to be fused with it, and above it the run returns the point.
const BONUSES: Range<f32> = 0.015..0.04;
/// The first run may give up this many typical costs for each column that it replaces.
const DRIFT: f64 = 0.03;

/// Fuses the points of Wedelin's heuristic into an anchor, toward which the next run is drawn. The
/// anchor accepts small losses at first, and the start takes the good parts of each anchor.
pub(crate) fn run_wedelin(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let mut search = WedelinSearch::new(problem, start_values, context.get_random().random())?;
    let (mut best, mut anchor) = (Fusion::new(problem, start_values.clone()), start_values.clone());
    let drift = DRIFT * subproblem.compute_typical_cost() / (RUN_COUNT - 1) as f64;
    for remaining_count in (0..RUN_COUNT).rev() {
        let bonus = context.get_random().random_range(BONUSES);
        let should_stop = || context.should_stop();
        let points = search.find_points(&anchor, bonus, SWEEP_COUNT, &should_stop);
        if should_stop() {
            break;
        }
        let biased = add_bias(problem, &anchor, -0.5 * drift * remaining_count as f64);
        let mut fusion = Fusion::new(&biased, anchor);
        points.into_iter().for_each(|point| _ = fusion.absorb_point(point, context.get_random()));
        anchor = fusion.get_values().to_vec();
        best.absorb_point((0..).zip(anchor.iter().copied()), context.get_random());
    }
    Some(best.get_values().to_vec())
}
