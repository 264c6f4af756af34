use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_first_order::{Rounding, RoundingRequest, RoundingSchedule};
use shunter_model::{Problem, ProblemBuilder};

const SCHEDULE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 10,
    warm_up_pull: 0.0,
    first_level: 0.02,
    level_growth: 1.05,
    epoch_length: 25,
    phase_epoch_count: 25,
    stall_epoch_count: 75,
    epoch_limit: 600,
};

/// Returns the values and the unsettled count.
fn round_from(
    problem: &Problem,
    values: &[f64],
    schedule: RoundingSchedule,
    thread_count: usize,
) -> (Vec<f64>, usize) {
    let duals = &vec![0.0; problem.row_count()];
    let (model, relaxation) = (problem, problem);
    let request = RoundingRequest {
        model,
        relaxation,
        values,
        duals,
        schedule,
        margin_share: 0.0,
        is_urgent: false,
        cold_epoch_count: 0,
        seed: 1,
    };
    let mut rounding = Rounding::new(request);
    let point = rounding.run_phases(0, &|_| Some(thread_count)).unwrap();
    (point.values.clone(), point.get_unsettled_count())
}

/// Each triangle has three rows, a column of cost 2 for each pair and one of cost 3 for each row. Its
/// relaxation costs 3, with all pairs at one half, and its optimum is 5.
fn create_triangles(count: usize) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..count {
        let pairs = [(); 3].map(|()| builder.add_column(2.0, 0.0, 1.0, true));
        for row in 0..3 {
            let columns =
                [pairs[row], pairs[(row + 1) % 3], builder.add_column(3.0, 0.0, 1.0, true)];
            builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
        }
    }
    builder.build()
}

#[test]
fn breaks_odd_cycles_with_any_thread_count() {
    let problem = create_triangles(6000);
    let start = vec![0.0; problem.column_count()];
    let (mut values, unsettled_count) = round_from(&problem, &start, SCHEDULE, 1);
    assert_eq!(unsettled_count, 0);
    assert_eq!(round_from(&problem, &start, SCHEDULE, 2).0, values);
    assert!(accept_solution(&problem, &mut values).is_ok());
    assert!(problem.compute_objective(&values) <= 1.1 * 5.0 * 6000.0);
}

#[test]
fn opens_the_switch_of_a_big_m_row() {
    let mut builder = ProblemBuilder::default();
    let switch = builder.add_column(50.0, 0.0, 1.0, true);
    let flow = builder.add_column(1.0, 0.0, f64::INFINITY, false);
    builder.add_row(f64::NEG_INFINITY, 0.0, [(flow, 1.0), (switch, -1000.0)]);
    builder.add_row(3.0, f64::INFINITY, [(flow, 1.0)]);
    let (values, unsettled_count) = round_from(&builder.build(), &[0.003, 3.0], SCHEDULE, 1);
    assert_eq!((values[switch], unsettled_count), (1.0, 0));
}

#[test]
fn keeps_a_start_under_a_strong_pull() {
    let (mut builder, size) = (ProblemBuilder::default(), 20);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    for _ in 0..size * size {
        builder.add_column(random.random_range(1.0..2.0), 0.0, 1.0, true);
    }
    for index in 0..size {
        builder.add_row(1.0, 1.0, (0..size).map(|other| (index * size + other, 1.0)));
        builder.add_row(1.0, 1.0, (0..size).map(|other| (other * size + index, 1.0)));
    }
    let (problem, mut start) = (builder.build(), vec![0.0; size * size]);
    let mut assignment: Vec<_> = (0..size).collect();
    assignment.shuffle(&mut random);
    assignment.iter().enumerate().for_each(|(index, other)| start[index * size + other] = 1.0);
    let mut stale_start = start.clone();
    stale_start[assignment[0]] = 0.0;
    let schedule = RoundingSchedule { warm_up_pull: 3.0, ..SCHEDULE };
    assert_eq!(round_from(&problem, &stale_start, schedule, 1), (start.clone(), 0));
    let (unpulled, _) = round_from(&problem, &stale_start, SCHEDULE, 1);
    assert!(problem.compute_objective(&unpulled) < problem.compute_objective(&start));
}

#[test]
fn gives_up_on_a_problem_without_an_integral_point() {
    let mut builder = ProblemBuilder::default();
    let columns = [(); 2].map(|()| builder.add_column(1.0, 0.0, 1.0, true));
    builder.add_row(1.0, 1.0, columns.map(|column| (column, 2.0)));
    let (values, unsettled_count) = round_from(&builder.build(), &[0.5, 0.0], SCHEDULE, 1);
    assert!(unsettled_count > 0);
    assert!(values.iter().all(|value| (0.0..=1.0).contains(value)));
}

#[test]
fn a_margin_is_kept_only_as_far_as_it_is_feasible() {
    for (demand, expected) in [(0.0, 40.0), (46.0, 46.0)] {
        let mut builder = ProblemBuilder::default();
        let add_column =
            |index| (builder.add_column(-10.0 - f64::from(index), 0.0, 9.0, true), 1.0);
        let entries: Vec<_> = (0..10).map(add_column).collect();
        builder.add_row(f64::NEG_INFINITY, 50.0, entries.iter().copied());
        builder.add_row(demand, f64::INFINITY, entries[..6].iter().copied());
        let problem = &builder.build();
        let mut rounding = Rounding::new(RoundingRequest {
            model: problem,
            relaxation: problem,
            values: &[0.0; 10],
            duals: &[0.0; 2],
            schedule: SCHEDULE,
            margin_share: 0.2,
            is_urgent: true,
            cold_epoch_count: 10,
            seed: 1,
        });
        let point = rounding.run_phases(0, &|_| Some(1)).unwrap();
        assert_eq!(point.values.iter().sum::<f64>(), expected, "demand {demand}");
    }
}
