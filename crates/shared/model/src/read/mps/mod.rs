//! The MPS reader.
//!
//! Lines are split at whitespace. The first line that is valid only by the column positions of the
//! fixed format, because a name has a space or is blank, switches the rest of the file to that format. So a line
//! handler changes no state before it has resolved all of its fields.

mod batches;
mod bounds;
mod columns;
mod fields;
mod general;
mod logic;
mod stated_constraints;

use self::{
    fields::{Fields, Section, strip_sequence_number},
    logic::SetIndentation,
};
use super::{
    decimal_sum::add_file_numbers,
    draft::ModelDraft,
    error::{ParseError, ParseResult, QUADRATIC, bail, try_push},
    escapes::parse_escape_comment,
    large_sides::{is_large_side, is_rounded_side},
    lines::LineReader,
    objectives::add_objective,
    text::{
        check_bounds, check_coefficient, check_name_length, check_visible, decode_text, is_keyword,
        normalize_bound, parse_number, quote_text, split_words,
    },
    writer::{Writer, find_writer, parse_stated_count},
};

const INFINITY: f64 = f64::INFINITY;

const PULP_SENSE_WARNING: &str = "the objective is maximized as this PuLP comment says; other \
    solvers ignore the comment, so prefer an OBJSENSE section";
const FREE_ROW_WARNING: &str = "an N row other than the objective is dropped";
const OTHER_SET_WARNING: &str =
    "only the first RHS, RANGES or BOUNDS set is used; some solvers merge all sets";
const BINARY_DEFAULT_WARNING: &str = "an integer column without a BOUNDS entry is binary; some \
    solvers give it no upper bound, so add a UP or PL bound";
const NEGATIVE_UPPER_WARNING: &str = "a negative upper bound keeps the default lower bound 0, which \
    is infeasible; some solvers remove the lower bound, so add an MI or LO bound";
const NO_THRESHOLD_WARNING: &str =
    "an SC bound without an LO bound has the threshold 0; Xpress takes 1, so add an LO bound";
const UNIT_THRESHOLD_WARNING: &str = "an SC bound without an LO bound has the threshold 1, because \
    a comment says that Xpress wrote the file; other solvers take 0, so add an LO bound";

#[derive(Clone, Copy)]
enum RowTarget {
    Objective,
    /// An index into the objectives of a file with priorities.
    Prioritized(usize),
    Dropped,
    Constraint(usize),
}

/// The one or two `(row, value)` pairs of a line.
type RowValues = [Option<(RowTarget, f64)>; 2];

/// What the file has said about a row. Its sections may come in any order.
struct RowState {
    kind: u8,
    right_hand_side: Option<f64>,
    range: Option<f64>,
}

#[derive(Clone, Copy, Default)]
struct ColumnState {
    line_number: u64,
    has_cost: bool,
    has_bound: bool,
    has_lower_bound: bool,
}

#[derive(Default)]
struct MpsParser {
    draft: ModelDraft,
    section: Section,
    line_number: u64,
    /// The number of blanks before the first field of the current line.
    indentation: usize,
    set_indentation: SetIndentation,
    escape_byte: Option<u8>,
    is_fixed: bool,
    is_in_integer_block: bool,
    has_objective_sense: bool,
    /// Whether the current section has begun a general constraint.
    has_general_header: bool,
    has_or_tools_comment: bool,
    pulp_maximize_line_number: Option<u64>,
    /// The number of constraints that SCIP's header states, and the number of that line.
    stated_constraint_count: Option<(usize, u64)>,
    objective_name: Option<Box<[u8]>>,
    rows: Vec<RowState>,
    /// The column count at each row's last entry, which detects a duplicate entry.
    last_column_counts: Vec<u32>,
    columns: Vec<ColumnState>,
    /// The special ordered sets by name.
    set_indices: foldhash::HashMap<Box<[u8]>, usize>,
    /// The first set name of the current section.
    set_name: Option<Box<[u8]>>,
}

