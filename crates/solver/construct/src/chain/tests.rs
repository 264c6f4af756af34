use shunter_model::{Problem, ProblemBuilder};

use super::*;
use crate::testing::{build_circulation_problem, solve_relaxation};

/// Returns the point after at most `round_limit` rounds from the origin.
fn repair_origin(problem: &Problem, round_limit: usize, thread_count: usize) -> Vec<f64> {
    let (structure, values) = (ChainStructure::new(problem), vec![0.0; problem.column_count()]);
    let prices = Prices::new(problem, problem, &vec![0.0; problem.row_count()], &values);
    let state =
        RepairState::new(problem, &structure, values, prices.into(), RepairStyle::ECONOMICAL);
    let mut repair = ChainRepair::new(problem, &structure, state, 1);
    (0..round_limit).for_each(|round| repair.run_round(1 + round % thread_count));
    repair.get_values().to_vec()
}

#[test]
fn one_chain_follows_a_path_and_opens_its_switches() {
    let mut builder = ProblemBuilder::default();
    let flows = [(); 4].map(|()| builder.add_column(0.0, 0.0, f64::INFINITY, false));
    builder.add_row(0.7, 0.7, [(flows[0], 1.0)]);
    for pair in flows.windows(2) {
        let switch = builder.add_column(0.0, 0.0, 1.0, true);
        builder.add_row(0.0, 0.0, [(pair[0], 1.0), (pair[1], -1.0)]);
        builder.add_row(f64::NEG_INFINITY, 0.0, [(pair[1], 1.0), (switch, -1000.0)]);
    }
    assert_eq!(repair_origin(&builder.build(), 1, 1), [0.7, 0.7, 0.7, 0.7, 1.0, 1.0, 1.0]);
}

#[test]
fn a_changing_number_of_threads_repairs_and_improves_a_circulation() {
    let problem = build_circulation_problem(1);
    let mut row_upper = problem.row_upper.to_vec();
    row_upper[problem.row_count() - 2..].fill(f64::INFINITY);
    let problem = Problem { row_upper: row_upper.into(), ..problem };
    let (structure, root) = (ChainStructure::new(&problem), solve_relaxation(&problem));
    for repair_thread_count in [3, 1] {
        let mut values = repair_origin(&problem, 2000, repair_thread_count);
        let first_objective = shunter_acceptance::accept_solution(&problem, &mut values).unwrap();

        let prices = Prices::new(&problem, &problem, &root.duals, &values);
        let point = WeightedPoint::new(&problem, &structure, values.clone());
        let team = &mut SearchTeam::new(&problem, &structure, point, 1);
        let first_moves = list_first_moves(team, &root.values);
        improve_point(team, &first_moves, &prices, 1000, 3);
        let objective =
            shunter_acceptance::accept_solution(&problem, &mut team.get_point().values.clone())
                .unwrap();
        // A repair on several threads depends on their timing, and can end at a local optimum.
        if repair_thread_count == 1 || team.get_point().values != values {
            assert!(objective < first_objective, "{objective} against {first_objective}");
        }
        assert!(team.searches.iter().all(|search| search.point.values == team.get_point().values));
    }
}

#[test]
fn a_stock_is_rounded_at_any_row_scale_and_a_distance_is_not() {
    for (scale, side, expected) in [(1.0, 1.0, 2.0), (-0.25, 1.0, 2.0), (1.0, 130.0, 1.7)] {
        let mut builder = ProblemBuilder::default();
        let [first, second] = [(); 2].map(|()| builder.add_column(0.0, 0.0, 500.0, false));
        builder.add_row(scale * side, scale * side, [(first, scale), (second, -scale)]);
        let problem = builder.build();
        let values = ChainStructure::new(&problem).round_point(&problem, &[1.7, 0.0]);
        assert_eq!(values[0], expected, "scale {scale}, side {side}");
    }
}

#[test]
fn the_distance_of_a_surplus_falls_toward_the_shortage() {
    let mut builder = ProblemBuilder::default();
    let arcs = [(); 3].map(|()| builder.add_column(0.0, 0.0, 1.0, true));
    for (node, supply) in [1.0, 0.0, -1.0].into_iter().enumerate() {
        builder.add_row(supply, supply, [(arcs[node], 1.0), (arcs[(node + 2) % 3], -1.0)]);
    }
    builder.add_row(0.0, 3.0, arcs.map(|arc| (arc, 1.0)));
    let problem = builder.build();
    let structure = ChainStructure::new(&problem);
    let point = WeightedPoint::new(&problem, &structure, vec![0.0; 3]);
    let distances = structure.network.compute_distances(&problem, &point);
    assert_eq!(distances, [2.0, 0.0, 1.0, 1.0, 0.0, 2.0]);
}
