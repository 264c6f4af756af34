//! The searchers of one portfolio, which take turns on the threads that the source has.

use std::sync::Arc;

use crate::{
    portfolio::{Portfolio, Searcher},
    strategy::StrategyKind,
};

/// This many searchers take turns even on one thread, by default.
const MIN_SEARCHER_COUNT: usize = 3;

enum Slot {
    Unused,
    Paused(Box<Searcher>),
    Running,
    Retired,
}

/// The right to run the searcher `index` of `portfolio` for one slice.
pub(crate) struct Turn {
    pub portfolio: Arc<Portfolio>,
    pub index: usize,
    pub kind: StrategyKind,
    /// It is `None` in the first turn.
    pub searcher: Option<Box<Searcher>>,
}

pub(crate) struct SearcherSet {
    pub portfolio: Arc<Portfolio>,
    /// That of the first searcher.
    pub mean_lbd: f64,
    /// The searchers have these strategies in turn.
    kinds: &'static [StrategyKind],
    slots: Vec<Slot>,
    min_count: usize,
}

impl SearcherSet {
    pub fn new(
        portfolio: Arc<Portfolio>,
        kinds: &'static [StrategyKind],
        thread_count: usize,
    ) -> Self {
        let slots = (0..thread_count.max(MIN_SEARCHER_COUNT)).map(|_| Slot::Unused).collect();
        Self { portfolio, mean_lbd: 0.0, kinds, slots, min_count: MIN_SEARCHER_COUNT }
    }

    pub fn with_min_count(self, min_count: usize) -> Self {
        Self { min_count, ..self }
    }

    pub fn count_live_searchers(&self) -> usize {
        self.slots.iter().filter(|slot| !matches!(slot, Slot::Retired)).count()
    }

    pub fn retire_searchers(&mut self) {
        self.slots.fill_with(|| Slot::Retired);
    }

    /// Takes one of the first searchers, so that fewer threads run fewer of them. The first three share their work as 6:4:2.
    pub fn start_turn(&mut self) -> Option<Turn> {
        let slots = &mut self.slots;
        let running_count = slots.iter().filter(|slot| matches!(slot, Slot::Running)).count();
        let live_slots = slots.iter().enumerate().filter(|entry| !matches!(entry.1, Slot::Retired));
        let rank_slot = |(index, slot): (usize, &Slot)| match slot {
            Slot::Unused => Some((0, index)),
            Slot::Paused(searcher) => {
                Some((searcher.solver.work * (2 + index.min(2).pow(2) as u64), index))
            }
            _ => None,
        };
        let (_, index) =
            live_slots.take(self.min_count.max(running_count + 1)).filter_map(rank_slot).min()?;
        let searcher = match std::mem::replace(&mut slots[index], Slot::Running) {
            Slot::Paused(searcher) => Some(searcher),
            _ => None,
        };
        Some(Turn {
            portfolio: self.portfolio.clone(),
            index,
            kind: self.kinds[index % self.kinds.len()],
            searcher,
        })
    }

    /// Ignores a `turn` of another portfolio.
    pub fn finish_turn(&mut self, Turn { portfolio, index, searcher, .. }: Turn) {
        if let Some(searcher) = searcher.filter(|_| Arc::ptr_eq(&portfolio, &self.portfolio)) {
            if index == 0 {
                self.mean_lbd = searcher.solver.search.restarts.mean_lbds[1];
            }
            let is_retired = searcher.is_stalled() || matches!(self.slots[index], Slot::Retired);
            self.slots[index] = if is_retired { Slot::Retired } else { Slot::Paused(searcher) };
        }
    }
}
