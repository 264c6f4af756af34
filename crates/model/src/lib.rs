//! Model types, file formats and the feasibility check.
//!
//! Invariant: a [`Problem`] is always a minimization. Only [`Model`] knows the user's objective sense
//! and names.

mod array;
mod matrix;
mod problem;

pub use array::Array;
pub use matrix::{SparseMatrix, SparseVector};
pub use problem::{Model, Problem, ProblemBuilder, Sense};
