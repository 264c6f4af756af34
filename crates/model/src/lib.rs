//! Model types, file formats and the feasibility check.
//!
//! Invariant: a [`Problem`] is always a minimization. Only [`Model`] knows the user's objective sense
//! and names. Every reader and decoder returns a problem that passes [`Problem::validate`].

mod activity;
mod allowances;
mod array;
mod blob;
mod conflict;
mod decimal;
mod digits;
mod integer_parts;
mod locality;
mod logic;
mod margins;
mod matrix;
mod named_solution;
mod problem;
mod read;
mod solution_encoding;
mod subsystem;
mod summary;
mod validate;
mod verify;
mod write;

pub use allowances::{AllowanceOptions, AllowanceSummary, MAX_ALLOWANCE, apply_allowances};
pub use array::Array;
pub use blob::{
    BlobReader, BlobWriter, DecodeError, UnfixedBounds, VariableKeys, add_attachment,
    add_optional_lists, decode_attachment, decode_row_blocks, decode_unfixed_bounds,
    decode_variable_keys,
};
pub use conflict::describe_conflict;
pub use decimal::{
    Decimal, add_decimals, add_decimals_exactly, compute_decimal_residual,
    compute_shortest_residual,
};
pub use digits::{Digits, is_short_decimal};
pub use locality::order_by_clusters;
pub use logic::{
    Condition, Indicator, Logic, LogicViolation, OrderedSet, Semicontinuous, is_nonzero,
};
pub use margins::ProblemDigits;
pub use matrix::{SparseMatrix, SparseVector};
pub use named_solution::{MatchedSolution, NamedSolution};
pub use problem::{Model, Problem, ProblemBuilder, Sense};
pub use read::{
    Format, ModelSize, ParsedModel, ReadError, SizeCheck,
    decomposition::{RowBlocks, parse_decomposition},
    get_repeated_label, parse_model, read_model, read_model_with_warnings,
    solution::{parse_solution, read_solution},
};
pub use solution_encoding::{
    decode_solution, decode_solution_difference, encode_solution, encode_solution_difference,
};
pub use summary::{MagnitudeRange, ModelSummary};
pub use verify::{
    EXACT_INTEGER_LIMIT, FEASIBILITY_TOLERANCE, Violation, ViolationKind, is_integer,
};
pub use write::{
    file::write_file_atomically,
    mps::{list_mps_column_names, write_mps, write_mps_file, write_mps_with_logic},
    solution::{write_named_values, write_solution},
};
