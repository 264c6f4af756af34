//! The open tree against a plain map of its leaves, through random refinements, clones and snapshots.

use std::collections::BTreeMap;

use proptest::prelude::*;
use shunter_ledger::{
    Action, BlobHash, Command, JobId, JobSpec, Ledger, OpenTree, Preparation, RefinementBatch,
    WorkerId,
};
use shunter_tree::{Branch, Leaf, LeafId, Refinement, Subtree, SubtreeNode};

const JOB: JobId = JobId(1);

fn apply_action(ledger: &mut Ledger, action: Action) {
    ledger.apply(Command { unix_ms: 0, clock: None, action }).unwrap();
}

fn get_tree(ledger: &Ledger) -> Option<&OpenTree> {
    ledger.get_job(JOB).unwrap().tree.as_ref()
}

fn list_leaves(ledger: &Ledger) -> BTreeMap<LeafId, Leaf> {
    let Some(tree) = get_tree(ledger) else { return BTreeMap::new() };
    assert!(tree.iter_leaves().map(|(_, bound)| bound).is_sorted());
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
        let (mut ledger, blob) = (Ledger::default(), BlobHash::hash_bytes(b"model"));
        let spec = JobSpec {
            request_id: String::new(),
            name: String::new(),
            model: blob,
            options: Default::default(),
            metadata: Default::default(),
        };
        apply_action(&mut ledger, Action::Submit { spec, starts: Vec::new(), replaced_job: None });
        apply_action(&mut ledger, Action::Prepare(JOB, Preparation::Presolved { blob, lattice: None }));
        let mut expected = list_leaves(&ledger);
        for (sequence, (choice, nodes, is_restored)) in (0..).zip(steps) {
            let Some(leaf) = expected.values().nth(choice.index(expected.len().max(1))).cloned() else {
                break;
            };
            let (clone, cloned_leaves) = (ledger.clone(), expected.clone());
            let (leaf_id, subtree) = (leaf.id, Subtree::try_from(nodes).unwrap());
            refine_reference(&mut expected, leaf, &subtree);
            let refinements = vec![Refinement { leaf_id, subtree, cutoff: f64::INFINITY }];
            let batch = RefinementBatch { worker: WorkerId(1), sequence, refinements, statistics: Default::default() };
            apply_action(&mut ledger, Action::Refine(JOB, vec![batch]));
            if is_restored {
                ledger = postcard::from_bytes(&postcard::to_stdvec(&ledger).unwrap()).unwrap();
            }
            prop_assert_eq!(&list_leaves(&ledger), &expected);
            prop_assert_eq!(list_leaves(&clone), cloned_leaves);
        }
    }
}
