//! Searches a region of stations by message passing.

use rand::{SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::{Move, WorkingPoint};
use shunter_passing::{RegionSettings, search_region};
use shunter_task::TaskContext;

use super::Method;
use crate::selection::{Selection, Selector};

/// In typical costs. The best of each depends on the formulation (`journal/decisions/region-dives.md`).
const TEMPERATURES: [f64; 2] = [0.025, 0.045];
const BIASES: [f64; 3] = [0.003, 0.01, 0.03];
/// See [`RegionSettings::sweep_counts`].
const SWEEP_COUNTS: [[f64; 2]; 2] = [[80.0, 60.0], [200.0, 100.0]];

/// A `size` beyond that of the problem lengthens the dive.
pub(crate) fn pass_messages(
    context: &mut dyn TaskContext,
    selector: Selector,
    point: &WorkingPoint,
    size: usize,
) -> Option<Move> {
    let random = &mut Xoshiro256PlusPlus::from_rng(context.get_random());
    let columns = selector.select_free_columns(point, (Selection::Stations, size), None, random);
    let effort = Method::Passing.get_effort(size, selector.structure.get_entry_count());
    let (temperature, bias) = (*TEMPERATURES.choose(random)?, *BIASES.choose(random)?);
    let sweep_counts = SWEEP_COUNTS.choose(random)?.map(|count| (effort * count) as usize);
    let settings = RegionSettings { temperature, sweep_counts, bias };
    search_region(point, selector.guide, columns, settings, random, || context.should_stop())
}
