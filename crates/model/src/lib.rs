//! Model types, file formats and the feasibility check.
//!
//! Invariant: a [`Problem`] is always a minimization. Only [`Model`] knows the user's objective sense
//! and names. Every reader and decoder returns a problem that passes [`Problem::validate`].

mod array;
mod blob;
mod matrix;
mod problem;
mod read;
mod validate;
mod verify;

pub use array::Array;
pub use blob::{BlobReader, BlobWriter, DecodeError};
pub use matrix::{SparseMatrix, SparseVector};
pub use problem::{Model, Problem, ProblemBuilder, Sense};
pub use read::{Format, ParsedModel, ReadError, parse_model, read_model, read_model_with_warnings};
pub use verify::{FEASIBILITY_TOLERANCE, Violation, ViolationKind};
