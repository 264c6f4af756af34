//! Lets the combiners of a terminating worker commit their root states, from which their successors continue.

use std::time::Duration;

use tokio::time::Instant;

use super::Shell;
use crate::{Search, SearchBackend};

/// Preemptible machines get about 30 s of notice.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// The search continues meanwhile. The rest of `SHUTDOWN_TIMEOUT` is for its last checkpoint.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

impl<B: SearchBackend> Shell<B> {
    pub(super) fn start_shutdown(&mut self) {
        let now = Instant::now();
        (self.shutdown_limit, self.handover_limit) =
            (Some(now + SHUTDOWN_TIMEOUT), Some(now + HANDOVER_TIMEOUT));
        if let Some(job) = self.get_session().and_then(|session| session.get_search().get_job()) {
            job.request_states();
        }
    }

    pub(super) fn finish_handover(&mut self, now: Instant) {
        let Some(limit) = self.handover_limit else { return };
        let is_pending =
            self.link.is_some() && self.job.as_ref().is_some_and(|job| job.has_uncommitted_state());
        if now >= limit || !is_pending {
            tracing::debug!(is_pending, "the handover of root states has ended");
            self.handover_limit = None;
            self.get_session()
                .into_iter()
                .for_each(|session| session.start_shutdown(FLUSH_TIMEOUT, now));
        }
    }
}
