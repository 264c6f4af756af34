use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::*;
use shunter_model::{Problem, ProblemBuilder};

/// Three tasks, each done by its column `2 * task` at cost 10 or `2 * task + 1` at cost 3. At most
/// two cheap columns may be used.
fn create_builder() -> ProblemBuilder {
    let mut builder = ProblemBuilder::default();
    for _ in 0..3 {
        let columns = [10.0, 3.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
    }
    builder.add_row(f64::NEG_INFINITY, 2.0, [1, 3, 5].map(|column| (column, 1.0)));
    builder
}

fn build_problem() -> Problem {
    create_builder().build()
}

fn create_point(values: [f64; 6]) -> WorkingPoint {
    WorkingPoint::new(&build_problem(), values.to_vec())
}

fn switch_task(task: u32) -> Move {
    Move(vec![(2 * task, -1.0), (2 * task + 1, 1.0)])
}

#[test]
fn compatible_moves_combine_and_others_are_refused() {
    let mut point = create_point([1.0, 0.0, 1.0, 0.0, 1.0, 0.0]);
    assert_eq!(point.apply_move(&switch_task(0)), Some(7.0));
    assert_eq!(point.apply_move(&switch_task(0)), None, "breaks the column bounds");
    assert_eq!(point.apply_move(&Move(vec![(2, -0.5), (3, 0.5)])), None, "is fractional");
    assert_eq!(point.apply_move(&switch_task(1)), Some(7.0));
    assert_eq!(point.apply_move(&switch_task(2)), None, "breaks the shared row");
    assert_eq!((point.get_objective(), point.violated_row_count()), (16.0, 0));
}

#[test]
fn a_violated_row_is_selected_and_its_repair_lowers_the_subproblem_objective() {
    let (problem, mut point) = (build_problem(), create_point([1.0, 0.0, 0.0, 0.0, 1.0, 0.0]));
    let guide = Guide::from_point(&problem, point.get_values().to_vec());
    let region = Region { shape: Shape::Paths, classes: ClassSet::ALL, size: 1 };
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    let columns = select_columns(&point, &guide, &RowStructure::new(&problem), region, &mut random);
    assert_eq!(columns, [2, 3]);
    let subproblem = Subproblem::new(&point, columns, 100.0);
    assert_eq!(
        shunter_acceptance::accept_solution(&subproblem.problem, &mut [0.0, 0.0, 1.0]).unwrap(),
        0.0
    );
    let mut repaired = [0.0, 1.0, 0.0];
    assert_eq!(
        shunter_acceptance::accept_solution(&subproblem.problem, &mut repaired).unwrap(),
        -97.0
    );
    assert_eq!(point.apply_move(&subproblem.convert_to_move(&repaired)), Some(-3.0));
    assert_eq!(point.violated_row_count(), 0);
}

#[test]
fn the_relaxation_of_a_subproblem_has_the_cuts_on_its_columns() {
    let mut builder = create_builder();
    builder.add_row(f64::NEG_INFINITY, 1.0, [(1, 1.0), (3, 1.0)]);
    builder.add_row(f64::NEG_INFINITY, 1.0, [(1, 1.0), (4, 0.5)]);
    let guide =
        Guide::new(&builder.build(), vec![0.1, 0.9, 0.3, 0.7, 0.5, 0.5], &[1., 2., 3., 4., 5., 6.]);
    let point = create_point([0.0, 1.0, 1.0, 0.0, 0.0, 1.0]);
    let subproblem = Subproblem::new(&point, vec![2, 3], 0.0);
    let GuidedRelaxation { problem, values, duals } =
        GuidedRelaxation::new(&subproblem, &point, &guide);
    assert_eq!((values, duals), (vec![0.3, 0.7], vec![2.0, 4.0, 5.0]));
    assert_eq!((problem.get_row(2).indices, problem.row_upper[2]), (&[1][..], 0.0));
}

#[test]
fn difference_has_only_the_columns_in_which_a_target_differs() {
    let (point, mut random) =
        (create_point([1.0, 0.0, 1.0, 0.0, 1.0, 0.0]), Xoshiro256PlusPlus::seed_from_u64(0));
    let targets: [&[f64]; 2] = [&[0.0, 1.0, 1.0, 0.0, 1.0, 0.0], &[1.0, 0.0, 1.0, 0.0, 0.5, 0.5]];
    let columns = select_difference(
        &point,
        &targets,
        &[],
        &RowStructure::new(&build_problem()),
        100,
        &mut random,
    );
    assert_eq!(columns, [0, 1, 4, 5]);
}

#[test]
fn virtual_switch_replaces_a_real_one_at_its_cost() {
    assert!(VirtualSwitches::new(&build_problem()).is_none());
    let mut builder = create_builder();
    let flow = builder.add_column(0.0, 0.0, 5.0, true);
    builder.add_row(f64::NEG_INFINITY, 0.0, [(1, -5.0), (flow, 1.0)]);
    builder.add_row(1.0, 5.0, [(flow, 1.0)]);
    let problem = builder.build();
    let elastic = VirtualSwitches::new(&problem).unwrap().extend_problem(&problem, 7.0);
    let verify_point = |switch| {
        shunter_acceptance::accept_solution(
            &elastic,
            &mut [1.0, 0.0, 1.0, 0.0, 1.0, 0.0, 5.0, switch],
        )
        .ok()
    };
    assert_eq!([0.0, 1.0].map(verify_point), [None, Some(37.0)]);
}

#[test]
fn columns_behind_a_long_row_are_free_with_its_other_columns() {
    let (mut builder, mut hours) = (ProblemBuilder::default(), Vec::new());
    let [staff, overtime] = [9.0, 2.0].map(|cost| builder.add_column(cost, 0.0, 99.0, true));
    builder.add_row(f64::NEG_INFINITY, 0.0, [(staff, -1.0), (overtime, 1.0)]);
    hours.extend((0..200).map(|_| (builder.add_column(-3.0, 0.0, 1.0, true), 1.0)));
    hours.windows(2).for_each(|pair| _ = builder.add_row(0.0, 1.0, pair.to_vec()));
    builder.add_row(
        f64::NEG_INFINITY,
        0.0,
        hours.into_iter().chain([(staff, -5.0), (overtime, -1.0)]),
    );
    let (problem, random) = (builder.build(), &mut Xoshiro256PlusPlus::seed_from_u64(0));
    let target = Vec::from_iter((0..202).map(|column| f64::from(column == 50)));
    let point = WorkingPoint::new(&problem, vec![0.0; 202]);
    assert_eq!(
        select_difference(&point, &[&target], &[], &RowStructure::new(&problem), 9, random),
        [0, 1, 50]
    );
}

#[test]
fn small_violations_do_not_add_up_beyond_the_tolerance() {
    let mut builder = ProblemBuilder::default();
    let columns = [1.0, 0.0].map(|cost| builder.add_column(cost, 0.0, 1000.0, false));
    builder.add_row(1000.0, 1000.0, columns.map(|column| (column, 1.0)));
    builder.add_row(0.0, 2000.0, columns.map(|column| (column, 1.0)));
    let mut point = WorkingPoint::new(&builder.build(), vec![1000.0, 0.0]);
    let step = Move(vec![(0, -1.0), (1, 1.0 - 5e-10)]);
    let applied_count = (0..500).filter_map(|_| point.apply_move(&step)).count();
    assert!(applied_count > 100 && point.is_feasible(), "applied_count={applied_count}");
}
