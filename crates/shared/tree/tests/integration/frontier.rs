//! A frontier under random operations neither loses nor duplicates a part of the tree.
//!
//! The region of a node at depth `d` holds `2^(DEPTH - d)` points, and the test plays the ledger.

use std::collections::BTreeMap;

use proptest::prelude::*;
use shunter_tree::*;

const DEPTH: usize = 7;

#[derive(Default)]
struct ReferenceLedger {
    open_paths: BTreeMap<LeafId, Vec<Decision>>,
    point_count: u128,
}

impl ReferenceLedger {
    /// Applies a checkpoint, and assigns the released leaves to `frontier` again.
    fn apply_checkpoint(&mut self, checkpoint: Checkpoint, frontier: &mut Frontier) {
        for Refinement { leaf_id, subtree, .. } in checkpoint.refinements {
            let path = self.open_paths.remove(&leaf_id).expect("the leaf is open");
            subtree.walk_nodes((leaf_id, path), |node, (mut id, mut path), decision| {
                if let Some(decision) = decision {
                    id = id.derive_child(decision);
                    path.push(decision);
                }
                match node {
                    SubtreeNode::Open { .. } => _ = self.open_paths.insert(id, path.clone()),
                    SubtreeNode::Closed { solution_count } => {
                        assert_eq!(solution_count, 1 << (DEPTH - path.len()));
                        self.point_count += solution_count;
                    }
                    SubtreeNode::Branch(_) => {}
                }
                (id, path)
            });
        }
        for (id, hint) in checkpoint.released_leaves {
            frontier.add_leaf(Leaf { id, path: self.open_paths[&id].clone(), bound: 0.0 }, hint);
        }
    }
}

fn explore_randomly(depth: usize, choice: u8) -> Exploration {
    let make_leaf = |depth: usize, is_open: bool| match is_open {
        true => SubtreeNode::Open { bound: f64::from(choice) },
        false => SubtreeNode::Closed { solution_count: 1 << (DEPTH - depth) },
    };
    let nodes = if depth == DEPTH || choice < 24 {
        vec![make_leaf(depth, choice & 1 == 1)]
    } else {
        let branch = SubtreeNode::Branch(Branch { column: depth as u32, value: 0 });
        vec![branch, make_leaf(depth + 1, choice & 3 != 0), make_leaf(depth + 1, choice & 12 != 0)]
    };
    Subtree::try_from(nodes).unwrap().into()
}

fn make_root_frontier() -> (Frontier, LeafId) {
    let (mut frontier, id) = (Frontier::default(), LeafId::derive_root(b"test"));
    frontier.add_leaf(Leaf { id, path: Vec::new(), bound: 0.0 }, None);
    (frontier, id)
}

proptest! {
    #[test]
    fn each_point_is_counted_once(steps in prop::collection::vec((0..8u8, any::<u8>()), 0..400)) {
        let (mut frontier, root_id) = make_root_frontier();
        let mut ledger = ReferenceLedger::default();
        ledger.open_paths.insert(root_id, Vec::new());
        let mut tasks = Vec::new();
        for (operation, choice) in steps {
            match operation {
                0..=1 => tasks.extend(frontier.take_task(Selection::BestBound)),
                2 => tasks.extend(frontier.take_task(Selection::Newest)),
                3..=6 if !tasks.is_empty() => {
                    let task: Task = tasks.swap_remove(usize::from(choice) % tasks.len());
                    let exploration = explore_randomly(task.path.len(), choice);
                    prop_assert!(frontier.complete_task(task.id, exploration, Cutoff::NONE));
                }
                _ => {
                    let mut checkpoint = match choice & 12 {
                        0 => frontier.take_checkpoint(),
                        4 => frontier.take_limited_checkpoint(usize::from(choice >> 5)).0,
                        _ => Checkpoint::default(),
                    };
                    frontier.release_leaves(usize::from(choice % 4), |node| node.bound, &mut checkpoint);
                    ledger.apply_checkpoint(checkpoint, &mut frontier);
                    prop_assert_eq!(frontier.iter_held_leaves().len(), ledger.open_paths.len());
                }
            }
        }
        tasks.extend(std::iter::from_fn(|| frontier.take_task(Selection::Oldest)));
        for task in tasks {
            frontier.complete_task(task.id, explore_randomly(task.path.len(), 0), Cutoff::NONE);
        }
        ledger.apply_checkpoint(frontier.take_checkpoint(), &mut frontier);
        prop_assert_eq!((ledger.point_count, ledger.open_paths.len()), (1 << DEPTH, 0));
    }

    #[test]
    fn decoding_accepts_only_full_binary_trees(bytes in prop::collection::vec(prop::sample::select(&[0_u8, 1, 2, 3, 128, 192]), 0..12)) {
        let bytes = postcard::to_stdvec(&bytes).unwrap();
        if let Ok(subtree) = postcard::from_bytes::<Subtree>(&bytes) {
            let is_branch = |node: &&SubtreeNode| matches!(node, SubtreeNode::Branch(_));
            let branch_count = subtree.nodes().iter().filter(is_branch).count();
            prop_assert_eq!(subtree.nodes().len(), 2 * branch_count + 1);
        }
    }
}

