//! The lines of `shunter log`. They are opaque to the ledger, and no result depends on them.

use serde::{Deserialize, Serialize};

const MAX_LINE_COUNT: usize = 1000;
/// A full log keeps this many of its first lines, which describe presolve and the root.
pub const FIRST_LINE_COUNT: usize = 300;
/// Begins the text of a line whose value is of a guide's weighted objective, and not of its level.
pub const GUIDE_LINE_PREFIX: &str = "guide: ";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogLine {
    pub running_seconds: f64,
    pub text: String,
    /// An objective or a bound, which follows `text` in the sense of the user's model.
    pub value: Option<f64>,
    /// The objective level that was being searched.
    pub level_index: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SolverLog {
    pub lines: Vec<LogLine>,
    /// The lines that were removed after the first [`FIRST_LINE_COUNT`].
    pub omitted_count: usize,
}

impl SolverLog {
    pub(crate) fn append_lines(&mut self, lines: Vec<LogLine>) {
        self.lines.extend(lines);
        if let Some(excess_count) = self.lines.len().checked_sub(MAX_LINE_COUNT) {
            self.lines.drain(FIRST_LINE_COUNT..FIRST_LINE_COUNT + excess_count);
            self.omitted_count += excess_count;
        }
    }
}
