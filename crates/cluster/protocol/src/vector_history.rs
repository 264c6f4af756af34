//! The recent differences between the incumbent's vectors, as the leader and the heads keep them.
//!
//! A request names the vector that the worker holds by its objective, which no two incumbents of a
//! job share. So no state has to survive a reconnection, and a slow worker skips versions.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::VectorEncoding;

const MAX_STEP_COUNT: usize = 64;

#[derive(Default)]
pub struct VectorHistory {
    /// Consecutive differences up to the latest vector, with the objective of their base.
    steps: VecDeque<(f64, Vec<Bytes>)>,
}

impl VectorHistory {
    /// Records how the latest vector follows from the previous one. Keeps differences of up to `max_bytes`.
    pub fn record_encoding(&mut self, encoding: VectorEncoding, max_bytes: usize) {
        match encoding {
            VectorEncoding::Complete(_) => self.steps.clear(),
            VectorEncoding::Differences { base_objective, differences } => {
                self.steps.push_back((base_objective, differences))
            }
        }
        while self.steps.len() > MAX_STEP_COUNT
            || self.steps.iter().flat_map(|step| &step.1).map(Bytes::len).sum::<usize>() > max_bytes
        {
            self.steps.pop_front();
        }
    }

    /// Returns the differences from the vector with `held_objective` to the latest one, if they are known.
    pub fn find_differences(&self, held_objective: Option<f64>) -> Option<VectorEncoding> {
        let base_objective = held_objective?;
        let start = self.steps.iter().position(|step| step.0 == base_objective)?;
        let differences = self.steps.range(start..).flat_map(|step| &step.1).cloned().collect();
        Some(VectorEncoding::Differences { base_objective, differences })
    }
}
