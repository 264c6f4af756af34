//! Limits the memory of the transfers of blobs. Long transfers have a budget of their own, so a slow link
//! delays a short transfer by [`SHORT_TRANSFER_DURATION`] at most.

use std::{io, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::timeout;

use crate::byte_budget::{ByteBudget, BytePermit};

/// Below the time for which a transfer waits for its permit.
const SHORT_TRANSFER_DURATION: Duration = Duration::from_secs(4);

pub(crate) struct TransferBudget {
    short_transfers: ByteBudget,
    long_transfers: ByteBudget,
    /// Each waiting call of [`Self::acquire_bytes`] holds a clone.
    waiters: Arc<()>,
}

/// Dropping it returns the bytes to their budget.
pub(crate) struct TransferPermit {
    byte_count: usize,
    /// The permit, and whether it is of the long transfers.
    state: Mutex<(BytePermit, bool)>,
}

impl TransferBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let [short_transfers, long_transfers] = [capacity_bytes / 2; 2].map(ByteBudget::new);
        Self { short_transfers, long_transfers, waiters: Arc::default() }
    }

    pub async fn acquire_bytes(&self, byte_count: usize) -> TransferPermit {
        let _waiter = self.waiters.clone();
        let permit = self.short_transfers.acquire_bytes(byte_count).await;
        TransferPermit { byte_count, state: Mutex::new((permit, false)) }
    }

    /// Ends a long `transfer` that does not fit among the long ones while another transfer waits. Its worker repeats it.
    pub async fn run_transfer<T>(
        &self,
        permit: &TransferPermit,
        transfer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut transfer = pin!(transfer);
        loop {
            if let Ok(result) = timeout(SHORT_TRANSFER_DURATION, &mut transfer).await {
                return result;
            }
            if !self.try_move_permit(permit) && Arc::strong_count(&self.waiters) > 1 {
                let message = "a long transfer yields its memory to a waiting one";
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
        }
    }

    /// Returns whether `permit` is now of the long transfers.
    fn try_move_permit(&self, permit: &TransferPermit) -> bool {
        let mut state = permit.state.lock();
        if !state.1
            && let Some(long_permit) = self.long_transfers.try_acquire_bytes(permit.byte_count)
        {
            *state = (long_permit, true);
        }
        state.1
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    const CAPACITY_BYTES: usize = 1 << 20;

    /// Returns the second at which a transfer that needs the whole budget ends, unless it fails.
    async fn run_transfer(budget: &TransferBudget, duration_seconds: u64) -> Option<u64> {
        let start = Instant::now();
        let permit = budget.acquire_bytes(CAPACITY_BYTES).await;
        let transfer = async {
            sleep(Duration::from_secs(duration_seconds)).await;
            Ok(start.elapsed().as_secs())
        };
        budget.run_transfer(&permit, transfer).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn long_transfer_ends_early_only_for_a_waiting_one() {
        let budget = TransferBudget::new(CAPACITY_BYTES);
        let run = |duration_seconds| run_transfer(&budget, duration_seconds);
        assert_eq!(tokio::join!(run(100), run(50)), (Some(100), Some(54)));
        assert_eq!(tokio::join!(run(100), run(50), run(1)), (Some(100), None, Some(9)));
    }
}
