//! Tells whether the search around the incumbent is still in its steep first phase.
//!
//! A new dive has gains of about 2% that take little time. The policy cannot rate them while the claims of
//! other kinds leave no thread, so the source claims a share too.

use parking_lot::Mutex;

/// The descent lasts while it closes this share of the gap
const MIN_GAP_SHARE: f64 = 0.015;
/// in these thread-seconds for each nonzero.
const SECONDS_PER_NONZERO: f64 = 2e-5;
/// Without a useful bound, the gap counts as this share of the objective.
const MAX_RELATIVE_GAP: f64 = 0.1;

/// The objective and the thread-seconds of the search after its latest significant gain.
#[derive(Default)]
pub(crate) struct Descent(Mutex<Option<(f64, f64)>>);

impl Descent {
    pub fn is_running(
        &self,
        objective: f64,
        bound: f64,
        seconds: f64,
        nonzero_count: usize,
    ) -> bool {
        let gap = (objective - bound).min(MAX_RELATIVE_GAP * objective.abs());
        let mut latest = self.0.lock();
        latest.take_if(|(previous, _)| *previous - objective > MIN_GAP_SHARE * gap.max(0.0));
        let (_, previous_seconds) = *latest.get_or_insert((objective, seconds));
        seconds - previous_seconds < SECONDS_PER_NONZERO * nonzero_count as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn descent_ends_without_a_significant_gain_and_resumes_with_one() {
        let descent = Descent::default();
        let states = [(1000.0, 0.0), (999.9, 1.0), (999.8, 3.0), (990.0, 4.0), (990.0, 7.0)]
            .map(|(objective, seconds)| descent.is_running(objective, 950.0, seconds, 100_000));
        assert_eq!(states, [true, true, false, true, false]);
    }
}
