//! A frontier reports its best regions, and whether it has exchanged leaves with other processes.

use shunter_tree::*;

#[test]
fn regions_follow_added_and_released_leaves() {
    let root_id = LeafId::derive_root(&[]);
    let mut whole = Frontier::default();
    whole.add_leaf(Leaf { id: root_id, path: Vec::new(), bound: 0.0 }, None);
    assert_eq!(whole.get_transfer_count(), 0);

    let create_path =
        |column| vec![Decision { branch: Branch { column, value: 0 }, side: Side::Up }];
    let mut partial = Frontier::default();
    for column in [2, 0, 1] {
        let path = create_path(column);
        let id = root_id.derive_child(path[0]);
        partial.add_leaf(Leaf { id, path, bound: f64::from(column) }, None);
    }
    assert_eq!(partial.get_transfer_count(), 3);
    partial.take_task(Selection::BestBound).unwrap();
    assert_eq!(partial.list_best_regions(1), [(0.0, create_path(0)), (1.0, create_path(1))]);

    partial.release_leaves(1, |node| -node.bound, &mut Checkpoint::default());
    assert_eq!(partial.get_transfer_count(), 4);
    assert_eq!(partial.list_best_regions(1), [(0.0, create_path(0)), (2.0, create_path(2))]);
}
