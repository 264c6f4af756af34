//! Finds the leaves that crash workers, from the leaves that each crashed worker held.

use rustc_hash::FxHashMap;
use shunter_tree::LeafId;

/// A machine fault explains one crash, and so does any other leaf of the same worker.
const ISOLATION_CRASH_COUNT: u32 = 2;
const SPLIT_CRASH_COUNT: u32 = 3;
const QUARANTINE_CRASH_COUNT: u32 = 6;

/// How to hand out a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Treatment {
    Normal,
    /// Alone, to a worker that has no other work, so that the next crash identifies it.
    Isolate,
    Split,
    Quarantine,
}

#[derive(Clone, Copy)]
struct Suspicion {
    /// Consecutive crashes without progress, including those of the leaves that it was split from.
    crash_count: u32,
    bound: f64,
    /// False for the result of a split, which gets one attempt.
    has_crashed: bool,
}

#[derive(Default)]
pub(super) struct Suspects(FxHashMap<LeafId, Suspicion>);

impl Suspects {
    pub fn record_crash(&mut self, id: LeafId, bound: f64) {
        let previous = self.0.get(&id).filter(|suspicion| suspicion.bound >= bound);
        let crash_count = previous.map_or(0, |suspicion| suspicion.crash_count) + 1;
        self.0.insert(id, Suspicion { crash_count, bound, has_crashed: true });
    }

    /// Passes the crash count of `parent` on to `child`, if `parent` was split without a search.
    pub fn inherit_suspicion(&mut self, parent: LeafId, child: LeafId) {
        if self.get_treatment(parent) == Treatment::Split {
            self.0.insert(child, Suspicion { has_crashed: false, ..self.0[&parent] });
        }
    }

    pub fn clear_suspicion(&mut self, id: LeafId) {
        if !self.0.is_empty() {
            self.0.remove(&id);
        }
    }

    pub fn retain_leaves(&mut self, is_open: impl Fn(LeafId) -> bool) {
        self.0.retain(|&id, _| is_open(id));
    }

    pub fn get_treatment(&self, id: LeafId) -> Treatment {
        let Some(suspicion) = self.0.get(&id) else { return Treatment::Normal };
        match suspicion.crash_count {
            QUARANTINE_CRASH_COUNT.. => Treatment::Quarantine,
            SPLIT_CRASH_COUNT.. if suspicion.has_crashed => Treatment::Split,
            ISOLATION_CRASH_COUNT.. => Treatment::Isolate,
            _ => Treatment::Normal,
        }
    }
}