pub(super) fn parse_mps(lines: &mut LineReader) -> ParseResult<ModelDraft> {
    let mut parser = MpsParser::default();
    parser.handle_all_lines(lines)?;
    parser.finish_draft()
}

fn is_comment(field: &[u8]) -> bool {
    matches!(field[0], b'$' | b'*')
}

impl MpsParser {
    fn handle_line(&mut self, line: &[u8]) -> ParseResult {
        if line.first() == Some(&b'*') {
            if line.trim_ascii_end().eq_ignore_ascii_case(b"*SENSE:Maximize") {
                self.pulp_maximize_line_number = Some(self.line_number);
            }
            self.draft.writer = self.draft.writer.or(find_writer(&line[1..]));
            if self.draft.writer == Some(Writer::Scip)
                && let Some(count) = parse_stated_count(&line[1..], "Constraints")
            {
                self.stated_constraint_count = Some((count, self.line_number));
            }
            self.has_or_tools_comment |= line.trim_ascii_end().ends_with(b"MPModelProtoExporter");
            self.escape_byte = parse_escape_comment(&line[1..]).or(self.escape_byte);
            return Ok(());
        }
        let fields = Fields::split_free(line);
        let fields = fields.as_slice();
        if fields.is_empty() {
            return Ok(());
        }
        if self.section == Section::End {
            return check_trailing_line(line, fields);
        }
        if !line[0].is_ascii_whitespace() && fields.len() > 1 {
            let header = strip_sequence_number(line);
            let fields = &fields[..split_words(header).take(fields.len()).count()];
            if let Some(section) = Section::parse_header(header, fields, self.section) {
                return self.start_section(section, header, fields);
            }
        } else if let Some(section) = Section::parse_header(line, fields, self.section) {
            return self.start_section(section, line, fields);
        }
        self.indentation = logic::measure_indentation(line);
        if self.is_fixed
            && let Some(result) = self.handle_fixed_line(line, fields)
        {
            return result;
        }
        self.handle_data(fields).or_else(|error| self.retry_as_fixed_line(line, error))
    }

    /// `error` is the result of `line` in the free format.
    #[cold]
    fn retry_as_fixed_line(&mut self, line: &[u8], error: ParseError) -> ParseResult {
        let fields = Fields::split_free(line);
        let fields = fields.as_slice();
        let is_fixed = self.handle_fixed_line(line, fields).is_some_and(|result| result.is_ok());
        self.is_fixed |= is_fixed;
        if is_fixed || fields[0] == b"*" { Ok(()) } else { Err(error) }
    }

    /// Returns `None` unless `line` is in the fixed format, and that gives other than `free_fields`.
    fn handle_fixed_line(&mut self, line: &[u8], free_fields: &[&[u8]]) -> Option<ParseResult> {
        let previous_name = (self.columns.len().checked_sub(1))
            .filter(|_| self.section == Section::Columns)
            .map(|column| self.draft.column_names.get_name(column).to_vec());
        let fields = Fields::split_fixed(line, previous_name.as_deref())?;
        (fields.as_slice() != free_fields).then(|| self.handle_data(fields.as_slice()))
    }

    fn start_section(&mut self, section: Section, line: &[u8], fields: &[&[u8]]) -> ParseResult {
        self.section = section;
        (self.set_name, self.has_general_header) = (None, false);
        match section {
            Section::Quadratic(_) => self.set_name = fields.get(1).map(|&name| name.into()),
            Section::Name => {
                let name = line.trim_ascii()[fields[0].len()..].trim_ascii();
                check_name_length(name)?;
                self.draft.name = decode_text(name);
            }
            Section::ObjectiveSense | Section::ObjectiveName if fields.len() > 1 => {
                self.handle_data(&fields[1..])?;
            }
            _ => {}
        }
        Ok(())
    }

