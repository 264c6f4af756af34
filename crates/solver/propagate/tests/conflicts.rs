//! Checks learned conflicts and their propagation against the enumerated points of small models.

use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_model::{Problem, ProblemBuilder};
use shunter_propagate::{BoundChange, Conflict, Domain};

/// Column 0 is continuous.
const UPPER_BOUNDS: [u32; 10] = [3, 3, 2, 1, 1, 1, 1, 1, 1, 1];

fn generate_problem(random: &mut impl Rng) -> Problem {
    let mut builder = ProblemBuilder::default();
    for (column, upper) in UPPER_BOUNDS.into_iter().enumerate() {
        builder.add_column(random.random_range(-3..=3).into(), 0.0, upper.into(), column > 0);
    }
    for _ in 0..14 {
        let columns = sample(random, UPPER_BOUNDS.len(), 4).into_iter();
        let entries = Vec::from_iter(
            columns.map(|column| (column, [-0.3, -0.1, 0.1, 0.2][random.random_range(0..4)])),
        );
        builder.add_row(-0.7, f64::from(random.random_range(0..=4)) / 10.0, entries);
    }
    builder.build()
}

fn enumerate_points(problem: &Problem, threshold: f64) -> Vec<Vec<f64>> {
    let decode_point = |mut code: u32| {
        Vec::from(UPPER_BOUNDS.map(|upper| {
            let value = code % (upper + 1);
            code /= upper + 1;
            f64::from(value)
        }))
    };
    let mut points =
        Vec::from_iter((0..UPPER_BOUNDS.iter().map(|upper| upper + 1).product()).map(decode_point));
    points.retain_mut(|point| {
        accept_solution(problem, point).is_ok_and(|objective| objective <= threshold)
    });
    points
}

fn satisfies_bounds(point: &[f64], bounds: &[BoundChange]) -> bool {
    bounds.iter().all(|bound| bound.get_violation(point[bound.column as usize]) <= 0.0)
}

#[test]
fn no_conflict_or_deduction_excludes_a_point_of_interest() {
    let mut conflict_count = 0;
    for seed in 0..300 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (problem, threshold) =
            (generate_problem(random), f64::from(random.random_range(-3..8)));
        let points = enumerate_points(&problem, threshold);
        let mut domain = Domain::new(&problem);
        domain.accepts_small_steps = seed % 2 == 0;
        domain.enable_learning(usize::MAX);
        domain.limit_objective(threshold);
        for _ in 0..60 {
            if domain.commit_global_bounds(8).is_err() {
                assert!(points.is_empty(), "seed {seed}: the global bounds are infeasible");
                break;
            }
            let mut decisions = Vec::new();
            for column in
                (0..12).map(|_| random.random_range(1..UPPER_BOUNDS.len())).collect::<Vec<_>>()
            {
                if domain.is_fixed(column) {
                    continue;
                }
                let down = BoundChange::upper(column, domain.get_lower()[column]);
                decisions.push(if random.random() { down } else { down.negate() });
                let result = domain.apply_change(decisions[decisions.len() - 1]);
                let changes = Vec::from_iter(domain.iter_changes(0..domain.get_trail_length()));
                for point in points.iter().filter(|point| satisfies_bounds(point, &decisions)) {
                    assert!(
                        result.is_ok() && satisfies_bounds(point, &changes),
                        "seed {seed}: {point:?}"
                    );
                }
                if result.is_err() {
                    break;
                }
            }
            for conflict in domain.take_learned_conflicts().conflicts {
                let excluded =
                    points.iter().find(|point| satisfies_bounds(point, &conflict.literals));
                assert_eq!(excluded, None, "seed {seed}: {conflict:?}");
                conflict_count += usize::from(!points.is_empty());
            }
            domain.backtrack_to_global_bounds();
        }
    }
    assert!(conflict_count > 300, "conflict_count={conflict_count}");
}

#[test]
fn learned_conflict_propagates_what_the_rows_do_not() {
    let mut builder = ProblemBuilder::default();
    let [first, second, third] = [(); 3].map(|()| builder.add_column(0.0, 0.0, 1.0, true));
    builder.add_row(f64::NEG_INFINITY, 2.0, [(first, 1.0), (second, 1.0), (third, 1.0)]);
    builder.add_row(f64::NEG_INFINITY, 1.0, [(first, 1.0), (second, 1.0), (third, -1.0)]);
    let mut domain = Domain::new(&builder.build());
    domain.enable_learning(2);
    domain.fix_column(first, 1.0).unwrap();
    assert!(!domain.is_fixed(second));
    assert!(domain.fix_column(second, 1.0).is_err());
    domain.backtrack_to_global_bounds();
    domain.fix_column(second, 1.0).unwrap();
    assert_eq!(domain.get_upper()[first], 0.0);
}

#[test]
fn repeated_changes_of_a_bound_visit_its_conflicts_once() {
    let mut builder = ProblemBuilder::default();
    let [first, second] = [(); 2].map(|()| builder.add_column(0.0, 0.0, 5000.0, true));
    let mut domain = Domain::new(&builder.build());
    for value in (1..=1000).map(f64::from) {
        let literals =
            vec![BoundChange::lower(first, value), BoundChange::lower(second, 5000.0 - value)];
        domain.add_conflict(&Conflict { literals, level_count: 2 });
    }
    domain.propagate().unwrap();
    let earlier_count = domain.get_visited_entry_count();
    for value in 1..=1000 {
        domain.tighten_bound(BoundChange::lower(first, value.into())).unwrap();
    }
    domain.propagate().unwrap();
    assert_eq!(domain.get_upper()[second], 3999.0);
    assert!(domain.get_visited_entry_count() - earlier_count < 100_000);
}

/// Each of the items is implied by one long row, so the full analysis would read 200 million entries.
#[test]
fn shortening_shares_the_entry_limit_of_an_analysis() {
    const ITEM_COUNT: usize = 10_000;
    let mut builder = ProblemBuilder::default();
    (0..=ITEM_COUNT).for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, true));
    let (items, capacity) = ((1..=ITEM_COUNT).map(|column| (column, 1.0)), ITEM_COUNT as f64);
    builder.add_row(f64::NEG_INFINITY, capacity, [(0, capacity)].into_iter().chain(items.clone()));
    builder.add_row(1.0, f64::INFINITY, items);
    let mut domain = Domain::new(&builder.build());
    domain.enable_learning(usize::MAX);
    assert!(domain.propagate().is_ok() && domain.tighten_bound(BoundChange::lower(0, 1.0)).is_ok());
    assert!(domain.propagate().is_err());
    assert!(!domain.take_learned_conflicts().conflicts.is_empty());
    let entry_count = domain.get_visited_entry_count();
    assert!((20_000_000..21_000_000).contains(&entry_count), "{entry_count} entries");
}
