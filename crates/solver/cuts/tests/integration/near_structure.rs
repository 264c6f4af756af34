//! Checks the separators that detect a structure on problems that only nearly have it.
//! `SHUNTER_SEED_COUNT` lengthens the run.

use crate::common::{assert_valid, get_seed_count};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::{ApproximateSolution, CutKind, CutKinds, SeparationMethod, Separator};
use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::CliqueTable;
use shunter_relax::{Limits, LpStatus, Simplex};
use shunter_settings::{Overrides, Scope};

const INFINITY: f64 = f64::INFINITY;

fn choose_value(rng: &mut impl Rng, values: &[f64]) -> f64 {
    *values.choose(rng).unwrap()
}

/// Returns a fixed-charge network with columns in three or four balance rows, arcs with gains or a
/// negative lower bound, and switches that leak or can be negative.
fn generate_near_network(rng: &mut impl Rng) -> Problem {
    const NODE_COUNT: usize = 4;
    let (mut builder, mut nodes) = (ProblemBuilder::default(), vec![Vec::new(); NODE_COUNT]);
    for _ in 0..3 {
        let lower = if rng.random_bool(0.05) { -1.0 } else { 0.0 };
        builder.add_column(f64::from(rng.random_range(20..90)), lower, 1.0, true);
    }
    for arc in 0..8 {
        let lower = if rng.random_bool(0.03) { -2.0 } else { 0.0 };
        let flow = builder.add_column(f64::from(rng.random_range(0..4)), lower, INFINITY, false);
        let (head, tail) = (arc % NODE_COUNT, rng.random_range(0..=arc.min(NODE_COUNT - 1)));
        nodes[head].push((flow, if rng.random_bool(0.1) { 1.5 } else { 1.0 }));
        nodes[tail].extend((tail != head).then_some((flow, -1.0)));
        if rng.random_bool(0.6) {
            let leak = if rng.random_bool(0.1) { 0.5 } else { 0.0 };
            builder.add_row(-INFINITY, leak, [(rng.random_range(0..3), -50.0), (flow, 1.0)]);
        }
    }
    for _ in 0..2 {
        let (upper, is_integer) = (choose_value(rng, &[1.0, 1.0, 1.0, 2.0]), rng.random_bool(0.9));
        let column = builder.add_column(f64::from(rng.random_range(0..6)), 0.0, upper, is_integer);
        let skipped_node = rng.random_range(0..=NODE_COUNT);
        for node in (0..NODE_COUNT).filter(|&node| node != skipped_node) {
            nodes[node].push((column, choose_value(rng, &[5.0, 5.0, -5.0])));
        }
    }
    for entries in nodes {
        let demand = choose_value(rng, &[-2.5, 0.0, 0.0, 5.0, 5.0, 7.5]);
        builder.add_row(demand, if rng.random_bool(0.5) { demand } else { INFINITY }, entries);
    }
    builder.build()
}

/// Returns a timetable with several periods, scaled rows, and event times that do not cancel.
fn generate_near_timetable(rng: &mut impl Rng) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..4 {
        let (cost, lower) = (f64::from(rng.random_range(-4..=4)), choose_value(rng, &[0.0, -7.5]));
        builder.add_column(cost, lower, 59.0, false);
    }
    for (tail, head) in [(0, 1), (1, 2), (2, 3), (3, 0), (0, 2)] {
        let offset = builder.add_column(f64::from(rng.random_range(0..200)), 0.0, 1.0, true);
        let (lower, width) = (f64::from(rng.random_range(0..25)), rng.random_range(0..34));
        let scale = choose_value(rng, &[1.0, 1.0, -1.0, 3.0]);
        let weight = choose_value(rng, &[1.0, 1.0, 1.0, 1.0, 1.0, 1.25]);
        let period = choose_value(rng, &[60.0, 60.0, 30.0, 47.5]);
        let entries = [(head, scale), (tail, -scale * weight), (offset, scale * period)];
        let sides = [scale * lower, scale * (lower + f64::from(width))];
        builder.add_row(sides[0].min(sides[1]), sides[0].max(sides[1]), entries);
    }
    builder.build()
}

