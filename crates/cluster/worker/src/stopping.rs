//! Watches the threads that were told to stop. Only a restart of the process frees the cores and the
//! memory of those that never do.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Checks are counted instead of seconds, so that a pause of the process does not count.
const MAX_CHECK_COUNT: u32 = 30;

struct StoppedWork {
    is_finished: Box<dyn Fn() -> bool + Send>,
    check_count: u32,
}

static STOPPED_WORK: Mutex<Vec<StoppedWork>> = Mutex::new(Vec::new());

/// Records work that has just been told to stop.
pub(crate) fn watch_stopped_work(is_finished: impl Fn() -> bool + Send + 'static) {
    let mut entries = STOPPED_WORK.lock();
    entries.retain(|work| !(work.is_finished)());
    entries.push(StoppedWork { is_finished: Box::new(is_finished), check_count: 0 });
}

/// Returns once a thread of this process has ignored its stop for 30 s.
pub async fn wait_for_unstoppable_thread() {
    loop {
        sleep(CHECK_INTERVAL).await;
        let mut entries = STOPPED_WORK.lock();
        entries.retain(|work| !(work.is_finished)());
        entries.iter_mut().for_each(|work| work.check_count += 1);
        if entries.iter().any(|work| work.check_count >= MAX_CHECK_COUNT) {
            return;
        }
    }
}
