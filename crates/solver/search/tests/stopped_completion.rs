//! A completion builds no LP after it has been stopped. The allocator is global, so this test has its own binary.

use std::{alloc::System, cell::OnceCell};

use shunter_model::ProblemBuilder;
use shunter_search::complete_start;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const COLUMN_COUNT: usize = 20_000;
/// Ten vectors, for the residuals of the rows. An LP takes several times as much.
const MAX_BYTES_PER_COLUMN: usize = 80;

#[test]
fn stopped_completion_builds_no_lp() {
    let mut builder = ProblemBuilder::default();
    let columns =
        Vec::from_iter((0..COLUMN_COUNT).map(|_| builder.add_column(1.0, 0.0, 9.0, false)));
    for pair in columns.windows(2) {
        builder.add_row(2.0, 2.0, [(pair[0], 1.0), (pair[1], 1.0)]);
    }
    let bytes_at_stop = OnceCell::new();
    let should_stop = || {
        bytes_at_stop.get_or_init(|| ALLOCATOR.stats().bytes_allocated);
        true
    };
    let start = vec![1.0 - 1e-5; COLUMN_COUNT];
    assert_eq!(complete_start(&builder.build(), start, None, &should_stop), None);
    let bytes_per_column =
        (ALLOCATOR.stats().bytes_allocated - bytes_at_stop.get().unwrap()) / COLUMN_COUNT;
    assert!(bytes_per_column <= MAX_BYTES_PER_COLUMN, "{bytes_per_column} bytes after the stop");
}
