//! Replays the log of a stopped coordinator, and compares three ways to checkpoint that run.
//!
//! - Refinements: what the log holds.
//! - Every open node: the ledger's snapshot, once per interval.
//! - Primitive nodes, as in UG: once per interval, the path of each unfinished subproblem that has no
//!   unfinished ancestor. A subproblem is a leaf that one worker opened and another one refined. It
//!   is finished when its own worker has no leaf of it left. A restart repeats all work below it.
//!
//! A checkpoint reports only its total search time, which is divided equally among its refinements.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, ensure};
use clap::Parser;
use serde::{Deserialize, Serialize};
use shunter_ledger::{Action, Command, Ledger, OpenTree, RefinementBatch, WorkerId};
use shunter_replication::{BlobId, FileDisk, StateMachine, read_offline_state};
use shunter_tree::LeafId;

#[derive(Parser)]
struct Arguments {
    /// The data directory of a coordinator that ran one job and took no snapshot (64 MiB of log).
    data_directory: PathBuf,
    /// The interval of the two schemes that save a whole state.
    #[arg(long, default_value_t = 1.0)]
    interval_seconds: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Recording(Vec<Command>);

impl StateMachine for Recording {
    type Command = Command;
    type Reply = ();

    fn apply(&mut self, command: Command) {
        self.0.push(command);
    }

    fn list_command_blobs(_: &Command) -> Vec<BlobId> {
        Vec::new()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        Vec::new()
    }
}

struct Subproblem {
    parent: Option<usize>,
    path_bytes: usize,
    search_seconds: f64,
}

/// The state of the run at the end of one interval.
struct Sample {
    open_node_count: usize,
    snapshot_bytes: usize,
    primitive_bytes: usize,
    /// The share of all search time so far that a restart from the primitive nodes repeats.
    primitive_lost_fraction: f64,
}

#[derive(Default)]
struct Replay {
    ledger: Ledger,
    transferred_leaves: HashSet<LeafId>,
    /// A parent precedes its children.
    subproblems: Vec<Subproblem>,
    subproblem_by_leaf: HashMap<LeafId, usize>,
    refinement_bytes: usize,
    last_checkpoint_ms: HashMap<WorkerId, u64>,
    /// The longest time between two checkpoints of one worker, which bounds what its crash repeats.
    max_gap_ms: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let disk = Arc::new(FileDisk::open(&arguments.data_directory)?);
    let Recording(commands) = (read_offline_state(disk, Recording::default()).await)
        .context("cannot read a log without a snapshot")?
        .state;
    let (start_ms, interval_ms) = (
        commands.first().context("the log is empty")?.unix_ms,
        (1000.0 * arguments.interval_seconds) as u64,
    );
    let mut replay =
        Replay { transferred_leaves: find_transferred_leaves(&commands), ..Replay::default() };
    let mut samples = Vec::new();
    for command in commands {
        while command.unix_ms >= start_ms + interval_ms * (samples.len() as u64 + 1)
            && let Some(tree) = get_tree(&replay.ledger)
        {
            samples.push(replay.take_sample(tree)?);
        }
        replay.apply_command(command)?;
    }
    ensure!(!samples.is_empty(), "the job ended within {} s", arguments.interval_seconds);
    print_comparison(&replay, &samples, arguments.interval_seconds);
    Ok(())
}

fn get_tree(ledger: &Ledger) -> Option<&OpenTree> {
    ledger.iter_running_jobs().next()?.search.tree.as_ref()
}

fn list_batches(command: &Command) -> &[RefinementBatch] {
    if let Action::Refine(_, batches) = &command.action { batches } else { &[] }
}

fn find_transferred_leaves(commands: &[Command]) -> HashSet<LeafId> {
    let (mut openers, mut transferred_leaves) = (HashMap::new(), HashSet::new());
    for batch in commands.iter().flat_map(list_batches) {
        for refinement in &batch.refinements {
            if openers.remove(&refinement.leaf_id).is_some_and(|opener| opener != batch.worker) {
                transferred_leaves.insert(refinement.leaf_id);
            }
            let leaves = refinement.subtree.list_open_leaves(refinement.leaf_id);
            openers.extend(leaves.into_iter().map(|(id, _)| (id, batch.worker)));
        }
    }
    transferred_leaves
}

impl Replay {
    fn apply_command(&mut self, command: Command) -> anyhow::Result<()> {
        let batches = list_batches(&command).to_vec();
        if !batches.is_empty() {
            self.refinement_bytes += postcard::to_stdvec(&command)?.len();
        }
        let unix_ms = command.unix_ms;
        // The log also holds commands that the ledger refused.
        self.ledger.apply(command).ok();
        for batch in batches {
            if let Some(last_ms) = self.last_checkpoint_ms.insert(batch.worker, unix_ms) {
                self.max_gap_ms = self.max_gap_ms.max(unix_ms.saturating_sub(last_ms));
            }
            self.attribute_batch(batch)?;
        }
        Ok(())
    }

