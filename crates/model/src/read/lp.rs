//! The CPLEX LP reader.

use super::{
    draft::{Layout, ModelDraft},
    error::{MULTIPLE_OBJECTIVES, ParseError, ParseResult, bail},
    lines::LineReader,
    lp_lexer::{Keyword, Lexer, Relation, Section, Token},
    text::{check_bounds, check_coefficient, is_keyword, normalize_bound},
};

const INFINITY: f64 = f64::INFINITY;

const NEGATIVE_UPPER_WARNING: &str = "a negative upper bound keeps the default lower bound 0, which \
    is infeasible; some solvers remove the lower bound, so state it";

#[derive(Clone, Copy, Default)]
struct ColumnState {
    /// The index in `terms`, if that term is this column's.
    term_index: usize,
    upper_bound_line_number: u64,
    has_lower_bound: bool,
    is_binary: bool,
}

struct LpParser<'a, 'b> {
    lexer: Lexer<'a, 'b>,
    draft: ModelDraft,
    columns: Vec<ColumnState>,
    /// The current expression, with one term per column.
    terms: Vec<(usize, f64)>,
}

/// A lower and an upper bound, where stated.
#[derive(Clone, Copy, Default)]
struct Interval {
    lower: Option<f64>,
    upper: Option<f64>,
}

impl Interval {
    /// Applies `expression RELATION value`.
    fn add_bound(&mut self, relation: Relation, value: f64) -> ParseResult {
        let has_lower = relation != Relation::AtMost && self.lower.replace(value).is_some();
        let has_upper = relation != Relation::AtLeast && self.upper.replace(value).is_some();
        if has_lower || has_upper {
            bail!("the two relations of a range must both be <= or both be >=");
        }
        Ok(())
    }
}

fn reverse_relation(relation: Relation) -> Relation {
    match relation {
        Relation::AtMost => Relation::AtLeast,
        Relation::AtLeast => Relation::AtMost,
        Relation::Equal => Relation::Equal,
    }
}

pub(super) fn parse_lp(lines: &mut LineReader) -> ParseResult<ModelDraft> {
    let (lexer, draft) = (Lexer::new(lines)?, ModelDraft::default());
    let mut parser = LpParser { lexer, draft, columns: Vec::new(), terms: Vec::new() };
    parser.draft.layout = Layout::ByRow;
    // The lookahead may already be on a later line when a statement turns out to be invalid.
    parser
        .parse_sections()
        .map_err(|error| error.with_line_number(parser.lexer.previous_line_number))?;
    Ok(parser.draft)
}

impl LpParser<'_, '_> {
    fn parse_sections(&mut self) -> ParseResult {
        self.parse_objective()?;
        loop {
            let Some(keyword) = self.get_keyword() else {
                return self.lexer.reject_token("+, - or a section keyword");
            };
            self.lexer.skip_keyword(keyword)?;
            if keyword.section == Section::End {
                return self.finish_columns();
            }
            if matches!(keyword.section, Section::Minimize | Section::Maximize) {
                return Err(ParseError::refuse_feature(MULTIPLE_OBJECTIVES));
            }
            while self.get_keyword().is_none() && self.lexer.token != Token::EndOfFile {
                match keyword.section {
                    Section::Constraints => self.parse_constraint()?,
                    Section::Bounds => self.parse_bound()?,
                    Section::Unsupported(feature) => {
                        return Err(ParseError::refuse_feature(feature));
                    }
                    section => self.parse_integer(section == Section::Binaries)?,
                }
            }
        }
    }

    /// Returns the current token as a section keyword, unless it is a column with that name.
    fn get_keyword(&self) -> Option<Keyword> {
        self.lexer.keyword.filter(|keyword| {
            keyword.is_alone_and_unindented
                || self.draft.column_names.find_index(self.lexer.get_text()).is_none()
        })
    }

    fn is_at_infinity(&self) -> bool {
        self.lexer.token == Token::Name && is_keyword(self.lexer.get_text(), &["inf", "infinity"])
    }

    fn is_at_column(&self) -> bool {
        self.lexer.token == Token::Name && self.get_keyword().is_none() && !self.is_at_infinity()
    }

