//! Checks flip inequalities against all feasible points of small systems of congruences.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::{CutKind, Separator};
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::common::{assert_valid, get_seed_count};

const TENSION_COUNT: usize = 6;

/// The signs are random, so the matrix need not be that of a graph. Some rows are ranges, have a fractional side or
/// have an offset of another period, and some bounds are fractional.
fn generate_congruences(random: &mut Xoshiro256PlusPlus) -> Problem {
    let (mut builder, period) = (ProblemBuilder::default(), f64::from(random.random_range(7..=12)));
    for _ in 0..TENSION_COUNT {
        let lower =
            f64::from(random.random_range(-3..6)) + [0.0, 0.0, 0.0, 0.5].choose(random).unwrap();
        builder.add_column(
            random.random_range(-2..9).into(),
            lower,
            lower + f64::from(random.random_range(2..9)),
            false,
        );
    }
    for _ in 0..3 {
        let signs = [(); TENSION_COUNT].map(|()| *[-1.0, 0.0, 0.0, 1.0].choose(random).unwrap());
        let value =
            *[period, period, period, -period, 2.0 * period, period + 1.0].choose(random).unwrap();
        let offset = builder.add_column(0.0, -2.0, 2.0, true);
        let side =
            f64::from(random.random_range(0..9)) + if random.random_bool(0.1) { 0.25 } else { 0.0 };
        let width = *[0.0, 0.0, 0.0, 2.0].choose(random).unwrap();
        builder.add_row(side, side + width, signs.into_iter().enumerate().chain([(offset, value)]));
    }
    builder.build()
}

#[test]
fn flip_inequalities_keep_every_point_within_the_bounds() {
    let (seed_count, mut cut_count) = (get_seed_count(150), 0);
    for seed in 0..seed_count {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (root, cliques) = (generate_congruences(random), Default::default());
        let (mut separator, mut simplex) =
            (Separator::new(&root, &cliques, &[], &[]), Simplex::new(&root));
        let mut lower = root.column_lower.to_vec();
        lower[0] += f64::from(random.random_range(0..4)) / 2.0;
        simplex.set_column_bounds(0, lower[0], root.column_upper[0]);
        let node = Problem { column_lower: lower.into(), ..root.clone() };
        for _ in 0..3 {
            if simplex.solve(&Limits::default()) == LpStatus::Optimal {
                let cuts = separator.separate_cuts(
                    &mut simplex,
                    [CutKind::Cycle].into_iter().collect(),
                    &|| false,
                );
                cuts.iter().for_each(|cut| assert_valid(&node, cut, &format!("seed={seed}")));
                simplex.add_rows(
                    cuts.iter().map(|cut| (f64::NEG_INFINITY, cut.upper, cut.get_vector())),
                );
                cut_count += cuts.len() as u64;
            }
        }
    }
    assert!(cut_count > seed_count, "cut_count={cut_count}");
}
