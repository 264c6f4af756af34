//! The open tree against a plain map of its leaves, through random refinements, clones and snapshots.

use std::collections::BTreeMap;

use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_ledger::{
    Action, BlobHash, Command, Incumbent, JobId, JobSpec, Ledger, NewJob, OpenTree, Operation,
    Preparation, RefinementBatch, WorkerId,
};
use shunter_tree::{Branch, Leaf, LeafId, Refinement, Subtree, SubtreeNode};

const JOB: JobId = JobId(1);

fn apply_action(ledger: &mut Ledger, action: Action) {
    ledger
        .apply(Command { unix_ms: 0, term_id: None, run_id: None, clocks: Vec::new(), action })
        .unwrap();
}

fn start_job() -> Ledger {
    let (mut ledger, blob) = (Ledger::default(), BlobHash::hash_bytes(b"model"));
    let spec = JobSpec {
        settings: None,
        request_id: String::new(),
        name: String::new(),
        model: blob,
        options: Default::default(),
        metadata: Default::default(),
    };
    apply_action(&mut ledger, Operation::Submit(NewJob::from_spec(spec)).into());
    apply_action(&mut ledger, Action::Prepare(JOB, Preparation::Presolved { blob, lattice: None }));
    ledger
}

fn refine_leaves(ledger: &mut Ledger, sequence: u64, subtrees: Vec<(LeafId, Subtree)>) {
    let refinements = (subtrees.into_iter())
        .map(|(leaf_id, subtree)| Refinement { leaf_id, subtree, cutoff: f64::INFINITY })
        .collect();
    let (worker, statistics) = (WorkerId(1), Default::default());
    let batch = RefinementBatch { worker, sequence, refinements, statistics };
    apply_action(ledger, Action::Refine(JOB, vec![batch]));
}

fn get_tree(ledger: &Ledger) -> Option<&OpenTree> {
    ledger.get_job(JOB).unwrap().search.tree.as_ref()
}

fn list_leaves(ledger: &Ledger) -> BTreeMap<LeafId, Leaf> {
    let Some(tree) = get_tree(ledger) else { return BTreeMap::new() };
    let lowest_bound = tree.iter_leaves().map(|(_, bound)| bound).reduce(f64::min);
    assert_eq!(Some(tree.get_lowest_bound()), lowest_bound);
    let ids: Vec<_> = tree.iter_leaves().map(|(id, _)| id).collect();
    let leaves = ids.chunks(3).flat_map(|ids| tree.extract_leaves(ids).list_leaves(tree.root_id()));
    leaves.map(|leaf| (leaf.id, leaf)).collect()
}

fn generate_nodes() -> impl Strategy<Value = Vec<SubtreeNode>> {
    let open = (0..50).prop_map(|bound| vec![SubtreeNode::Open { bound: f64::from(bound) / 7.0 }]);
    let leaf = prop_oneof![Just(vec![SubtreeNode::Closed { solution_count: 0 }]), open];
    leaf.prop_recursive(6, 40, 2, |child| {
        (0..500_u32, -2..3_i64, child.clone(), child).prop_map(|(column, value, down, up)| {
            [vec![SubtreeNode::Branch(Branch { column, value })], down, up].concat()
        })
    })
}

/// Replaces `leaf` in `leaves` with the open leaves of `subtree`.
fn refine_reference(leaves: &mut BTreeMap<LeafId, Leaf>, leaf: Leaf, subtree: &Subtree) {
    leaves.remove(&leaf.id);
    subtree.walk_nodes(leaf, |node, mut leaf, decision| {
        if let Some(decision) = decision {
            leaf.id = leaf.id.derive_child(decision);
            leaf.path.push(decision);
        }
        if let SubtreeNode::Open { bound } = node {
            leaves.insert(leaf.id, Leaf { bound: bound.max(leaf.bound), ..leaf.clone() });
        }
        leaf
    });
}

