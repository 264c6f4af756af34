//! A value that a job fixes is no strict inequality, unless the model without the fixings has one.

use shunter_model::{Array, Model, Problem, ProblemBuilder, Sense, add_optional_lists};
use shunter_search::{SolveOptions, SolveStatus, has_only_fixed_margins, solve};

#[test]
fn model_without_fixings_decides_whether_a_fixed_value_is_a_margin() {
    let mut builder = ProblemBuilder::default();
    let [least, mean] = [1.500001, 1.5].map(|value| builder.add_column(-1.0, value, value, false));
    let days = builder.add_column(0.0, 3.0, 3.0, true);
    builder.add_row(0.0, 0.0, [(mean, 2.0), (days, -1.0)]);
    builder.add_row(f64::NEG_INFINITY, 0.0, [(least, 1.0), (mean, -1.0)]);
    let create_names = |count: usize| (0..count).map(|index| format!("name{index}")).collect();
    let model = Model {
        name: String::new(),
        sense: Sense::Minimize,
        problem: builder.build(),
        column_names: create_names(3),
        row_names: create_names(2),
    };
    for (unfixed_lower, expected) in
        [(0.0, SolveStatus::Optimal), (1.500001, SolveStatus::Infeasible)]
    {
        let mut bounds = vec![(least, unfixed_lower, 9.0), (mean, 0.0, 9.0), (days, 0.0, 3.0)];
        if !has_only_fixed_margins(&model.problem, &bounds) {
            bounds.clear();
        }
        let blob = add_optional_lists(model.encode_blob(), &[], &bounds, &Vec::new());
        let problem = Problem::decode_blob(Array::from_owner(blob)).unwrap();
        assert_eq!(solve(&problem, &SolveOptions::default()).status, expected, "{unfixed_lower}");
    }
}
