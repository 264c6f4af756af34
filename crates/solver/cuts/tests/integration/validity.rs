//! Checks every separated cut against all feasible points of small random problems.
//! `SHUNTER_SEED_COUNT` lengthens the run.

use std::sync::atomic::AtomicBool;

use crate::common::{assert_valid, get_seed_count};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::{
    ApproximateSolution, Cut, CutKind, CutKinds, RootLoopOptions, SeparationMethod, Separator,
};
use shunter_generate::random::{RandomOptions, generate_random_model, solve_by_enumeration};
use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::{CliqueTable, Mode, Options, Presolved, presolve};
use shunter_relax::{Limits, LpStatus, Simplex};

const INFINITY: f64 = f64::INFINITY;

/// Returns a fixed-charge flow node for even seeds, and a packing and covering problem otherwise.
fn generate_structured_problem(seed: u64) -> Problem {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut draw = |maximum: u32| f64::from(rng.random_range(1..=maximum));
    let mut builder = ProblemBuilder::default();
    if seed.is_multiple_of(2) {
        let mut entries = Vec::new();
        for _ in 0..5 {
            let (sign, capacity) = (if draw(3) == 1.0 { -1.0 } else { 1.0 }, 2.0 + draw(40) / 2.0);
            let switch = builder.add_column(draw(20) - 4.0, 0.0, 1.0, true);
            if draw(3) == 1.0 {
                entries.push((switch, sign * capacity));
                continue;
            }
            let flow = builder.add_column(-sign * draw(5), 0.0, INFINITY, false);
            builder.add_row(
                -INFINITY,
                if draw(6) == 1.0 { 1.0 } else { 0.0 },
                [(flow, 1.0), (switch, -capacity)],
            );
            entries.push((flow, sign * draw(2)));
        }
        builder.add_row(-INFINITY, draw(30) - 4.0, entries.clone());
        builder.add_row(
            -INFINITY,
            draw(30),
            entries.into_iter().map(|(column, _)| (column, draw(9) - 3.0)),
        );
    } else {
        (0..10).for_each(|_| _ = builder.add_column(-draw(9), 0.0, 1.0, true));
        for _ in 0..12 {
            let first = draw(10) as usize;
            let columns =
                [first % 10, (first + draw(4) as usize) % 10, (first + 4 + draw(4) as usize) % 10];
            builder.add_row(
                -INFINITY,
                1.0 + f64::from(draw(4) == 1.0),
                columns.map(|column| (column, 1.0)).into_iter().take(1 + draw(2) as usize),
            );
        }
        builder.add_row(-INFINITY, 20.0 + draw(40), (0..10).map(|column| (column, draw(30))));
    }
    builder.build()
}

/// Returns range rows with coefficients up to 1e10, on too many columns for presolve's hulls.
fn generate_large_coefficient_problem(seed: u64) -> Problem {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut builder = ProblemBuilder::default();
    let scale = 10f64.powi(rng.random_range(4..=10));
    for column in 0..7 {
        let lower = f64::from(rng.random_range(-3..=1));
        let is_integer = column > 0 || seed.is_multiple_of(2);
        builder.add_column(
            f64::from(rng.random_range(-9..=9)),
            lower,
            lower + f64::from(rng.random_range(1..=2)),
            is_integer,
        );
    }
    for _ in 0..2 {
        let values = [(); 7].map(|()| (rng.random_range(-0.5..1.0) * scale).round());
        let center: f64 = values
            .iter()
            .zip(&builder.column_lower)
            .map(|(value, lower)| value * (lower + 0.5))
            .sum();
        builder.add_row(
            (center - 0.4 * scale).round(),
            (center + 0.3 * scale).round(),
            values.into_iter().enumerate(),
        );
    }
    builder.build()
}

/// Returns a fixed-charge network with supplies, external arcs, shared switches and open arcs.
fn generate_network_problem(seed: u64) -> Problem {
    const VERTEX_COUNT: usize = 5;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut builder, mut nodes) = (ProblemBuilder::default(), vec![Vec::new(); VERTEX_COUNT]);
    for upper in [1.0, 1.0, 1.0, 1.0, 2.0] {
        builder.add_column(f64::from(rng.random_range(5..30)), 0.0, upper, true);
    }
    for arc in 0..10 {
        let flow = builder.add_column(f64::from(rng.random_range(0..4)), 0.0, INFINITY, false);
        let head = arc % VERTEX_COUNT;
        let tail = rng.random_range(0..=arc.min(VERTEX_COUNT - 1));
        nodes[head].push((flow, if tail == head { 1.5 } else { 1.0 }));
        nodes[tail].extend((tail != head).then_some((flow, -1.0)));
        let (first, capacity) = (rng.random_range(0..5), [6.0, 40.0][rng.random_range(0..2)]);
        let switches = (0..[0, 1, 1, 2][rng.random_range(0..4)])
            .map(|offset| ((first + offset) % 5, -capacity));
        if switches.len() > 0 {
            builder.add_row(-INFINITY, 0.0, switches.chain([(flow, 1.0)]));
        }
    }
    for entries in nodes {
        let demand = f64::from(rng.random_range(-2..8)) / 2.0;
        builder.add_row(demand, if rng.random_bool(0.7) { demand } else { INFINITY }, entries);
    }
    builder.build()
}

