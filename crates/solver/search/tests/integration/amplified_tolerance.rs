//! A closed depot ships nothing, whichever continuous columns and large coefficients link it to its switch.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::find_violations;
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{SolveOptions, SolveStatus, solve};

use crate::exact_data::{build_canonical_problem, enumerate_optimum};

const INFINITY: f64 = f64::INFINITY;
const REGRESSION_SEEDS: [u64; 4] = [230, 506, 626, 836];

/// Limits the sum of `flows` to 0 unless `switch` is 1, in the way that `kind` selects.
fn add_switch(builder: &mut ProblemBuilder, flows: &[usize], switch: usize, kind: u64, big_m: f64) {
    let [share, other] = [(); 2].map(|()| builder.add_column(0.0, 0.0, INFINITY, false));
    let (capacity, links) = match kind {
        0 => (vec![(share, -big_m)], vec![[(share, 1.0), (switch, -1.0)]]),
        1 => (vec![(share, -big_m)], vec![[(share, 1.0), (switch, -0.333333333)]]),
        2 => (vec![(share, -big_m)], vec![[(share, 1.0 / 60.0), (switch, -1.0)]]),
        3 => (vec![(share, -100.0)], vec![[(share, 1e-5), (switch, -1.0)]]),
        4 => (
            vec![(share, -5000.0)],
            vec![[(share, 1.0), (other, -5000.0)], [(other, 1.0), (switch, -1.0)]],
        ),
        _ => (
            vec![(switch, -200.0), (share, big_m), (other, -big_m)],
            vec![[(share, -1.0), (other, 1.0)]],
        ),
    };
    builder.add_row(-INFINITY, 0.0, flows.iter().map(|&flow| (flow, 1.0)).chain(capacity));
    links.into_iter().for_each(|entries| _ = builder.add_row(-INFINITY, 0.0, entries));
}

