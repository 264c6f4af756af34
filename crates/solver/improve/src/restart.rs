//! Solves a region again from its relaxation, and improves that solution by a nested search before it
//! is compared with the current one. A raw dive rarely beats a polished solution, but it often has the
//! better global structure, such as fewer vehicles, which no local move can reach.

use std::time::Duration;

use rand::seq::IndexedRandom;
use shunter_clock::Instant;
use shunter_lns::{
    Fusion, Guide, GuidedRelaxation, RowStructure, Subproblem, WorkingPoint, snap_values,
};
use shunter_task::{SubMip, TaskContext};

use crate::{
    lineage::Lineage, methods::find_dive_point, neighbourhood::NeighbourhoodSearch,
    population::project_objective, region_context::RegionContext, selection::Selector,
    strategy::StrategyTable,
};

/// See [`find_dive_point`].
const BIASES: [f64; 2] = [0.0, 0.01];
/// Some models gain more from slow dives, and others from many quick ones.
const EFFORT_FACTORS: [f64; 3] = [1.0, 1.0, 2.5];
/// The first period of the nested search, as a share of the time of the dive. Each later one doubles.
const FIRST_PERIOD_SHARE: f64 = 0.5;
const MAX_PERIOD_COUNT: u32 = 3;

/// As `restart_region`, for the problem of `request`, which needs a feasible start and a deadline.
pub fn restart_problem(
    context: &mut dyn TaskContext,
    request: &SubMip,
    guide: &Guide,
) -> Option<[Vec<f64>; 2]> {
    let SubMip { problem, start, deadline, should_cancel, .. } = *request;
    let context =
        &mut RegionContext { parent: context, problem, deadline: deadline?, should_cancel };
    let point =
        Some(WorkingPoint::new(problem, start?.into())).filter(WorkingPoint::is_feasible)?;
    let subproblem = Subproblem::new(&point, (0..problem.column_count() as u32).collect(), 0.0);
    let relaxation = GuidedRelaxation::new(&subproblem, &point, guide);
    let strategies = StrategyTable::new(&RowStructure::new(problem));
    restart_region(context, &subproblem, relaxation, 1.0, &strategies)
}

/// Returns the fusion of the new solution with the start, and the new solution itself.
pub(crate) fn restart_region(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    relaxation: GuidedRelaxation,
    effort: f64,
    strategies: &StrategyTable,
) -> Option<[Vec<f64>; 2]> {
    let (Subproblem { problem, start_values, .. }, started_at) = (subproblem, Instant::now());
    let effort = effort * EFFORT_FACTORS.choose(context.get_random())?;
    let bias = *BIASES.choose(context.get_random())?;
    let mut values = find_dive_point(context, subproblem, &relaxation, bias, effort)?;
    snap_values(problem, &mut values);
    let (point, dive_time) = (WorkingPoint::new(problem, values), started_at.elapsed());
    let dive_objective = point.is_feasible().then(|| point.get_objective())?;
    let guide = Guide::new(&relaxation.problem, relaxation.values, &relaxation.duals);
    let values = improve_point(context, subproblem, (point, &guide), dive_time, strategies);
    let mut fusion = Fusion::new(problem, start_values.clone());
    let gain = fusion.absorb_point((0..).zip(values.iter().copied()), context.get_random());
    let (objective, size) = (problem.compute_objective(&values), problem.nonzero_count());
    tracing::trace!(size, bias, ?dive_time, dive_objective, objective, gain, "restart");
    Some([fusion.get_values().to_vec(), values])
}

/// Searches around `point` until it has passed the start, whose objective is 0, or is not projected to.
fn improve_point(
    context: &mut dyn TaskContext,
    Subproblem { problem, start_values, .. }: &Subproblem,
    (point, guide): (WorkingPoint, &Guide),
    dive_time: Duration,
    strategies: &StrategyTable,
) -> Vec<f64> {
    let structure = &RowStructure::new(problem);
    let donors = &[start_values[..].into()];
    let lineage = Lineage::new(point, strategies.fork_table());
    for index in 0..MAX_PERIOD_COUNT {
        let donors = &donors[..usize::from(index > 0)];
        let search = NeighbourhoodSearch {
            selector: Selector { structure, guide, donors, owned_columns: &[] },
            population: None,
        };
        let period = dive_time.mul_f64(FIRST_PERIOD_SHARE) * (1 << index);
        let previous_objective = lineage.get_objective();
        search.run_nested_search(context, &lineage, period, 0.0);
        if index > 0 && project_objective(previous_objective, lineage.get_objective()) >= 0.0 {
            break;
        }
    }
    lineage.get_point().get_values().to_vec()
}
