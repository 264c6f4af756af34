//! Measures how fast the ledger applies checkpoints, and the size and speed of its snapshot.
//!
//! Each refinement closes a random open leaf or replaces it with a depth-first stack. Random leaves
//! are the worst case for the caches: the leaves of a real checkpoint are neighbours.

use std::time::{Duration, Instant};

use clap::Parser;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_ledger::{
    Action, BlobHash, Command, JobId, JobSpec, Ledger, NewJob, OpenTree, Operation, Preparation,
    RefinementBatch, WorkerId,
};
use shunter_tree::{Branch, LeafId, Refinement, Subtree, SubtreeNode};

const JOB: JobId = JobId(1);
const REFINEMENTS_PER_COMMAND: usize = 1000;
const STACK_DEPTH: usize = 20;
const COLUMN_COUNT: u32 = 500;
const LEAVES_PER_ASSIGNMENT: usize = 4;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    open_nodes: usize,
    /// The subtree nodes to apply once the tree has its size.
    #[arg(long, default_value_t = 10_000_000)]
    nodes: usize,
    /// The share of a stack's branches that have a closed child.
    #[arg(long, default_value_t = 0.3)]
    closed_fraction: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Workload {
    arguments: Arguments,
    rng: Xoshiro256PlusPlus,
    ledger: Ledger,
    leaves: Vec<(LeafId, f64)>,
    sequence: u64,
}

fn main() {
    let mut workload = Workload::new(Arguments::parse());
    let mut longest_command = Duration::ZERO;
    while workload.leaves.len() < workload.arguments.open_nodes {
        longest_command = longest_command.max(workload.apply_checkpoint().1);
    }
    let (mut node_count, mut duration) = (0, Duration::ZERO);
    while node_count < workload.arguments.nodes {
        let (applied_count, command_duration) = workload.apply_checkpoint();
        (node_count, duration) = (node_count + applied_count, duration + command_duration);
        longest_command = longest_command.max(command_duration);
    }
    println!("apply: {:.1} million nodes/s", node_count as f64 / duration.as_secs_f64() / 1e6);
    let (snapshot, clone_duration) = measure_call(|| workload.ledger.clone());
    longest_command = longest_command.max(workload.apply_checkpoint().1);
    println!("longest command: {longest_command:.1?}; clone for a snapshot: {clone_duration:.1?}");

    let ids: Vec<_> = workload.leaves.iter().rev().take(100_000).map(|&(id, _)| id).collect();
    let count_nodes = |ids| get_tree(&workload.ledger).extract_leaves(ids).nodes().len();
    let (node_count, duration) =
        measure_call(|| ids.chunks(LEAVES_PER_ASSIGNMENT).map(count_nodes).sum::<usize>());
    println!("paths: {:.1} million nodes/s", node_count as f64 / duration.as_secs_f64() / 1e6);

    let (bytes, write_duration) = measure_call(|| snapshot.encode_snapshot());
    let (restored, read_duration) = measure_call(|| Ledger::decode_snapshot(&bytes).unwrap());
    println!(
        "snapshot: {:.1} bytes a leaf; write {write_duration:.2?}; restore {read_duration:.2?}",
        bytes.len() as f64 / get_tree(&restored).leaf_count() as f64
    );
}

impl Workload {
    fn new(arguments: Arguments) -> Self {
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
        let preparation = Preparation::Presolved { blob, lattice: None };
        apply_action(&mut ledger, Action::Prepare(JOB, preparation));
        let leaves = vec![(get_tree(&ledger).root_id(), 50_000.0)];
        let rng = Xoshiro256PlusPlus::seed_from_u64(arguments.seed);
        Self { arguments, rng, ledger, leaves, sequence: 0 }
    }

    /// Returns the number of subtree nodes, and the time that the ledger took.
    fn apply_checkpoint(&mut self) -> (usize, Duration) {
        let refinements: Vec<_> =
            (0..REFINEMENTS_PER_COMMAND).map(|_| self.generate_refinement()).collect();
        let node_count =
            refinements.iter().map(|refinement| refinement.subtree.nodes().len()).sum();
        let (worker, statistics) = (WorkerId(1), Default::default());
        let batch = RefinementBatch { worker, sequence: self.sequence, refinements, statistics };
        self.sequence += 1;
        let action = Action::Refine(JOB, vec![batch]);
        let ((), duration) = measure_call(|| apply_action(&mut self.ledger, action));
        assert_eq!(get_tree(&self.ledger).leaf_count(), self.leaves.len());
        (node_count, duration)
    }

    fn generate_refinement(&mut self) -> Refinement {
        let (leaf_id, bound) = self.leaves.swap_remove(self.rng.random_range(0..self.leaves.len()));
        let is_full = self.leaves.len() >= self.arguments.open_nodes + 2 * STACK_DEPTH;
        let subtree = if is_full { Subtree::closed(0) } else { self.generate_stack(bound) };
        self.leaves.extend(subtree.list_open_leaves(leaf_id));
        Refinement { leaf_id, subtree, cutoff: f64::INFINITY }
    }

    fn generate_stack(&mut self, mut bound: f64) -> Subtree {
        let mut nodes = Vec::new();
        for _ in 0..STACK_DEPTH {
            bound += self.rng.random::<f64>();
            let column = self.rng.random_range(0..COLUMN_COUNT);
            nodes.push(SubtreeNode::Branch(Branch { column, value: 0 }));
            nodes.push(match self.rng.random_bool(self.arguments.closed_fraction) {
                true => SubtreeNode::Closed { solution_count: 0 },
                false => SubtreeNode::Open { bound },
            });
        }
        nodes.push(SubtreeNode::Open { bound });
        Subtree::try_from(nodes).expect("each branch has two children")
    }
}

fn apply_action(ledger: &mut Ledger, action: Action) {
    ledger
        .apply(Command { unix_ms: 0, term_id: None, run_id: None, clocks: Vec::new(), action })
        .expect("the job is running");
}

fn get_tree(ledger: &Ledger) -> &OpenTree {
    ledger.get_job(JOB).ok().and_then(|job| job.search.tree.as_ref()).expect("the job has a tree")
}

fn measure_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = Instant::now();
    (call(), started_at.elapsed())
}