/// Returns a facility location problem and its optimum.
fn generate_problem(seed: u64) -> (Problem, f64) {
    let (random, mut builder) =
        (&mut Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    let (depot_count, customer_count) = *[(3, 3), (6, 8), (6, 20)].choose(random).unwrap();
    let big_m = *[1e5, 1e6, 1e7, 1e9, 5e10].choose(random).unwrap();
    let divisor = *[1.0, 10.0].choose(random).unwrap();
    let mut draw_integer =
        |lowest: i32, highest: i32| f64::from(random.random_range(lowest..=highest));
    let depots = Vec::from_iter((0..depot_count).map(|_| {
        let switch = builder.add_column(draw_integer(20, 90), 0.0, 1.0, true);
        let add_flow = |_| builder.add_column(draw_integer(1, 30), 0.0, INFINITY, false);
        let flows = Vec::from_iter((0..customer_count).map(add_flow));
        add_switch(&mut builder, &flows, switch, seed % 6, big_m);
        (switch, flows)
    }));
    let demands = Vec::from_iter((0..customer_count).map(|_| draw_integer(1, 9) / divisor));
    for (customer, &demand) in demands.iter().enumerate() {
        builder.add_row(demand, demand, depots.iter().map(|depot| (depot.1[customer], 1.0)));
    }
    if seed % 5 < 2 {
        // Only this rounded row has an allowance, and every solution needs it.
        let share = builder.add_column(0.0, 0.0, 3.0, false);
        builder.add_row(0.999_999_501, INFINITY, [(share, 0.33333333)]);
    }
    let compute_cost = |mask: usize| {
        let open =
            (0..depot_count).filter(|depot| mask >> depot & 1 == 1).map(|depot| &depots[depot]);
        let get_shipping_cost = |(customer, demand): (usize, &f64)| {
            let prices = open.clone().map(|depot| builder.objective[depot.1[customer]]);
            demand * prices.fold(INFINITY, f64::min)
        };
        open.clone().map(|depot| builder.objective[depot.0]).sum::<f64>()
            + demands.iter().enumerate().map(get_shipping_cost).sum::<f64>()
    };
    let optimum = (1..1 << depot_count).map(compute_cost).fold(INFINITY, f64::min);
    (builder.build(), optimum)
}

#[test]
fn optimum_owes_nothing_to_an_amplified_violation() {
    for seed in crate::seeds::list_seeds(120).chain(REGRESSION_SEEDS) {
        let (problem, expected) = generate_problem(seed);
        let plain = SolveOptions { seed, ..SolveOptions::default() };
        let below = SolveOptions { objective_limit: Some(expected - 0.05), ..plain.clone() };
        assert_eq!(solve(&problem, &below).status, SolveStatus::Infeasible, "seed {seed}");
        for options in [SolveOptions { thread_count: 4, ..plain.clone() }, plain] {
            let result = solve(&problem, &options);
            let is_expected =
                result.objective.is_some_and(|value| (value - expected).abs() <= 2e-6);
            assert!(
                result.status == SolveStatus::Optimal && is_expected,
                "seed {seed}: {:?} at {:?}, expected {expected}",
                result.status,
                result.objective
            );
        }
    }
}

#[test]
fn model_that_needs_an_amplified_violation_is_infeasible() {
    let mut builder = ProblemBuilder::default();
    let flow = builder.add_column(0.0, 1.0, 1.0, false);
    let switch = builder.add_column(0.0, 0.0, 0.0, true);
    add_switch(&mut builder, &[flow], switch, 0, 1e7);
    let problem = builder.build();
    let result = solve(&problem, &SolveOptions::default());
    assert_eq!(result.status, SolveStatus::Infeasible);
}

/// The open depot lacks `shortage`, which the closed one can ship with a violation below 1e-6.
#[test]
fn solve_and_check_refuse_a_closed_depot_that_covers_a_shortage() {
    for (demand, shortage, is_complemented) in [
        (9.0, 5.0, false),
        (9.0, 5.0, true),
        (1234.567, 1.0, true),
        (1_000_001.0, 1.0, false),
        (12_345.67, 0.01, false),
    ] {
        let mut builder = ProblemBuilder::default();
        let switch = builder.add_column(50.0, 0.0, 1.0, true);
        let [share, flow, other_flow] = [INFINITY, INFINITY, demand - shortage]
            .map(|upper| builder.add_column(0.0, 0.0, upper, false));
        // A complemented `share` is 1 at a closed depot, so its violation is small beside its terms.
        let (closed_share, sign) = if is_complemented { (1.0, -1.0) } else { (0.0, 1.0) };
        builder.add_row(-INFINITY, 1e7 * closed_share, [(flow, 1.0), (share, -1e7 * sign)]);
        let link = builder.add_row(-INFINITY, -closed_share, [(share, sign), (switch, -1.0)]);
        builder.add_row(demand, demand, [(flow, 1.0), (other_flow, 1.0)]);
        let problem = builder.build();
        let values = [0.0, closed_share + sign * 6e-7, shortage, demand - shortage];
        let violations = find_violations(&problem, &values);
        assert_eq!(Vec::from_iter(violations.iter().map(|one| one.index)), [link], "{demand}");
        assert_eq!(solve(&problem, &SolveOptions::default()).objective, Some(50.0), "{demand}");
    }
}

/// Returns a problem in which any `open_count` depots serve the demand up to the rounding of all numbers,
/// and such a point. Each depot costs 1.
fn generate_rounded_capacities(seed: u64, open_count: usize) -> (Problem, Vec<f64>) {
    let (random, mut builder) =
        (&mut Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    let place_count: usize = random.random_range(7..=14);
    let round_number = |value: f64| format!("{value:.place_count$e}").parse::<f64>().unwrap();
    let unit = *[1e4, 1e5, 1e7].choose(random).unwrap();
    let customer_count = *[3, 9, 30].choose(random).unwrap();
    let demands = Vec::from_iter((0..customer_count).map(|_| unit * random.random_range(1.0..7.0)));
    let capacity = round_number(demands.iter().sum::<f64>() / open_count as f64);
    let demands = Vec::from_iter(demands.into_iter().map(round_number));
    let served_share = (capacity / demands.iter().sum::<f64>()).min(1.0 / open_count as f64);
    let mut values = Vec::new();
    let depots = Vec::from_iter((0..open_count + 2).map(|depot| {
        let switch_value = f64::from(depot < open_count);
        let switch = builder.add_column(1.0, 0.0, 1.0, true);
        let shares =
            Vec::from_iter(demands.iter().map(|_| builder.add_column(0.0, 0.0, 1.0, false)));
        values.push(switch_value);
        values.extend(vec![switch_value * served_share; customer_count]);
        let mut entries = Vec::from_iter(shares.iter().copied().zip(demands.iter().copied()));
        if seed.is_multiple_of(2) {
            let load = builder.add_column(0.0, 0.0, INFINITY, false);
            values.push(switch_value * served_share * demands.iter().sum::<f64>());
            builder.add_row(0.0, 0.0, entries.into_iter().chain([(load, -1.0)]));
            entries = vec![(load, 1.0)];
        }
        builder.add_row(-INFINITY, 0.0, entries.into_iter().chain([(switch, -capacity)]));
        (switch, shares)
    }));
    for customer in 0..customer_count {
        builder.add_row(1.0, 1.0, depots.iter().map(|depot| (depot.1[customer], 1.0)));
    }
    if seed.is_multiple_of(5) {
        // Every solution needs the tolerance, and a further depot must still not ship while it is closed.
        builder.add_row(0.0, open_count as f64, depots.iter().map(|depot| (depot.0, 1.0)));
        let switch = builder.add_column(1.0, 0.0, 1.0, true);
        let [share, flow] = [(); 2].map(|()| builder.add_column(0.0, 0.0, INFINITY, false));
        let other_flow = builder.add_column(0.0, 0.0, 1e6, false);
        builder.add_row(-INFINITY, 0.0, [(flow, 1.0), (share, -1e7)]);
        builder.add_row(-INFINITY, 0.0, [(share, 1.0), (switch, -1.0)]);
        builder.add_row(1e6 + 1.0, INFINITY, [(flow, 1.0), (other_flow, 1.0)]);
        builder.objective_offset = -1.0;
        values.extend([1.0, 1.0, 1.0, 1e6]);
    }
    (builder.build(), values)
}

#[test]
fn rounded_capacities_give_the_exact_result() {
    for seed in crate::seeds::list_seeds(120) {
        let (literal, values) = generate_rounded_capacities(seed, 1 + seed as usize % 3);
        let problem = build_canonical_problem(&literal);
        let expected = match enumerate_optimum(&problem).unwrap() {
            INFINITY => (SolveStatus::Infeasible, None),
            optimum => (SolveStatus::Optimal, Some(optimum)),
        };
        for start_solution in [None, Some(values.into_iter().map(Some).collect())] {
            let result =
                solve(&problem, &SolveOptions { seed, start_solution, ..SolveOptions::default() });
            assert_eq!((result.status, result.objective), expected, "seed {seed}");
        }
    }
}

/// The capacity of two depots lacks 8e-8, and the allowance of a share is 5e-8.
#[test]
fn shortage_just_beyond_the_allowance_opens_a_depot() {
    let (mut builder, demands) = (ProblemBuilder::default(), [1e3, 1e5, 99e3]);
    let depots = [(); 4].map(|()| {
        let switch = builder.add_column(1.0, 0.0, 1.0, true);
        let shares = demands.map(|_| builder.add_column(0.0, 0.0, 1.0, false));
        let entries = shares.into_iter().zip(demands).chain([(switch, -99_999.992)]);
        builder.add_row(-INFINITY, 0.0, entries);
        shares
    });
    for customer in 0..demands.len() {
        builder.add_row(1.0, 1.0, depots.map(|shares| (shares[customer], 1.0)));
    }
    let start_solution = Some([1.0, 0.25, 0.25, 0.25].map(Some).repeat(depots.len()));
    let options = SolveOptions { start_solution, ..SolveOptions::default() };
    assert_eq!(solve(&build_canonical_problem(&builder.build()), &options).objective, Some(3.0));
}
