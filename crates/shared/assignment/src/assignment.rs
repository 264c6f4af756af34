//! The kinds of tasks, and what the policy tells one process.

use enum_map::{Enum, EnumMap};
use serde::{Deserialize, Serialize};

use crate::Share;

/// In a smaller cluster, each process divides its threads between the dives and the other kinds.
pub const MIN_DEDICATING_PROCESS_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enum, Serialize, Deserialize)]
pub enum TaskKind {
    /// The simplex root, and the leaves of the tree with their heuristics.
    Tree,
    /// The first-order root relaxation.
    Relax,
    /// Cuts and probing for that relaxation.
    Separate,
    /// Block bounds and the restricted master.
    Decompose,
    /// Solutions from scratch or from a start.
    Construct,
    /// Neighbourhoods and recombination.
    Improve,
    /// Dives by message passing over patterns and stocks.
    PassMessages,
    /// Conflict-driven search without a relaxation, which gives solutions and bounds.
    Satisfy,
}

/// One value for each [`TaskKind`]. [`crate::by_kind`] encodes it.
pub type ByKind<T> = EnumMap<TaskKind, T>;

/// The role of a process that gives all its threads to the dives of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diver {
    pub kind: TaskKind,
    /// Among the divers of `kind`. It selects the variant of the dives.
    pub index: usize,
}

/// The position and the roles of one process. They change as processes come and go.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub process_index: usize,
    pub process_count: usize,
    /// The threads of the processes with a lower `process_index`.
    pub first_thread_index: usize,
    pub cluster_thread_count: usize,
    /// The kinds whose results this process combines for all, and whose state it publishes. During a
    /// fault, no process or two can hold a role.
    #[serde(with = "crate::by_kind")]
    pub is_combiner: ByKind<bool>,
    /// See [`Self::get_diver_index`].
    pub diver: Option<Diver>,
    #[serde(with = "crate::by_kind")]
    pub shares: ByKind<Share>,
    /// Whether some process has finished its root, so that the others can expect to finish theirs.
    pub has_tree: bool,
    /// The bound of the whole job, for decisions that prove nothing.
    pub job_bound: f64,
    /// At least the running time of the job since its root leaf was last open.
    pub tree_age_seconds: f32,
    /// The running time of the job in the ledger.
    pub job_age_seconds: f32,
    /// Whether the process is expected to be lost before the end of an ordinary dive of the construction.
    #[serde(default)]
    pub is_short_lived: bool,
}

/// The processes of a group improve one solution of the population together.
const MAX_GROUP_SIZE: usize = 64;
/// The first processes have other roles, so a group's head has this position in it, or the last.
const GROUP_HEAD_POSITION: usize = 4;

impl Assignment {
    /// Returns the process indices of the group of `process_index`. The groups are about equally large.
    pub fn get_group(&self, process_index: usize) -> std::ops::Range<usize> {
        let process_count = self.process_count.max(1);
        let size = process_count.div_ceil(process_count.div_ceil(MAX_GROUP_SIZE));
        let start = process_index / size * size;
        start..process_count.min(start + size)
    }

    /// Returns the index of the process that merges the moves of the group of `process_index`.
    pub fn get_head_index(&self, process_index: usize) -> usize {
        let group = self.get_group(process_index);
        (group.start + GROUP_HEAD_POSITION).min(group.end - 1)
    }

    /// Returns whether only elected processes run whole dives. Each gets all its threads while its source claims any.
    pub fn has_dedicated_divers(&self) -> bool {
        self.process_count >= MIN_DEDICATING_PROCESS_COUNT
    }

    /// Returns the index of this process among those that run whole dives of `kind`, if it is one of them.
    pub fn get_diver_index(&self, kind: TaskKind) -> Option<usize> {
        match self.has_dedicated_divers() {
            true => self.diver.filter(|diver| diver.kind == kind).map(|diver| diver.index),
            false => Some(self.process_index),
        }
    }

    /// Returns the assignment of a process that knows of no other.
    pub fn for_single_process(thread_count: usize, is_combiner: bool) -> Self {
        Self {
            process_index: 0,
            process_count: 1,
            first_thread_index: 0,
            cluster_thread_count: thread_count,
            is_combiner: ByKind::from_fn(|_| is_combiner),
            diver: None,
            shares: ByKind::from_fn(|_| Share::from_weight(1.0)),
            has_tree: false,
            job_bound: f64::NEG_INFINITY,
            tree_age_seconds: 0.0,
            job_age_seconds: 0.0,
            is_short_lived: false,
        }
    }
}

/// The address of a message between the tasks of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipient {
    Combiner,
    /// By [`Assignment::process_index`].
    Process(usize),
    /// Every process but the sender.
    Others,
}
