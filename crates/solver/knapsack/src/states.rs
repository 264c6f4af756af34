//! The undominated sets of flips (Nemhauser and Ullmann), and the way back from a state to its
//! flips.

use crate::{
    instance::Flip,
    target::{Interruption, Target},
};

/// The stages that [`State::recent_flips`] records.
const STAGES_PER_BLOCK: usize = u16::BITS as usize;

/// The history may hold this many entries for each state of the limit.
const HISTORY_FACTOR: usize = 8;

/// The sums of a set of flips.
#[derive(Clone, Copy, Debug, Default)]
pub struct State {
    pub weight: f64,
    pub profit: f64,
    /// The index in the history of the ancestor at the start of this block of stages.
    ancestor: u32,
    recent_flips: u16,
    /// Exact up to [`i16::MAX`] stages.
    pub count: i16,
}

#[derive(Debug, Default)]
pub struct StateList {
    /// Strictly ascending in weight and in profit.
    states: Vec<State>,
    merged: Vec<State>,
    /// The ancestor and the recent flips of each state at the end of each block of stages.
    history: Vec<(u32, u16)>,
    /// The item of each stage.
    stage_items: Vec<u32>,
    state_limit: usize,
    /// The states of all stages.
    work: usize,
    work_limit: usize,
}

impl StateList {
    /// Starts with the empty set of flips.
    pub fn reset(&mut self, state_limit: usize, work_limit: usize) {
        self.states.clear();
        self.states.push(State::default());
        self.history.clear();
        self.stage_items.clear();
        (self.state_limit, self.work, self.work_limit) = (state_limit, 0, work_limit);
    }

    pub fn get_states(&self) -> &[State] {
        &self.states
    }

    pub fn get_work(&self) -> usize {
        self.work
    }

    /// `is_promising` sees the states by ascending weight.
    pub fn retain_states(&mut self, is_promising: impl FnMut(&State) -> bool) {
        self.states.retain(is_promising);
    }

    pub fn get_stage_count(&self) -> usize {
        self.stage_items.len()
    }

    /// Adds a stage that may apply `flip`. It keeps the undominated states that are promising.
    pub fn add_stage(
        &mut self,
        flip: Flip,
        is_promising: impl Fn(&State) -> bool,
    ) -> Result<(), Interruption> {
        let stage = self.stage_items.len();
        let length = self.states.len();
        if length > self.state_limit
            || self.work > self.work_limit
            || self.history.len() > HISTORY_FACTOR * self.state_limit
        {
            return Err(Interruption::StateLimit);
        }
        if stage > 0 && stage.is_multiple_of(STAGES_PER_BLOCK) {
            self.close_block();
        }
        self.stage_items.push(flip.item);
        self.states.push(State { weight: f64::INFINITY, ..State::default() });
        self.work += length;
        self.merged.clear();
        let bit = 1 << (stage % STAGES_PER_BLOCK);
        let (mut kept_index, mut flipped_index, mut best_profit) = (0, 0, f64::NEG_INFINITY);
        for _ in 0..2 * length {
            let (kept, source) = (&self.states[kept_index], &self.states[flipped_index]);
            let (weight, profit) = (source.weight + flip.weight, source.profit + flip.profit);
            let state = if weight < kept.weight || (weight == kept.weight && profit > kept.profit) {
                flipped_index += 1;
                let count = source.count.wrapping_add(flip.count);
                State { weight, profit, recent_flips: source.recent_flips | bit, count, ..*source }
            } else {
                kept_index += 1;
                *kept
            };
            if state.profit > best_profit {
                best_profit = state.profit;
                if is_promising(&state) {
                    self.merged.push(state);
                }
            }
        }
        std::mem::swap(&mut self.states, &mut self.merged);
        Ok(())
    }

    fn close_block(&mut self) {
        for state in &mut self.states {
            let index = self.history.len() as u32;
            self.history.push((state.ancestor, state.recent_flips));
            (state.ancestor, state.recent_flips) = (index, 0);
        }
    }

    /// Returns the most profitable state that weighs at most `weight`.
    pub fn find_best_state(&self, weight: f64) -> Option<&State> {
        self.states[..self.states.partition_point(|state| state.weight <= weight)].last()
    }

    /// Returns the items that `state` flips.
    pub fn trace_flips(&self, state: &State) -> Vec<u32> {
        let (mut ancestor, mut bits) = (state.ancestor, state.recent_flips);
        let mut flipped_items = Vec::new();
        for (block, items) in self.stage_items.chunks(STAGES_PER_BLOCK).enumerate().rev() {
            let is_flipped = |&(index, _): &(usize, &u32)| bits >> index & 1 != 0;
            flipped_items.extend(items.iter().enumerate().filter(is_flipped).map(|(_, item)| item));
            if block > 0 {
                (ancestor, bits) = self.history[ancestor as usize];
            }
        }
        flipped_items
    }

    /// Submits the best state that fits into `residual`, if it reaches the target.
    pub fn submit_best_state(
        &self,
        residual: f64,
        target: &mut Target,
    ) -> Result<(), Interruption> {
        match self.find_best_state(residual).filter(|state| state.profit >= target.profit) {
            Some(state) => target.submit_flips(&self.trace_flips(state), state.profit),
            None => Ok(()),
        }
    }
}