/// Returns a periodic timetable of four events.
fn generate_periodic_problem(seed: u64) -> Problem {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut draw = |maximum: u32| f64::from(rng.random_range(0..=maximum));
    let mut builder = ProblemBuilder::default();
    (0..4).for_each(|_| _ = builder.add_column(draw(8) - 4.0, 0.0, 59.0, false));
    for (tail, head) in [(0, 1), (1, 2), (2, 3), (3, 0), (0, 2)] {
        let (offset, lower) = (builder.add_column(draw(200), 0.0, 1.0, true), draw(25));
        builder.add_row(lower, lower + draw(33), [(head, 1.0), (tail, -1.0), (offset, 60.0)]);
    }
    builder.build()
}

fn generate_solved_problems() -> impl Iterator<Item = (String, Presolved, Simplex)> {
    let problems = (0..get_seed_count(300)).flat_map(|seed| {
        [
            (
                format!("random seed {seed}"),
                generate_random_model(seed, &RandomOptions::default()).problem,
            ),
            (format!("structured seed {seed}"), generate_structured_problem(seed)),
            (format!("large seed {seed}"), generate_large_coefficient_problem(seed)),
        ]
        .into_iter()
        .chain(
            (seed % 10 == 0)
                .then(|| (format!("network seed {seed}"), generate_network_problem(seed))),
        )
        .chain(
            (seed % 6 == 1)
                .then(|| (format!("periodic seed {seed}"), generate_periodic_problem(seed))),
        )
    });
    problems.filter_map(|(label, problem)| {
        let presolved =
            presolve(&problem, &Options::new(Mode::ColumnPreserving), &AtomicBool::new(false))
                .ok()?;
        let mut simplex = Simplex::new(&presolved.problem);
        (simplex.solve(&Limits::default()) == LpStatus::Optimal)
            .then_some((label, presolved, simplex))
    })
}

#[test]
fn no_cut_removes_a_feasible_point() {
    let mut counts = [0; CutKind::ALL.len()];
    for (label, presolved, mut simplex) in generate_solved_problems() {
        let mut separator =
            Separator::new(&presolved.problem, &presolved.cliques, &presolved.implications, &[]);
        // The second pass derives cuts from earlier cuts.
        for round_limit in [2, 0] {
            for kind in CutKind::ALL {
                for cut in
                    separator.separate_cuts(&mut simplex, CutKinds::from_iter([kind]), &|| false)
                {
                    assert_valid(&presolved.problem, &cut, &label);
                    counts[cut.kind as usize] += 1;
                }
            }
            let options = RootLoopOptions { round_limit, ..RootLoopOptions::default() };
            if separator.run_root_loop(&mut simplex, &options, &|| false, &mut |_| true).status
                != LpStatus::Optimal
            {
                break;
            }
        }
    }
    assert!(counts.iter().all(|&count| count >= 10), "a separator is hardly tested: {counts:?}");
}

#[test]
fn slack_with_a_range_of_billions_does_not_amplify_rounding_errors() {
    let mut builder = ProblemBuilder::default();
    builder.add_column(6737500534.0, -4.0, -3.0, true);
    builder.add_column(4999999997.0, -2.0, -1.0, true);
    builder.add_row(-44129166833.0, -36792349506.0, [(0, 6919727255.0), (1, 9999999998.0)]);
    let (problem, cliques) = (builder.build(), CliqueTable::default());
    let mut simplex = Simplex::new(&problem);
    assert_eq!(simplex.solve(&Limits::default()), LpStatus::Optimal);
    let kinds = CutKinds::from_iter([CutKind::MixedIntegerRounding]);
    let cuts =
        Separator::new(&problem, &cliques, &[], &[]).separate_cuts(&mut simplex, kinds, &|| false);
    assert!(!cuts.is_empty());
    cuts.iter().for_each(|cut| assert_valid(&problem, cut, "two columns"));
}

