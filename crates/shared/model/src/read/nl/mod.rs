//! The reader of AMPL's `.nl` files (Gay, "Writing .nl Files"), for linear models.

mod tokens;

use std::collections::BTreeMap;

use self::tokens::{Encoding, Tokens};
use super::{
    ReadError,
    error::{ParseError, ParseResult, bail},
    text::{check_bounds, check_coefficient, normalize_bound},
};
use crate::{Logic, Model, OrderedSet, ProblemBuilder, Sense, add_decimals};

const INFINITY: f64 = f64::INFINITY;
const HEADER_LINE_COUNT: usize = 10;
/// `(line, position, feature)` of each count in the header that has to be 0.
const UNSUPPORTED_COUNTS: [(usize, usize, &str); 4] = [
    (1, 5, "logical constraints of .nl files"),
    (2, 2, "complementarity constraints"),
    (2, 3, "complementarity constraints"),
    (5, 1, "imported functions"),
];
const NONLINEAR_EXPRESSIONS: &str = "nonlinear expressions";

/// The content of an `.nl` file.
pub struct AmplModel {
    /// It has the first objective, as in other AMPL solvers.
    pub model: Model,
    /// The sets of the suffixes `sosno` and `ref`.
    pub logic: Logic,
    pub objective_count: usize,
    /// `(column, value)`.
    pub initial_values: Vec<(usize, f64)>,
    /// The numbers of the first line, which the solution file repeats.
    pub options: Vec<f64>,
}

#[derive(Clone, Default)]
struct Row {
    sides: Option<(f64, f64)>,
    constant: f64,
    entries: Vec<(usize, f64)>,
}

struct Parser<'a> {
    tokens: Tokens<'a>,
    column_names: Vec<String>,
    row_names: Vec<String>,
    /// The constraints, and then the objectives.
    rows: Vec<Row>,
    bounds: Vec<(f64, f64)>,
    sense: Sense,
    initial_values: Vec<(usize, f64)>,
    /// By column.
    set_numbers: BTreeMap<usize, f64>,
    set_weights: BTreeMap<usize, f64>,
}

/// `names` has the lines of the files `.col` and `.row`. Without them, the names are AMPL's generic ones.
pub fn parse_ampl_model(
    content: &[u8],
    file_name: &str,
    (column_names, row_names): (Vec<String>, Vec<String>),
) -> Result<AmplModel, ReadError> {
    let mut parser = Parser {
        tokens: Tokens::new(content),
        column_names,
        row_names,
        rows: Vec::new(),
        bounds: Vec::new(),
        sense: Sense::Minimize,
        initial_values: Vec::new(),
        set_numbers: BTreeMap::new(),
        set_weights: BTreeMap::new(),
    };
    parser.parse_file(content.len()).map_err(|error| {
        let is_text = parser.tokens.encoding == Encoding::Text;
        error.add_location(file_name, if is_text { parser.tokens.line_number } else { 0 })
    })
}

/// Files of an earlier model may have remained, so `names` counts only if it has the expected length.
fn complete_names(names: &mut Vec<String>, count: usize, extra_count: usize, prefix: &str) {
    if names.len() != count + extra_count {
        *names = Vec::from_iter((1..=count).map(|number| format!("{prefix}[{number}]")));
    }
    names.truncate(count);
}

