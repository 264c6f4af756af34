//! A lower bound on the loss with which a set of flips can use a given capacity.
//!
//! The linear relaxation assumes that any capacity can be filled. This step function knows the gaps
//! between the reachable weights. It stays small because losses are rounded down to a few levels.

use std::hint::select_unpredictable;

const LEVEL_BITS: u32 = 8;
const UNREACHABLE: i64 = (1 << LEVEL_BITS) - 1;

/// The start of a step in the high bits, and its level in the low bits.
type Step = i64;

fn pack_step(start: i64, level: i64) -> Step {
    start << LEVEL_BITS | level
}

/// Maps a capacity to a level of loss. It is unreachable before the first step and at the last.
#[derive(Clone, Debug, Default)]
pub struct Completion {
    steps: Vec<Step>,
}

impl Completion {
    /// Returns the function of no flips, which leaves up to `slack` unused.
    pub fn from_slack(slack: i64) -> Self {
        Self { steps: vec![pack_step(0, 0), pack_step(slack + 1, UNREACHABLE)] }
    }

    pub fn get_step_count(&self) -> usize {
        self.steps.len()
    }

    /// Becomes `source` with the option of a flip of `weight` and `level`. Levels above `max_level`
    /// become unreachable, and capacities outside `range` are no longer represented.
    pub fn add_flip(
        &mut self,
        source: &Self,
        (weight, level): (i64, i64),
        max_level: i64,
        range: &std::ops::Range<i64>,
    ) {
        let sources = &source.steps[..];
        self.steps.resize(2 * sources.len() + 1, 0);
        let get_step = |index: usize| sources.get(index).copied().unwrap_or(i64::MAX);
        let (mut kept_index, mut flipped_index, mut length) = (0, 0, 0);
        let (mut kept_level, mut flipped_level, mut last_level) =
            (UNREACHABLE, UNREACHABLE, UNREACHABLE);
        loop {
            let (kept, flipped) = (get_step(kept_index), get_step(flipped_index));
            let (kept_start, flipped_start) =
                (kept >> LEVEL_BITS, (flipped >> LEVEL_BITS) + weight);
            let start = kept_start.min(flipped_start);
            if start >= range.end {
                break;
            }
            let (is_kept, is_flipped) = (kept_start == start, flipped_start == start);
            kept_level = select_unpredictable(is_kept, kept & UNREACHABLE, kept_level);
            flipped_level =
                select_unpredictable(is_flipped, (flipped & UNREACHABLE) + level, flipped_level);
            kept_index += usize::from(is_kept);
            flipped_index += usize::from(is_flipped);
            let level = kept_level.min(flipped_level);
            let level = select_unpredictable(level > max_level, UNREACHABLE, level);
            self.steps[length] = pack_step(start, level);
            length += usize::from(level != last_level);
            last_level = level;
        }
        self.steps.truncate(length);
        let outside_count = self.steps.partition_point(|step| step >> LEVEL_BITS <= range.start);
        self.steps.drain(..outside_count.saturating_sub(1));
        self.steps.push(pack_step(range.end, UNREACHABLE));
    }

    /// Returns a function that gives the level of each capacity, in descending order of capacities.
    pub fn create_cursor(&self) -> impl FnMut(i64) -> i64 {
        let mut steps = &self.steps[..];
        move |capacity| {
            let key = pack_step(capacity, UNREACHABLE);
            if steps.last().is_some_and(|&step| step > key) {
                let mut distance = 2;
                while distance < steps.len() && steps[steps.len() - distance] > key {
                    distance *= 2;
                }
                let start = steps.len().saturating_sub(distance);
                steps = &steps[..start + steps[start..].partition_point(|&step| step <= key)];
            }
            steps.last().map_or(UNREACHABLE, |step| step & UNREACHABLE)
        }
    }
}
