//! Searches one neighbourhood of the working point.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use rand::{Rng, seq::IndexedRandom};
use shunter_first_order::RoundingSchedule;
use shunter_heuristics::WedelinSearch;
use shunter_lns::{
    Fusion, Guide, GuidedRelaxation, Method, Move, RowStructure, Strategy, Subproblem,
    WorkingPoint, find_fusion_move, get_work_limit, select_columns,
};
use shunter_model::Problem;

use super::dive::{DiveStart, run_dive};
use crate::{pool::ThreadContext, sub_mip::SubMip};

/// The result of a smaller neighbourhood rarely meets a conflicting move.
const MIN_FUSED_SIZE: usize = 16_000;
const WEDELIN_RUN_COUNT: usize = 5;
const WEDELIN_SWEEP_COUNT: usize = 300;
/// The discount on the columns of the point, in typical costs. Below this range a run has too little
/// in common with the point to be fused with it, and above it the run returns the point.
const WEDELIN_BONUSES: Range<f32> = 0.015..0.04;
/// The first run may give up this many typical costs for each column that it replaces.
const WEDELIN_DRIFT: f64 = 0.03;
const DIVE_SCHEDULE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 5,
    warm_up_pull: 0.0,
    first_level: 0.02,
    level_growth: 1.04,
    epoch_length: 30,
    epoch_limit: 400,
};
/// The cost of leaving a bound at which the point has a column, in typical costs.
const DIVE_BIASES: [f64; 3] = [0.03, 0.1, 0.3];

pub(super) struct Neighbourhood {
    strategy: Strategy,
    subproblem: Subproblem,
    /// Only a dive has one.
    relaxation: Option<GuidedRelaxation>,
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
        let subproblem = Subproblem::new(point, columns, 0.0);
        let relaxation = (strategy.method == Method::Dive)
            .then(|| GuidedRelaxation::new(&subproblem, point, guide));
        Self { strategy, subproblem, relaxation, start_point }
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
        let Self { strategy, subproblem, relaxation, start_point } = self;
        let values = match strategy.method {
            Method::SubMip => solve_sub_mip(context, &subproblem, strategy.region.size, min_gain),
            Method::Dive => dive_near_start(context, &subproblem, relaxation?),
            Method::Wedelin => run_wedelin(context, &subproblem),
        };
        let values = values.filter(|values| *values != subproblem.start_values)?;
        let Some(mut target) = start_point else {
            return Some(subproblem.convert_to_move(&values));
        };
        subproblem.scatter_values(&values, &mut target);
        refresh_point(context);
        let snapshot = point.read().as_ref()?.create_snapshot();
        Some(find_fusion_move(&snapshot, &target, &mut context.random))
    }
}

/// Fuses the points of Wedelin's heuristic into an anchor, toward which the next run is drawn. The
/// anchor accepts small losses at first, and the start takes the good parts of each anchor.
fn run_wedelin(context: &mut ThreadContext, subproblem: &Subproblem) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let mut search = WedelinSearch::new(problem, start_values, context.random.random())?;
    let (mut best, mut anchor) = (Fusion::new(problem, start_values.clone()), start_values.clone());
    let drift = WEDELIN_DRIFT * subproblem.compute_typical_cost() / (WEDELIN_RUN_COUNT - 1) as f64;
    for remaining_count in (0..WEDELIN_RUN_COUNT).rev() {
        let bonus = context.random.random_range(WEDELIN_BONUSES);
        let should_stop = || context.should_stop();
        let points = search.find_points(&anchor, bonus, WEDELIN_SWEEP_COUNT, &should_stop);
        if should_stop() {
            break;
        }
        let biased = add_bias(problem, &anchor, -0.5 * drift * remaining_count as f64);
        let mut fusion = Fusion::new(&biased, anchor);
        points.into_iter().for_each(|point| _ = fusion.absorb_point(point, &mut context.random));
        anchor = fusion.get_values().to_vec();
        best.absorb_point((0..).zip(anchor.iter().copied()), &mut context.random);
    }
    Some(best.get_values().to_vec())
}

/// Rounds the relaxation with a bias toward the start, and fuses the result into the start.
fn dive_near_start(
    context: &mut ThreadContext,
    subproblem: &Subproblem,
    GuidedRelaxation { problem: relaxation, values, duals }: GuidedRelaxation,
) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let bias = DIVE_BIASES.choose(&mut context.random)? * subproblem.compute_typical_cost();
    let start = DiveStart {
        relaxation: &add_bias(&relaxation, start_values, bias),
        values: &values,
        duals: &duals,
    };
    let target = run_dive(context, problem, start, DIVE_SCHEDULE, 1, &|| false)?;
    let mut fusion = Fusion::new(problem, start_values.clone());
    fusion.absorb_point((0..).zip(target), &mut context.random);
    Some(fusion.get_values().to_vec())
}

/// Returns `problem` with `bias` as the cost of each unit by which a bounded integer column leaves
/// the bound at which `values` have it.
fn add_bias(problem: &Problem, values: &[f64], bias: f64) -> Problem {
    let compute_cost = |(column, &value): (usize, &f64)| {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        let is_biased = problem.is_integer[column] && (upper - lower).is_finite();
        let sign = f64::from(is_biased && value == lower) - f64::from(is_biased && value == upper);
        problem.objective[column] + sign * bias
    };
    Problem { objective: values.iter().enumerate().map(compute_cost).collect(), ..problem.clone() }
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
