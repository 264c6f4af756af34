use shunter_model::ProblemBuilder;

use super::*;

/// Minimizes `4 a + 5 b` with `a >= demand`, `b >= 1` and `a + b <= capacity`.
fn build_depot(demand: f64, capacity: f64) -> Problem {
    let mut builder = ProblemBuilder::default();
    let [a, b] = [4.0, 5.0].map(|cost| builder.add_column(cost, 0.0, f64::INFINITY, false));
    builder.add_row(demand, f64::INFINITY, [(a, 1.0)]);
    builder.add_row(1.0, f64::INFINITY, [(b, 1.0)]);
    builder.add_row(f64::NEG_INFINITY, capacity, [(a, 1.0), (b, 1.0)]);
    builder.build()
}

fn solve_to_optimum(session: &mut LpSession) -> DualSolution {
    match session.solve(&|| false) {
        LpOutcome::Optimal { duals, .. } => duals,
        outcome => panic!("expected an optimum; found {outcome:?}"),
    }
}

#[test]
fn wider_side_is_not_cut_off_by_earlier_implied_bounds() {
    let mut session = LpSession::new(&build_depot(1.0, 1.0));
    let outcome = session.solve(&|| false);
    assert_eq!(outcome, LpOutcome::Infeasible { farkas_ray: Some(vec![1.0, 1.0, -1.0]) });
    session.change_vectors(&build_depot(1000.0, 2000.0));
    let duals = solve_to_optimum(&mut session);
    assert_eq!((duals.objective, duals.row_duals), (4005.0, vec![4.0, 5.0, 0.0]));
}

#[test]
fn shortage_below_the_primal_tolerance_is_infeasible() {
    let mut session = LpSession::new(&build_depot(1.0, 2.0));
    solve_to_optimum(&mut session);
    session.change_vectors(&build_depot(1.0, 2.0 - 1e-10));
    let LpOutcome::Infeasible { farkas_ray: Some(ray) } = session.solve(&|| false) else {
        panic!("expected a Farkas ray");
    };
    assert!(ray[0] > 0.0 && ray[0] == ray[1] && ray[0] == -ray[2], "ray={ray:?}");
}

#[test]
fn exported_basis_needs_no_iteration() {
    let problem = build_depot(3.0, 9.0);
    let [mut first, mut second] = [(); 2].map(|()| LpSession::new(&problem));
    let expected = solve_to_optimum(&mut first);
    use BasisStatus::{AtLower, Basic};
    assert_eq!(first.get_basis(), [Basic, Basic, AtLower, AtLower, Basic]);
    second.set_basis(&first.get_basis());
    assert_eq!((solve_to_optimum(&mut second), second.get_iteration_count()), (expected, 0));
}
