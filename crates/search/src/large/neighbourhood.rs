//! Searches one neighbourhood of the working point.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use rand::Rng;
use shunter_heuristics::WedelinSearch;
use shunter_lns::{
    Fusion, Guide, Method, Move, RowStructure, Strategy, Subproblem, WorkingPoint,
    find_fusion_move, get_work_limit, select_columns,
};

use crate::{pool::ThreadContext, sub_mip::SubMip};

/// The result of a smaller neighbourhood rarely meets a conflicting move.
const MIN_FUSED_SIZE: usize = 16_000;
const WEDELIN_RUN_COUNT: usize = 3;
const WEDELIN_SWEEP_COUNT: usize = 300;
/// The discount on the columns of the point, in typical costs. Below this range a run has too little
/// in common with the point to be fused with it, and above it the run returns the point.
const WEDELIN_BONUSES: Range<f32> = 0.01..0.03;

pub(super) struct Neighbourhood {
    strategy: Strategy,
    subproblem: Subproblem,
    /// The whole point at the start of a search that is long enough for others to change its columns.
    start_point: Option<Vec<f64>>,
}

impl Neighbourhood {
    pub fn select(
        context: &mut ThreadContext,
        point: &WorkingPoint,
        guide: &Guide,
        structure: &RowStructure,
        strategy: Strategy,
    ) -> Self {
        let columns = select_columns(point, guide, structure, strategy.region, &mut context.random);
        let start_point =
            (strategy.region.size >= MIN_FUSED_SIZE).then(|| point.get_values().to_vec());
        Self { strategy, subproblem: Subproblem::new(point, columns, 0.0), start_point }
    }

    /// Returns a move for `point`, which other threads may change during the search.
    /// `refresh_point` brings in the changes of other processes.
    pub fn find_move(
        self,
        context: &mut ThreadContext,
        min_gain: f64,
        point: &RwLock<Option<WorkingPoint>>,
        refresh_point: impl FnOnce(&mut ThreadContext),
    ) -> Option<Move> {
        let Self { strategy, subproblem, start_point } = self;
        let values = match strategy.method {
            Method::SubMip => solve_sub_mip(context, &subproblem, strategy.region.size, min_gain),
            Method::Wedelin => run_wedelin(context, &subproblem),
        };
        let values = values.filter(|values| *values != subproblem.start_values)?;
        let Some(mut target) = start_point else {
            return Some(subproblem.convert_to_move(&values));
        };
        subproblem.scatter_values(&values, &mut target);
        refresh_point(context);
        Some(find_fusion_move(point.read().as_ref()?, &target, &mut context.random))
    }
}

/// Fuses the points of Wedelin's heuristic into the start. Each run is drawn toward the result so far.
fn run_wedelin(context: &mut ThreadContext, subproblem: &Subproblem) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let mut search = WedelinSearch::new(problem, start_values, context.random.random())?;
    let mut fusion = Fusion::new(problem, start_values.clone());
    for _ in 0..WEDELIN_RUN_COUNT {
        let bonus = context.random.random_range(WEDELIN_BONUSES);
        let should_stop = || context.should_stop();
        let points =
            search.find_points(fusion.get_values(), bonus, WEDELIN_SWEEP_COUNT, &should_stop);
        if should_stop() {
            break;
        }
        points.into_iter().for_each(|point| _ = fusion.absorb_point(point, &mut context.random));
    }
    Some(fusion.get_values().to_vec())
}

/// Looks for a gain of at least `min_gain`, within the work limit of `size`.
pub(super) fn solve_sub_mip(
    context: &mut ThreadContext,
    subproblem: &Subproblem,
    size: usize,
    min_gain: f64,
) -> Option<Vec<f64>> {
    let problem = &subproblem.problem;
    let start =
        Some(&subproblem.start_values[..]).filter(|start| start.len() == problem.column_count());
    let work_limit = get_work_limit(size);
    let deadline = Some(Instant::now() + Duration::from_micros(2 * work_limit as u64));
    let bounds = (&problem.column_lower[..], &problem.column_upper[..]);
    let sub_mip = SubMip {
        threshold: -min_gain,
        start,
        deadline,
        ..SubMip::new(context, problem, bounds, work_limit)
    };
    super::solve_for_best(context, &sub_mip)
}
