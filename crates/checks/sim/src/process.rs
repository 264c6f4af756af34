//! A simulated process: a tokio runtime with a clock of its own, which runs only when stepped.

#![allow(unexpected_cfgs, reason = "`tokio_unstable` is set in .cargo/config.toml")]

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Dropping it is a crash: every task ends at its current suspension point.
pub struct Process {
    runtime: Runtime,
    main_task: JoinHandle<()>,
    is_paused: bool,
    /// The clock jumps by this much before the next step.
    pending_jump_ms: u64,
}

#[cfg(tokio_unstable)]
fn configure_determinism(builder: &mut Builder, seed: u64) {
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
}

/// Keeps the workspace building when `RUSTFLAGS` overrides `.cargo/config.toml`.
#[cfg(not(tokio_unstable))]
fn configure_determinism(_: &mut Builder, _: u64) {
    panic!("the simulator needs `--cfg tokio_unstable` in RUSTFLAGS");
}

impl Process {
    pub fn start(seed: u64, main: BoxFuture<'static, ()>) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        configure_determinism(&mut builder, seed);
        let runtime = builder.build().expect("a runtime without I/O needs no resources");
        Self { main_task: runtime.spawn(main), runtime, is_paused: false, pending_jump_ms: 0 }
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
    }

    pub fn jump_clock(&mut self, duration_ms: u64) {
        self.pending_jump_ms += duration_ms;
    }

    pub fn has_exited(&self) -> bool {
        self.main_task.is_finished()
    }

    /// Runs the tasks for `duration_ms` of this process's time. Returns false if one panicked.
    pub fn run_step(&mut self, duration_ms: u64) -> bool {
        if self.is_paused {
            self.jump_clock(duration_ms);
            return true;
        }
        let jump = Duration::from_millis(std::mem::take(&mut self.pending_jump_ms));
        let step = async {
            if !jump.is_zero() {
                tokio::time::advance(jump).await;
            }
            tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        };
        catch_unwind(AssertUnwindSafe(|| self.runtime.block_on(step))).is_ok()
    }
}
