//! Difference rows over wide domains, whose cycles propagation alone would follow in small steps.

use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

use crate::enumeration::{check_against_enumeration, check_optimum};

const EVENT_COUNT: usize = 3;

/// Each binary gains if its row `first - second >= distance` holds. With `has_noise`, some rows nearly have that form.
fn generate_timetable(seed: u64, horizon: f64, has_noise: bool) -> Problem {
    let (mut random, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    (0..EVENT_COUNT).for_each(|_| _ = builder.add_column(0.0, 0.0, horizon, true));
    for _ in 0..5 {
        let (events, weight) =
            (sample(&mut random, EVENT_COUNT, 3), f64::from(random.random_range(1..4)));
        let switch = builder.add_column(-f64::from(random.random_range(1..9)), 0.0, 1.0, true);
        let big_m = 8.0 * horizon;
        let mut entries =
            vec![(events.index(0), weight), (events.index(1), -weight), (switch, -big_m)];
        match random.random_range(0..6) {
            0 if has_noise => entries[0].1 += 1.0,
            1 if has_noise => entries.push((events.index(2), -weight)),
            _ => {}
        }
        builder.add_row(f64::from(random.random_range(-2..3)) - big_m, f64::INFINITY, entries);
    }
    builder.build()
}

#[test]
fn nearly_difference_rows_match_enumeration() {
    (0..200).for_each(|seed| {
        check_against_enumeration(&generate_timetable(seed, 12.0, true), None, seed)
    });
}

#[test]
fn wide_horizon_keeps_the_optimum() {
    for seed in 0..100 {
        let expected =
            crate::enumeration::enumerate_optimum(&generate_timetable(seed, 12.0, false));
        check_optimum(&generate_timetable(seed, 1e8, false), None, (expected.0, None), seed);
    }
}