    fn attribute_batch(&mut self, batch: RefinementBatch) -> anyhow::Result<()> {
        let Some(tree) = get_tree(&self.ledger) else { return Ok(()) };
        if self.subproblems.is_empty() {
            self.subproblems.push(Subproblem { parent: None, path_bytes: 0, search_seconds: 0.0 });
            self.subproblem_by_leaf.insert(tree.root_id(), 0);
        }
        let seconds = batch.statistics.thread_seconds.search / batch.refinements.len() as f64;
        for refinement in batch.refinements {
            let Some(index) = self.subproblem_by_leaf.remove(&refinement.leaf_id) else { continue };
            self.subproblems[index].search_seconds += seconds;
            for (id, _) in refinement.subtree.list_open_leaves(refinement.leaf_id) {
                let mut owner = index;
                if id != refinement.leaf_id && self.transferred_leaves.contains(&id) {
                    let path_bytes = postcard::to_stdvec(&tree.extract_leaves(&[id]))?.len();
                    owner = self.subproblems.len();
                    let parent = Some(index);
                    self.subproblems.push(Subproblem { parent, path_bytes, search_seconds: 0.0 });
                }
                self.subproblem_by_leaf.insert(id, owner);
            }
        }
        Ok(())
    }

    fn take_sample(&self, tree: &OpenTree) -> anyhow::Result<Sample> {
        // First whether it is unfinished, and then whether it or an ancestor is.
        let mut is_repeated = vec![false; self.subproblems.len()];
        for &index in tree.iter_leaves().filter_map(|(id, _)| self.subproblem_by_leaf.get(&id)) {
            is_repeated[index] = true;
        }
        let (mut primitive_bytes, mut lost_seconds, mut total_seconds) =
            (0, 0.0, f64::MIN_POSITIVE);
        for (index, subproblem) in self.subproblems.iter().enumerate() {
            if subproblem.parent.is_some_and(|parent| is_repeated[parent]) {
                is_repeated[index] = true;
            } else if is_repeated[index] {
                primitive_bytes += subproblem.path_bytes;
            }
            total_seconds += subproblem.search_seconds;
            lost_seconds += if is_repeated[index] { subproblem.search_seconds } else { 0.0 };
        }
        Ok(Sample {
            open_node_count: tree.leaf_count(),
            snapshot_bytes: postcard::to_stdvec(tree)?.len(),
            primitive_bytes,
            primitive_lost_fraction: lost_seconds / total_seconds,
        })
    }
}

fn print_comparison(replay: &Replay, samples: &[Sample], interval_seconds: f64) {
    let compute_mean = |get_value: &dyn Fn(&Sample) -> f64| {
        samples.iter().map(get_value).sum::<f64>() / samples.len() as f64
    };
    let seconds = samples.len() as f64 * interval_seconds;
    let (open_node_count, snapshot_bytes) = (
        compute_mean(&|sample| sample.open_node_count as f64),
        compute_mean(&|sample| sample.snapshot_bytes as f64),
    );
    println!(
        "{seconds:.0} s, {} workers, {} subproblems, {open_node_count:.0} open nodes of {:.1} bytes",
        replay.last_checkpoint_ms.len(),
        replay.subproblems.len(),
        snapshot_bytes / open_node_count
    );
    println!(
        "refinements: {:.0} bytes/s; longest time between a worker's checkpoints {:.2} s",
        replay.refinement_bytes as f64 / seconds,
        replay.max_gap_ms as f64 / 1000.0
    );
    println!("every open node: {:.0} bytes/s", snapshot_bytes / interval_seconds);
    println!(
        "primitive nodes: {:.0} bytes/s; a restart repeats {:.0}% of the search so far",
        compute_mean(&|sample| sample.primitive_bytes as f64) / interval_seconds,
        100.0 * compute_mean(&|sample| sample.primitive_lost_fraction)
    );
}