/// Returns arcs under choice rows that nearly exclude each other, with switches that are not binary.
fn generate_near_choice(rng: &mut impl Rng) -> Problem {
    let (mut builder, mut switches, mut flows) = (ProblemBuilder::default(), vec![], vec![]);
    for _ in 0..3 {
        let (lower, upper) = (choose_value(rng, &[0.0, 0.0, -1.0]), choose_value(rng, &[1.0, 2.0]));
        let switch = builder.add_column(f64::from(rng.random_range(1..30)), lower, upper, true);
        let (cost, lower) = (f64::from(rng.random_range(-2..4)), choose_value(rng, &[0.0, -1.0]));
        let flow = builder.add_column(cost, lower, 3.0, rng.random_bool(0.3));
        let entries = [(switch, choose_value(rng, &[-12.0, -2.5])), (flow, 1.0)];
        builder.add_row(-INFINITY, choose_value(rng, &[0.0, 0.0, 0.5]), entries);
        switches.push((switch, choose_value(rng, &[1.0, 1.0, 1.0, 2.0, -1.0])));
        flows.push((flow, choose_value(rng, &[1.0, 3.0, 4.5])));
    }
    builder.add_row(choose_value(rng, &[0.0, 1.0]), choose_value(rng, &[1.0, 2.0]), switches);
    builder.add_row(choose_value(rng, &[2.5, 5.0]), INFINITY, flows);
    builder.build()
}

/// Returns lines whose further cars nearly need their train, and two demands for cars.
fn generate_near_line_plan(rng: &mut impl Rng) -> Problem {
    let (mut builder, mut demands) = (ProblemBuilder::default(), [vec![], vec![]]);
    for _ in 0..3 {
        let (lower, upper) =
            (choose_value(rng, &[0.0, 0.0, 0.0, -1.0]), choose_value(rng, &[1.0, 1.0, 2.0]));
        let train = builder.add_column(f64::from(rng.random_range(20..60)), lower, upper, true);
        let (cost, lower) =
            (f64::from(rng.random_range(-1..4)), choose_value(rng, &[0.0, 0.0, -1.0]));
        let cars = builder.add_column(cost, lower, 3.0, rng.random_bool(0.7));
        let entries = [
            (train, choose_value(rng, &[-3.0, -3.0, -2.5])),
            (cars, choose_value(rng, &[1.0, 1.0, 1.5])),
        ];
        builder.add_row(-INFINITY, choose_value(rng, &[0.0, 0.0, 1.0]), entries);
        for demand in &mut demands {
            demand.extend([(train, 2.0), (cars, choose_value(rng, &[1.0, 1.0, 0.0, -1.0, 0.5]))]);
        }
    }
    for demand in demands {
        builder.add_row(
            choose_value(rng, &[2.5, 4.0, 6.0]),
            choose_value(rng, &[9.0, INFINITY]),
            demand,
        );
    }
    builder.build()
}

/// Returns three or four events on one track, with fixed orders, unequal distances, and pairs that need no order.
fn generate_near_machine(rng: &mut impl Rng) -> Problem {
    let mut builder = ProblemBuilder::default();
    let event_count = if rng.random_bool(0.1) { 4 } else { 3 };
    for _ in 0..event_count {
        let (cost, lower) =
            (rng.random_range(1..9), choose_value(rng, &[-2.0, 0.0, 1.5, 3.1, 6.0]));
        builder.add_column(cost.into(), lower, 60.0, false);
    }
    for (first, second) in
        (0..event_count).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        let upper = if rng.random_bool(0.03) { 2.0 } else { 1.0 };
        let order =
            builder.add_column(rng.random_range(-1..=1).into(), 0.0, upper, rng.random_bool(0.97));
        for (tail, head, value) in [(first, second, 1.0), (second, first, 0.0)] {
            let (distance, scale) = (
                choose_value(rng, &[2.0, 3.0, 4.3, 5.0, 7.0, -1.0]),
                choose_value(rng, &[1.0, 1.0, 0.3]),
            );
            let big_m = if value == 1.0 && rng.random_bool(0.1) { 0.0 } else { 70.0 };
            let weight = if rng.random_bool(0.03) { 1.25 } else { 1.0 };
            let entries = [
                (head, scale),
                (tail, -scale * weight),
                (order, scale * big_m * (1.0 - 2.0 * value)),
            ];
            let side = scale * (distance - big_m * value);
            match rng.random_bool(0.5) {
                true => builder.add_row(side, INFINITY, entries),
                false => {
                    builder.add_row(-INFINITY, -side, entries.map(|entry| (entry.0, -entry.1)))
                }
            };
        }
    }
    builder.build()
}

