use rand::{Rng, SeedableRng, seq::IndexedRandom};
use shunter_generate::random::enumerate_feasible_points;
use shunter_model::{Problem, ProblemBuilder};
use shunter_settings::{Overrides, Scope};
use shunter_structure::{Options, detect_path_networks};

use crate::common::{INFINITY, Random, check_generated_problems, run_stage, shuffle_problem};

/// The column of each arc, and the rows of a network from node 0 to the last one, in one of the usual forms.
fn add_network(
    builder: &mut ProblemBuilder,
    random: &mut Random,
    arcs: &[(usize, usize)],
    costs: &[f64],
) -> Vec<usize> {
    let columns = Vec::from_iter(
        arcs.iter().map(|_| builder.add_column(*costs.choose(random).unwrap(), 0.0, 1.0, true)),
    );
    let sink = arcs.iter().map(|arc| arc.1).max().unwrap();
    let list_entries = |node: usize| {
        let signs =
            arcs.iter().map(move |&(tail, head)| f64::from(tail == node) - f64::from(head == node));
        Vec::from_iter(columns.iter().copied().zip(signs))
    };
    match random.random_range(0..5) {
        0 => builder.add_row(-INFINITY, 1.0, list_entries(0)),
        1 => {
            let switch = builder.add_column(costs[0], 0.0, 1.0, true);
            builder.add_row(0.0, 0.0, list_entries(0).into_iter().chain([(switch, -1.0)]))
        }
        _ => builder.add_row(1.0, 1.0, list_entries(0)),
    };
    (1..sink).for_each(|node| _ = builder.add_row(0.0, 0.0, list_entries(node)));
    if random.random_bool(0.2) {
        builder.add_row(-1.0, if random.random() { -1.0 } else { 0.0 }, list_entries(sink));
    }
    columns
}

/// Returns the arcs of a track, whose first `slot_count` are its slots. Whether one slot can directly follow another
/// is random, so a slot can be necessary between two others.
fn list_track_arcs(random: &mut Random, slot_count: usize) -> Vec<(usize, usize)> {
    let sink = 2 * slot_count + 1;
    let mut arcs = Vec::from_iter((0..slot_count).map(|slot| (2 * slot + 1, 2 * slot + 2)));
    arcs.extend(random.random_bool(0.8).then_some((0, sink)));
    for slot in 0..slot_count {
        let earlier_slots = Vec::from_iter((0..slot).filter(|_| random.random_bool(0.5)));
        arcs.extend(earlier_slots.iter().map(|earlier| (2 * earlier + 2, 2 * slot + 1)));
        arcs.extend(
            (earlier_slots.is_empty() || random.random_bool(0.8)).then_some((0, 2 * slot + 1)),
        );
    }
    for head in (0..slot_count).map(|slot| 2 * slot + 2) {
        if arcs.iter().all(|arc| arc.0 != head) || random.random_bool(0.8) {
            arcs.push((head, sink));
        }
    }
    arcs
}

/// Returns the arcs of a network in which each node can follow each earlier one with `probability`.
fn list_random_arcs(
    random: &mut Random,
    node_count: usize,
    probability: f64,
) -> Vec<(usize, usize)> {
    let pairs =
        (0..=node_count).flat_map(|tail| (tail + 1..=node_count + 1).map(move |head| (tail, head)));
    pairs.filter(|&(tail, head)| head == tail + 1 || random.random_bool(probability)).collect()
}

const TRAIN_COSTS: [f64; 7] = [-3.0, -2.0, -1.5, -0.1, 0.0, 0.2, 1.0 / 3.0];

/// Returns the arcs of `train_count` trains, which share some packing, precedence and knapsack rows.
fn add_trains(
    builder: &mut ProblemBuilder,
    random: &mut Random,
    train_count: usize,
    row_count: usize,
) -> Vec<usize> {
    let mut columns = Vec::new();
    for _ in 0..train_count {
        let node_count = random.random_range(1..=2);
        let arcs = list_random_arcs(random, node_count, 0.8);
        columns.extend(add_network(builder, random, &arcs, &TRAIN_COSTS));
    }
    for _ in 0..row_count {
        let (values, upper): (&[f64], f64) = match random.random_range(0..6) {
            0 => (&[1.0, 1.0, -1.0], 1.0),
            1 => (&[1.0, -1.0, -1.0], 0.0),
            2 => (&[-2.0, 0.7, 1.0, 3.0], 2.5),
            _ => (&[1.0], 1.0),
        };
        let length = random.random_range(2..=4);
        let members = Vec::from_iter(columns.choose_multiple(random, length).copied());
        let mut entries = Vec::from_iter(
            members.into_iter().map(|column| (column, *values.choose(random).unwrap())),
        );
        entries.extend(
            random
                .random_bool(0.1)
                .then(|| (builder.add_column(-1.0, 0.0, 1.0, random.random()), 1.0)),
        );
        builder.add_row(
            if random.random_bool(0.1) { 1.0f64.min(upper) } else { -INFINITY },
            upper,
            entries,
        );
    }
    columns
}

