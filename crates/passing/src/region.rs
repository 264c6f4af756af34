//! A dive as a large neighbourhood: it decides a region again, while the rest of a point stays fixed.
//!
//! The gains of regions add up, whereas the best of many whole dives is little better than their mean.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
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
    let mut dive_random = Xoshiro256PlusPlus::from_rng(random);
    let mut work = Coroutine::new(|mut threads| async move {
        // The graph has no cuts.
        let iterate = (&values[..], &duals[..problem.row_count()]);
        let relaxation = Relaxation::solve_problem(&problem, Some(iterate), &threads).await;
        let bias = Some(Bias { values: &start, cost: settings.bias });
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
