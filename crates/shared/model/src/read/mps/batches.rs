//! Reads lines in batches. Several threads split them, parse their numbers and look up their names. One
//! then applies them in the order of the file, and passes each line of an unusual form to the general handler.

use shunter_parallel::{ThreadPool, map_items};

use super::{
    INFINITY, MpsParser, RowTarget, RowValues,
    bounds::parse_bound_kind,
    fields::{Fields, Section},
};
use crate::read::{
    error::ParseResult,
    large_sides::is_rounded_side,
    lines::LineReader,
    names::PREFETCH_BATCH_SIZE,
    text::{check_line_spacing, normalize_bound, parse_number},
};

/// A section header discards the rest of its batch. So batches start at this size in each section, and double.
const MIN_BATCH_BYTES: usize = 128;
const MAX_BATCH_BYTES: usize = 8 << 20;
const MIN_PARALLEL_BATCH_BYTES: usize = 1 << 20;
/// What one thread scans at a time.
const CHUNK_BYTES: usize = 32 << 10;
const OBJECTIVE_INDEX: u32 = u32::MAX;

#[derive(Clone, Copy, Default, PartialEq)]
enum LineKind {
    #[default]
    Unusual,
    Row(u8),
    /// Of COLUMNS, RHS or RANGES.
    RowValues {
        repeats_name: bool,
    },
    Bound([u8; 2]),
}

#[derive(Default)]
struct ScannedLine<'a> {
    kind: LineKind,
    /// With the terminator.
    byte_count: u32,
    /// Of the new row, the column of a COLUMNS line, or else the set.
    name: &'a [u8],
    /// The used length of `indices` and `values`.
    value_count: u8,
    indices: [u32; 2],
    values: [f64; 2],
}

impl ScannedLine<'_> {
    #[inline]
    fn get_row_values(&self) -> RowValues {
        [0, 1].map(|position| {
            let row = match self.indices[position] {
                OBJECTIVE_INDEX => RowTarget::Objective,
                row => RowTarget::Constraint(row as usize),
            };
            (position < self.value_count.into()).then_some((row, self.values[position]))
        })
    }
}

/// Splits `text`, which ends in LF, after an LF.
fn split_chunks(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let start = CHUNK_BYTES.min(text.len().checked_sub(1)?);
        text.split_off(..=start + memchr::memchr(b'\n', &text[start..])?)
    })
}

/// Returns the line without its `indices`, and the names that these stand for.
#[inline]
fn scan_line(section: Section, line: &[u8]) -> Option<(ScannedLine<'_>, [&[u8]; 2])> {
    line.first().filter(|byte| byte.is_ascii_whitespace())?;
    let parse_value =
        |field| parse_number(field).ok().filter(|&value| !is_rounded_side(field, value));
    let row_values = LineKind::RowValues { repeats_name: false };
    let (kind, name, value_count, values, names) =
        match (section, Fields::split_free(line).as_slice()) {
            (Section::Rows, &[&[kind], name]) => {
                (LineKind::Row(kind), name, 0, [0.0; 2], [name; 2])
            }
            (Section::Bounds, &[kind, set, column, ref rest @ ..]) => {
                let (kind, needs_value) = parse_bound_kind(kind).ok()?;
                let value = match rest {
                    [] if !needs_value => INFINITY,
                    [value] => normalize_bound(parse_value(value)?),
                    _ => return None,
                };
                (LineKind::Bound(kind), set, 1, [value; 2], [column; 2])
            }
            (Section::Columns | Section::RightHandSide | Section::Ranges, fields) => {
                match *fields {
                    [_, [b'\'', ..], ..] => return None,
                    [name, row, value] => (row_values, name, 1, [parse_value(value)?; 2], [row; 2]),
                    [name, row, value, second_row, second_value] => {
                        let values = [parse_value(value)?, parse_value(second_value)?];
                        (row_values, name, 2, values, [row, second_row])
                    }
                    _ => return None,
                }
            }
            _ => return None,
        };
    Some((ScannedLine { kind, name, value_count, values, ..Default::default() }, names))
}

impl MpsParser {
    pub(super) fn handle_all_lines(&mut self, lines: &mut LineReader) -> ParseResult {
        let (mut batch_bytes, mut pool) = (MIN_BATCH_BYTES, None);
        loop {
            let section = self.section;
            lines.request_bytes(batch_bytes)?;
            let text = lines.peek_lines(batch_bytes);
            let is_batched = !text.is_empty() && !self.is_fixed;
            if is_batched {
                let scan_chunks = || map_items(split_chunks(text), |chunk| self.scan_chunk(chunk));
                let chunks = match text.len() {
                    MIN_PARALLEL_BATCH_BYTES.. => {
                        let create_pool = || ThreadPool::for_nonzero_count(usize::MAX);
                        pool.get_or_insert_with(create_pool).run_work(scan_chunks)
                    }
                    _ => scan_chunks(),
                };
                let mut unread = text;
                let result = self.apply_batch(&chunks, &mut unread, lines);
                lines.skip_lines(self.line_number - lines.line_number, text.len() - unread.len());
                result?;
            } else if lines.read_line()?.is_some() {
                self.line_number = lines.line_number;
                let line = lines.get_line();
                self.handle_line(line).or_else(|error| check_line_spacing(line).and(Err(error)))?;
                if self.line_number.is_multiple_of(PREFETCH_BATCH_SIZE as u64) {
                    self.draft.check_density(lines)?;
                }
            } else {
                return Ok(());
            }
            batch_bytes = match is_batched && self.section == section {
                true => MAX_BATCH_BYTES.min(2 * batch_bytes),
                false => MIN_BATCH_BYTES,
            };
        }
    }