/// Checks the cuts of `kind` and of `methods` at the LP optimum, and returns their number.
fn check_cuts(
    generate_problem: fn(&mut Xoshiro256PlusPlus) -> Problem,
    kind: CutKind,
    methods: &[SeparationMethod],
) -> usize {
    let (cliques, mut cut_count) = (CliqueTable::default(), 0);
    for seed in 0..get_seed_count(400) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let problem = generate_problem(&mut rng);
        let mut simplex = Simplex::new(&problem);
        if simplex.solve(&Limits::default()) != LpStatus::Optimal {
            continue;
        }
        let mut separator = Separator::new(&problem, &cliques, &[], &[]);
        let values = simplex.get_column_values().to_vec();
        let solution = ApproximateSolution { problem: &problem, values: &values, tolerance: 1e-3 };
        let kinds = CutKinds::from_iter([kind]);
        let mut cuts = separator.separate_cuts(&mut simplex, kinds, &|| false);
        for &method in methods {
            cuts.extend(separator.separate_solution(&solution, method, &mut rng, &|| false));
        }
        cuts.iter().for_each(|cut| assert_valid(&problem, cut, &format!("seed {seed}")));
        cut_count += cuts.len();
    }
    cut_count
}

#[test]
fn network_cuts_are_valid_on_near_networks() {
    assert!(check_cuts(generate_near_network, CutKind::Network, &[]) > 100);
}

#[test]
fn rounding_cuts_are_valid_on_near_line_plans() {
    for kind in [CutKind::MixedIntegerRounding, CutKind::Gomory] {
        assert!(
            check_cuts(generate_near_line_plan, kind, &[SeparationMethod::find_by_name("rows")])
                > 200
        );
    }
}

/// Unused lines are at both bounds of their cars, and only the variable bound gives this cut.
#[test]
fn demand_for_cars_gives_a_demand_for_trains() {
    let (mut builder, mut demand) = (ProblemBuilder::default(), Vec::new());
    for line in 0..6 {
        let train = builder.add_column(f64::from(50 + line), 0.0, 1.0, true);
        let cars = builder.add_column(1.0, 0.0, 6.0, true);
        builder.add_row(-INFINITY, 0.0, [(train, -6.0), (cars, 1.0)]);
        demand.extend([(train, 4.0), (cars, 1.0)]);
    }
    builder.add_row(23.0, INFINITY, demand);
    let (problem, cliques) = (builder.build(), CliqueTable::default());
    let mut simplex = Simplex::new(&problem);
    simplex.solve(&Limits::default());
    let cuts = Separator::new(&problem, &cliques, &[], &[]).separate_cuts(
        &mut simplex,
        CutKinds::ALL,
        &|| false,
    );
    assert!(
        cuts.iter().any(|cut| cut.indices == [0, 2, 4, 6, 8, 10] && cut.upper == -3.0),
        "{cuts:?}"
    );
}

#[test]
fn cycle_cuts_are_valid_on_near_timetables() {
    assert!(check_cuts(generate_near_timetable, CutKind::Cycle, &[]) > 50);
}

#[test]
fn sequencing_cuts_are_valid_on_near_machines() {
    let overrides = Overrides::parse_entries([("separator.cycles", "off")]).unwrap();
    Scope::new(overrides)
        .run_inside(|| assert!(check_cuts(generate_near_machine, CutKind::Cycle, &[]) > 200));
}

#[test]
fn probing_and_split_cuts_are_valid_on_near_choices() {
    let methods = [
        SeparationMethod::find_by_name("products"),
        SeparationMethod::find_by_name("probing_hulls_18"),
        SeparationMethod::find_by_name("choice_hulls_20"),
        SeparationMethod::find_by_name("splits_24"),
        SeparationMethod::find_by_name("descent"),
    ];
    assert!(check_cuts(generate_near_choice, CutKind::FlowCover, &methods) > 100);
}
