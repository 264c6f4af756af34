//! The running checks of starts. A check can outlast an attempt of its request, so the next attempt joins it.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use shunter_search::CompletedStart;
use shunter_transport::run_blocking;

/// An earlier check stops as soon as no request waits for it.
const MAX_RETAINED_CHECK_COUNT: usize = 2;

/// The model, the start, the timeout and the bits of the objective limit.
type CheckKey = (BlobHash, BlobHash, Duration, Option<u64>);
type Check = Shared<BoxFuture<'static, Option<Option<CompletedStart>>>>;

/// Runs `work` on a blocking thread. Its argument is set after `timeout`, or when the future is dropped.
pub(super) async fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    work: impl FnOnce(&AtomicBool) -> T + Send + 'static,
) -> T {
    let stop = Arc::new(AtomicBool::new(false));
    let (_guard, dropped) = tokio::sync::oneshot::channel::<()>();
    tokio::spawn({
        let stop = stop.clone();
        async move {
            _ = tokio::time::timeout(timeout, dropped).await;
            stop.store(true, Relaxed);
        }
    });
    run_blocking(move || work(&stop)).await
}

#[derive(Default)]
pub(super) struct StartChecks(Mutex<VecDeque<(CheckKey, Check)>>);

impl StartChecks {
    /// Returns `None` if the timeout of `key` interrupts `complete_start` through its argument.
    pub async fn run_check(
        &self,
        key: CheckKey,
        complete_start: impl FnOnce(&AtomicBool) -> Option<CompletedStart> + Send + 'static,
    ) -> Option<Option<CompletedStart>> {
        let check = run_with_timeout(key.2, |stop| {
            Some(complete_start(stop)).filter(|_| !stop.load(Relaxed))
        });
        let result = self.find_or_insert_check(key, check.boxed().shared()).await;
        self.0.lock().retain(|(other_key, _)| *other_key != key);
        result
    }

    fn find_or_insert_check(&self, key: CheckKey, new_check: Check) -> Check {
        let mut checks = self.0.lock();
        if let Some((_, check)) = checks.iter().find(|(other_key, _)| *other_key == key) {
            return check.clone();
        }
        checks.push_front((key, new_check.clone()));
        checks.truncate(MAX_RETAINED_CHECK_COUNT);
        new_check
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOB: BlobHash = BlobHash([0; 32]);
    const SOLUTION: CompletedStart = CompletedStart {
        objective: 1.0,
        values: Vec::new(),
        is_repaired: false,
        is_within_limit: true,
    };

    #[tokio::test]
    async fn next_attempt_joins_the_check_of_an_abandoned_one() {
        let (checks, key) = (StartChecks::default(), (BLOB, BLOB, Duration::MAX, None));
        let (sender, results) = std::sync::mpsc::channel();
        assert_eq!(checks.run_check(key, move |_| results.recv().unwrap()).now_or_never(), None);
        sender.send(Some(SOLUTION)).unwrap();
        let result = checks.run_check(key, |_| None).await;
        assert_eq!(result, Some(Some(SOLUTION)));
    }

    #[tokio::test]
    async fn timeout_interrupts_a_check() {
        let wait_for_stop = |stop: &AtomicBool| {
            while !stop.load(Relaxed) {
                std::thread::yield_now();
            }
            None
        };
        let key = (BLOB, BLOB, Duration::ZERO, None);
        assert_eq!(StartChecks::default().run_check(key, wait_for_stop).await, None);
    }
}