#[test]
fn release_commits_only_the_paths_to_its_leaves() {
    let (mut frontier, _) = make_root_frontier();
    for depth in 0..5 {
        let task = frontier.take_task(Selection::Newest).unwrap();
        frontier.complete_task(task.id, explore_randomly(depth, 255), Cutoff::NONE);
    }
    let mut checkpoint = Checkpoint::default();
    frontier.release_leaves(1, |node| -(node.depth as f64), &mut checkpoint);
    let count_nodes = |checkpoint: &Checkpoint| -> Vec<_> {
        checkpoint.refinements.iter().map(|refinement| refinement.subtree.nodes().len()).collect()
    };
    assert_eq!((count_nodes(&checkpoint), checkpoint.released_leaves.len()), (vec![3], 1));
    assert_eq!(count_nodes(&frontier.take_checkpoint()), [9]);
}

#[test]
fn revoking_a_leaf_drops_its_checkpointed_descendants() {
    let (mut frontier, root_id) = make_root_frontier();
    let root = frontier.take_task(Selection::BestBound).unwrap();
    frontier.complete_task(root.id, explore_randomly(0, 255), Cutoff::NONE);
    assert_eq!(frontier.take_checkpoint().refinements.len(), 1);
    let child = frontier.take_task(Selection::BestBound).unwrap();
    frontier.revoke_leaves(&[root_id]);
    assert!(!frontier.complete_task(child.id, explore_randomly(1, 0), Cutoff::NONE));
    assert_eq!((frontier.queued_count(), frontier.iter_held_leaves().len()), (0, 0));
}

/// A walk from each leaf to the root would visit 8e10 nodes.
#[test]
fn revoking_leaves_of_a_deep_tree_ends() {
    const LEAF_COUNT: usize = 400_000;
    let (mut frontier, root_id) = make_root_frontier();
    for depth in 1..LEAF_COUNT {
        let task_id = frontier.start_task(Selection::BestBound).unwrap().0;
        let branch = SubtreeNode::Branch(Branch { column: depth as u32, value: 0 });
        let [low, high] = [0.0, 1.0].map(|bound| SubtreeNode::Open { bound });
        let subtree = Subtree::try_from(vec![branch, low, high]).unwrap();
        frontier.complete_task(task_id, subtree.into(), Cutoff::NONE);
        if depth % 100 == 99 {
            frontier.take_checkpoint();
        }
    }
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send([LeafId::derive_root(b"other"), root_id].map(|id| {
            frontier.revoke_leaves(&[id]);
            frontier.iter_held_leaves().len()
        }))
    });
    assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(60)), Ok([LEAF_COUNT, 0]));
}

#[test]
fn limited_checkpoints_commit_a_large_subtree_and_many_closed_leaves_in_parts() {
    let ((mut frontier, root_id), mut ledger) = (make_root_frontier(), ReferenceLedger::default());
    ledger.open_paths.insert(root_id, Vec::new());
    for (task_count, choice, open_count) in [(63, 255, 64), (64, 0, 0)] {
        for _ in 0..task_count {
            let task = frontier.take_task(Selection::Oldest).unwrap();
            let exploration = explore_randomly(task.path.len(), choice);
            frontier.complete_task(task.id, exploration, Cutoff::NONE);
        }
        while frontier.has_changes() {
            let (checkpoint, is_limited) = frontier.take_limited_checkpoint(10);
            let sizes = checkpoint.refinements.iter().map(|entry| entry.subtree.nodes().len());
            assert!(sizes.sum::<usize>() <= 11 && (is_limited || !frontier.has_changes()));
            ledger.apply_checkpoint(checkpoint, &mut frontier);
        }
        assert_eq!(ledger.open_paths.len(), open_count);
    }
    assert_eq!(ledger.point_count, 1 << DEPTH);
}
