//! Searches a region of stations by message passing.

use rand::{SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::{Move, WorkingPoint};
use shunter_passing::{DiveSettings, RegionSettings, search_region};
use shunter_task::TaskContext;

use super::Method;
use crate::selection::{Selection, Selector};

/// In typical costs. The best of each depends on the formulation (`journal/region-dives.md`).
const TEMPERATURES: [f64; 2] = [0.03, 0.05];
const BIASES: [f64; 3] = [0.0, 0.01, 0.03];
const SWEEP_COUNT: f64 = 100.0;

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
    let dive = DiveSettings { temperature, sweep_count: (effort * SWEEP_COUNT) as usize };
    let settings = RegionSettings { dive, bias };
    search_region(point, selector.guide, columns, settings, random, || context.should_stop())
}