impl<'a> Parser<'a> {
    fn parse_file(&mut self, byte_count: usize) -> ParseResult<AmplModel> {
        let form = self.tokens.read_letter()?;
        if !matches!(form, b'g' | b'b') {
            return Tokens::reject_letter(form, "g or b at the start of an .nl file");
        }
        let lines = (0..HEADER_LINE_COUNT).map(|_| self.tokens.read_header_line());
        let mut header = lines.collect::<ParseResult<Vec<_>>>()?;
        let get_count = |line: usize, position: usize| {
            let count = header[line].get(position).copied().unwrap_or(0.0);
            // Each counted item takes at least one byte, so a false count allocates nothing.
            if count.fract() != 0.0 || !(0.0..=byte_count as f64).contains(&count) {
                let message =
                    format!("the count {count} is impossible in a file of {byte_count} bytes");
                return Err(ParseError::new(message).with_line_number(line as u64 + 1));
            }
            Ok(count as usize)
        };
        for (line, position, feature) in UNSUPPORTED_COUNTS {
            if get_count(line, position)? > 0 {
                return Err(ParseError::refuse_feature(feature).with_line_number(line as u64 + 1));
            }
        }
        let (column_count, row_count) = (get_count(1, 0)?, get_count(1, 1)?);
        let (objective_count, integer_count) =
            (get_count(1, 2)?, get_count(6, 0)? + get_count(6, 1)?);
        complete_names(&mut self.column_names, column_count, 0, "_svar");
        complete_names(&mut self.row_names, row_count, objective_count, "_scon");
        self.rows.resize(row_count + objective_count, Row::default());
        if form == b'b' {
            self.tokens.encoding = Encoding::Binary { is_big_endian: get_count(5, 2)? == 2 };
        }
        while !self.tokens.is_at_end() {
            self.parse_segment()?;
        }
        // Such variables come first, so they would break the rule that the integer ones come last.
        if get_count(6, 2)? + get_count(6, 3)? + get_count(6, 4)? > 0 {
            return Err(ParseError::refuse_feature(NONLINEAR_EXPRESSIONS));
        }
        let entry_count: usize = self.rows.iter().map(|row| row.entries.len()).sum();
        if entry_count != get_count(7, 0)? + get_count(7, 1)? || self.bounds.len() != column_count {
            bail!(
                "the file lacks coefficients or bounds that its header states, so it is probably truncated"
            );
        }
        if integer_count > column_count {
            bail!("the header states {integer_count} integer variables among {column_count}");
        }
        Ok(AmplModel {
            logic: Logic { sets: self.build_sets()?, ..Logic::default() },
            model: self.build_model(integer_count)?,
            objective_count,
            initial_values: std::mem::take(&mut self.initial_values),
            options: header.swap_remove(0),
        })
    }

    fn parse_segment(&mut self) -> ParseResult {
        let (column_count, row_count) = (self.column_names.len(), self.row_names.len());
        let objective_count = self.rows.len() - row_count;
        match self.tokens.read_letter()? {
            b'C' => {
                let row = self.tokens.read_index("the constraint", row_count)?;
                self.rows[row].constant = self.parse_constant(&self.row_names[row].clone())?;
            }
            b'O' => {
                let index = self.tokens.read_index("the objective", objective_count)?;
                if self.tokens.read_integer()? != 0.0 && index == 0 {
                    self.sense = Sense::Maximize;
                }
                self.rows[row_count + index].constant = self.parse_constant("the objective")?;
            }
            letter @ (b'J' | b'G') => {
                let row = match letter {
                    b'J' => self.tokens.read_index("the constraint", row_count)?,
                    _ => row_count + self.tokens.read_index("the objective", objective_count)?,
                };
                self.rows[row].entries = self.parse_entries(column_count, Tokens::read_real)?;
                self.rows[row]
                    .entries
                    .iter()
                    .try_for_each(|entry| check_coefficient(entry.1).map(drop))?;
            }
            b'r' => {
                for row in 0..row_count {
                    self.rows[row].sides = Some(self.parse_limits()?);
                }
            }
            b'b' => {
                self.bounds =
                    (0..column_count).map(|_| self.parse_limits()).collect::<ParseResult<_>>()?
            }
            b'x' => self.initial_values = self.parse_entries(column_count, Tokens::read_real)?,
            b'd' => _ = self.parse_entries(row_count, Tokens::read_real)?,
            b'k' => {
                let count = self.tokens.read_index("the number of columns", column_count + 1)?;
                (0..count).try_for_each(|_| self.tokens.read_integer().map(drop))?;
            }
            b'S' => self.parse_suffix()?,
            b'V' => {
                return Err(ParseError::refuse_feature(
                    "defined variables and nonlinear expressions",
                ));
            }
            letter => return Tokens::reject_letter(letter, "the letter of a segment"),
        }
        Ok(())
    }

    /// Parses the nonlinear part of `owner`, which has to be a number.
    fn parse_constant(&mut self, owner: &str) -> ParseResult<f64> {
        check_coefficient(match self.tokens.read_letter()? {
            b'n' => self.tokens.read_real()?,
            b'l' => self.tokens.read_integer()?,
            b's' => self.tokens.read_short_integer()?,
            b'o' | b'v' | b'f' => {
                bail!("{owner} has a nonlinear expression; the model must be mixed-integer linear")
            }
            letter => return Tokens::reject_letter(letter, "an expression"),
        })
    }

