//! Keeps the local cuts of a pool within their memory budget, by evicting those of the worst open nodes.
//!
//! Best-first search reaches those nodes last, or never. Such a node then starts from the cuts of the root.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

use super::CutList;

/// An eviction goes on until the cuts take this share of the budget, so that it is rare.
const EVICTION_TARGET: f64 = 0.75;

/// The cuts of one open node.
pub(crate) struct EvictableCuts(Mutex<Option<Arc<CutList>>>);

impl EvictableCuts {
    /// Returns `None` after the eviction.
    pub fn get_list(&self) -> Option<Arc<CutList>> {
        self.0.lock().clone()
    }
}

#[derive(Default)]
pub(crate) struct CutMemory {
    /// The bytes of the local cuts that exist.
    pub total_bytes: Arc<AtomicUsize>,
    /// The bound and the cuts of each open node, and of some that are closed.
    nodes: Mutex<Vec<(f64, Weak<EvictableCuts>)>>,
}

impl CutMemory {
    pub fn register_cuts(&self, list: Arc<CutList>, bound: f64) -> Arc<EvictableCuts> {
        let (cuts, nodes) = (Arc::new(EvictableCuts(Some(list).into())), &mut *self.nodes.lock());
        if nodes.len() == nodes.capacity() {
            nodes.retain(|(_, cuts)| cuts.strong_count() > 0);
            nodes.reserve(nodes.len());
        }
        nodes.push((bound, Arc::downgrade(&cuts)));
        cuts
    }

    pub fn evict_cuts(&self, max_bytes: usize) {
        if self.total_bytes.load(Relaxed) <= max_bytes {
            return;
        }
        let nodes = &mut *self.nodes.lock();
        nodes.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
        while self.total_bytes.load(Relaxed) as f64 > EVICTION_TARGET * max_bytes as f64
            && let Some((_, cuts)) = nodes.pop()
        {
            cuts.upgrade().inspect(|cuts| *cuts.0.lock() = None);
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_cuts::{Cut, CutKind};

    use super::*;
    use crate::general::{SumLayout, node_cuts::CutRow};

    #[test]
    fn nodes_with_the_highest_bounds_lose_their_cuts() {
        let memory = CutMemory::default();
        let layout = SumLayout { root_column_count: 1, root_row_count: 0, ids: Vec::new() };
        let create_node = |bound: u32| {
            let cut =
                Cut { indices: vec![0], values: vec![1.0], upper: 1.0, kind: CutKind::Gomory };
            let rows = vec![Arc::new(CutRow::from_local_cut(cut, &layout, &memory.total_bytes))];
            (
                bound,
                memory
                    .register_cuts(CutList { rows, retired_rows: Vec::new() }.into(), bound.into()),
            )
        };
        let nodes = Vec::from_iter((0..100).map(|index| create_node(index * 37 % 100)));
        let total_bytes = memory.total_bytes.load(Relaxed);
        for (max_bytes, expected_count) in [(total_bytes, 100), (total_bytes * 4 / 5, 60)] {
            memory.evict_cuts(max_bytes);
            assert!(
                nodes
                    .iter()
                    .all(|(bound, cuts)| cuts.get_list().is_some() == (*bound < expected_count))
            );
        }
    }
}
