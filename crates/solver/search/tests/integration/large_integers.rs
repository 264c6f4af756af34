//! Integer programs whose values are below 2^53 have their exact optimum, also if their terms are above it.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{SolveOptions, SolveStatus, solve};

const MAX_MAGNITUDE: i64 = 9_000_000_000_000_000;

fn compute_product(factors: &[i64], point: &[i64]) -> i64 {
    factors.iter().zip(point).map(|(factor, value)| factor * value).sum()
}

/// Returns a problem with short ranges near 0 and `±base`, and its optimum by enumeration. Returns `None` if a
/// side or the objective is too large.
fn generate_problem(random: &mut impl Rng, base: i64) -> Option<(Problem, Option<i64>)> {
    let (mut builder, mut points) = (ProblemBuilder::default(), vec![Vec::new()]);
    let costs = Vec::from_iter((0..random.random_range(2..6)).map(|_| random.random_range(-5..=5)));
    for &cost in &costs {
        let lower = base * random.random_range(-1..=1) + random.random_range(-3..=3);
        let upper = lower + random.random_range(1..=4);
        builder.add_column(cost as f64, lower as f64, upper as f64, true);
        let extend_point =
            |point: Vec<i64>| (lower..=upper).map(move |x| [&point[..], &[x]].concat());
        points = points.into_iter().flat_map(extend_point).collect();
    }
    (compute_product(&costs, &points[0]).abs() < MAX_MAGNITUDE).then_some(())?;
    let mut feasible_points = points.clone();
    for _ in 0..random.random_range(1..4) {
        let factors = Vec::from_iter(costs.iter().map(|_| random.random_range(-3..=3)));
        let side = compute_product(&factors, &points[random.random_range(0..points.len())]);
        (side.abs() < MAX_MAGNITUDE).then_some(())?;
        let is_equation = random.random_bool(0.2);
        let entries = factors.iter().map(|&factor| factor as f64).enumerate();
        let upper = if is_equation { side as f64 } else { f64::INFINITY };
        builder.add_row(side as f64, upper, entries.filter(|entry| entry.1 != 0.0));
        let range = side..=if is_equation { side } else { i64::MAX };
        feasible_points.retain(|point| range.contains(&compute_product(&factors, point)));
    }
    let optimum = feasible_points.iter().map(|point| compute_product(&costs, point)).min();
    Some((builder.build(), optimum))
}

#[test]
fn optimum_of_large_integers_matches_enumeration() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let options = SolveOptions { time_limit: Some(Duration::from_secs(60)), ..Default::default() };
    for (case, base) in [2e15, 3.5e15, 5e15, 8.9e15].repeat(250).into_iter().enumerate() {
        let mut attempts = std::iter::repeat_with(|| generate_problem(&mut random, base as i64));
        let (problem, optimum) = attempts.find_map(|attempt| attempt).unwrap();
        let status = optimum.map_or(SolveStatus::Infeasible, |_| SolveStatus::Optimal);
        let result = solve(&problem, &options);
        let expected = (status, optimum.map(|value| value as f64));
        assert_eq!((result.status, result.objective), expected, "case {case}");
    }
}