    fn parse_entries(
        &mut self,
        limit: usize,
        read_value: fn(&mut Tokens<'a>) -> ParseResult<f64>,
    ) -> ParseResult<Vec<(usize, f64)>> {
        let count = self.tokens.read_index("the number of entries", limit + 1)?;
        self.parse_counted_entries(count, limit, read_value)
    }

    /// Returns `(index, value)` by ascending index.
    fn parse_counted_entries(
        &mut self,
        count: usize,
        limit: usize,
        read_value: fn(&mut Tokens<'a>) -> ParseResult<f64>,
    ) -> ParseResult<Vec<(usize, f64)>> {
        let tokens = &mut self.tokens;
        let entries =
            (0..count).map(|_| Ok((tokens.read_index("an index", limit)?, read_value(tokens)?)));
        let mut entries = entries.collect::<ParseResult<Vec<_>>>()?;
        entries.sort_by_key(|entry| entry.0);
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            bail!("the segment has the index {} twice", pair[0].0);
        }
        Ok(entries)
    }

    fn parse_limits(&mut self) -> ParseResult<(f64, f64)> {
        let kind = self.tokens.read_letter()?;
        let mut read_limit = || self.tokens.read_real().map(normalize_bound);
        Ok(match kind {
            b'0' => (read_limit()?, read_limit()?),
            b'1' => (-INFINITY, read_limit()?),
            b'2' => (read_limit()?, INFINITY),
            b'3' => (-INFINITY, INFINITY),
            b'4' => read_limit().map(|value| (value, value))?,
            _ => return Tokens::reject_letter(kind, "a kind of bounds from 0 to 4"),
        })
    }

    /// The other suffixes are hints, such as priorities. AMPL's own `sos` only repeats what its rows state.
    fn parse_suffix(&mut self) -> ParseResult {
        let kind = self.tokens.read_index("the kind of a suffix", 8)?;
        let is_for_columns = kind & 3 == 0;
        let limit = if is_for_columns { self.column_names.len() } else { self.rows.len().max(1) };
        let count = self.tokens.read_index("the number of entries", limit + 1)?;
        let name = self.tokens.read_name()?;
        let read_value = if kind & 4 == 0 { Tokens::read_integer } else { Tokens::read_real };
        let entries = self.parse_counted_entries(count, limit, read_value)?;
        match name {
            b"sosno" if is_for_columns => self.set_numbers.extend(entries),
            b"ref" if is_for_columns => self.set_weights.extend(entries),
            _ => {}
        }
        Ok(())
    }

    /// A positive set number is an SOS1, and a negative one an SOS2.
    fn build_sets(&self) -> ParseResult<Vec<OrderedSet>> {
        let mut members = BTreeMap::<i64, Vec<(f64, usize)>>::new();
        for (&column, &number) in self.set_numbers.iter().filter(|entry| *entry.1 != 0.0) {
            let weight = self.set_weights.get(&column).copied().unwrap_or(0.0);
            members.entry(number as i64).or_default().push((weight, column));
        }
        let build_set = |(number, mut members): (i64, Vec<(f64, usize)>)| {
            members.sort_by(|first, second| first.0.total_cmp(&second.0));
            if number < 0 && members.windows(2).any(|pair| pair[0].0 == pair[1].0) {
                bail!(
                    "the set with sosno {number} has one value of ref twice, so its order is undefined"
                );
            }
            let columns = members.iter().map(|member| member.1).collect();
            Ok(OrderedSet {
                name: format!("sosno{number}"),
                order: 1 + usize::from(number < 0),
                columns,
            })
        };
        members.into_iter().map(build_set).collect()
    }

    fn build_model(&mut self, integer_count: usize) -> ParseResult<Model> {
        let (mut builder, sense) = (ProblemBuilder::default(), self.sense);
        for (column, &(lower, upper)) in self.bounds.iter().enumerate() {
            check_bounds(lower, upper, self.column_names[column].as_bytes())?;
            builder.add_column(0.0, lower, upper, column + integer_count >= self.bounds.len());
        }
        if let Some(objective) = self.rows.get(self.row_names.len()) {
            builder.objective_offset = sense.convert_objective(objective.constant);
            for &(column, cost) in &objective.entries {
                builder.objective[column] = sense.convert_objective(cost);
            }
        }
        for (row, name) in self.rows.drain(..).zip(&self.row_names) {
            let Some((lower, upper)) = row.sides else { bail!("the file lacks the segment r") };
            check_bounds(lower, upper, name.as_bytes())?;
            let [lower, upper] = [lower, upper].map(|side| {
                if side.is_finite() { add_decimals(side, -row.constant) } else { side }
            });
            builder.add_row(lower, upper, row.entries);
        }
        let (column_names, row_names) = (self.column_names.clone(), self.row_names.clone());
        Ok(Model { name: "ampl".into(), sense, problem: builder.build(), column_names, row_names })
    }
}
