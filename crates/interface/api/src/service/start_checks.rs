//! The running checks of starts. A check can outlast an attempt of its request, so the next attempt joins it.

use std::{
    cell::Cell,
    collections::VecDeque,
    rc::Rc,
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
type CheckResult = Result<Option<CompletedStart>, CheckStop>;
type Check = Shared<BoxFuture<'static, CheckResult>>;

/// Why a check has no result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum CheckStop {
    Timeout,
    OutOfMemory,
}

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
    /// The timeout of `key` and `is_out_of_memory` interrupt `complete_start` through its argument.
    pub async fn run_check(
        &self,
        key: CheckKey,
        is_out_of_memory: impl Fn() -> bool + Send + 'static,
        complete_start: impl FnOnce(&dyn Fn() -> bool) -> Option<CompletedStart> + Send + 'static,
    ) -> CheckResult {
        let check = run_with_timeout(key.2, move |stop| {
            let is_exhausted = Rc::new(Cell::new(false));
            let flag = is_exhausted.clone();
            let poll_memory = Rc::new(move || {
                flag.set(flag.get() || is_out_of_memory());
                flag.get()
            });
            // The fill of one factorization can exceed the memory between two polls of the LP.
            let completed =
                shunter_search::run_with_factorization_stop(poll_memory.clone(), || {
                    complete_start(&|| poll_memory() || stop.load(Relaxed))
                });
            match () {
                () if is_exhausted.get() => Err(CheckStop::OutOfMemory),
                () if stop.load(Relaxed) => Err(CheckStop::Timeout),
                () => Ok(completed),
            }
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
        let abandoned = checks.run_check(key, || false, move |_| results.recv().unwrap());
        assert_eq!(abandoned.now_or_never(), None);
        sender.send(Some(SOLUTION)).unwrap();
        let result = checks.run_check(key, || false, |_| None).await;
        assert_eq!(result, Ok(Some(SOLUTION)));
    }

    fn wait_for_stop(should_stop: &dyn Fn() -> bool) -> Option<CompletedStart> {
        while !should_stop() {
            std::thread::yield_now();
        }
        None
    }

    #[tokio::test]
    async fn timeout_interrupts_a_check() {
        let key = (BLOB, BLOB, Duration::ZERO, None);
        let result = StartChecks::default().run_check(key, || false, wait_for_stop).await;
        assert_eq!(result, Err(CheckStop::Timeout));
    }

    #[tokio::test]
    async fn joined_check_reports_its_lack_of_memory() {
        let (checks, key) = (StartChecks::default(), (BLOB, BLOB, Duration::MAX, None));
        let (sender, verdicts) = std::sync::mpsc::channel();
        let abandoned = checks.run_check(key, move || verdicts.recv().unwrap(), wait_for_stop);
        assert_eq!(abandoned.now_or_never(), None);
        sender.send(true).unwrap();
        assert_eq!(checks.run_check(key, || false, |_| None).await, Err(CheckStop::OutOfMemory));
    }
}
