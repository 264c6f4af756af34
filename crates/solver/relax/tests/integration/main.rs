//! The crate's integration tests, in one binary that is linked once.

mod certification;
mod exact_oracle;
mod near_parallel_rows;
mod simplex;
