//! The crate's integration tests, in one binary that is linked once.

mod ambiguous_text;
mod bad_input;
mod blob_lists;
mod conversion;
mod decomposition_files;
mod dialects;
mod encodings;
mod limits;
mod readers;
mod solution_files;
mod solutions;
mod writers;