    #[inline]
    fn handle_data(&mut self, fields: &[&[u8]]) -> ParseResult {
        match (self.section, fields) {
            (Section::Unsupported(feature), _) => Err(ParseError::refuse_feature(feature)),
            (Section::ObjectiveSense, [sense]) => self.handle_sense(sense),
            (Section::ObjectiveName, [name]) if self.columns.is_empty() => {
                self.objective_name = Some((*name).into());
                Ok(())
            }
            (Section::Rows, [kind, name, rest @ ..]) => self.handle_row(kind, name, rest),
            (Section::Columns, [name, rest @ ..]) if rest.len() > 1 => {
                self.handle_column(name, rest)
            }
            (Section::RightHandSide | Section::Ranges, [_, _, ..]) => {
                self.handle_row_values(fields)
            }
            (Section::Sets, _) => self.handle_set_line(fields),
            (Section::Indicators, _) => self.handle_indicator(fields),
            (Section::GeneralConstraints, _) => self.handle_general_line(fields),
            (Section::PiecewiseCosts, _) => self.handle_cost_point(fields),
            (Section::Quadratic(form), _) => self.handle_product(form, fields),
            (Section::Bounds, [kind, rest @ ..]) if !rest.is_empty() => {
                self.handle_bound(kind, rest)
            }
            _ => bail!(
                "{} is neither an MPS section header nor a complete data line here",
                quote_text(&fields.join(&b' '))
            ),
        }
    }

    fn handle_sense(&mut self, sense: &[u8]) -> ParseResult {
        self.draft.is_maximization = is_keyword(sense, &["MAX", "MAXIMIZE", "MAXIMISE"]);
        if !self.draft.is_maximization && !is_keyword(sense, &["MIN", "MINIMIZE", "MINIMISE"]) {
            bail!("objective sense {} is neither MIN nor MAX", quote_text(sense));
        }
        self.has_objective_sense = true;
        Ok(())
    }

    fn handle_row(&mut self, kind: &[u8], name: &[u8], rest: &[&[u8]]) -> ParseResult {
        let (kind @ (b'N' | b'L' | b'G' | b'E'), 1) = (kind[0].to_ascii_uppercase(), kind.len())
        else {
            bail!("row type {} is not N, L, G or E", quote_text(kind));
        };
        let numbers =
            rest.iter().map_while(|field| parse_number(field).ok().filter(|_| kind == b'N'));
        let attributes = <[f64; 4]>::try_from(Vec::from_iter(numbers)).ok();
        let rest = &rest[attributes.map_or(0, |attributes| attributes.len())..];
        if let Some(field) = rest.first().filter(|field| !is_comment(field)) {
            bail!("unexpected field {} after row {}", quote_text(field), quote_text(name));
        }
        // `add_row` refuses a repeated constraint, and changes nothing then.
        if self.draft.free_rows.find_index(name).is_some()
            || kind == b'N' && self.find_row(name).is_some()
        {
            bail!("row {} is defined twice", quote_text(name));
        }
        if kind == b'N' {
            // Xpress writes a constraint with infinite sides as an N row, after the objectives.
            let is_constraint = attributes.is_none() && self.has_xpress_objectives();
            let objective_count =
                if attributes.is_some() { self.draft.free_rows.count_names() } else { 0 };
            if self.draft.objectives.len() != objective_count && !is_constraint {
                bail!(
                    "row {}: either all N rows have a priority, a weight and two tolerances, or none has",
                    quote_text(name)
                );
            }
            self.draft.free_rows.insert_name(name)?;
            self.draft.encoding.check_text(name)?;
            if let Some(attributes) = attributes {
                add_objective(&mut self.draft.objectives, name, attributes, self.line_number)?;
            } else if is_constraint
                || **self.objective_name.get_or_insert_with(|| name.into()) != *name
            {
                self.draft.add_warning(FREE_ROW_WARNING, self.line_number, name);
            }
            return Ok(());
        }
        let state = RowState { kind, right_hand_side: None, range: None };
        let (lower, upper) = state.compute_bounds();
        self.draft.add_row(name, lower, upper)?;
        try_push(&mut self.rows, state)?;
        try_push(&mut self.last_column_counts, 0)
    }

