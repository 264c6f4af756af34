use rand::Rng;
use shunter_model::{Problem, ProblemBuilder};

use crate::common::{INFINITY, Random, check_generated_problems};

/// Two choices of three columns, and most products between them. Some products share a column.
fn generate_transfers(random: &mut Random) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..14 {
        builder.add_column(f64::from(random.random_range(-5..9)), 0.0, 1.0, true);
    }
    for members in [0..3, 3..6] {
        builder.add_row(
            f64::from(random.random_bool(0.6)),
            1.0,
            members.map(|member| (member, 1.0)),
        );
    }
    let has_limits = random.random_bool(0.5);
    for index in 0..9 {
        let (product, factors) = (6 + index % 8, [index / 3, 3 + index % 3]);
        if random.random_bool(0.8) {
            builder.add_row(
                -1.0,
                INFINITY,
                [(product, 1.0), (factors[0], -1.0), (factors[1], -1.0)],
            );
            for factor in factors.into_iter().filter(|_| has_limits) {
                builder.add_row(-INFINITY, 0.0, [(product, 1.0), (factor, -1.0)]);
            }
        }
    }
    builder.build()
}

#[test]
fn products_of_choices_keep_all_points() {
    check_generated_problems("products", 300, generate_transfers);
}
