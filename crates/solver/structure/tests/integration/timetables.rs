use rand::{Rng, SeedableRng, seq::IndexedRandom};
use shunter_acceptance::accept_solution;
use shunter_model::{Problem, ProblemBuilder};
use shunter_structure::Options;

use crate::common::{INFINITY, Random, check_generated_problems, run_stage};

const EVENT_COUNT: usize = 3;

/// Returns the tail, the head and the bounds of each activity. The first ones are a path through all events.
fn list_activities(random: &mut Random, period: i32) -> Vec<(usize, usize, [f64; 2])> {
    let activities = (0..random.random_range(EVENT_COUNT + 1..=EVENT_COUNT + 2)).map(|index| {
        let tail =
            if index + 1 < EVENT_COUNT { index } else { random.random_range(0..EVENT_COUNT) };
        let step = if index + 1 < EVENT_COUNT { 1 } else { random.random_range(1..EVENT_COUNT) };
        let lower = random.random_range(0..period);
        (
            tail,
            (tail + step) % EVENT_COUNT,
            [lower, lower + random.random_range(1..period)].map(f64::from),
        )
    });
    activities.collect()
}

fn generate_event_times(random: &mut Random) -> Problem {
    let (mut builder, period) = (ProblemBuilder::default(), random.random_range(4..=6));
    let activities = list_activities(random, period);
    let (period, is_integer) = (f64::from(period), random.random_bool(0.3));
    for event in 0..EVENT_COUNT {
        let upper = if event == 0 && random.random() {
            0.0
        } else {
            period - f64::from(random.random_bool(0.8))
        };
        builder.add_column(0.0, 0.0, upper, is_integer);
    }
    for (tail, head, [lower, upper]) in activities {
        let weight = *[0.0, 1.0, 2.5, -1.0].choose(random).unwrap();
        builder.objective[head] += weight;
        builder.objective[tail] -= weight;
        let entries = [
            (head, 1.0),
            (tail, -1.0),
            (builder.add_column(weight * period, 0.0, 3.0, true), period),
        ];
        let sides: &[_] = if random.random() {
            &[(lower, upper)]
        } else {
            &[(lower, INFINITY), (-INFINITY, upper)]
        };
        sides.iter().for_each(|&(lower, upper)| _ = builder.add_row(lower, upper, entries));
    }
    builder.build()
}

/// Each activity after the path closes a cycle with it.
fn generate_cycles(random: &mut Random) -> Problem {
    let (mut builder, period) = (ProblemBuilder::default(), random.random_range(4..=6));
    let (activities, is_integer) = (list_activities(random, period), random.random());
    for &(_, _, [lower, upper]) in &activities {
        builder.add_column(f64::from(random.random_range(-1..=5)), lower, upper, is_integer);
    }
    for (index, &(tail, head, _)) in activities.iter().enumerate().skip(EVENT_COUNT - 1) {
        let path =
            (tail.min(head)..tail.max(head)).map(|arc| (arc, if tail < head { -1.0 } else { 1.0 }));
        let (cost, upper) =
            (f64::from(random.random_bool(0.1)), if random.random_bool(0.1) { 1.0 } else { 6.0 });
        let offset = random
            .random_bool(0.9)
            .then(|| (builder.add_column(cost, -4.0, upper, true), -f64::from(period)));
        let side = f64::from(random.random_range(0..2));
        builder.add_row(side, side, path.chain([(index, 1.0)]).chain(offset));
    }
    builder.build()
}

#[test]
fn tensions_keep_the_optimum() {
    check_generated_problems("tensions", 200, generate_event_times);
}

#[test]
fn cycles_keep_the_optimum_and_the_count() {
    check_generated_problems("cycles", 200, generate_cycles);
}

/// The times end at 4, so the fractional tensions of this cycle have no times of their own.
#[test]
fn fractional_tensions_restore_to_integer_times_of_no_higher_cost() {
    let random = &mut Random::seed_from_u64(0);
    for _ in 0..100 {
        let mut builder = ProblemBuilder::default();
        (0..3).for_each(|_| _ = builder.add_column(0.0, 0.0, 4.0, false));
        let weights = [(); 3].map(|()| f64::from(random.random_range(-3..=3)));
        for (tail, weight) in weights.into_iter().enumerate() {
            let (head, offset) = ((tail + 1) % 3, builder.add_column(5.0 * weight, 0.0, 2.0, true));
            builder.objective[head] += weight;
            builder.objective[tail] -= weight;
            builder.add_row(1.0, 5.0, [(head, 1.0), (tail, -1.0), (offset, 5.0)]);
        }
        let original = builder.build();
        let result = run_stage(&original, &Options::default()).unwrap();
        let [first, second] = [(); 2].map(|()| f64::from(random.random_range(20..=36)) / 8.0);
        let mut point = vec![first, second, 10.0 - first - second, 2.0];
        let objective = accept_solution(&result.problem, &mut point).unwrap();
        let restored =
            accept_solution(&original, &mut result.reformulation.restore_solution(point));
        assert!(
            restored.unwrap() <= objective,
            "weights={weights:?} first={first} second={second}"
        );
    }
}