proptest! {
    #[test]
    fn tree_equals_its_reference(
        steps in prop::collection::vec((any::<prop::sample::Index>(), generate_nodes(), any::<bool>()), 1..40),
    ) {
        let mut ledger = start_job();
        let mut expected = list_leaves(&ledger);
        for (sequence, (choice, nodes, is_restored)) in (0..).zip(steps) {
            let Some(leaf) = expected.values().nth(choice.index(expected.len().max(1))).cloned() else {
                break;
            };
            let (clone, cloned_leaves) = (ledger.clone(), expected.clone());
            let (leaf_id, subtree) = (leaf.id, Subtree::try_from(nodes).unwrap());
            refine_reference(&mut expected, leaf, &subtree);
            refine_leaves(&mut ledger, sequence, vec![(leaf_id, subtree)]);
            if is_restored {
                ledger = Ledger::decode_snapshot(&ledger.encode_snapshot()).unwrap();
            }
            prop_assert_eq!(&list_leaves(&ledger), &expected);
            prop_assert_eq!(list_leaves(&clone), cloned_leaves);
        }
    }
}

fn generate_stack(rng: &mut impl Rng, bound: f64) -> Subtree {
    let mut nodes = Vec::new();
    for _ in 0..rng.random_range(0..12) {
        let (column, value) = (rng.random(), rng.random::<i64>() >> rng.random_range(0..64));
        nodes.push(SubtreeNode::Branch(Branch { column, value }));
        nodes.push(SubtreeNode::Open { bound: bound + f64::from(rng.random_range(0..50)) });
    }
    nodes.push(SubtreeNode::Closed { solution_count: 0 });
    Subtree::try_from(nodes).unwrap()
}

fn assert_leaves(ledger: &Ledger, expected: &[(LeafId, f64)]) {
    let tree = get_tree(ledger).unwrap();
    assert_eq!(tree.leaf_count(), expected.len());
    assert!(expected.iter().all(|&(id, bound)| tree.get_leaf_bound(id) == Some(bound)));
    let lowest_bound = expected.iter().map(|&(_, bound)| bound).fold(f64::INFINITY, f64::min);
    assert_eq!(tree.get_lowest_bound(), lowest_bound);
}

/// The indexes grow and shrink, the slabs reuse entries, and the snapshot has several blocks.
#[test]
fn large_tree_survives_snapshots_and_pruning() {
    let (mut ledger, mut rng) = (start_job(), Xoshiro256PlusPlus::seed_from_u64(1));
    let root_id = get_tree(&ledger).unwrap().root_id();
    let open = SubtreeNode::Open { bound: 0.0 };
    let fork = vec![SubtreeNode::Branch(Branch { column: 0, value: 0 }), open, open];
    let fork = Subtree::try_from(fork).unwrap();
    let mut leaves = fork.list_open_leaves(root_id);
    refine_leaves(&mut ledger, 0, vec![(root_id, fork)]);
    for sequence in 1..=40 {
        let (clone, cloned_leaves, mut subtrees) = (ledger.clone(), leaves.clone(), Vec::new());
        // A refinement may consume a leaf that an earlier one of the same batch opened.
        for _ in 0..2000 {
            let (id, bound) = leaves.swap_remove(rng.random_range(0..leaves.len()));
            let is_closing = sequence % 4 == 0;
            let subtree =
                if is_closing { Subtree::closed(0) } else { generate_stack(&mut rng, bound) };
            leaves.extend(subtree.list_open_leaves(id));
            subtrees.push((id, subtree));
        }
        let consumed_ids = Vec::from_iter(subtrees.iter().map(|&(id, _)| id));
        refine_leaves(&mut ledger, sequence, subtrees);
        assert!(!consumed_ids.iter().any(|&id| get_tree(&ledger).unwrap().is_open(id)));
        if sequence % 10 == 0 {
            assert_leaves(&ledger, &leaves);
            assert_leaves(&clone, &cloned_leaves);
            ledger = Ledger::decode_snapshot(&ledger.encode_snapshot()).unwrap();
        }
    }
    leaves.sort_by(|left, right| left.1.total_cmp(&right.1));
    let objective = leaves[leaves.len() / 2].1;
    let incumbent = Incumbent { objective, column_count: 1, ..Incumbent::default() };
    apply_action(&mut ledger, Action::CommitSolution(JOB, incumbent));
    leaves.retain(|&(_, bound)| bound < objective);
    assert_leaves(&ledger, &leaves);
}
