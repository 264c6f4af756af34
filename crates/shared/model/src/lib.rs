//! Model types, file formats and the allowances that define the canonical model.
//!
//! Invariant: a [`Problem`] is always a minimization. Only [`Model`] knows the user's objective sense
//! and names. Every reader and decoder returns a problem that passes [`Problem::validate`].

mod activity;
mod allowances;
mod array;
mod auxiliary;
mod blob;
mod compressed_blob;
mod conflict;
mod decimal;
mod literal_sides;
mod locality;
mod logic;
mod matrix;
mod named_solution;
mod objective;
mod objective_level;
mod piecewise_costs;
mod problem;
mod read;
mod solution_encoding;
mod stated_constraint;
mod subsystem;
mod summary;
mod validate;
mod violation;
mod write;

pub use activity::DecimalSum;
pub use allowances::{
    AllowanceOptions, AllowanceSummary, MAX_ALLOWANCE, MAX_FEASIBILITY_TOLERANCE, apply_allowances,
    has_inexact_number,
};
pub use array::Array;
pub use auxiliary::{AuxiliaryColumns, is_auxiliary_name};
pub use blob::{
    BlobReader, BlobWriter, DecodeError, VariableKeys, add_optional_lists, decode_attachment,
    decode_literal_sides, decode_row_blocks, decode_stated_constraints, decode_variable_keys,
};
pub use compressed_blob::{compress_blob, expand_blob, read_compression_header};
pub use conflict::describe_conflict;
pub use decimal::{
    Decimal, EXACT_INTEGER_LIMIT, add_decimals, add_decimals_exactly, compute_decimal_residual,
    compute_largest_multiple, compute_shortest_residual, is_integer, multiply_decimals_exactly,
    sum_decimals_downward,
};
pub use literal_sides::{ConditionalAllowance, LiteralSides};
pub use locality::order_by_clusters;
pub use logic::{Condition, Indicator, Logic, OrderedSet, Semicontinuous};
pub use matrix::{SparseMatrix, SparseVector};
pub use named_solution::{MatchedSolution, NamedSolution};
pub use objective_level::ObjectiveLevel;
pub use piecewise_costs::PiecewiseCost;
pub use problem::{Model, Problem, ProblemBuilder, Sense};
pub use read::{
    Format, ModelSize, ParsedModel, ReadError, SizeCheck,
    decomposition::{RowBlocks, parse_decomposition},
    decompress_stream, get_repeated_label,
    nl::{AmplModel, parse_ampl_model},
    parse_model, read_model, read_model_with_warnings,
    solution::{parse_solution, read_solution},
};
pub use solution_encoding::{
    decode_solution, decode_solution_difference, encode_solution, encode_solution_difference,
};
pub use stated_constraint::StatedConstraint;
pub use summary::{MagnitudeRange, ModelSummary};
pub use violation::{Violation, ViolationKind};
pub use write::{
    file::write_file_atomically,
    mps::{list_mps_column_names, write_mps, write_mps_file, write_mps_with_logic},
    solution::{write_named_values, write_solution},
};
