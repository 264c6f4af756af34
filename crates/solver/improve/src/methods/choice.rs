//! Searches the choice rows of a neighbourhood by message passing.

use rand::Rng;
use shunter_heuristics::{ChoiceMethod, ChoiceSearch};
use shunter_lns::{Fusion, Subproblem};
use shunter_task::TaskContext;

use super::add_bias;

/// At an effort of 1. Both grow with the square root of the effort.
const RUN_COUNT: f64 = 4.0;
const SWEEP_COUNT: f64 = 250.0;
/// The first discount on the columns of the anchor, in typical costs. With too little, a run has too
/// little in common with the anchor to be fused with it, and with too much it returns the anchor.
const FIRST_BONUS: f32 = 0.02;
const BONUS_FACTOR: f32 = 1.6;
/// The discount rises if the fusion takes less than this share of the changes of an average run.
const MIN_FUSED_SHARE: f64 = 0.15;
/// The first run may give up this many typical costs for each column that it replaces, with
/// Wedelin's heuristic and with belief propagation.
const DRIFTS: (f64, f64) = (0.03, 0.005);

/// Fuses the points of each run into an anchor, toward which the next run is drawn. The anchor accepts
/// small losses at first, and the start takes the good parts of each anchor.
pub(crate) fn search_choices(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    method: ChoiceMethod,
    effort: f64,
) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let mut search = ChoiceSearch::new(problem, start_values, context.get_random().random())?;
    let [run_count, sweep_count] =
        [RUN_COUNT, SWEEP_COUNT].map(|count| (count * effort.sqrt()) as usize);
    let (mut best, mut anchor) = (Fusion::new(problem, start_values.clone()), start_values.clone());
    let drift = if method == ChoiceMethod::Wedelin { DRIFTS.0 } else { DRIFTS.1 }
        * subproblem.compute_typical_cost()
        / run_count as f64;
    let mut bonus = FIRST_BONUS * BONUS_FACTOR.powf(context.get_random().random_range(-1.0..1.0));
    for remaining_count in (0..run_count).rev() {
        let points =
            search.find_points(method, &anchor, bonus, sweep_count, &|| context.should_stop());
        if context.should_stop() {
            break;
        }
        let changes =
            points.iter().flatten().filter(|(column, value)| anchor[*column as usize] != *value);
        let mean_change_count = changes.count() as f64 / points.len() as f64;
        let biased = add_bias(problem, &anchor, -0.5 * drift * remaining_count as f64);
        let mut fusion = Fusion::new(&biased, anchor.clone());
        points.into_iter().for_each(|point| _ = fusion.absorb_point(point, context.get_random()));
        let fused_count =
            fusion.get_values().iter().zip(&anchor).filter(|pair| pair.0 != pair.1).count();
        let is_distant = (fused_count as f64) < MIN_FUSED_SHARE * mean_change_count;
        bonus *= if is_distant { BONUS_FACTOR } else { BONUS_FACTOR.recip() };
        anchor = fusion.get_values().to_vec();
        best.absorb_point((0..).zip(anchor.iter().copied()), context.get_random());
    }
    Some(best.get_values().to_vec())
}
