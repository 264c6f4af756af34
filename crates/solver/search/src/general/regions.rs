//! Decides which subtrees get a [`LocalRoot`], and finds the one for a task.
//!
//! A node gets one when the search below it has cost a multiple of building it, so the time for local
//! roots is a bounded fraction, and only large subtrees have them.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHasher};
use shunter_tree::Decision;

use super::{dispatch::Workspace, preparation::Schedules};
use crate::{pool::Shared, root::LocalRoot};

/// Only nodes at a multiple of this depth are candidates.
const DEPTH_STEP: usize = 4;
const MAX_DEPTH: usize = 2000;
const MAX_COUNTER_COUNT: usize = 200_000;
const MEMORY_BYTES_PER_THREAD: usize = 192 << 20;
/// The same while a lack of memory limits the frontier.
const LOW_MEMORY_BYTES_PER_THREAD: usize = 8 << 20;

/// A subtree with a root of its own.
pub(super) struct Region {
    /// In the columns of the formulation.
    path: Vec<Decision>,
    /// `None` if the subtree has no point of interest.
    pub root: Option<Arc<LocalRoot>>,
    /// What the last thread that searched here has left for the next one.
    pub idle_workspace: Mutex<Option<Workspace>>,
}

impl Region {
    fn estimate_bytes(&self) -> usize {
        let problem = self.root.as_ref().map(|root| root.model.relaxation.lp.get_problem());
        32 * self.path.len()
            + 10_000
            + problem.map_or(0, |problem| {
                200_000
                    + 220 * problem.nonzero_count()
                    + 900 * (problem.column_count() + problem.row_count())
            })
    }
}

#[derive(Default)]
struct Table {
    /// By the hash of the path, with the time of the last use.
    regions: FxHashMap<u64, (Arc<Region>, u64)>,
    /// The search work below a node, by the hash of its path and the depth of its region.
    counters: FxHashMap<(u64, usize), f64>,
    clock: u64,
    byte_count: usize,
    mean_build_work: f64,
    /// The recent fraction of roots that were not worth using.
    rejection_rate: f64,
}

pub(super) struct RegionTable {
    pub top: Arc<LocalRoot>,
    pub schedules: Arc<Schedules>,
    table: Mutex<Table>,
}

/// Returns the bytes that the local roots of a pool may take, and also its local cuts.
pub(super) fn get_memory_budget(shared: &Shared) -> usize {
    let is_memory_low = shared.lock_state().memory.get_max_open_node_count() < usize::MAX;
    shared.thread_count
        * if is_memory_low { LOW_MEMORY_BYTES_PER_THREAD } else { MEMORY_BYTES_PER_THREAD }
}

/// Returns `(depth, hash)` of each candidate node on `path`.
fn hash_prefixes(path: &[Decision]) -> Vec<(usize, u64)> {
    let (mut hasher, mut depth) = (FxHasher::default(), 0);
    let hash_chunk = |chunk: &[Decision]| {
        for Decision { branch, side } in chunk {
            (branch.column, branch.value, *side as u8).hash(&mut hasher);
        }
        depth += DEPTH_STEP;
        (depth, hasher.finish())
    };
    path[..path.len().min(MAX_DEPTH)].chunks_exact(DEPTH_STEP).map(hash_chunk).collect()
}

impl RegionTable {
    pub fn new(top: LocalRoot) -> Self {
        let relaxation = &top.model.relaxation;
        let mean_build_work = 10_000.0 + 500.0 * relaxation.get_iteration_work();
        Self {
            top: Arc::new(top),
            schedules: Arc::default(),
            table: Mutex::new(Table { mean_build_work, ..Table::default() }),
        }
    }

    /// Returns the smallest region that contains the node at `path`.
    pub fn find_region(&self, path: &[Decision]) -> Option<Arc<Region>> {
        let prefixes = hash_prefixes(path);
        let Table { regions, clock, .. } = &mut *self.table.lock();
        *clock += 1;
        prefixes.iter().rev().find_map(|(_, hash)| {
            let (region, last_use) = regions.get_mut(hash)?;
            *last_use = *clock;
            path.starts_with(&region.path).then(|| region.clone())
        })
    }

    /// Charges `work` to the ancestors of a task in `region`. Returns the depth of the one that
    /// should now get a root, if any.
    pub fn record_work(
        &self,
        region: Option<&Region>,
        path: &[Decision],
        work: f64,
        work_factor: f64,
    ) -> Option<usize> {
        let region_depth = region.map_or(0, |region| region.path.len());
        let mut prefixes = hash_prefixes(path);
        prefixes.retain(|&(depth, _)| depth > region_depth);
        let table = &mut *self.table.lock();
        let required_work = work_factor * table.mean_build_work / (1.05 - table.rejection_rate);
        if table.counters.len() > MAX_COUNTER_COUNT {
            table.counters.retain(|_, counter| *counter > 0.2 * required_work);
            if table.counters.len() > MAX_COUNTER_COUNT / 2 {
                table.counters.clear();
            }
        }
        let add_work = |&(depth, hash): &(usize, u64)| {
            let counter = table.counters.entry((hash, region_depth)).or_default();
            *counter += work;
            (depth, *counter)
        };
        let totals: Vec<_> = prefixes.iter().map(add_work).collect();
        totals.first().filter(|&&(_, total)| total > required_work)?;
        prefixes.iter().for_each(|&(_, hash)| _ = table.counters.remove(&(hash, region_depth)));
        // In an unbalanced tree a much deeper node has most of the work, and a smaller problem.
        totals.iter().rfind(|&&(_, total)| total > 0.7 * required_work).map(|&(depth, _)| depth)
    }

    pub fn record_build(&self, work: f64, is_rejected: bool) {
        let table = &mut *self.table.lock();
        table.mean_build_work += 0.2 * (work - table.mean_build_work);
        table.rejection_rate += 0.1 * (f64::from(is_rejected) - table.rejection_rate);
    }

    /// Adds a region, and evicts the least recently used ones beyond the memory budget of `shared`.
    pub fn insert_region(&self, path: &[Decision], root: Option<LocalRoot>, shared: &Shared) {
        let budget_bytes = get_memory_budget(shared);
        let Some((_, hash)) = hash_prefixes(path).pop() else { return };
        let region = Region {
            path: path.to_vec(),
            root: root.map(Arc::new),
            idle_workspace: Mutex::default(),
        };
        // Declared before the guard, so that the regions are freed outside the lock.
        let mut evicted = Vec::new();
        let table = &mut *self.table.lock();
        table.byte_count += region.estimate_bytes();
        evicted.extend(table.regions.insert(hash, (Arc::new(region), table.clock)));
        if table.byte_count > budget_bytes {
            let mut uses: Vec<_> = table.regions.values().map(|&(_, last_use)| last_use).collect();
            let limit = *uses.select_nth_unstable(table.regions.len() / 8).1;
            evicted.extend(
                table.regions.extract_if(|_, entry| entry.1 <= limit).map(|(_, entry)| entry),
            );
        }
        table.byte_count -=
            evicted.iter().map(|(region, _)| region.estimate_bytes()).sum::<usize>();
    }
}
