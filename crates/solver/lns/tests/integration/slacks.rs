//! Neighbourhoods of models with surplus and penalty columns.

use rand::{SeedableRng, rngs::StdRng};
use shunter_lns::{
    ClassSet, Guide, Region, RowStructure, Shape, Subproblem, WorkingPoint, clear_cutoff_rows,
    select_columns,
};
use shunter_model::{Problem, ProblemBuilder};

/// Two duties cover the first row, whose slack is column 2. The last row bounds the objective.
fn build_problem(slack_cost: f64, slack_coefficient: f64, min_objective: f64) -> Problem {
    let (mut builder, costs) = (ProblemBuilder::default(), [10.0, 7.0, slack_cost]);
    builder.add_column(costs[0], 0.0, 1.0, true);
    builder.add_column(costs[1], 0.0, 1.0, true);
    builder.add_column(costs[2], 0.0, f64::INFINITY, false);
    builder.add_row(1.0, 1.0, [(0, 1.0), (1, 1.0), (2, slack_coefficient)]);
    builder.add_row(f64::NEG_INFINITY, 5.0, [(0, 2.0), (1, 3.0)]);
    builder.add_row(min_objective, 1e9, costs.into_iter().enumerate());
    builder.build()
}

#[test]
fn only_an_upper_bound_on_the_objective_is_cleared() {
    assert_eq!(clear_cutoff_rows(&build_problem(2.0, -1.0, f64::NEG_INFINITY)).nonzero_count(), 5);
    assert_eq!(clear_cutoff_rows(&build_problem(2.0, -1.0, 8.0)).nonzero_count(), 8);
}

#[test]
fn equation_with_a_surplus_becomes_a_covering_row() {
    let problem = clear_cutoff_rows(&build_problem(2.0, -1.0, f64::NEG_INFINITY));
    let mut point = WorkingPoint::new(&problem, vec![1.0; 3]);
    let subproblem = Subproblem::with_priced_slacks(&point, vec![0, 1, 2]);
    let Problem { row_lower, row_upper, .. } = &subproblem.problem;
    assert_eq!((row_lower[0], row_upper[0]), (1.0, f64::INFINITY));
    assert_eq!(subproblem.problem.compute_objective(&[0.0, 1.0]), -12.0);
    assert_eq!(point.apply_move(&subproblem.convert_to_move(&[0.0, 1.0])), Some(12.0));
}

#[test]
fn penalty_column_is_free_only_while_it_is_used() {
    let problem = clear_cutoff_rows(&build_problem(1e6, 1.0, f64::NEG_INFINITY));
    let (structure, guide) =
        (RowStructure::new(&problem), Guide::from_point(&problem, vec![0.5, 0.5, 0.0]));
    let region = Region { shape: Shape::Paths, classes: ClassSet::ALL, size: 100 };
    for (values, expected) in [([1.0, 0.0, 0.0], false), ([0.0, 0.0, 1.0], true)] {
        let (point, random) =
            (WorkingPoint::new(&problem, values.into()), &mut StdRng::seed_from_u64(0));
        assert_eq!(
            select_columns(&point, &guide, &structure, region, random).contains(&2),
            expected
        );
    }
}
