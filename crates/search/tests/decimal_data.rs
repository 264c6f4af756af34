//! Models with tight rows on decimal, rounded or large data, which need every rounding error.

use std::path::Path;

use shunter_model::read_model;
use shunter_search::{SolveOptions, SolveStatus, solve};

#[test]
fn optimum_is_that_of_the_decimal_data() {
    for (name, expected) in [
        ("decimal_false_infeasible", 8398.0),
        ("decimal_wrong_optimum", -1472.8),
        ("mixed_magnitude_false_infeasible", 73.0),
        ("mixed_magnitude_wrong_optimum", -790.0),
        ("rounded_fraction", 114.0),
        ("substitution", 0.0),
    ] {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/data/{name}.lp"));
        let model = read_model(&path, None).unwrap();
        let result = solve(&model.problem, &SolveOptions::default());
        assert_eq!(result.status, SolveStatus::Optimal, "{name}");
        let objective = model.sense.convert_objective(result.objective.unwrap());
        assert!((objective - expected).abs() <= 1e-6, "{name}: {objective}, expected {expected}");
    }
}