    fn scan_chunk<'a>(&self, chunk: &'a [u8]) -> Vec<ScannedLine<'a>> {
        let line_count = memchr::memchr_iter(b'\n', chunk).count();
        let (mut lines, mut names) =
            (Vec::with_capacity(line_count), Vec::with_capacity(2 * line_count));
        let mut start = 0;
        for end in memchr::memchr2_iter(b'\n', b'\r', chunk) {
            // The LF of a CRLF has no line.
            let Some(line) = chunk.get(start..end) else { continue };
            let (scanned, line_names) = scan_line(self.section, line).unwrap_or_default();
            let byte_count = line.len() + 1 + usize::from(chunk[end..].starts_with(b"\r\n"));
            line_names
                .into_iter()
                .take(scanned.value_count.into())
                .for_each(|name| names.push(name));
            lines.push(ScannedLine { byte_count: byte_count as u32, ..scanned });
            start += byte_count;
        }
        let (table, objective_name) = match self.section {
            Section::Bounds => (&self.draft.column_names, None),
            _ => {
                let is_objective =
                    |name: &&[u8]| matches!(self.find_row(name), Some(RowTarget::Objective));
                (&self.draft.row_names, self.objective_name.as_deref().filter(is_objective))
            }
        };
        let mut indices = table.find_indices(&names).into_iter().zip(names);
        let mut previous_name = None;
        for line in &mut lines {
            for (position, (index, name)) in
                indices.by_ref().take(line.value_count.into()).enumerate()
            {
                match index.or_else(|| (objective_name == Some(name)).then_some(OBJECTIVE_INDEX)) {
                    Some(index) => line.indices[position] = index,
                    None => line.kind = LineKind::Unusual,
                }
            }
            // A line with the name `*` is a comment if it is invalid, and then selects no column.
            let name = (line.kind != LineKind::Unusual && line.name != b"*").then_some(line.name);
            if let LineKind::RowValues { repeats_name } = &mut line.kind {
                *repeats_name = previous_name == Some(line.name);
            }
            previous_name = name;
        }
        lines
    }

    /// Stops after a line that changes how the others are read. Removes the handled lines from `unread`.
    fn apply_batch(
        &mut self,
        chunks: &[Vec<ScannedLine>],
        unread: &mut &[u8],
        lines: &LineReader,
    ) -> ParseResult {
        let section = self.section;
        self.line_number = lines.line_number;
        for group in chunks.iter().flat_map(|chunk| chunk.chunks(PREFETCH_BATCH_SIZE)) {
            self.prefetch_new_names(group);
            for scanned in group {
                let text = unread.split_off(..scanned.byte_count as usize).expect("it was scanned");
                self.line_number += 1;
                let result = self.apply_line(scanned);
                if let Some(Ok(())) = result {
                    continue;
                }
                let line = &text[..memchr::memchr2(b'\n', b'\r', text).unwrap_or(text.len())];
                let result = match result {
                    Some(Err(error)) => self.retry_as_fixed_line(line, error),
                    _ => self.handle_line(line),
                };
                result.or_else(|error| check_line_spacing(line).and(Err(error)))?;
                if self.section != section || self.is_fixed {
                    return self.draft.check_density(lines);
                }
            }
            self.draft.check_density(lines)?;
        }
        Ok(())
    }

    fn prefetch_new_names(&self, lines: &[ScannedLine]) {
        let table = match self.section {
            Section::Rows => &self.draft.row_names,
            Section::Columns => &self.draft.column_names,
            _ => return,
        };
        let is_new = |line: &&ScannedLine| line.kind != LineKind::RowValues { repeats_name: true };
        table.prefetch_names(lines.iter().filter(is_new).map(|line| line.name));
    }

    /// Returns `None` for an unusual line.
    #[inline]
    fn apply_line(&mut self, line: &ScannedLine) -> Option<ParseResult> {
        Some(match line.kind {
            LineKind::Unusual => return None,
            LineKind::Row(kind) => self.handle_row(&[kind], line.name, &[]),
            LineKind::RowValues { repeats_name } if matches!(self.section, Section::Columns) => {
                let selection = if repeats_name { Ok(()) } else { self.select_column(line.name) };
                selection.and_then(|()| self.add_entries(line.get_row_values()))
            }
            LineKind::RowValues { .. } => {
                self.set_row_values(Some(line.name), line.get_row_values())
            }
            LineKind::Bound(kind) => {
                self.set_bound(kind, Some(line.name), line.indices[0] as usize, line.values[0])
            }
        })
    }
}
