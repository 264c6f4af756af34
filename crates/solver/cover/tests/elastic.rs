//! The elastic search on small crew models, against enumeration.

use std::sync::Arc;

use rand::{
    Rng, SeedableRng,
    seq::{SliceRandom, index::sample},
};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_cover::{ElasticProblem, ElasticRoot, ElasticSearch, PartitionSearch};
use shunter_model::{Problem, ProblemBuilder};

const TRIP_COUNT: usize = 6;
const DUTY_COUNT: usize = 16;
const DEADHEAD_COST: f64 = 0.5;
const DEPOT_PRICE: f64 = 7.0;

/// Duties cover trips, each further cover costs `DEADHEAD_COST`, and each duty of even index beyond
/// the first costs `DEPOT_PRICE`. Row 1 is stated as its difference from row 0, as presolve leaves it.
/// Returns the problem, and its optimum if it has one.
fn build_crew_problem(seed: u64) -> (Problem, Option<f64>) {
    let (mut builder, random) =
        (ProblemBuilder::default(), &mut Xoshiro256PlusPlus::seed_from_u64(seed));
    let duties = [(); DUTY_COUNT]
        .map(|()| (random.random_range(8.0..12.0), sample(random, TRIP_COUNT, 3).into_vec()));
    duties.iter().for_each(|duty| _ = builder.add_column(duty.0, 0.0, 1.0, true));
    let mut rows = [[0.0; DUTY_COUNT + TRIP_COUNT]; TRIP_COUNT];
    for (trip, row) in rows.iter_mut().enumerate() {
        (0..DUTY_COUNT).for_each(|duty| row[duty] = duties[duty].1.contains(&trip).into());
        row[builder.add_column(DEADHEAD_COST, 0.0, f64::INFINITY, false)] = -1.0;
    }
    rows[1] = std::array::from_fn(|column| rows[1][column] - rows[0][column]);
    for (trip, row) in rows.iter().enumerate().rev() {
        let side = f64::from(trip != 1);
        builder.add_row(side, side, row.iter().copied().enumerate().filter(|entry| entry.1 != 0.0));
    }
    let excess = builder.add_column(DEPOT_PRICE, 0.0, f64::INFINITY, true);
    let entries = (0..DUTY_COUNT).step_by(2).map(|duty| (duty, -1.0));
    builder.add_row(-1.0, f64::INFINITY, entries.chain([(excess, 1.0)]));
    let compute_cost = |set: u32| {
        let chosen =
            || (0..DUTY_COUNT).filter(move |duty| set >> duty & 1 == 1).map(|duty| &duties[duty]);
        let deadhead_count = (3 * chosen().count()).checked_sub(TRIP_COUNT)?;
        let cost = chosen().map(|duty| duty.0).sum::<f64>()
            + DEADHEAD_COST * deadhead_count as f64
            + DEPOT_PRICE * f64::from((set & 0x5555).count_ones().saturating_sub(1));
        (0..TRIP_COUNT).all(|trip| chosen().any(|duty| duty.1.contains(&trip))).then_some(cost)
    };
    (builder.build(), (0..1 << DUTY_COUNT).filter_map(compute_cost).reduce(f64::min))
}

#[test]
fn every_point_is_feasible_and_most_searches_reach_the_optimum() {
    let mut optimum_count = 0;
    for seed in 0..20 {
        let (problem, optimum) = build_crew_problem(seed);
        let mut root = ElasticRoot::new(ElasticProblem::detect_structure(&problem).unwrap());
        while !root.solve_relaxation(&|| true) {}
        let (mut search, mut best) = (ElasticSearch::new(Arc::new(root), seed), f64::MAX);
        for _ in 0..600 {
            if let Some(mut values) = search.run_step(best, &|| false) {
                let objective = accept_solution(&problem, &mut values).unwrap();
                assert!(objective < best + 1e-4, "seed {seed}: {objective} exceeds {best}");
                search.set_incumbent(objective, &values);
                best = objective;
            }
        }
        assert!(best < f64::MAX, "seed {seed} has no solution");
        optimum_count += usize::from((best - optimum.unwrap()).abs() < 1e-6);
    }
    assert!(optimum_count >= 15, "only {optimum_count} searches reached the optimum");
}

#[test]
fn the_partition_search_finds_a_planted_partition() {
    for seed in 0..5 {
        let (mut builder, random) =
            (ProblemBuilder::default(), &mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let mut duties = Vec::from_iter((0..8).map(|duty| Vec::from_iter(5 * duty..5 * duty + 5)));
        duties.extend((0..100).map(|_| sample(random, 40, 6).into_vec()));
        duties.shuffle(random);
        duties.iter().for_each(|_| _ = builder.add_column(1.0, 0.0, 1.0, true));
        for trip in 0..40 {
            let columns = (0..duties.len()).filter(|&duty| duties[duty].contains(&trip));
            builder.add_row(1.0, 1.0, columns.map(|duty| (duty, 1.0)));
        }
        let problem = builder.build();
        let mut root = ElasticRoot::new(ElasticProblem::detect_structure(&problem).unwrap());
        assert!(root.solve_relaxation(&|| false));
        let mut search = PartitionSearch::new(Arc::new(root), seed).unwrap();
        let mut values = (0..500).find_map(|_| search.run_steps(f64::MAX)).unwrap();
        assert!(accept_solution(&problem, &mut values).unwrap() <= 8.0, "seed {seed}");
    }
}

#[test]
fn the_partition_search_refuses_side_constraints() {
    let problem = ElasticProblem::detect_structure(&build_crew_problem(0).0).unwrap();
    assert!(PartitionSearch::new(Arc::new(ElasticRoot::new(problem)), 0).is_none());
}

#[test]
fn a_flow_that_links_several_rows_is_no_slack() {
    let mut builder = ProblemBuilder::default();
    let flows = [(); 5].map(|()| builder.add_column(1.0, 0.0, 9.0, false));
    let duties = [(); 10].map(|()| builder.add_column(1.0, 0.0, 1.0, true));
    for row in 0..5 {
        let entries = duties.iter().map(|&duty| (duty, 1.0));
        builder.add_row(
            1.0,
            1.0,
            [(flows[row], 1.0), (flows[(row + 1) % 5], -1.0)].into_iter().chain(entries),
        );
    }
    assert!(ElasticProblem::detect_structure(&builder.build()).is_none());
}