    fn parse_column(&mut self) -> ParseResult<usize> {
        if !self.is_at_column() {
            return self.lexer.reject_token("a column name");
        }
        let column = match self.draft.column_names.find_index(self.lexer.get_text()) {
            Some(column) => column,
            None => {
                self.columns.push(ColumnState::default());
                self.draft.add_column(self.lexer.get_text())?
            }
        };
        self.lexer.advance_token()?;
        Ok(column)
    }

    fn parse_signs(&mut self) -> ParseResult<f64> {
        let mut product = 1.0;
        while let Token::Sign(sign) = self.lexer.token {
            product *= sign;
            self.lexer.advance_token()?;
        }
        Ok(product)
    }

    /// Parses a signed number or infinity.
    fn parse_limit(&mut self) -> ParseResult<f64> {
        let sign = self.parse_signs()?;
        let value = match self.lexer.token {
            Token::Number(value) => value,
            _ if self.is_at_infinity() => INFINITY,
            _ => return self.lexer.reject_token("a number"),
        };
        self.lexer.advance_token()?;
        Ok(normalize_bound(sign * value))
    }

    fn parse_relation(&mut self) -> ParseResult<Relation> {
        let Token::Relation(relation) = self.lexer.token else {
            return self.lexer.reject_token("<=, >= or =");
        };
        self.lexer.advance_token()?;
        Ok(relation)
    }

    /// Parses a possibly empty sum into `terms`, and returns its constant. With `may_be_limit`, a
    /// first number that ends its line is the whole sum.
    fn parse_expression(&mut self, may_be_limit: bool) -> ParseResult<f64> {
        self.terms.clear();
        let mut constant = 0.0;
        let mut has_term = matches!(self.lexer.token, Token::Sign(_) | Token::Number(_))
            || self.is_at_column()
            || self.is_at_infinity();
        while has_term {
            let sign = self.parse_signs()?;
            let has_number = matches!(self.lexer.token, Token::Number(_)) || self.is_at_infinity();
            let coefficient = if has_number { sign * self.parse_limit()? } else { sign };
            if has_number && may_be_limit && self.terms.is_empty() && self.lexer.starts_line {
                return Ok(constant + coefficient);
            }
            if has_number && !self.is_at_column() {
                constant += coefficient;
            } else {
                let coefficient = check_coefficient(coefficient)?;
                let column = self.parse_column()?;
                self.add_term(column, coefficient);
            }
            has_term = matches!(self.lexer.token, Token::Sign(_));
        }
        Ok(constant)
    }

    fn add_term(&mut self, column: usize, coefficient: f64) {
        match self.terms.get_mut(self.columns[column].term_index) {
            Some((term_column, sum)) if *term_column == column => *sum += coefficient,
            _ => {
                self.columns[column].term_index = self.terms.len();
                self.terms.push((column, coefficient));
            }
        }
    }

    fn parse_objective(&mut self) -> ParseResult {
        let is_objective =
            |keyword: &Keyword| matches!(keyword.section, Section::Minimize | Section::Maximize);
        let Some(keyword) = self.get_keyword().filter(is_objective) else {
            return self.lexer.reject_token("Minimize or Maximize (CPLEX LP, not lp_solve LP)");
        };
        self.draft.is_maximization = keyword.section == Section::Maximize;
        self.lexer.skip_keyword(keyword)?;
        if !self.lexer.starts_line && is_keyword(self.lexer.get_text(), &["multi"]) {
            return Err(ParseError::refuse_feature(MULTIPLE_OBJECTIVES));
        }
        if self.lexer.token == Token::Label {
            self.lexer.advance_token()?;
        }
        self.draft.objective_offset = check_coefficient(self.parse_expression(false)?)?;
        for &(column, cost) in &self.terms {
            self.draft.objective[column] = check_coefficient(cost)?;
        }
        Ok(())
    }

