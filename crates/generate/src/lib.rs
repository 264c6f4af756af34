//! Seeded instance generators, and small random MIPs with an exact oracle.
//!
//! Invariant: the same options and seed give the same model on every platform.

pub mod random;
