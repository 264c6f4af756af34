use shunter_lns::*;
use shunter_model::ProblemBuilder;

/// A cycle of 200 nodes, in which arc `i` leaves node `i`. Node 0 receives a fixed unit, and node 150
/// has to deliver one. The arcs from 150 on are empty, so the unit can only go forward.
fn create_unbalanced_cycle(
    add_rows: impl FnOnce(&mut ProblemBuilder),
) -> (WorkingPoint, RowStructure) {
    let mut builder = ProblemBuilder::default();
    (0..200).for_each(|_| _ = builder.add_column(1.0, 0.0, 5.0, true));
    for node in 0..200 {
        let demand = f64::from(node == 150) - f64::from(node == 0);
        builder.add_row(demand, demand, [((node + 199) % 200, 1.0), (node, -1.0)]);
    }
    add_rows(&mut builder);
    let problem = builder.build();
    (WorkingPoint::new(&problem, vec![0.0; 200]), RowStructure::new(&problem))
}

#[test]
fn a_distant_surplus_and_shortage_cancel() {
    let (mut point, structure) = create_unbalanced_cycle(|_| {});
    assert_eq!(point.violated_row_count(), 2);
    balance_flows(&mut point, &structure);
    assert_eq!(point.get_values(), [vec![1.0; 150], vec![0.0; 50]].concat());
    assert_eq!((point.violated_row_count(), point.get_objective()), (0, 150.0));
}

#[test]
fn the_only_path_may_violate_a_total() {
    let (mut point, structure) = create_unbalanced_cycle(|builder| {
        builder.add_row(f64::NEG_INFINITY, 0.0, [(7, 1.0), (160, 2.0)]);
        builder.add_row(f64::NEG_INFINITY, 17.0, (0..20).map(|arc| (arc, 1.0)));
    });
    balance_flows(&mut point, &structure);
    assert_eq!(point.iter_violated_rows().collect::<Vec<_>>(), [200, 201]);
    assert_eq!(point.list_global_excesses(), [(201, 3.0)]);
}