    /// Parses `[NAME:] [LIMIT RELATION] EXPRESSION [RELATION LIMIT]` with at least one relation.
    fn parse_constraint(&mut self) -> ParseResult {
        let row = if self.lexer.token == Token::Label {
            let row = self.draft.add_row(self.lexer.get_text(), -INFINITY, INFINITY);
            let row = row.map_err(|error| self.lexer.locate_error(error))?;
            self.lexer.advance_token()?;
            row
        } else {
            // The space keeps the name distinct from every label.
            let name = format!("unnamed {}", self.draft.row_lower.len() + 1);
            self.draft.add_row(name.as_bytes(), -INFINITY, INFINITY)?
        };
        let mut interval = Interval::default();
        let mut constant = self.parse_expression(false)?;
        let relation = self.parse_relation()?;
        if self.terms.is_empty() {
            let left = constant;
            constant = self.parse_expression(true)?;
            if matches!(self.lexer.token, Token::Relation(_)) {
                interval.add_bound(reverse_relation(relation), left)?;
                interval.add_bound(self.parse_relation()?, self.parse_limit()?)?;
            } else if self.terms.is_empty() {
                interval.add_bound(relation, std::mem::replace(&mut constant, left))?;
            } else {
                interval.add_bound(reverse_relation(relation), left)?;
            }
        } else {
            interval.add_bound(relation, self.parse_limit()?)?;
        }
        if !self.lexer.starts_line && self.lexer.token != Token::Label {
            return self.lexer.reject_token("the end of the line after the right-hand side");
        }
        let constant = check_coefficient(constant)?;
        let lower = interval.lower.unwrap_or(-INFINITY) - constant;
        let upper = interval.upper.unwrap_or(INFINITY) - constant;
        check_bounds(lower, upper, self.draft.row_names.get_name(row))?;
        (self.draft.row_lower[row], self.draft.row_upper[row]) = (lower, upper);
        self.draft.start_vector();
        self.terms.iter().try_for_each(|&(column, value)| self.draft.add_entry(column, value))
    }

    /// Parses `[LIMIT RELATION] COLUMN [RELATION LIMIT]` or `COLUMN free`.
    fn parse_bound(&mut self) -> ParseResult {
        let line_number = self.lexer.get_line_number();
        let mut interval = Interval::default();
        let has_left_limit = !self.is_at_column();
        if has_left_limit {
            let limit = self.parse_limit()?;
            interval.add_bound(reverse_relation(self.parse_relation()?), limit)?;
        }
        let column = self.parse_column()?;
        if !has_left_limit && is_keyword(self.lexer.get_text(), &["free"]) {
            self.lexer.advance_token()?;
            interval = Interval { lower: Some(-INFINITY), upper: Some(INFINITY) };
        } else if !has_left_limit || matches!(self.lexer.token, Token::Relation(_)) {
            interval.add_bound(self.parse_relation()?, self.parse_limit()?)?;
        }
        if let Some(lower) = interval.lower {
            self.draft.column_lower[column] = lower;
            self.columns[column].has_lower_bound = true;
        }
        if let Some(upper) = interval.upper {
            self.draft.column_upper[column] = upper;
            self.columns[column].upper_bound_line_number = line_number;
        }
        let draft = &self.draft;
        check_bounds(
            draft.column_lower[column],
            draft.column_upper[column],
            draft.column_names.get_name(column),
        )
    }

    fn parse_integer(&mut self, is_binary: bool) -> ParseResult {
        let column = self.parse_column()?;
        self.draft.is_integer[column] = true;
        self.columns[column].is_binary |= is_binary;
        // PuLP lists names without indentation, so a column named `bin` would open a section.
        let opens_list = self.get_keyword().is_some_and(|keyword| {
            matches!(keyword.section, Section::Integers | Section::Binaries)
        });
        if opens_list && self.draft.column_names.find_index(self.lexer.get_text()).is_some() {
            return self
                .lexer
                .reject_token("a word that is not both a column and a section keyword");
        }
        Ok(())
    }

    fn finish_columns(&mut self) -> ParseResult {
        if self.lexer.token != Token::EndOfFile {
            return self.lexer.reject_token("nothing after End");
        }
        for (column, state) in self.columns.iter().enumerate() {
            let draft = &mut self.draft;
            if state.is_binary {
                draft.column_lower[column] = draft.column_lower[column].max(0.0);
                draft.column_upper[column] = draft.column_upper[column].min(1.0);
            } else if draft.column_upper[column] < 0.0 && !state.has_lower_bound {
                let name = draft.column_names.get_name(column).to_vec();
                draft.add_warning(NEGATIVE_UPPER_WARNING, state.upper_bound_line_number, &name);
            }
        }
        Ok(())
    }
}