    fn has_xpress_objectives(&self) -> bool {
        self.draft.writer == Some(Writer::Xpress) && !self.draft.objectives.is_empty()
    }

    #[inline]
    fn find_row(&self, name: &[u8]) -> Option<RowTarget> {
        if let Some(row) = self.draft.row_names.find_index(name) {
            return Some(RowTarget::Constraint(row));
        }
        let is_objective = self.objective_name.as_deref() == Some(name);
        let index = self.draft.free_rows.find_index(name)?;
        if index < self.draft.objectives.len() {
            return Some(RowTarget::Prioritized(index));
        }
        Some(if is_objective { RowTarget::Objective } else { RowTarget::Dropped })
    }

    #[inline]
    fn resolve_row_values(&self, mut fields: &[&[u8]]) -> ParseResult<RowValues> {
        let mut row_values = [None; 2];
        for (index, row_value) in row_values.iter_mut().enumerate() {
            let [name, rest @ ..] = fields else { break };
            match (self.find_row(name), rest) {
                (Some(row), [value, rest @ ..]) => {
                    *row_value = Some((row, parse_number(value)?));
                    fields = rest;
                }
                (Some(_), []) => bail!("row {} has no value", quote_text(name)),
                (None, _) if index > 0 && is_comment(name) => break,
                (None, _) => bail!("row {} is not defined in ROWS", quote_text(name)),
            }
        }
        match fields.first() {
            Some(field) if !is_comment(field) => bail!("unexpected field {}", quote_text(field)),
            _ => Ok(row_values),
        }
    }

    /// Handles a line of RHS or RANGES, whose set name is optional.
    fn handle_row_values(&mut self, fields: &[&[u8]]) -> ParseResult {
        let (set_name, row_values) = match self.resolve_row_values(&fields[1..]) {
            Ok(row_values) => (Some(fields[0]), row_values),
            Err(error) if fields.len() % 2 == 1 => {
                (None, self.resolve_row_values(fields).map_err(|_| error)?)
            }
            Err(_) => (None, self.resolve_row_values(fields)?),
        };
        let is_rounded =
            |field: &&[u8]| parse_number(field).is_ok_and(|x| is_rounded_side(field, x));
        for (row, value) in row_values.into_iter().flatten() {
            if let RowTarget::Constraint(row) = row
                && is_large_side(value)
                && fields.iter().any(is_rounded)
            {
                self.draft.rounded_rows.insert(row, self.line_number);
            }
        }
        self.set_row_values(set_name, row_values)
    }

