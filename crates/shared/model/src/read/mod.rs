//! Model readers. They stream their input, and every error names the file, the line and the value.

pub(crate) mod decimal_sum;
pub(crate) mod decomposition;
mod decompression;
mod draft;
pub(crate) mod encoding;
mod error;
mod escapes;
mod general;
mod large_sides;
mod lines;
mod logic_draft;
mod lp;
mod mps;
mod names;
pub(crate) mod nl;
mod objectives;
mod or_library;
mod size;
pub(crate) mod solution;
pub(crate) mod text;
mod writer;

use std::{io::Read, path::Path};

pub use decompression::decompress_stream;
pub use error::ReadError;
pub use lp::row_names::get_repeated_label;
pub use size::{ModelSize, SizeCheck};

use self::{error::ParseError, lines::LineReader};
use crate::{Logic, Model, ObjectiveLevel};

/// A model file format. Any of them may be compressed.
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
    /// The linear part of the file.
    pub model: Model,
    pub logic: Logic,
    /// Empty, or at least two objectives from the highest priority on. The last one is that of `model`.
    pub levels: Vec<ObjectiveLevel>,
    /// Each has the form `FILE:LINE: TEXT`.
    pub warnings: Vec<String>,
}

/// Reads the linear model at `path`. Without `format`, the content decides between MPS and LP.
pub fn read_model(path: impl AsRef<Path>, format: Option<Format>) -> Result<Model, ReadError> {
    let ParsedModel { model, logic, levels, .. } = read_model_with_warnings(&path, format)?;
    let error = ParseError::refuse_feature("logical constraints and several objectives");
    (logic.is_empty() && levels.is_empty())
        .then_some(model)
        .ok_or(error.add_location(&path.as_ref().to_string_lossy(), 0))
}

/// As [`read_model`], for callers that handle logical constraints and show warnings.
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
    ParsedModel::parse_with_limit(input, file_name, format, &|_| Ok(()))
}

impl ParsedModel {
    /// As [`parse_model`]. It calls `check_size` while the model grows, and with its final size.
    pub fn parse_with_limit(
        input: impl Read,
        file_name: &str,
        format: Option<Format>,
        check_size: SizeCheck,
    ) -> Result<ParsedModel, ReadError> {
        let (draft, logic, levels, general) =
            lines::parse_limited_stream(input, file_name, check_size, |lines| {
                let mut draft = match format.map_or_else(|| detect_format(lines), Ok)? {
                    Format::Mps => mps::parse_mps(lines),
                    Format::Lp => lp::parse_lp(lines),
                    format => or_library::parse_or_library(lines, format),
                }?;
                lines.check_size(draft.get_size())?;
                draft.check_large_sides()?;
                let logic = draft.extract_logic()?;
                let general = draft.extract_general_constraints()?;
                let levels = draft.combine_objectives()?;
                Ok((draft, logic, levels, general))
            })?;
        let pool = shunter_parallel::ThreadPool::for_nonzero_count(draft.count_nonzeros());
        let mut parsed = pool.run_work(|| draft.build(file_name, logic, levels));
        general.linearize(&mut parsed.model, &mut parsed.logic);
        Ok(parsed)
    }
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
