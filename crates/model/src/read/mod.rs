//! Model readers. They stream their input, and every error names the file, the line and the value.

mod draft;
mod error;
mod lines;
mod lp;
mod mps;
mod names;
mod or_library;
pub(crate) mod solution;
mod text;

use std::{io::Read, path::Path};

pub use error::ReadError;

use self::{error::ParseError, lines::LineReader};
use crate::Model;

/// A model file format. Any of them may be gzip-compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Free or fixed MPS
    Mps,
    /// CPLEX LP
    Lp,
    /// OR-Library set cover, by row
    Scp,
    /// OR-Library set cover, by column
    Rail,
    /// OR-Library set partitioning
    Spp,
    /// Steiner triple covering
    Stein,
    /// OR-Library multidimensional knapsack, with one problem in the file
    Mknap,
    /// Knapsack of Jooken, Leyman and De Causmaecker
    Jooken,
    /// Knapsack of Pisinger
    Pisinger,
}

/// A model, and a warning for each construct in its file that other solvers read differently.
#[derive(Clone, Debug)]
pub struct ParsedModel {
    pub model: Model,
    /// Each has the form `FILE:LINE: TEXT`.
    pub warnings: Vec<String>,
}

/// Reads the model at `path`. Without `format`, the content decides between MPS and LP.
pub fn read_model(path: impl AsRef<Path>, format: Option<Format>) -> Result<Model, ReadError> {
    read_model_with_warnings(path, format).map(|parsed| parsed.model)
}

/// As [`read_model`], for callers that can show warnings to the user.
pub fn read_model_with_warnings(
    path: impl AsRef<Path>,
    format: Option<Format>,
) -> Result<ParsedModel, ReadError> {
    let path = path.as_ref();
    parse_model(lines::open_file(path)?, &path.to_string_lossy(), format)
}

/// Reads a model from a stream, such as an upload. `file_name` appears in messages.
pub fn parse_model(
    input: impl Read,
    file_name: &str,
    format: Option<Format>,
) -> Result<ParsedModel, ReadError> {
    let draft = lines::parse_stream(input, file_name, |lines| {
        match format.map_or_else(|| detect_format(lines), Ok)? {
            Format::Mps => mps::parse_mps(lines),
            Format::Lp => lp::parse_lp(lines),
            format => or_library::parse_or_library(lines, format),
        }
    })?;
    Ok(draft.build(file_name))
}

/// Chooses the format from the first line that is not blank.
fn detect_format(lines: &mut LineReader) -> Result<Format, ParseError> {
    while let Some(line) = lines.read_line()? {
        let Some(&first_byte) = line.trim_ascii_start().first() else { continue };
        if first_byte.is_ascii_digit() {
            return Err(ParseError::new(
                "the file starts with a number, so it is neither MPS nor LP; pass --format with \
                 scp, rail, spp, stein, mknap, jooken or pisinger",
            ));
        }
        let starts_objective = line
            .trim_ascii_start()
            .get(..3)
            .is_some_and(|prefix| text::is_keyword(prefix, &["min", "max"]));
        let is_lp =
            matches!(first_byte, b'\\' | b'/') || starts_objective || lp::starts_with_keyword(line);
        lines.unread_line();
        return Ok(if is_lp { Format::Lp } else { Format::Mps });
    }
    Err(ParseError::new("the file is empty"))
}
