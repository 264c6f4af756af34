//! A dive as a large neighbourhood: it decides a region again, while the rest of a point stays fixed.
//!
//! The gains of regions add up, whereas the best of many whole dives is little better than their mean.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_first_order::estimate_cost_scale;
use shunter_lns::{Fusion, Guide, GuidedRelaxation, Move, Subproblem, WorkingPoint};
use shunter_propagate::Domain;

use crate::{Bias, Coroutine, Dive, Equilibrium, FactorGraph, Relaxation, Stocks};

#[derive(Clone, Copy, Debug)]
pub struct RegionSettings {
    /// In typical costs.
    pub temperature: f64,
    /// Toward the equilibrium, and of the dive.
    pub sweep_counts: [usize; 2],
    /// See [`Bias::cost`].
    pub bias: f64,
}

/// Dives on `columns`, and returns those changes that improve `point`, or `None` after `should_stop`.
pub fn search_region(
    point: &WorkingPoint,
    guide: &Guide,
    columns: Vec<u32>,
    settings: RegionSettings,
    random: &mut impl Rng,
    should_stop: impl Fn() -> bool,
) -> Option<Move> {
    let subproblem = build_subproblem(point, columns)?;
    let GuidedRelaxation { values, duals, .. } = GuidedRelaxation::new(&subproblem, point, guide);
    let (problem, start) = (subproblem.problem.clone(), subproblem.start_values.clone());
    let cost_scale = estimate_cost_scale(point.get_problem(), guide.get_values());
    let mut dive_random = Xoshiro256PlusPlus::from_rng(random);
    let mut work = Coroutine::new(|mut threads| async move {
        // The graph has no cuts.
        let iterate = (&values[..], &duals[..problem.row_count()]);
        let relaxation = Relaxation::solve_problem(&problem, Some(iterate), &threads).await;
        let bias = Some(Bias { values: &start, cost: settings.bias, cost_scale });
        let stocks = Stocks::detect_chains(&problem);
        let graph = FactorGraph::new(&problem, stocks, &relaxation, bias, &mut threads).await?;
        let RegionSettings { temperature, sweep_counts, .. } = settings;
        let mut equilibrium = Equilibrium::new(&graph, &mut dive_random);
        equilibrium.run_sweeps(&graph, sweep_counts[0], temperature, &mut threads).await;
        let mut dive = Dive::new(&equilibrium, sweep_counts[1], &mut dive_random);
        Some(dive.find_point(&problem, &graph, &mut threads).await)
    });
    let result = work.resume_work(|| (!should_stop()).then_some(1))??;
    let mut fusion = Fusion::new(&subproblem.problem, subproblem.start_values.clone());
    let gain = fusion.absorb_point((0..).zip(result.values), random);
    let column_count = subproblem.problem.column_count();
    tracing::trace!(?settings, column_count, result.score, result.violation_count, gain, "region");
    Some(subproblem.convert_to_move(fusion.get_values()))
}

/// Leaves out the columns that the border of the region fixes, which are most of them among routes.
fn build_subproblem(point: &WorkingPoint, mut columns: Vec<u32>) -> Option<Subproblem> {
    let problem = Subproblem::for_repair(point, columns.clone(), None).problem;
    let mut domain = Domain::new(&problem);
    domain.propagate().ok()?;
    let mut indices = 0..;
    columns.retain(|_| {
        indices.next().is_some_and(|index| !problem.is_integer[index] || !domain.is_fixed(index))
    });
    (!columns.is_empty()).then(|| Subproblem::for_repair(point, columns, None))
}

#[cfg(test)]
mod tests {
    use shunter_lns::Stations;
    use shunter_model::Problem;

    use super::*;
    use crate::testing::{build_circulation, create_random};

    const SETTINGS: RegionSettings =
        RegionSettings { temperature: 0.06, sweep_counts: [60, 100], bias: 0.01 };

    /// Returns a point that is good for costs without the vehicles.
    fn find_poor_point(problem: &Problem) -> Option<WorkingPoint> {
        let costs = problem.objective.iter().map(|cost| cost % 7.0 + 1.0);
        let other = Problem { objective: costs.collect(), ..problem.clone() };
        let point = WorkingPoint::new(problem, crate::testing::run_dive(&other, 200, 1)?.0.values);
        point.is_feasible().then_some(point)
    }

    #[test]
    fn regions_improve_a_point_and_keep_it_feasible() {
        let mut improved_count = 0;
        for problem in (0..6).map(build_circulation) {
            let Some(mut point) = find_poor_point(&problem) else { continue };
            let (stations, random) =
                (Stations::detect_cells(&problem).unwrap(), &mut create_random(1));
            let guide = Guide::from_point(&problem, point.get_values().to_vec());
            let (first_objective, size) = (point.get_objective(), problem.nonzero_count() / 2);
            for _ in 0..6 {
                let columns = stations.select_columns(&problem, size, &[], random);
                assert!(columns.is_sorted() && columns.len() < problem.column_count());
                let step =
                    search_region(&point, &guide, columns, SETTINGS, random, || false).unwrap();
                let mut values = point.get_values().to_vec();
                step.0.iter().for_each(|&(column, change)| values[column as usize] += change);
                let objective = shunter_acceptance::accept_solution(&problem, &mut values).unwrap();
                assert!(objective <= point.get_objective() + 1e-6);
                point.set_values(&values);
            }
            improved_count += usize::from(point.get_objective() < first_objective - 1.0);
        }
        assert!(improved_count >= 3, "only {improved_count} points improved");
    }
}
