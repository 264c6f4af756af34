//! The crate's integration tests, in one binary that is linked once.

mod levels;
mod model_replacement;
mod open_tree;
mod plan_order;
mod promises;
mod queue;
mod requests;
