//! Small problems with stock chains.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

use crate::{Coroutine, Dive, DivePoint, Equilibrium, FactorGraph, Relaxation, Stocks};

pub const STATION_COUNT: usize = 3;
pub const TYPE_COUNT: usize = 2;
pub const PERIOD_COUNT: usize = 24;

pub fn create_random(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed)
}

/// Returns a cyclic locomotive assignment with switched light moves and fleet limits.
pub fn build_circulation(seed: u64) -> Problem {
    let (mut random, mut builder) = (create_random(seed), ProblemBuilder::default());
    let mut balances = vec![Vec::new(); TYPE_COUNT * STATION_COUNT * PERIOD_COUNT];
    let mut fleets = vec![Vec::new(); TYPE_COUNT];
    let mut add_arc =
        |builder: &mut ProblemBuilder, stations: [usize; 2], time: usize, cost: f64| {
            let (is_stock, is_last) = (stations[0] == stations[1], time + 1 == PERIOD_COUNT);
            Vec::from_iter((0..TYPE_COUNT).map(|index| {
                let cost = (cost + 400.0 * f64::from(is_last)) * (1.0 + 0.4 * index as f64);
                let column = builder.add_column(
                    cost,
                    0.0,
                    if is_stock { f64::INFINITY } else { 3.0 },
                    !is_stock,
                );
                for (end, sign) in [(0, -1.0), (1, 1.0)] {
                    let first_node = (index * STATION_COUNT + stations[end]) * PERIOD_COUNT;
                    balances[first_node + (time + end) % PERIOD_COUNT].push((column, sign));
                }
                fleets[index].extend(is_last.then_some((column, 1.0)));
                column
            }))
        };
    for (origin, time) in
        (0..STATION_COUNT * PERIOD_COUNT).map(|node| (node / PERIOD_COUNT, node % PERIOD_COUNT))
    {
        add_arc(&mut builder, [origin; 2], time, 0.0);
        let stations = [origin, (origin + random.random_range(1..STATION_COUNT)) % STATION_COUNT];
        let flows = add_arc(&mut builder, stations, time, random.random_range(40..90).into());
        let sizes = flows.iter().map(|&column| (column, 1.0));
        if random.random_bool(0.6) {
            builder.add_row(
                random.random_range(2..7).into(),
                f64::INFINITY,
                flows.iter().copied().zip([2.0, 3.0]),
            );
            builder.add_row(f64::NEG_INFINITY, 3.0, sizes);
        } else {
            let switch = builder.add_column(60.0, 0.0, 1.0, true);
            builder.add_row(f64::NEG_INFINITY, 0.0, sizes.chain([(switch, -4.0)]));
        }
    }
    balances.into_iter().for_each(|entries| _ = builder.add_row(0.0, 0.0, entries));
    fleets.into_iter().for_each(|entries| _ = builder.add_row(f64::NEG_INFINITY, 12.0, entries));
    shuffle_problem(&builder.build(), &mut random)
}

/// Permutes the rows and columns, and multiplies the rows by factors of both signs.
fn shuffle_problem(problem: &Problem, random: &mut impl Rng) -> Problem {
    let [mut columns, mut rows] =
        [problem.column_count(), problem.row_count()].map(|count| Vec::from_iter(0..count));
    columns.shuffle(random);
    rows.shuffle(random);
    let (mut builder, mut indices) = (ProblemBuilder::default(), vec![0; columns.len()]);
    for column in columns {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        indices[column] =
            builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    for row in rows {
        let factor = [1.0, -1.0, 2.5, -0.5][random.random_range(0..4)];
        let [first, second] =
            [problem.row_lower[row], problem.row_upper[row]].map(|side| factor * side);
        let entries =
            problem.get_row(row).iter().map(|(column, value)| (indices[column], factor * value));
        builder.add_row(first.min(second), first.max(second), entries);
    }
    builder.build()
}

/// Replaces each bound, type, side and coefficient by a random one with the probability `share`.
pub fn damage_problem(problem: &Problem, share: f64, seed: u64) -> Problem {
    let (mut random, mut builder) = (create_random(seed), ProblemBuilder::default());
    let mut draw_value = |value: f64, others: &[f64]| match random.random_bool(share) {
        true => others[random.random_range(0..others.len())],
        false => value,
    };
    for column in 0..problem.column_count() {
        let lower =
            draw_value(problem.column_lower[column], &[f64::NEG_INFINITY, -300.0, -1.0, 1.0]);
        let upper = draw_value(problem.column_upper[column], &[f64::INFINITY, 1.0, 2.0, 1e9]);
        let is_integer = draw_value(problem.is_integer[column].into(), &[0.0, 1.0]) > 0.0;
        builder.add_column(
            draw_value(problem.objective[column], &[0.0, -5.0, 1e9]),
            lower,
            upper,
            is_integer,
        );
    }
    for row in 0..problem.row_count() {
        let shift = draw_value(0.0, &[-1.0, 0.5, 2.0, 100.0]);
        let upper = draw_value(problem.row_upper[row], &[f64::INFINITY]);
        let entries = problem
            .get_row(row)
            .iter()
            .map(|(column, value)| (column, value * draw_value(1.0, &[-1.0, 2.0, 0.3, 1e-8, 1e8])));
        builder.add_row(problem.row_lower[row] + shift, upper + shift, entries);
    }
    builder.build()
}

/// Returns the point of a dive, and the objective of the relaxation.
pub fn run_dive(
    problem: &Problem,
    sweep_count: usize,
    thread_count: usize,
) -> Option<(DivePoint, f64)> {
    let problem = problem.clone();
    let mut work = Coroutine::new(|mut threads| async move {
        let relaxation = Relaxation::solve_problem(&problem, None, &threads).await;
        let graph = FactorGraph::new(
            &problem,
            Stocks::detect_chains(&problem),
            &relaxation,
            None,
            &mut threads,
        )
        .await?;
        let mut equilibrium = Equilibrium::new(&graph, &mut create_random(2));
        equilibrium.run_sweeps(&graph, sweep_count, 0.06, &mut threads).await;
        let mut dive = Dive::new(&equilibrium, sweep_count, &mut create_random(1));
        Some((
            dive.find_point(&problem, &graph, &mut threads).await,
            problem.compute_objective(&relaxation.values),
        ))
    });
    work.resume_work(|| Some(thread_count))?
}
