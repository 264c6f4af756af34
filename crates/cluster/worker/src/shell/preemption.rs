//! Leaves a running job at the leader's request, after a last checkpoint.

use std::time::Duration;

use shunter_protocol::ToCoordinator;
use tokio::time::Instant;

use super::Shell;
use crate::SearchBackend;

/// How long the last checkpoint waits for threads that are inside a node.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(200);
/// After this time, the work since the last commit is discarded.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);

impl<B: SearchBackend> Shell<B> {
    pub(super) fn start_leaving(&mut self) {
        let now = Instant::now();
        self.leave_limit = Some(now + LEAVE_TIMEOUT);
        self.get_session()
            .into_iter()
            .for_each(|session| session.start_shutdown(FLUSH_TIMEOUT, now));
    }

    pub(super) fn finish_leaving(&mut self, now: Instant) {
        let Some(limit) = self.leave_limit else { return };
        let is_committed = self.get_session().is_none_or(|session| session.is_shutdown_complete());
        if is_committed || now >= limit {
            self.job.take_if(|_| !is_committed);
            self.leave_limit = None;
            self.suspend_job();
            self.send_message(&if is_committed {
                ToCoordinator::JobLeft
            } else {
                ToCoordinator::Goodbye
            });
        }
    }
}
