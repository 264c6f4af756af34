//! Errors of the model and solution readers.

use std::{fmt, io};

/// A file cannot be read or is malformed. It displays as `FILE:LINE: MESSAGE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadError {
    pub file_name: String,
    /// 1-based; `None` if the error precedes the first line.
    pub line_number: Option<u64>,
    pub message: String,
    /// The model feature that was refused, such as `quadratic terms`.
    pub unsupported_feature: Option<&'static str>,
}

impl fmt::Display for ReadError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line_number {
            Some(line) => write!(formatter, "{}:{line}: {}", self.file_name, self.message),
            None => write!(formatter, "{}: {}", self.file_name, self.message),
        }
    }
}

impl std::error::Error for ReadError {}

#[derive(Debug)]
pub(crate) struct ParseError {
    /// `None` is the reader's current line.
    line_number: Option<u64>,
    message: String,
    unsupported_feature: Option<&'static str>,
}

pub(crate) type ParseResult<T = ()> = Result<T, ParseError>;

pub(crate) const QUADRATIC: &str = "quadratic terms";
pub(crate) const SOS_MARKERS: &str = "SOS markers in COLUMNS, unlike an SOS section,";
pub(crate) const EQUIVALENCE: &str = "reverse and two-way indicator constraints";
pub(crate) const PARTIAL_INTEGERS: &str = "partial integer variables";
pub(crate) const SCENARIOS: &str = "multiple scenarios";
pub(crate) const NONLINEAR: &str = "cones, and general constraints in other forms than Gurobi's,";

impl ParseError {
    #[cold]
    pub fn new(message: impl Into<String>) -> Self {
        Self { line_number: None, message: message.into(), unsupported_feature: None }
    }

    #[cold]
    pub fn refuse_feature(feature: &'static str) -> Self {
        let message =
            format!("{feature} are not supported; the model must be mixed-integer linear");
        Self { line_number: None, message, unsupported_feature: Some(feature) }
    }

    pub fn with_remark(self, remark: &str) -> Self {
        Self { message: format!("{}; {remark}", self.message), ..self }
    }

    /// Sets the line, unless it is already set.
    pub fn with_line_number(self, line_number: u64) -> Self {
        Self { line_number: self.line_number.or(Some(line_number)), ..self }
    }

    pub fn add_location(self, file_name: &str, current_line_number: u64) -> ReadError {
        let line_number = self.line_number.unwrap_or(current_line_number);
        ReadError {
            file_name: file_name.to_owned(),
            line_number: (line_number > 0).then_some(line_number),
            message: self.message,
            unsupported_feature: self.unsupported_feature,
        }
    }
}

impl From<io::Error> for ParseError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::new(format!("the file is truncated: {error}")),
            _ => Self::new(format!("cannot read the file: {error}")),
        }
    }
}

pub(crate) const OUT_OF_MEMORY: &str = "the model does not fit in the memory of this process";

/// Appends `value`. Unlike `push`, this does not abort the process if the allocation fails.
#[inline]
pub(crate) fn try_push<T>(vector: &mut Vec<T>, value: T) -> ParseResult {
    vector.try_reserve(1).map_err(|_| ParseError::new(OUT_OF_MEMORY))?;
    vector.push(value);
    Ok(())
}

/// Returns a [`ParseError`] with a formatted message.
macro_rules! bail {
    ($($argument:tt)*) => {
        return Err($crate::read::error::ParseError::new(format!($($argument)*)))
    };
}
pub(crate) use bail;
