use shunter_heuristics::BudgetSearch;
use shunter_model::ProblemBuilder;

#[test]
fn swaps_partitioning_columns_and_lowers_the_slack() {
    let mut builder = ProblemBuilder::default();
    let [left, right, both] = [5.0, 5.0, 11.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
    let overtime = builder.add_column(2.0, 0.0, f64::INFINITY, false);
    builder.add_row(1.0, 1.0, [(left, 1.0), (both, 1.0)]);
    builder.add_row(1.0, 1.0, [(right, 1.0), (both, 1.0)]);
    builder.add_row(
        f64::NEG_INFINITY,
        4.0,
        [(left, 4.0), (right, 4.0), (both, 5.0), (overtime, -1.0)],
    );
    let problem = builder.build();
    let bounds = (&problem.column_lower[..], &problem.column_upper[..]);
    let mut search = BudgetSearch::new(&problem, bounds, &[1.0, 1.0, 0.0, 4.0], 0);
    assert_eq!(search.improve_point(0.01, 100_000, &|| false), Some(vec![0.0, 0.0, 1.0, 1.0]));
}