#[test]
fn cuts_from_a_noisy_solution_are_valid() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    // The later methods differ only in the size of their windows.
    let mut cut_counts = [0; 7];
    for (label, presolved, simplex) in generate_solved_problems() {
        let problem = &presolved.problem;
        let values: Vec<f64> = simplex
            .get_column_values()
            .iter()
            .map(|value| value + rng.random_range(-0.02..0.02))
            .collect();
        let solution = ApproximateSolution { problem, values: &values, tolerance: 1e-3 };
        let separator = Separator::new(problem, &presolved.cliques, &presolved.implications, &[]);
        for (method, cut_count) in SeparationMethod::ALL.iter().copied().zip(&mut cut_counts) {
            for cut in separator.separate_solution(&solution, method, &mut rng, &|| false) {
                assert_valid(problem, &cut, &label);
                *cut_count += 1;
            }
        }
    }
    assert!(
        cut_counts.iter().all(|&count| count > 50),
        "a method is hardly tested: {cut_counts:?}"
    );
}

#[test]
fn root_loop_closes_most_of_the_gap_and_never_passes_the_optimum() {
    let mut closed_shares = Vec::new();
    for (label, presolved, mut simplex) in generate_solved_problems() {
        let Some(optimum) = solve_by_enumeration(&presolved.problem).into_optimum() else {
            continue;
        };
        let relaxation = simplex.get_objective_value();
        let mut separator =
            Separator::new(&presolved.problem, &presolved.cliques, &presolved.implications, &[]);
        let result = separator.run_root_loop(
            &mut simplex,
            &RootLoopOptions::default(),
            &|| false,
            &mut |_| true,
        );
        assert_eq!(
            simplex.get_problem().row_count(),
            presolved.problem.row_count() + result.cut_count
        );
        let bound = simplex.certify(INFINITY).bound.get_value();
        assert!(
            bound <= optimum.objective + 1e-6 + 1e-15 * optimum.objective.abs(),
            "{label}: bound {bound}, {optimum:?}"
        );
        if optimum.objective > relaxation + 1e-3 {
            closed_shares.push(
                (simplex.get_objective_value() - relaxation) / (optimum.objective - relaxation),
            );
        }
    }
    let mean = closed_shares.iter().sum::<f64>() / closed_shares.len() as f64;
    assert!(mean > 0.9, "mean closed gap {mean}");
}

fn separate_point(problem: &Problem, values: &[f64], method: SeparationMethod) -> Vec<Cut> {
    let (solution, cliques) =
        (ApproximateSolution { problem, values, tolerance: 1e-6 }, CliqueTable::default());
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    Separator::new(problem, &cliques, &[], &[]).separate_solution(
        &solution,
        method,
        &mut rng,
        &|| false,
    )
}

#[test]
fn split_disaggregates_a_demand_over_exclusive_big_m_arcs() {
    let mut builder = ProblemBuilder::default();
    for _ in 0..3 {
        let flow = builder.add_column(0.0, 0.0, INFINITY, false);
        let switch = builder.add_column(0.0, 0.0, 1.0, true);
        builder.add_row(-INFINITY, 0.0, [(flow, 1.0), (switch, -12.0)]);
    }
    builder.add_row(1.0, 1.0, [(1, 1.0), (3, 1.0), (5, 1.0)]);
    builder.add_row(2.5, INFINITY, [(0, 1.0), (2, 1.0), (4, 1.0)]);
    let (problem, values) = (builder.build(), [0.1, 0.5, 3.0, 0.3, 2.0, 0.2]);
    let cuts = separate_point(
        &problem,
        &values,
        SeparationMethod::find_by_name("splits_24").replace_size(5),
    );
    assert!(cuts.iter().any(|cut| cut.compute_violation(&values) > 0.05), "{cuts:?}");
    cuts.iter().for_each(|cut| assert_valid(&problem, cut, "three arcs"));
}

#[test]
fn product_bounds_the_members_of_a_choice_by_their_facility_count() {
    let mut builder = ProblemBuilder::default();
    (0..3).for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, true));
    let count = builder.add_column(0.0, 0.0, 4.0, true);
    builder.add_row(1.0, 1.0, [(0, 1.0), (1, 1.0), (2, 1.0)]);
    builder.add_row(-INFINITY, 0.0, [(0, 1.0), (1, 1.0), (count, -1000.0)]);
    let (problem, values) = (builder.build(), [0.4, 0.4, 0.2, 0.3]);
    let cuts = separate_point(&problem, &values, SeparationMethod::find_by_name("products"));
    let is_product = |cut: &Cut| cut.indices == [0, 1, 3] && cut.values == [1.0, 1.0, -1.0];
    assert!(cuts.iter().any(is_product), "{cuts:?}");
    cuts.iter().for_each(|cut| assert_valid(&problem, cut, "one facility"));
}

