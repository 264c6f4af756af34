//! Fault scripts against the scheduler and a real ledger, with scripted workers and no I/O.

mod assumed_state;
mod confirmation;
mod crashes;
mod failures;
mod fixture;
mod holdings;
mod load;
mod progress;
mod reformulation;
mod repetitions;
