//! Takes most of its thread from a simplex root that is unlikely to finish.

use std::time::{Duration, Instant};

use super::{UNRACED_ROW_COUNT, loan::improve_or_wait};
use crate::pool::{Activity, ThreadContext};

const FULL_SPEED_DURATION: Duration = Duration::from_secs(20);
/// After that, neighbourhoods get this multiple of the simplex time.
const IMPROVEMENT_FACTOR: u32 = 9;
/// Bounds how long the simplex waits when the neighbourhoods have stopped gaining.
const MAX_PAUSE: Duration = Duration::from_secs(60);

pub(crate) struct SimplexThrottle {
    started_at: Instant,
    resumed_at: Instant,
}

impl SimplexThrottle {
    pub fn start() -> Self {
        Self { started_at: Instant::now(), resumed_at: Instant::now() }
    }

    /// Called when a new incumbent has interrupted the simplex. Without new incumbents, the simplex
    /// therefore keeps its thread.
    pub fn yield_thread(&mut self, context: &mut ThreadContext) {
        let shared = context.shared;
        if let Some(improvement) = &shared.improvement
            && shared.prepared.get_problem().row_count() >= UNRACED_ROW_COUNT
            && self.started_at.elapsed() > FULL_SPEED_DURATION
        {
            let pause = MAX_PAUSE.min(IMPROVEMENT_FACTOR * self.resumed_at.elapsed());
            let (deadline, columns) = (Instant::now() + pause, context.columns.take());
            while Instant::now() < deadline && !context.should_stop() {
                improve_or_wait(context, improvement);
            }
            context.columns = columns;
            context.set_activity(Activity::Search);
        }
        self.resumed_at = Instant::now();
    }
}
