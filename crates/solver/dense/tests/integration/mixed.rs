//! Mixed problems that are too large for brute force: enumeration has to agree with the simplex.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_dense::DenseEngine;
use shunter_engine::testing::search_to_completion;
use shunter_model::ProblemBuilder;
use shunter_tree::{CutoffRule, get_optimality_tolerance};

/// Rows over binaries and two general integers, each with a continuous deviation of its own or a
/// shared one. `copy_count` copies of each row change no answer, but rule out enumeration.
fn generate_problem(seed: u64, copy_count: usize) -> shunter_model::Problem {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut builder = ProblemBuilder::default();
    let cost_range = [0.01, 1.0, 20.0][seed as usize % 3];
    for column in 0..22 {
        let (lower, upper) = if column < 2 { (-1.0, 2.0) } else { (0.0, 1.0) };
        builder.add_column(random.random_range(-cost_range..cost_range), lower, upper, true);
    }
    let shared_deviation = builder.add_column(3.0, 0.0, 1e4, false);
    for _ in 0..3 {
        let mut entries: Vec<(usize, f64)> =
            (0..22).map(|column| (column, random.random_range(-10.0..60.0))).collect();
        let side = 0.4 * entries.iter().map(|entry| entry.1).sum::<f64>();
        let own_deviation = builder.add_column(random.random_range(0.5..2.0), 0.0, 1e4, false);
        let (deviation, upper) = match random.random_range(0..3) {
            0 => (shared_deviation, f64::INFINITY),
            1 => (own_deviation, side + 2.0),
            _ => (own_deviation, side),
        };
        entries.push((deviation, 1.0));
        for _ in 0..copy_count {
            builder.add_row(side, upper, entries.clone());
        }
    }
    builder.build()
}

#[test]
fn enumeration_with_continuous_columns_matches_the_simplex_alone() {
    let mut enumeration_count = 0;
    for seed in 0..120 {
        let [actual, expected] = [1, 3].map(|copy_count| {
            let problem = generate_problem(seed, copy_count);
            let mut engine = DenseEngine::new(&problem);
            let outcome = search_to_completion(&mut engine, &problem, CutoffRule::default(), None);
            assert_eq!(outcome.unsolvable_leaf_count, 0, "seed {seed}");
            enumeration_count += engine.get_counters().closed_enumeration_count;
            outcome.objective.unwrap()
        });
        assert!(
            (actual - expected).abs() <= 2.0 * get_optimality_tolerance(expected),
            "seed {seed}: {actual}, expected {expected}"
        );
    }
    assert!(enumeration_count > 100, "enumeration_count {enumeration_count}");
}