fn generate_trains(random: &mut Random) -> Problem {
    let mut builder = ProblemBuilder::default();
    let (train_count, row_count) = (random.random_range(2..=4), random.random_range(1..=5));
    add_trains(&mut builder, random, train_count, row_count);
    builder.build()
}

/// Couples each slot of a track to some of `users`, in one of the usual forms.
fn add_track(
    builder: &mut ProblemBuilder,
    random: &mut Random,
    slot_count: usize,
    users: &[usize],
) {
    let arcs = list_track_arcs(random, slot_count);
    let columns = add_network(builder, random, &arcs, &[0.0]);
    if random.random_bool(0.1) {
        columns[slot_count..].iter().for_each(|&column| builder.is_integer[column] = false);
    }
    for &slot in &columns[..slot_count] {
        let length = random.random_range(1..=2);
        let terms = Vec::from_iter(users.choose_multiple(random, length).map(|&user| (user, 1.0)));
        let (lower, upper) = *[(0.0, 0.0), (0.0, 0.0), (0.0, 0.0), (-INFINITY, 0.0), (0.0, 1.0)]
            .choose(random)
            .unwrap();
        builder.add_row(lower, upper, terms.into_iter().chain([(slot, -1.0)]));
    }
}

fn generate_railway(random: &mut Random) -> Problem {
    let mut builder = ProblemBuilder::default();
    let (slot_count, row_count) = (random.random_range(2..=4), random.random_range(0..=1));
    let users =
        match random.random_bool(0.5) {
            true => add_trains(&mut builder, random, 2, row_count),
            false => Vec::from_iter((0..6).map(|_| {
                builder.add_column(f64::from(random.random_range(-5..=3)), 0.0, 1.0, true)
            })),
        };
    add_track(&mut builder, random, slot_count, &users);
    builder.build()
}

/// One or two persons have an arc for each pair of duties, limits on their duties, and quota rows.
fn generate_crews(random: &mut Random) -> Problem {
    let (builder, duty_count) = (&mut ProblemBuilder::default(), random.random_range(3..=4));
    let (person_count, is_reversed) = (random.random_range(1..=2), random.random::<bool>());
    let mut duties = vec![Vec::new(); duty_count];
    for _ in 0..person_count {
        let arcs = list_random_arcs(random, duty_count, 0.9);
        let costs: &[f64] = if random.random() { &[-1.0] } else { &[-0.5, -0.5, -0.5, 0.25] };
        let columns = add_network(builder, random, &arcs, costs);
        let list_columns = |duty: usize| {
            let arcs = columns.iter().zip(&arcs);
            arcs.filter(move |(_, arc)| duty + 1 == if is_reversed { arc.0 } else { arc.1 })
                .map(|(&column, _)| column)
        };
        duties
            .iter_mut()
            .enumerate()
            .for_each(|(duty, columns)| columns.extend(list_columns(duty)));
        for _ in 0..random.random_range(0..=2) {
            let hours = Vec::from_iter(
                (0..duty_count).map(|_| *[0.0, 7.5, 7.5, 9.0].choose(random).unwrap()),
            );
            let entries = (0..duty_count)
                .flat_map(|duty| list_columns(duty).map(move |column| (column, duty)));
            let lower = if random.random_bool(0.3) { 7.2 } else { -INFINITY };
            builder.add_row(
                lower,
                f64::from(random.random_range(8..=24)),
                entries.map(|(column, duty)| (column, hours[duty])),
            );
        }
    }
    let mut tours = Vec::new();
    for columns in duties.iter().filter(|_| person_count == 2) {
        if random.random_bool(0.7) {
            tours.push(builder.add_column(f64::from(random.random_range(-2..=2)), 0.0, 1.0, true));
            let filler = random.random_bool(0.3).then(|| builder.add_column(0.5, 0.0, 1.0, true));
            let entries = columns.iter().copied().chain(filler).map(|column| (column, -1.0));
            builder.add_row(0.0, 0.0, entries.chain([(tours[tours.len() - 1], 2.0)]));
        }
    }
    let excess = builder.add_column(0.75, 0.0, 3.0, random.random_bool(0.8));
    builder.add_row(-INFINITY, 1.0, tours.iter().map(|&tour| (tour, 1.0)).chain([(excess, -1.0)]));
    for _ in 0..random.random_range(8..=12) {
        let values =
            Vec::from_iter((0..duty_count).map(|_| *[0.6, -0.4, -0.4].choose(random).unwrap()));
        let entries = duties
            .iter()
            .zip(values)
            .flat_map(|(columns, value)| columns.iter().map(move |&column| (column, value)));
        builder.add_row(-INFINITY, 0.0, entries.chain([(excess, -0.5)]));
    }
    std::mem::take(builder).build()
}

