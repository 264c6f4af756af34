//! The one way in which cluster code runs work that blocks.

use std::cell::Cell;

thread_local! {
    static IS_INLINE: Cell<bool> = const { Cell::new(false) };
}

/// Makes [`run_blocking`] run its work on the calling thread. The simulator sets this, because the
/// completion order of a thread pool is not reproducible.
pub fn set_inline_blocking(is_inline: bool) {
    IS_INLINE.set(is_inline);
}

/// Runs `work` off the async threads and returns its result. A panic in `work` propagates.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if IS_INLINE.get() {
        tokio::task::yield_now().await;
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
