//! Searches and counts over integer columns without bounds end with the right answer.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{SolveOptions, SolveResult, SolveStatus, solve};

const INFINITY: f64 = f64::INFINITY;

fn solve_problem(
    problem: &Problem,
    is_counting: bool,
    objective_limit: Option<f64>,
) -> SolveResult {
    let time_limit = Some(Duration::from_secs(60));
    solve(problem, &SolveOptions { time_limit, is_counting, objective_limit, ..Default::default() })
}

/// `period * (departure - arrival) + wait = offset` has a solution if a short wait reaches the residue.
#[test]
fn periodic_row_is_decided() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for case in 0..200 {
        let (period, max_wait) = (random.random_range(12..100), random.random_range(1..10));
        let (offset, unit) = (random.random_range(0..500), [1.0, 0.25, 0.1][case % 3]);
        let mut builder = ProblemBuilder::default();
        let [departure, arrival] = [(); 2].map(|()| builder.add_column(1.0, 0.0, INFINITY, true));
        let wait = builder.add_column(0.0, 0.0, max_wait.into(), case % 2 == 0);
        let scale = |value: i32| f64::from(value) / (1.0 / unit);
        let entries = [(departure, scale(period)), (arrival, -scale(period)), (wait, unit)];
        builder.add_row(scale(offset), scale(offset), entries);
        let result = solve_problem(&builder.build(), false, None);
        let expected = match offset % period <= max_wait {
            true => (SolveStatus::Optimal, Some(f64::from(offset / period))),
            false => (SolveStatus::Infeasible, None),
        };
        assert_eq!((result.status, result.objective), expected, "case {case}");
    }
}

/// The integer terms reach every multiple of `cents / 100`, and nothing else.
#[test]
fn deviation_from_a_lattice_with_a_long_period_is_proven() {
    for (first, second) in [(24989.0, 25013.0), (10007.0, 10009.0), (100_003.0, 20011.0)] {
        for (cents, side, expected) in
            [(100.0, 0.5, 0.5), (100.0, 7.25, 0.25), (600.0, 2.0, 2.0), (1.0, 3.004, 0.004)]
        {
            let mut builder = ProblemBuilder::default();
            let [inbound, outbound] =
                [(); 2].map(|()| builder.add_column(0.0, 0.0, INFINITY, true));
            let [shortage, surplus] =
                [(); 2].map(|()| builder.add_column(1.0, 0.0, INFINITY, false));
            let terms = [(inbound, cents * first / 100.0), (outbound, -cents * second / 100.0)];
            builder.add_row(
                side,
                side,
                terms.into_iter().chain([(shortage, 1.0), (surplus, -1.0)]),
            );
            let result = solve_problem(&builder.build(), false, None);
            assert_eq!(result.status, SolveStatus::Optimal, "{first} {second} {side}: {result:?}");
            assert!((result.objective.unwrap() - expected).abs() < 1e-6, "{first} {second} {side}");
        }
    }
}

/// No single row of a rotated box bounds a free column.
#[test]
fn count_derives_the_bounds_that_several_rows_imply() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for case in 0..100 {
        let rows: [([f64; 2], f64); 2] = [1.0, -1.0].map(|sign| {
            let [first, second] = [(); 2].map(|()| f64::from(random.random_range(2..9)) / 2.0);
            ([first, sign * second], random.random_range(0..20).into())
        });
        let limit = (case % 2 == 1).then_some(1.0);
        let mut builder = ProblemBuilder::default();
        (0..2).for_each(|_| _ = builder.add_column(1.0, -INFINITY, INFINITY, true));
        for (values, radius) in rows {
            builder.add_row(-radius, radius, values.into_iter().enumerate());
        }
        let range = || (-50..=50).map(f64::from);
        let is_counted = |&(x, y): &(f64, f64)| {
            rows.iter().all(|([a, b], radius)| (a * x + b * y).abs() <= *radius)
                && limit.is_none_or(|limit| x + y <= limit)
        };
        let expected =
            range().flat_map(|x| range().map(move |y| (x, y))).filter(is_counted).count();
        let result = solve_problem(&builder.build(), true, limit);
        assert_eq!(
            (result.status, result.solution_count),
            (SolveStatus::Counted, expected as u128)
        );
    }
}

/// The objective lattice has the step `cost`, although its column is continuous.
#[test]
fn unbounded_model_is_decided_with_a_limit_between_lattice_points() {
    for cost in [0.25, 1.55, 7.0, 1000.0] {
        let mut builder = ProblemBuilder::default();
        builder.add_column(-cost, 0.0, INFINITY, false);
        let stock = builder.add_column(0.0, 0.0, INFINITY, false);
        builder.add_row(1.0, INFINITY, [(stock, 1.0)]);
        let problem = builder.build();
        for limit in [5.7, 0.0, -12.0, -13.9995, -14.0, -14.5, -1_000_000.3] {
            let result = solve_problem(&problem, false, Some(limit));
            assert_eq!(result.status, SolveStatus::Unbounded, "cost {cost}, limit {limit}");
            assert!(result.objective.is_some_and(|objective| objective <= limit), "{result:?}");
        }
    }
}

/// Each sum of integers is 0 on a planted ray. It is limited only through a chain of continuous columns.
fn create_chained_sums(seed: u64, upper: f64) -> Problem {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut builder, integer_count) = (ProblemBuilder::default(), random.random_range(2..5));
    let (cost, is_elastic) = ((seed % 2) as f64, seed.is_multiple_of(4));
    (0..integer_count).for_each(|_| _ = builder.add_column(cost, 0.0, upper, true));
    for _ in 0..random.random_range(1..integer_count) {
        let mut factors = Vec::from_iter((1..integer_count).map(|_| random.random_range(-2..=2)));
        factors.push(-factors.iter().sum::<i32>());
        let (period, mut previous) = (random.random_range(10..60), None);
        for (column, factor) in factors.into_iter().enumerate() {
            let next = (column + 1 < integer_count)
                .then(|| builder.add_column(0.0, -INFINITY, INFINITY, false));
            let mut entries = vec![(column, f64::from(period * factor))];
            entries.extend(previous.map(|column| (column, 1.0)));
            entries.extend(next.map(|column| (column, -1.0)));
            for sign in [1.0, -1.0].into_iter().filter(|_| is_elastic && next.is_none()) {
                entries.push((builder.add_column(1.0, 0.0, INFINITY, false), sign));
            }
            entries.retain(|entry| entry.1 != 0.0);
            let lower = f64::from(random.random_range(-30..30));
            builder.add_row(lower, INFINITY, entries.clone());
            builder.add_row(-INFINITY, lower + f64::from(random.random_range(1..12)), entries);
            previous = next;
        }
    }
    builder.build()
}

/// 30% of these models need the columns for their sums, and 1% a search without the objective.
#[test]
fn sums_that_several_rows_imply_are_decided_as_with_bounds() {
    for seed in 0..1000 {
        let expected = solve_problem(&create_chained_sums(seed, 60.0), false, None);
        let actual = solve_problem(&create_chained_sums(seed, INFINITY), false, None);
        let difference = expected.objective.unwrap_or(0.0) - actual.objective.unwrap_or(0.0);
        assert!(actual.status == expected.status && difference.abs() < 1e-5, "{seed}: {actual:?}");
    }
}
