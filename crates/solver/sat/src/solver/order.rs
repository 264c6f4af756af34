//! Orders the variables by their recent part in conflicts (VSIDS).

const NOT_QUEUED: u32 = u32::MAX;
const MAX_INCREMENT: f32 = 1e25;
const HEAP_ARITY: usize = 4;

#[derive(Clone, Copy)]
struct VariableState {
    activity: f32,
    heap_position: u32,
    /// The position in `sequence`.
    rank: u32,
    /// The latest value (phase saving).
    phase: i32,
}

/// Most variables of a large formula are in no recent conflict. They stay out of the heap, and follow in a fixed sequence.
pub(super) struct VariableOrder {
    states: Vec<VariableState>,
    /// `(activity, variable)`.
    heap: Vec<(f32, u32)>,
    sequence: Vec<u32>,
    /// Each earlier variable of `sequence` is fixed or in `heap`.
    next_rank: u32,
    increment: f32,
}

impl VariableOrder {
    pub fn new() -> Self {
        Self {
            states: Vec::new(),
            heap: Vec::new(),
            sequence: Vec::new(),
            next_rank: 0,
            increment: 1.0,
        }
    }

    pub fn add_variable(&mut self, phase: i32) {
        let rank = self.states.len() as u32;
        self.states.push(VariableState { activity: 0.0, heap_position: NOT_QUEUED, rank, phase });
        self.sequence.push(rank);
    }

    /// Forgets all activities, and lets `permute` change the fixed sequence.
    pub fn reset_order(&mut self, permute: impl FnOnce(&mut [u32])) {
        permute(&mut self.sequence);
        for (rank, &variable) in (0..).zip(&self.sequence) {
            let state = &mut self.states[variable as usize];
            *state = VariableState { activity: 0.0, heap_position: NOT_QUEUED, rank, ..*state };
        }
        self.heap.clear();
        (self.next_rank, self.increment) = (0, 1.0);
    }

    pub fn get_activity(&self, variable: usize) -> f32 {
        self.states[variable].activity
    }

    #[inline]
    pub fn get_phase(&self, variable: usize) -> i32 {
        self.states[variable].phase
    }

    #[inline]
    pub fn set_phase(&mut self, variable: usize, phase: i32) {
        self.states[variable].phase = phase;
    }

    #[inline]
    pub fn insert_variable(&mut self, variable: usize) {
        let state = self.states[variable];
        if state.activity == 0.0 {
            self.next_rank = self.next_rank.min(state.rank);
        } else if state.heap_position == NOT_QUEUED {
            self.heap.push((state.activity, variable as u32));
            self.sift_up(self.heap.len() - 1, (state.activity, variable as u32));
        }
    }

    pub fn bump_variable(&mut self, variable: usize) {
        let state = &mut self.states[variable];
        state.activity += self.increment;
        let (position, item) = (state.heap_position, (state.activity, variable as u32));
        match position {
            NOT_QUEUED => self.insert_variable(variable),
            _ => self.sift_up(position as usize, item),
        }
    }

    pub fn decay_activities(&mut self, decay: f32) {
        self.increment /= decay;
        if self.increment > MAX_INCREMENT {
            // The floor keeps a variable of an old conflict ahead of those without any.
            let rescale = |activity: &mut f32| {
                *activity = (*activity / MAX_INCREMENT).max(activity.min(1e-12))
            };
            self.states.iter_mut().for_each(|state| rescale(&mut state.activity));
            self.heap.iter_mut().for_each(|item| rescale(&mut item.0));
            rescale(&mut self.increment);
        }
    }

    pub fn find_best_variable(&mut self, is_fixed: impl Fn(usize) -> bool) -> Option<usize> {
        while let Some(&(_, variable)) = self.heap.first() {
            if !is_fixed(variable as usize) {
                return Some(variable as usize);
            }
            self.remove_first();
        }
        loop {
            let variable = *self.sequence.get(self.next_rank as usize)? as usize;
            if !is_fixed(variable) {
                return Some(variable);
            }
            self.next_rank += 1;
        }
    }

    #[inline]
    fn store_item(&mut self, position: usize, item: (f32, u32)) {
        self.heap[position] = item;
        self.states[item.1 as usize].heap_position = position as u32;
    }

    fn sift_up(&mut self, mut position: usize, item: (f32, u32)) {
        while position > 0 && self.heap[(position - 1) / HEAP_ARITY].0 < item.0 {
            self.store_item(position, self.heap[(position - 1) / HEAP_ARITY]);
            position = (position - 1) / HEAP_ARITY;
        }
        self.store_item(position, item);
    }

    fn remove_first(&mut self) {
        let (_, variable) = self.heap.swap_remove(0);
        self.states[variable as usize].heap_position = NOT_QUEUED;
        let (Some(&item), mut position) = (self.heap.first(), 0) else { return };
        loop {
            let children =
                HEAP_ARITY * position + 1..self.heap.len().min(HEAP_ARITY * (position + 1) + 1);
            // Nonnegative floats order like their bits.
            let child = children.max_by_key(|&child| self.heap[child].0.to_bits());
            let Some(child) = child.filter(|&child| self.heap[child].0 > item.0) else { break };
            self.store_item(position, self.heap[child]);
            position = child;
        }
        self.store_item(position, item);
    }
}