/// Returns a train whose locomotives of two types all leave on one of two arcs. The columns are the
/// counts, and then the two flows and the switch of each arc.
fn generate_consist_problem(powers: [f64; 2], demand: f64, has_integer_flows: bool) -> Problem {
    let mut builder = ProblemBuilder::default();
    (0..2).for_each(|_| _ = builder.add_column(0.0, 0.0, 3.0, true));
    for _ in 0..2 {
        let flows = [(); 2].map(|()| (builder.add_column(0.0, 0.0, 3.0, has_integer_flows), 1.0));
        let switch = builder.add_column(0.0, 0.0, 1.0, true);
        builder.add_row(-INFINITY, 0.0, flows.into_iter().chain([(switch, -12.0)]));
    }
    builder.add_row(1.0, 1.0, [(4, 1.0), (7, 1.0)]);
    builder.add_row(demand, INFINITY, powers.into_iter().enumerate());
    for count in 0..2 {
        builder.add_row(0.0, 0.0, [(count, -1.0), (2 + count, 1.0), (5 + count, 1.0)]);
    }
    builder.build()
}

#[test]
fn probing_hull_requires_a_whole_consist_on_each_arc() {
    let problem = generate_consist_problem([4.0, 3.0], 5.0, true);
    // The first arc has 1.5 locomotives per unit of its switch, which have enough power.
    let values = [2.25, 0.0, 0.75, 0.0, 0.5, 1.5, 0.0, 0.5];
    let cuts =
        separate_point(&problem, &values, SeparationMethod::find_by_name("probing_row_hulls"));
    let is_hull = |cut: &Cut| cut.indices == [2, 3, 4] && cut.values == [-1.0, -1.0, 2.0];
    assert!(cuts.iter().any(is_hull), "{cuts:?}");
}

#[test]
fn probing_cuts_of_random_points_are_valid() {
    let (mut rng, mut cut_counts) = (Xoshiro256PlusPlus::seed_from_u64(1), [0; 2]);
    for index in 0..20 {
        let powers = [(); 2].map(|()| f64::from(rng.random_range(4..12)) / 2.0);
        let problem =
            generate_consist_problem(powers, rng.random_range(3..9).into(), index % 2 == 0);
        let values =
            Vec::from_iter(problem.column_upper.iter().map(|upper| upper * rng.random::<f64>()));
        let methods = [
            SeparationMethod::find_by_name("products"),
            SeparationMethod::find_by_name("probing_hulls_18").replace_size(8),
        ];
        for (method, cut_count) in methods.into_iter().zip(&mut cut_counts) {
            for cut in separate_point(&problem, &values, method) {
                assert_valid(&problem, &cut, &format!("consist {index}"));
                *cut_count += 1;
            }
        }
    }
    assert!(cut_counts.iter().all(|&count| count >= 20), "{cut_counts:?}");
}

#[test]
fn cuts_keep_distant_points_of_an_unbounded_column() {
    let mut cut_count = 0;
    for (lower, upper, sign) in
        [(0.0, INFINITY, 1.0), (-INFINITY, 0.0, -1.0), (-INFINITY, INFINITY, 1.0)]
    {
        for is_integer in [false, true] {
            let mut builder = ProblemBuilder::default();
            builder.add_column(0.0, 0.0, 5.0, true);
            builder.add_column(0.0, lower, upper, is_integer);
            builder.add_row(-INFINITY, 0.5, [(0, 1.0), (1, -1e-13 * sign)]);
            for cut in separate_point(
                &builder.build(),
                &[0.5, 0.0],
                SeparationMethod::find_by_name("rows"),
            ) {
                assert!(cut.compute_violation(&[5.0, 1e14 * sign]) <= 0.0, "{cut:?}");
                cut_count += 1;
            }
        }
    }
    assert!(cut_count >= 2, "only {cut_count} cuts");
}

#[test]
fn demand_opens_an_arc_under_a_big_m_coefficient() {
    for is_integer in [false, true] {
        let mut builder = ProblemBuilder::default();
        for _ in 0..2 {
            let flow = builder.add_column(0.0, 0.0, INFINITY, is_integer);
            let switch = builder.add_column(0.0, 0.0, INFINITY, true);
            builder.add_row(-INFINITY, 0.0, [(flow, 1.0), (switch, -1e5)]);
        }
        builder.add_row(20.0, INFINITY, [(0, 1.0), (2, 1.0)]);
        let values = [10.0, 1e-4, 10.0, 1e-4];
        let cuts =
            separate_point(&builder.build(), &values, SeparationMethod::find_by_name("rows"));
        assert!(cuts.iter().any(|cut| cut.compute_violation(&values) > 0.99), "{cuts:?}");
        assert!(cuts.iter().all(|cut| cut.compute_violation(&[20.0, 1.0, 0.0, 0.0]) <= 0.0));
    }
}
