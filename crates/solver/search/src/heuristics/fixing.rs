//! The loop with which a heuristic fixes many columns. One refused fixing can propagate the whole model.

use crate::domain::Domain;

/// The loop counts its work and polls after this many visited entries.
const POLL_ENTRY_COUNT: u64 = 1_000_000;
const NANOSECONDS_PER_ENTRY: usize = 4;
/// It visits at most this many entries, and as many again for each [`FIXINGS_PER_LIMIT`] fixings.
const ENTRY_LIMIT: u64 = 200_000_000;
const FIXINGS_PER_LIMIT: u64 = 50_000;

/// Tries each `(column, value)` of `fixings`, until `should_stop` holds or the work limit is reached.
pub(crate) fn try_fix_columns(
    domain: &mut Domain,
    fixings: impl IntoIterator<Item = (usize, f64)>,
    should_stop: &dyn Fn() -> bool,
) {
    let (start_count, mut polled_count) = (domain.get_visited_entry_count(), 0);
    for (index, (column, value)) in (0..).zip(fixings) {
        domain.try_fix_column(column, value);
        let entry_count = domain.get_visited_entry_count() - start_count;
        if entry_count >= polled_count + POLL_ENTRY_COUNT {
            shunter_clock::count_work(
                NANOSECONDS_PER_ENTRY * (entry_count - polled_count) as usize,
            );
            polled_count = entry_count;
            if entry_count > ENTRY_LIMIT + ENTRY_LIMIT / FIXINGS_PER_LIMIT * index || should_stop()
            {
                return;
            }
        }
    }
}
