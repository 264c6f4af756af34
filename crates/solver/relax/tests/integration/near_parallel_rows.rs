//! Certificates of LPs whose reduced costs or ray entries are at or near 0 on columns without a bound.
//! `SHUNTER_SEED_COUNT` lengthens the run.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{ExactResult, Limits, LpStatus, Simplex, solve_exactly};

const INFINITY: f64 = f64::INFINITY;

/// Returns an LP with free columns and zero-cost rays. With `has_near_copy`, its last row is the first
/// one times a fraction, rounded to 8 to 12 decimal places.
fn generate_problem(seed: u64, has_near_copy: bool) -> Problem {
    let (mut rng, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    let column_count = rng.random_range(2..=5);
    for _ in 0..column_count {
        let lower = *[0.0, 0.0, -INFINITY, -9.2e18].choose(&mut rng).unwrap();
        let cost = if rng.random_bool(0.6) { 0 } else { rng.random_range(1..40) };
        builder.add_column(f64::from(cost) / 10.0, lower, INFINITY, false);
    }
    let purchase = builder.add_column(100.0, 0.0, f64::from(rng.random_range(0..=1)), false);
    let mut rows = Vec::new();
    for _ in 0..rng.random_range(1..=column_count) {
        let row =
            Vec::from_iter((0..column_count).map(|_| f64::from(rng.random_range(-30..=30)) / 10.0));
        let entries = row.iter().copied().enumerate().filter(|entry| entry.1 != 0.0);
        let side = f64::from(rng.random_range(1..50)) / 100.0;
        builder.add_row(side, INFINITY, entries.chain([(purchase, 1.0)]));
        rows.push(row);
    }
    let (divisor, scale) =
        if has_near_copy { (3.0, 10f64.powi(rng.random_range(8..=12))) } else { (2.0, 100.0) };
    let copy = rows[0].iter().map(|value| (value / divisor * scale).round() / scale);
    builder.add_row(-INFINITY, 0.0, copy.enumerate().filter(|entry| entry.1 != 0.0));
    builder.build()
}

/// Returns how many LPs end optimal or infeasible, and how many of those results are certified.
fn check_certificates(has_near_copy: bool) -> (u64, u64) {
    let seed_count = std::env::var("SHUNTER_SEED_COUNT").map_or(3000, |text| text.parse().unwrap());
    let (mut result_count, mut certified_count) = (0, 0);
    for seed in 0..seed_count {
        let problem = generate_problem(seed, has_near_copy);
        let mut simplex = Simplex::new(&problem);
        let target = match simplex.solve(&Limits::default()) {
            LpStatus::Optimal => {
                let objective = simplex.get_objective_value();
                objective - 1e-6f64.max(1e-9 * objective.abs())
            }
            LpStatus::Infeasible => INFINITY,
            _ => continue,
        };
        let bound = simplex.certify(target).bound;
        let limit = match solve_exactly(&problem, &|| false) {
            ExactResult::Optimal(values) => {
                let terms =
                    values.iter().zip(&*problem.objective).map(|(x, cost)| (x * cost).abs());
                problem.compute_objective(&values) + 1e-15 * terms.sum::<f64>()
            }
            ExactResult::Infeasible => INFINITY,
            ExactResult::Unbounded(_) => -INFINITY,
            ExactResult::Interrupted => panic!("seed {seed}: the reference solve was interrupted"),
        };
        assert!(bound.get_value() <= limit, "seed {seed}: {bound:?} exceeds {limit}");
        result_count += 1;
        certified_count += u64::from(bound.reaches(target));
    }
    (result_count, certified_count)
}

#[test]
fn no_bound_passes_the_optimum_of_nearly_parallel_rows() {
    let (result_count, certified_count) = check_certificates(true);
    assert!(certified_count > result_count / 4, "{certified_count} of {result_count}");
}

/// Returns a dense fit of `3 * column_count` observations. Each error costs 1 per unit, up to `error_limit`.
fn generate_regression(column_count: usize, error_limit: f64, is_split: bool) -> Problem {
    let (mut rng, mut builder) = (Xoshiro256PlusPlus::seed_from_u64(1), ProblemBuilder::default());
    let mut draw = || f64::from(rng.random_range(-999_999..=999_999)) / 1e6;
    let (lower, signs) = if is_split { (0.0, &[1.0, -1.0][..]) } else { (-INFINITY, &[1.0][..]) };
    (0..signs.len() * column_count)
        .for_each(|_| _ = builder.add_column(0.0, lower, INFINITY, false));
    for _ in 0..3 * column_count {
        let errors =
            [1.0, -1.0].map(|sign| (builder.add_column(1.0, 0.0, error_limit, false), sign));
        let (side, entries) = (draw(), Vec::from_iter((0..column_count).map(|_| draw())));
        let values = signs.iter().flat_map(|sign| entries.iter().map(move |value| sign * value));
        builder.add_row(side, side, values.enumerate().chain(errors));
    }
    builder.build()
}

#[test]
fn hundreds_of_coupled_free_columns_are_certified() {
    for is_split in [false, true] {
        let mut simplex = Simplex::new(&generate_regression(200, INFINITY, is_split));
        assert_eq!(simplex.solve(&Limits::default()), LpStatus::Optimal);
        let objective = simplex.get_objective_value();
        let bound = simplex.certify(objective - 1e-7).bound.get_value();
        assert!((objective - 1e-7..objective + 1e-9).contains(&bound), "{bound} for {objective}");

        let mut simplex = Simplex::new(&generate_regression(200, 0.01, is_split));
        assert_eq!(simplex.solve(&Limits::default()), LpStatus::Infeasible);
        assert!(simplex.certify(INFINITY).bound.reaches(INFINITY));
    }
}

#[test]
fn exactly_parallel_rows_are_certified_despite_free_columns() {
    let (result_count, certified_count) = check_certificates(false);
    assert!(
        certified_count >= result_count - result_count / 100,
        "{certified_count} of {result_count}"
    );
}
