//! Small problems whose rows are, or nearly are, clauses and cliques.

use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

const INFINITY: f64 = f64::INFINITY;

pub fn generate_logical_problem(seed: u64, column_count: usize) -> Problem {
    let (mut random, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    let cost_divisor = [1.0, 4.0, 10.0, 7.0][seed as usize % 4];
    builder.objective_offset = f64::from(random.random_range(-3..3)) / cost_divisor;
    for _ in 0..column_count {
        let (lower, upper) = if random.random_bool(0.85) {
            (0.0, 1.0)
        } else {
            (-1.0, f64::from(random.random_range(0..3)))
        };
        builder.add_column(
            f64::from(random.random_range(-5..6)) / cost_divisor,
            lower,
            upper,
            true,
        );
    }
    for _ in 0..random.random_range(column_count / 3..column_count) {
        let length = random.random_range(2..7);
        let columns = sample(&mut random, column_count, length).into_iter();
        let mut entries = Vec::from_iter(
            columns.map(|column| (column, if random.random_bool(0.85) { 1.0 } else { -1.0 })),
        );
        let lowest: f64 = entries.iter().map(|entry| f64::min(entry.1, 0.0)).sum();
        if random.random_bool(0.2) {
            entries[0].1 *= random.random_range(2..=length) as f64;
        }
        let sides = [
            (1.0, INFINITY),
            (-INFINITY, 1.0),
            (1.0, 1.0),
            (1.0, 2.0),
            (-INFINITY, length as f64 - 1.0),
        ];
        let (lower, upper) = sides[random.random_range(0..sides.len())];
        builder.add_row(lowest + lower, lowest + upper, entries);
    }
    builder.build()
}

/// Minimizes the sum of the start times of jobs with the durations `1..=job_count` on one machine. Returns
/// the problem and its optimum, which has the shortest jobs first.
pub fn build_sequencing_problem(job_count: usize) -> (Problem, f64) {
    let (mut builder, horizon) = (ProblemBuilder::default(), (job_count * job_count) as f64);
    for job in 0..job_count {
        assert_eq!(builder.add_column(1.0, 0.0, horizon, true), job);
    }
    for (first, second) in
        (0..job_count).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        let order = builder.add_column(0.0, 0.0, 1.0, true);
        let entries = [(second, 1.0), (first, -1.0), (order, 2.0 * horizon)];
        builder.add_row((first + 1) as f64, 2.0 * horizon - (second + 1) as f64, entries);
    }
    (builder.build(), (1..job_count).map(|job| (job * (job + 1) / 2) as f64).sum())
}

/// Assigns as many of `driver_count + 2` overlapping trains as possible, one to each driver.
pub fn build_pigeonhole_problem(driver_count: usize) -> Problem {
    let (mut builder, train_count) = (ProblemBuilder::default(), driver_count + 2);
    for train in 0..train_count {
        let entries = Vec::from_iter(
            (0..driver_count).map(|_| (builder.add_column(-1.0, 0.0, 1.0, true), 1.0)),
        );
        for (&entry, distance) in
            entries.iter().flat_map(|entry| (1..=train).map(move |distance| (entry, distance)))
        {
            builder.add_row(-INFINITY, 1.0, [entry, (entry.0 - distance * driver_count, 1.0)]);
        }
        builder.add_row(-INFINITY, 1.0, entries);
    }
    builder.build()
}

/// Three groups of columns are cliques, partitions or neither. Further rows give their members distinct weights.
pub fn generate_selection_problem(seed: u64, group_size: usize) -> Problem {
    let (mut random, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    for _ in 0..3 {
        let add_member = |_| {
            (
                builder.add_column(random.random_range(-9..10).into(), 0.0, 1.0, true),
                if random.random_bool(0.85) { 1.0 } else { -1.0 },
            )
        };
        let entries = Vec::from_iter((0..group_size).map(add_member));
        let lowest: f64 = entries.iter().map(|entry| f64::min(entry.1, 0.0)).sum();
        let (lower, upper) =
            [(0.0, 1.0), (1.0, 1.0), (1.0, 1.0), (1.0, 2.0)][random.random_range(0..4)];
        builder.add_row(lowest + lower, lowest + upper, entries);
    }
    for _ in 0..random.random_range(1..4) {
        let entries = Vec::from_iter(
            (0..3 * group_size).map(|column| (column, f64::from(random.random_range(-6..10)))),
        );
        let lower = f64::from(random.random_range(-4..12));
        builder.add_row(lower, lower + f64::from(random.random_range(0..12)), entries);
    }
    builder.build()
}

/// Each of `driver_count + 2` trains has a driver of its own or is cancelled. Returns the problem and its optimum.
pub fn build_cancellation_problem(driver_count: usize) -> (Problem, f64) {
    let mut builder = ProblemBuilder::default();
    for _ in 0..driver_count + 2 {
        let entries = Vec::from_iter(
            (0..driver_count).map(|_| (builder.add_column(0.0, 0.0, 1.0, true), 1.0)),
        );
        let cancellation = builder.add_column(1.0, 0.0, 1.0, true);
        builder.add_row(1.0, 1.0, entries.into_iter().chain([(cancellation, 1.0)]));
    }
    for driver in 0..driver_count {
        builder.add_row(
            0.0,
            1.0,
            (0..driver_count + 2).map(|train| (train * (driver_count + 1) + driver, 1.0)),
        );
    }
    (builder.build(), 2.0)
}
