//! Small schedules that have, or only nearly have, the structure of a reduction.

use rand::{Rng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

const INFINITY: f64 = f64::INFINITY;

fn choose_value(random: &mut impl Rng, values: &[f64]) -> f64 {
    *values.choose(random).unwrap()
}

/// Returns two trains on two successive tracks. They cannot overtake unless a waiting time allows it, a big-M is
/// too small, or a row has unequal coefficients.
pub fn generate_successive_tracks(random: &mut Xoshiro256PlusPlus) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..4 {
        let (cost, lower) = (random.random_range(1..6).into(), random.random_range(0..4).into());
        builder.add_column(cost, lower, INFINITY, false);
    }
    for first in [0, 2] {
        let running_time = choose_value(random, &[1.0, 2.5]);
        let max_time = running_time + choose_value(random, &[0.5, 1.5, 3.0]);
        builder.add_row(running_time, max_time, [(first, -1.0), (first + 1, 1.0)]);
    }
    for (first, second) in [(0, 2), (1, 3)] {
        let order = builder.add_column(random.random_range(-30..30).into(), 0.0, 1.0, true);
        let sides = if random.random_bool(0.5) { [0.0, 1.0] } else { [1.0, 0.0] };
        for ((tail, head), value) in [(first, second), (second, first)].into_iter().zip(sides) {
            let headway = choose_value(random, &[0.0, 1.5, 1.5, 2.0]);
            let weight = if random.random_bool(0.1) { 3.0 } else { 1e5 };
            let scale = choose_value(random, &[1.0, 1.0, 2.0]);
            let tail_scale = if random.random_bool(0.05) { 0.5 * scale } else { scale };
            let switch_value = scale * weight * (1.0 - 2.0 * value);
            let entries = [(tail, -tail_scale), (head, scale), (order, switch_value)];
            builder.add_row(scale * (headway - weight * value), INFINITY, entries);
        }
    }
    builder.build()
}

/// Returns two times, and four alternatives that limit them. The alternatives need not exclude each other.
pub fn generate_time_windows(random: &mut Xoshiro256PlusPlus) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..2 {
        builder.add_column(random.random_range(-3..4).into(), 0.0, 20.0, false);
    }
    let mut choices = Vec::new();
    for _ in 0..4 {
        let choice = builder.add_column(random.random_range(-30..5).into(), 0.0, 1.0, true);
        choices.push((choice, choose_value(random, &[1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, -1.0])));
        for (times, side) in
            [(&[(0, 1.0), (1, -1.0)][..], 0.0), (&[(1, 1.0)], 20.0), (&[(0, -1.0)], 0.0)]
        {
            let weight = choose_value(random, &[2.5, 4.0, 7.0, -3.0]);
            let side = side + choose_value(random, &[0.0, 0.0, 1.5, -1.0]);
            builder.add_row(-INFINITY, side, times.iter().copied().chain([(choice, weight)]));
        }
    }
    let upper = choose_value(random, &[1.0, 1.0, 1.0, 2.0]);
    builder.add_row(choose_value(random, &[0.0, 1.0]), upper, choices);
    builder.build()
}

/// Returns nine jobs on a resource with five levels. A job can return more or less than it took, and a level can
/// have a cost or a minimum.
pub fn generate_resource_levels(random: &mut Xoshiro256PlusPlus) -> Problem {
    const PERIOD_COUNT: usize = 5;
    let (mut builder, mut rows) = (ProblemBuilder::default(), vec![Vec::new(); PERIOD_COUNT + 1]);
    for job in 0..9 {
        let column = builder.add_column(random.random_range(-9..0).into(), 0.0, 1.0, true);
        let (start, weight) = (job % PERIOD_COUNT, f64::from(random.random_range(1..5)));
        let end = PERIOD_COUNT.min(start + random.random_range(1..3));
        let excess =
            if random.random_bool(0.05) { choose_value(random, &[-0.5, 1.0]) } else { 0.0 };
        rows[start].push((column, weight));
        rows[end].push((column, -weight - excess));
    }
    for period in 0..PERIOD_COUNT {
        let [cost, lower] = [(); 2].map(|()| f64::from(random.random_bool(0.05)));
        let level = builder.add_column(cost, lower, choose_value(random, &[4.0, 5.5]), false);
        rows[period].push((level, -1.0));
        rows[period + 1].push((level, 1.0));
    }
    for (period, entries) in rows.into_iter().enumerate() {
        let (sign, slack) = (choose_value(random, &[1.0, -1.0]), f64::from(period == PERIOD_COUNT));
        let entries = entries.into_iter().map(|(column, value)| (column, sign * value));
        builder.add_row(-slack, slack, entries);
    }
    builder.build()
}
