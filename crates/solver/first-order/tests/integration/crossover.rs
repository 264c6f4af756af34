//! The race of the simplex method against the first-order method with a crossover.

use std::cell::Cell;

use shunter_first_order::create_crossover_source;
use shunter_generate::Generator;
use shunter_relax::{Limits, LpStatus, Simplex};

/// Returns a solver without the race, and one with it.
fn create_solvers() -> (Simplex, Simplex) {
    let generator = Generator::parse_arguments("rail --variables 8000 --seed 3").unwrap();
    let plain = Simplex::new(&generator.generate_model().unwrap().problem);
    let mut racing = plain.clone();
    racing.enable_crossover(create_crossover_source);
    (plain, racing)
}

fn solve_and_certify(simplex: &mut Simplex) -> f64 {
    assert_eq!(simplex.solve(&Limits::default()), LpStatus::Optimal);
    simplex.certify(f64::MAX).bound.get_value()
}

#[test]
fn the_race_reaches_the_same_optimum_in_fewer_pivots() {
    let (mut plain, mut racing) = create_solvers();
    let optimum = solve_and_certify(&mut plain);
    assert!((solve_and_certify(&mut racing) - optimum).abs() <= 1e-6 * optimum);
    assert!(racing.get_approximation_cycles() > 0);
    assert!(racing.get_iteration_count() < plain.get_iteration_count());
}

#[test]
fn a_race_continues_after_an_interruption_in_any_phase() {
    let (mut plain, racing) = create_solvers();
    let (optimum, poll_count) = (solve_and_certify(&mut plain), Cell::new(0));
    let solve_until = |simplex: &mut Simplex, poll_limit: u32| {
        poll_count.set(0);
        let should_stop = || poll_count.replace(poll_count.get() + 1) >= poll_limit;
        simplex.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() })
    };
    assert_eq!(solve_until(&mut racing.clone(), u32::MAX), LpStatus::Optimal);
    let total_count = poll_count.get();
    for step in 0..10 {
        let mut simplex = racing.clone();
        solve_until(&mut simplex, total_count * step / 10);
        assert!((solve_and_certify(&mut simplex) - optimum).abs() <= 1e-6 * optimum, "step {step}");
    }
}