    #[inline]
    fn set_row_values(&mut self, set_name: Option<&[u8]>, row_values: RowValues) -> ParseResult {
        if !self.select_set(set_name)? {
            return Ok(());
        }
        for (row, value) in row_values.into_iter().flatten() {
            match (row, self.section) {
                (RowTarget::Constraint(row), _) => {
                    self.set_row_value(row, normalize_bound(value))?
                }
                (RowTarget::Prioritized(index), Section::RightHandSide) => {
                    self.draft.objectives[index].offset = 0.0 - check_coefficient(value)?;
                }
                (RowTarget::Objective, Section::RightHandSide) => {
                    self.draft.objective_offset = 0.0 - check_coefficient(value)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn set_row_value(&mut self, row: usize, value: f64) -> ParseResult {
        let (state, name) = (&mut self.rows[row], self.draft.row_names.get_name(row));
        let field = match self.section {
            Section::Ranges => &mut state.range,
            _ => &mut state.right_hand_side,
        };
        if let Some(previous) = field.replace(value).filter(|&previous| previous != value) {
            bail!(
                "row {} has two values in this section: {previous} and {value}",
                quote_text(name)
            );
        }
        let (lower, upper) = state.compute_bounds();
        (self.draft.row_lower[row], self.draft.row_upper[row]) = (lower, upper);
        if state.range.is_some() && (is_large_side(lower) || is_large_side(upper)) {
            self.draft.rounded_rows.insert(row, self.line_number);
        }
        check_bounds(lower, upper, name)
    }

    /// Returns whether a line with `set_name` belongs to the first set of its section.
    fn select_set(&mut self, set_name: Option<&[u8]>) -> ParseResult<bool> {
        let is_new = |name: &&[u8]| self.set_name.as_deref() != Some(name);
        let Some(set_name) = set_name.filter(is_new) else { return Ok(true) };
        check_visible(set_name)?;
        let is_first = **self.set_name.get_or_insert_with(|| set_name.into()) == *set_name;
        if !is_first {
            self.draft.add_warning(OTHER_SET_WARNING, self.line_number, set_name);
        }
        Ok(is_first)
    }

    fn finish_draft(mut self) -> ParseResult<ModelDraft> {
        if self.section != Section::End {
            bail!("the file ends without ENDATA, so it is probably truncated");
        }
        self.check_stated_constraint_count()?;
        if let Some(name) =
            self.objective_name.filter(|name| self.draft.free_rows.find_index(name).is_none())
        {
            bail!("OBJNAME {} is not an N row", quote_text(&name));
        }
        if let Some(line) = self.pulp_maximize_line_number.filter(|_| !self.has_objective_sense) {
            self.draft.is_maximization = true;
            self.draft.add_warning(PULP_SENSE_WARNING, line, b"*SENSE:Maximize");
        }
        for (column, state) in self.columns.iter().enumerate() {
            let convention = if self.draft.is_integer[column] && !state.has_bound {
                self.draft.column_upper[column] = 1.0;
                BINARY_DEFAULT_WARNING
            } else if self.draft.column_upper[column] < 0.0 && !state.has_lower_bound {
                NEGATIVE_UPPER_WARNING
            } else if !state.has_lower_bound
                && self.draft.logic.semicontinuous_columns.contains(&column)
            {
                if self.draft.writer == Some(Writer::Xpress) {
                    self.draft.column_lower[column] = 1.0;
                    UNIT_THRESHOLD_WARNING
                } else {
                    NO_THRESHOLD_WARNING
                }
            } else {
                continue;
            };
            let name = self.draft.column_names.get_name(column).to_vec();
            self.draft.add_warning(convention, state.line_number, &name);
        }
        if let Some(escape_byte) = self.escape_byte {
            self.draft.unescape_names(escape_byte)?;
        }
        Ok(self.draft)
    }
}

/// Free text may follow ENDATA, but some writers append a quadratic section there.
fn check_trailing_line(line: &[u8], fields: &[&[u8]]) -> ParseResult {
    match Section::parse_header(line, fields, Section::End) {
        Some(Section::Unsupported(feature)) => Err(ParseError::refuse_feature(feature)),
        Some(Section::Quadratic(_)) => Err(ParseError::refuse_feature(QUADRATIC)),
        Some(Section::End) | None => Ok(()),
        Some(_) => bail!("section {} follows ENDATA", quote_text(fields[0])),
    }
}

impl RowState {
    fn compute_bounds(&self) -> (f64, f64) {
        let value = self.right_hand_side.unwrap_or(0.0);
        let width = self.range.map_or(if self.kind == b'E' { 0.0 } else { INFINITY }, f64::abs);
        let extends_down = self.kind == b'L' || self.kind == b'E' && self.range < Some(0.0);
        match (extends_down, width == INFINITY) {
            (true, true) => (-INFINITY, value),
            (true, false) => (add_file_numbers(value, -width), value),
            (false, true) => (value, INFINITY),
            (false, false) => (value, add_file_numbers(value, width)),
        }
    }
}
