//! A penalty alternating direction method on a region: a nested search may violate the link rows at a
//! price, which rises until they hold again. It reaches solutions that need a change on both sides of a
//! link, each larger than a sub-MIP.

use std::time::Duration;

use rand::Rng;
use shunter_lns::{
    Fusion, Guide, GuidedRelaxation, RowStructure, Subproblem, VirtualSwitches, WorkingPoint,
};
use shunter_task::TaskContext;

use crate::{
    lineage::Lineage, neighbourhood::NeighbourhoodSearch, selection::Selector,
    strategy::StrategyTable,
};

/// For each stage, the price of a violation in mean costs, and the microseconds for each matrix entry.
const STAGES: [(f64, f64); 4] = [(0.4, 50.0), (0.7, 25.0), (1.2, 25.0), (10.0, 30.0)];
/// All prices of an attempt vary by up to this factor.
const PRICE_SPREAD: f64 = 1.5;

/// Returns the fusion of the result with the start.
pub(crate) fn alternate_sides(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    mut relaxation: GuidedRelaxation,
    effort: f64,
    strategies: &StrategyTable,
) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let switches = VirtualSwitches::new(problem)?;
    let unit = subproblem.compute_mean_cost()
        * PRICE_SPREAD.powf(context.get_random().random_range(-1.0..1.0));
    let extended = switches.extend_problem(&relaxation.problem, 0.0);
    let (mut values, mut strategies) = (start_values.clone(), strategies.clone());
    values.resize(extended.column_count(), 0.0);
    relaxation.values.resize(values.len(), 0.0);
    let guide = &Guide::new(&extended, relaxation.values, &relaxation.duals)
        .with_focus(start_values.len()..values.len());
    let mut fusion = Fusion::new(problem, start_values.clone());
    for (price, microseconds) in STAGES {
        let elastic = switches.extend_problem(problem, price * unit);
        let search = NeighbourhoodSearch {
            selector: Selector {
                structure: &RowStructure::new(&elastic),
                guide,
                donors: &[],
                owned_columns: &[],
            },
            population: None,
        };
        let lineage = Lineage::new(WorkingPoint::new(&elastic, values), strategies.fork_table());
        let duration =
            Duration::from_micros((effort * microseconds * problem.nonzero_count() as f64) as u64);
        search.run_nested_search(context, &lineage, duration, f64::NEG_INFINITY);
        (values, strategies) = (
            lineage.get_point().get_values().to_vec(),
            StrategyTable::clone(&lineage.get_strategies()),
        );
        let (own_values, switch_values) = values.split_at(start_values.len());
        let gain = fusion.absorb_point((0..).zip(own_values.iter().copied()), context.get_random());
        let (objective, violation_count) =
            (problem.compute_objective(own_values), switch_values.iter().sum::<f64>());
        tracing::trace!(
            price = price * unit,
            objective,
            violation_count,
            gain,
            ?duration,
            "alternation"
        );
        if violation_count == 0.0 {
            break;
        }
    }
    Some(fusion.get_values().to_vec())
}