#[test]
fn projection_keeps_the_optimum() {
    check_generated_problems("projection", 400, generate_railway);
}

#[test]
fn paths_keep_the_optimum_and_the_count() {
    check_generated_problems("paths", 400, generate_trains);
}

#[test]
fn diagrams_keep_the_optimum() {
    check_generated_problems("diagrams", 200, generate_crews);
}

/// An equal optimum can hide a missing row, so this compares all points.
#[test]
fn projection_has_exactly_the_points_of_the_kept_columns() {
    let scope = Scope::new(
        Overrides::parse_entries([("structure.*", "off"), ("structure.projection", "on")]).unwrap(),
    );
    let mut pair_row_count = 0;
    for seed in 0..300 {
        let random = &mut Random::seed_from_u64(seed);
        let mut builder = ProblemBuilder::default();
        let users = Vec::from_iter((0..5).map(|_| builder.add_column(1.0, 0.0, 1.0, true)));
        add_track(&mut builder, random, 4, &users);
        builder.is_integer.fill(true);
        let original = builder.build();
        let Some(result) = scope.run_inside(|| run_stage(&original, &Options::default())) else {
            continue;
        };
        let original_points = enumerate_feasible_points(&original);
        let mut expected = Vec::from_iter(
            original_points.iter().map(|point| result.reformulation.reduce_solution(point)),
        );
        expected.sort_by(|first, second| first.partial_cmp(second).unwrap());
        expected.dedup();
        assert_eq!(enumerate_feasible_points(&result.problem), expected, "seed={seed}");
        for point in expected {
            assert!(
                original_points.contains(&result.reformulation.restore_solution(point)),
                "seed={seed}"
            );
        }
        pair_row_count +=
            usize::from(!result.reformulation.get_reports()[0].summary.contains(" 0 rows"));
    }
    assert!(pair_row_count > 100, "pair_row_count={pair_row_count}");
}

/// Each train runs on two tracks, and can wait between them. Each run has a coupling row to its slot.
#[test]
fn detection_separates_trains_from_tracks_in_any_order() {
    const SLOT_COUNT: usize = 12;
    for seed in 0..20 {
        let (builder, random) = (&mut ProblemBuilder::default(), &mut Random::seed_from_u64(seed));
        let mut expected = Vec::new();
        let slots = [(); 2].map(|_| {
            let arcs = list_track_arcs(random, SLOT_COUNT);
            expected.push(arcs.len());
            add_network(builder, random, &arcs, &[0.0])
        });
        for train in 0..SLOT_COUNT / 3 {
            let arcs = [
                (1, 4),
                (2, 5),
                (3, 6),
                (4, 7),
                (5, 7),
                (6, 7),
                (0, 1),
                (0, 2),
                (0, 3),
                (4, 5),
                (5, 6),
            ];
            expected.push(arcs.len());
            for (index, &column) in
                add_network(builder, random, &arcs, &[1.0])[..6].iter().enumerate()
            {
                builder.add_row(
                    0.0,
                    0.0,
                    [(column, 1.0), (slots[index / 3][3 * train + index % 3], -1.0)],
                );
            }
        }
        let problem = shuffle_problem(&std::mem::take(builder).build(), random);
        let networks = detect_path_networks(&problem);
        let arc_count: usize = networks.iter().map(|network| network.arcs.len()).sum();
        assert_eq!(
            (networks.len(), arc_count),
            (expected.len(), problem.column_count()),
            "seed={seed}"
        );
    }
}

/// No `f64` stands for the cost of the longer path, and a cutoff at the next lower one must not count it.
#[test]
fn counting_job_gets_no_rounded_path_cost() {
    let mut builder = ProblemBuilder::default();
    let first_arcs = [(); 2].map(|()| {
        let [direct, first, second] =
            [0.0, 100.0, 1.0 / 3.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, [(direct, 1.0), (first, 1.0)]);
        builder.add_row(0.0, 0.0, [(first, 1.0), (second, -1.0)]);
        (first, 1.0)
    });
    builder.add_row(-INFINITY, 1.0, first_arcs);
    let problem = builder.build();
    for is_counting in [false, true] {
        let result = run_stage(&problem, &Options { is_counting, is_audited: false });
        assert_eq!(result.is_some(), !is_counting);
    }
}
