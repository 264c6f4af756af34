//! Compares certified bounds with exact rational arithmetic.

use dashu::rational::RBig;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{CertifiedBound, Certifier, ImpliedBounds, Limits, Precision, Simplex};

const INFINITY: f64 = f64::INFINITY;

fn to_rational(value: f64) -> RBig {
    RBig::try_from(value).unwrap()
}

/// Returns a boxed problem and duals for which most reduced costs cancel to rounding noise.
fn generate_case(seed: u64) -> (Problem, Vec<f64>) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let scale = [1.0, 1e-6, 1e10][seed as usize % 3];
    let mut builder = ProblemBuilder::default();
    for _ in 0..8 {
        let lower = f64::from(random.random_range(-3..3));
        builder.add_column(0.0, lower, lower + f64::from(random.random_range(0..1000)), true);
    }
    let duals: Vec<f64> = (0..5).map(|_| random.random_range(-2.0..2.0)).collect();
    for &dual in &duals {
        let entries: Vec<_> = (0..8).map(|j| (j, random.random_range(-scale..scale))).collect();
        entries.iter().for_each(|&(column, value)| builder.objective[column] += value * dual);
        let lower = random.random_range(-scale..scale);
        builder.add_row(lower, lower + scale, entries);
    }
    builder.objective[0] += scale;
    builder.objective[1] -= scale;
    builder.objective_offset = random.random_range(-scale..scale);
    (builder.build(), duals)
}

fn compute_exact_bound(problem: &Problem, lower: &[f64], upper: &[f64], duals: &[f64]) -> RBig {
    let minimize = |cost: RBig, lower: f64, upper: f64| {
        (&cost * to_rational(lower)).min(&cost * to_rational(upper))
    };
    let mut bound = to_rational(problem.objective_offset);
    for (row, &dual) in duals.iter().enumerate() {
        bound += minimize(to_rational(dual), problem.row_lower[row], problem.row_upper[row]);
    }
    for column in 0..problem.column_count() {
        let mut cost = to_rational(problem.objective[column]);
        for (row, value) in problem.get_column(column).iter() {
            cost -= to_rational(value) * to_rational(duals[row]);
        }
        bound += minimize(cost, lower[column], upper[column]);
    }
    bound
}

#[test]
fn bound_is_at_most_the_exact_value_and_close_to_it() {
    for seed in 0..600 {
        let (problem, duals) = generate_case(seed);
        let (lower, upper) = (&problem.column_lower, &problem.column_upper);
        let exact = compute_exact_bound(&problem, lower, upper, &duals);
        let scale = problem.objective.iter().fold(0.0, |scale: f64, cost| scale.max(cost.abs()));
        let mut certifier = Certifier::new(&problem);
        for (precision, tolerance) in [(Precision::Plain, 1e-9), (Precision::Compensated, 1e-11)] {
            certifier.set_precision(precision);
            let bound = to_rational(certifier.certify_duals(lower, upper, &duals).get_value());
            assert!(bound <= exact, "seed {seed}, {precision:?}");
            assert!(&exact - bound < to_rational(tolerance * scale), "seed {seed}, {precision:?}");
        }
    }
}

#[test]
fn tightenings_exclude_only_values_that_reach_the_threshold() {
    let mut tightening_count = 0;
    for seed in 0..300 {
        let (problem, duals) = generate_case(seed);
        let mut certifier = Certifier::new(&problem);
        let bound = certifier.certify_duals(&problem.column_lower, &problem.column_upper, &duals);
        let threshold = bound.get_value() + 3.0 * [1.0, 1e-6, 1e10][seed as usize % 3];
        for tightening in certifier.get_reduced_costs().get_tightenings(threshold) {
            let (mut lower, mut upper) =
                (problem.column_lower.to_vec(), problem.column_upper.to_vec());
            if tightening.upper.is_finite() {
                lower[tightening.column] = tightening.upper + 1.0;
            } else {
                upper[tightening.column] = tightening.lower - 1.0;
            }
            let excluded_bound = compute_exact_bound(&problem, &lower, &upper, &duals);
            assert!(excluded_bound >= to_rational(threshold), "seed {seed}");
            tightening_count += 1;
        }
    }
    assert!(tightening_count > 300);
}

