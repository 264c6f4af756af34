//! The exact oracle, on models with known answers, and the variety of the random models.

use shunter_acceptance::accept_solution;
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::parse_model;

fn solve_lp_text(text: &str) -> Answer {
    solve_by_enumeration(&parse_model(text.as_bytes(), "model", None).unwrap().model.problem)
}

#[test]
fn oracle_gives_known_answers() {
    let optimum = solve_lp_text(
        "min - x - 2 y + 1\nst\n x + 4 y <= 9\n 2 x - y <= 4.5\nbounds\n y free\n x <= 9\ngen\n x\nend",
    );
    let optimum = optimum.into_optimum().unwrap();
    assert_eq!((optimum.objective, optimum.values), (-5.0, vec![3.0, 1.5]));
    assert_eq!(solve_lp_text("min - y\nst\n 2 x = 1\ngen\n x\nend"), Answer::Infeasible);
    assert_eq!(solve_lp_text("min - y\nst\n 2 x = 2\ngen\n x\nend"), Answer::Unbounded);
    assert_eq!(solve_lp_text("min - x - y\nst\n x - y >= 1\n y - x >= 1\nend"), Answer::Infeasible);
    assert_eq!(
        solve_lp_text("min\nst\n 1e18 a + b <= 1e18\n a + b = 2\nbin\n a b\nend"),
        Answer::Infeasible
    );
}

#[test]
fn random_models_have_every_outcome_and_verified_optima() {
    let mut counts = [0; 3];
    for seed in 0..1000 {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        assert_eq!(problem.validate(), Ok(()));
        match solve_by_enumeration(&problem) {
            Answer::Infeasible => counts[0] += 1,
            Answer::Unbounded => counts[1] += 1,
            Answer::Optimal(mut optimum) => {
                counts[2] += 1;
                let objective = accept_solution(&problem, &mut optimum.values).unwrap();
                assert!(
                    (objective - optimum.objective).abs() <= 1e-12 * objective.abs().max(1e3),
                    "seed {seed}"
                );
            }
        }
    }
    assert!(counts[0] > 50 && counts[1] > 20 && counts[2] > 700, "{counts:?}");
}
