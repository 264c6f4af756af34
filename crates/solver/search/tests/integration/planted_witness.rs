//! No reduction and no cut may exclude a planted point. `SHUNTER_SEED_COUNT` lengthens the run.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::{ApproximateSolution, RootLoopOptions, SeparationMethod, Separator};
use shunter_generate::planted::{PlantedModel, generate_planted_model};
use shunter_presolve::CliqueTable;
use shunter_relax::{Limits, LpStatus, Simplex};
use shunter_search::Witness;

/// Seeds on which the rounding errors of presolve are unusually large.
const ROUNDING_SEEDS: [u64; 6] = [17231, 17237, 22355, 24617, 25247, 28961];

/// Returns the sum of the results of `check`, which panics on a failure.
fn check_models(check: fn(PlantedModel) -> usize) -> usize {
    let seed_count = std::env::var("SHUNTER_SEED_COUNT").map_or(3000, |text| text.parse().unwrap());
    let (mut total, mut failed_seeds) = (0, Vec::new());
    for seed in (0..seed_count).chain(ROUNDING_SEEDS) {
        let planted = generate_planted_model(seed);
        match catch_unwind(AssertUnwindSafe(|| check(planted))) {
            Ok(count) => total += count,
            Err(_) => failed_seeds.push(seed),
        }
    }
    assert!(failed_seeds.is_empty(), "{} seeds failed: {failed_seeds:?}", failed_seeds.len());
    total
}

#[test]
fn presolve_keeps_the_planted_point() {
    check_models(|planted| {
        Witness::check_presolve(&planted.model.problem, &planted.values);
        1
    });
}

#[test]
fn simplex_cuts_keep_the_planted_point() {
    let round_count = check_models(|PlantedModel { model, values, .. }| {
        let (mut lp, cliques) = (Simplex::new(&model.problem), CliqueTable::default());
        if lp.solve(&Limits::default()) != LpStatus::Optimal {
            return 0;
        }
        let mut separator = Separator::new(&model.problem, &cliques, &[], &[]);
        separator.set_witness(values.into());
        let options = RootLoopOptions::default();
        separator.run_root_loop(&mut lp, &options, &|| false, &mut |_| true).round_count
    });
    assert!(round_count > 1000, "only {round_count} rounds found cuts");
}

#[test]
fn first_order_cuts_keep_the_planted_point() {
    let cut_count = check_models(|PlantedModel { model, values, objective, .. }| {
        let (problem, cliques) = (&model.problem, CliqueTable::default());
        let mut separator = Separator::new(problem, &cliques, &[], &[]);
        separator.set_witness(values.as_slice().into());
        // Cuts of a point near the planted one are often tight at the planted one.
        let mut random = Xoshiro256PlusPlus::seed_from_u64(objective.to_bits());
        let perturb = |(column, value): (usize, &f64)| {
            let shift = if random.random_bool(0.4) { random.random_range(-0.6..0.6) } else { 0.0 };
            (value + shift).clamp(problem.column_lower[column], problem.column_upper[column])
        };
        let values: Vec<f64> = values.iter().enumerate().map(perturb).collect();
        let solution = ApproximateSolution { problem, values: &values, tolerance: 1e9 };
        let count_cuts =
            |method| separator.separate_solution(&solution, method, &mut random, &|| false).len();
        SeparationMethod::ALL.iter().copied().map(count_cuts).sum()
    });
    assert!(cut_count > 1000, "only {cut_count} cuts were found");
}