/// Minimize `cost * x` subject to `lower <= 3 x <= upper` and `x >= 0`.
fn build_single_row_problem(cost: f64, lower: f64, upper: f64) -> Problem {
    let mut builder = ProblemBuilder::default();
    builder.add_column(cost, 0.0, INFINITY, false);
    builder.add_row(lower, upper, [(0, 3.0)]);
    builder.build()
}

#[test]
fn objective_implies_the_missing_upper_bound() {
    let problem = build_single_row_problem(1.0, 3.0, INFINITY);
    let dual = (1.0f64 / 3.0).next_up();
    let bound = Certifier::new(&problem).certify_duals(&[0.0], &[INFINITY], &[dual]).get_value();
    assert!((1.0 - 1e-9..=1.0).contains(&bound), "bound {bound}");
}

#[test]
fn dual_that_cannot_be_repaired_gives_no_bound() {
    let problem = build_single_row_problem(-1e-12, 3.0, INFINITY);
    for dual in [0.0, -1.0, f64::NAN, INFINITY] {
        let bound = Certifier::new(&problem).certify_duals(&[0.0], &[INFINITY], &[dual]);
        assert_eq!(bound, CertifiedBound::TRIVIAL, "dual {dual}");
    }
}

#[test]
fn ray_proves_only_an_empty_region() {
    let problem = build_single_row_problem(1.0, 3.0, INFINITY);
    let mut certifier = Certifier::new(&problem);
    assert!(certifier.certify_ray(&[0.0], &[0.999], &[0.1]).reaches(INFINITY));
    assert_eq!(certifier.certify_ray(&[0.0], &[1.0], &[0.1]), CertifiedBound::TRIVIAL);
    assert_eq!(certifier.certify_ray(&[0.0], &[INFINITY], &[0.1]), CertifiedBound::TRIVIAL);
}

#[test]
fn implied_bound_is_rounded_outward() {
    let implied = ImpliedBounds::compute(&build_single_row_problem(0.0, 0.0, 1.0), INFINITY);
    assert!(to_rational(implied.upper[0]) * RBig::from(3) >= RBig::ONE);
    assert!(implied.upper[0] < 0.334);
}

#[test]
fn ray_proves_every_infeasibility_beyond_rounding_error() {
    for (side, upper) in [(2.999997, 0.999999), (3.0, 1.0)] {
        let mut certifier = Certifier::new(&build_single_row_problem(1.0, side, INFINITY));
        assert_eq!(certifier.certify_ray(&[0.0], &[upper], &[7.0]), CertifiedBound::TRIVIAL);
        for margin in [1.35e-6, 1.3e-6, 7e-7, 6.5e-7, 2e-9, 1e-13] {
            let bound = certifier.certify_ray(&[0.0], &[upper - margin], &[7.0]);
            assert_eq!(bound, CertifiedBound::INFEASIBLE, "side={side}, margin={margin}");
        }
    }
}

/// In binary, 0.1 + 0.2 is above 0.3.
#[test]
fn bound_covers_a_point_that_is_feasible_only_in_decimal() {
    let mut builder = ProblemBuilder::default();
    builder.add_column(0.0, 1.0, 1.0, true);
    builder.add_column(0.0, 1.0, 1.0, true);
    builder.add_row(-INFINITY, 0.3, [(0, 0.1), (1, 0.2)]);
    let mut certifier = Certifier::new(&builder.build());
    for precision in [Precision::Plain, Precision::Compensated] {
        certifier.set_precision(precision);
        let bound = certifier.certify_duals(&[1.0; 2], &[1.0; 2], &[-2f64.powi(60)]).get_value();
        assert!((-1e3..=0.0).contains(&bound), "{precision:?}: {bound}");
    }
}

#[test]
fn bound_of_a_badly_scaled_row_is_independent_of_the_threshold() {
    let certify_bound = |side: f64, threshold: f64| {
        let mut builder = ProblemBuilder::default();
        let amount = builder.add_column(1.0, 0.0, 9.0, false);
        builder.add_row(side, f64::INFINITY, [(amount, 1e-4)]);
        let mut simplex = Simplex::new(&builder.build());
        simplex.solve(&Limits::default());
        simplex.certify(threshold).bound.get_value()
    };
    for threshold in [f64::INFINITY, 2.0, 1.009] {
        assert!((1.01 - 1e-12..=1.01).contains(&certify_bound(1.01e-4, threshold)));
    }
    assert!((1.0 - 1e-12..=1.0).contains(&certify_bound(1e-4, f64::INFINITY)));
}
