//! Models on which the search once failed.

use std::path::Path;

use shunter_model::read_model;
use shunter_search::{SolveOptions, SolveStatus, solve};

/// With all integer columns fixed, the node LP uses its primal tolerance to stay 4e-4 below the
/// optimum, and the verifier rejects its solution.
#[test]
fn leaf_with_an_inexact_lp_is_solved_from_scratch() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/inexact_leaf.mps");
    let result = solve(&read_model(&path, None).unwrap().problem, &SolveOptions::default());
    assert_eq!(result.status, SolveStatus::Optimal);
    assert!((result.objective.unwrap() - 139_569.276_14).abs() < 2e-4, "{result:?}");
}
