//! No damaged or misapplied certificate proves a wrong bound.

use shunter_sat::StrategyKind::CoreGuided;

use crate::{
    context::{evaluate_payload, solve_problem},
    problems::{build_pigeonhole_problem, build_sequencing_problem},
};

#[test]
fn no_flipped_bit_raises_the_bound() {
    for (problem, optimum) in [build_sequencing_problem(4), (build_pigeonhole_problem(4), -4.0)] {
        let result = solve_problem(&problem, &[CoreGuided], usize::MAX).unwrap();
        let (bound, payload) = result.claims.take().pop().unwrap();
        assert_eq!(bound, optimum);
        for bit in 0..8 * payload.len() {
            let mut damaged = payload.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(evaluate_payload(&problem, &damaged) <= optimum, "bit {bit}");
        }
    }
}

#[test]
fn certificate_proves_nothing_for_a_relaxed_problem() {
    let mut problem = build_pigeonhole_problem(4);
    let (_, payload) =
        solve_problem(&problem, &[CoreGuided], usize::MAX).unwrap().claims.take().pop().unwrap();
    problem.row_upper =
        (0..problem.row_count()).map(|row| if row == 1 { 2.0 } else { 1.0 }).collect();
    assert!(evaluate_payload(&problem, &payload) <= -5.0);
}

#[test]
fn search_without_proof_memory_gives_solutions_and_no_final_bound() {
    let problem = build_pigeonhole_problem(5);
    let result = solve_problem(&problem, &[CoreGuided; 2], 2000).unwrap();
    assert_eq!(result.objective, -5.0);
    assert!(result.get_bound() < -5.0);
}
