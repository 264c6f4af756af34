//! The stalled repair of this process with the fewest violated rows, which another attempt continues.

use parking_lot::Mutex;

struct Entry<State> {
    state: State,
    violation_count: usize,
}

pub struct NearestPoint<State>(Mutex<Option<Entry<State>>>);

impl<State> Default for NearestPoint<State> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<State> NearestPoint<State> {
    pub fn offer_repair(&self, violation_count: usize, state: State) {
        let mut entry = self.0.lock();
        if entry.as_ref().is_none_or(|old| violation_count <= old.violation_count) {
            *entry = Some(Entry { state, violation_count });
        }
    }

    pub fn get_violation_count(&self) -> Option<usize> {
        self.0.lock().as_ref().map(|entry| entry.violation_count)
    }

    pub fn take_repair(&self) -> Option<State> {
        Some(self.0.lock().take()?.state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_repair_with_the_fewest_violations_is_continued_once() {
        let nearest = NearestPoint::default();
        for (violation_count, state) in [(5, "first"), (2, "second"), (3, "third")] {
            nearest.offer_repair(violation_count, state);
        }
        assert_eq!([nearest.take_repair(), nearest.take_repair()], [Some("second"), None]);
    }
}
