//! The CPLEX LP reader.

mod ambiguity;
mod bounds;
mod columns;
mod general;
mod keywords;
mod lexer;
mod logic;
mod objectives;
mod repeated_columns;
pub(super) mod row_names;

use foldhash::HashMap;

use self::{
    columns::ColumnState,
    keywords::{KEYWORD_WITH_COLON, Keyword, Section, find_keyword_with_colon},
    lexer::{Lexer, Relation, Token},
};
use super::{
    decimal_sum::DecimalSum,
    draft::{Layout, ModelDraft},
    error::{ParseError, ParseResult, QUADRATIC, SCENARIOS, bail, try_push},
    large_sides::{is_large_side, is_rounded_side},
    lines::LineReader,
    logic_draft::parse_set_order,
    text::{check_bounds, check_coefficient, is_keyword, normalize_bound},
};

const INFINITY: f64 = f64::INFINITY;

struct LpParser<'a, 'b> {
    lexer: Lexer<'a, 'b>,
    draft: ModelDraft,
    columns: Vec<ColumnState>,
    /// The current expression, with one term per column.
    terms: Vec<(usize, DecimalSum)>,
    /// Whether a later line of the current expression starts with a minus sign, as a row can.
    has_negative_continuation: bool,
    /// Of column names.
    lookup_count: u64,
    /// The first line of each keyword that would have been a column, had that column been known.
    indented_keywords: HashMap<Box<[u8]>, u64>,
    /// The first line of each text, such as `e1` in `3e1`, that was read as the exponent of a
    /// number where it may also be a column.
    exponent_names: HashMap<Box<[u8]>, u64>,
    /// The first column that an expression or a section lists twice, and the line.
    repeated_column: Option<(usize, u64)>,
    is_in_objective: bool,
    products: Vec<general::NamedProduct>,
    /// The line of each term `__pwl(COLUMN)` whose column has had no entry in `PWLObj` yet.
    announced_costs: HashMap<Box<[u8]>, u64>,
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

/// What a constraint says about the parser's `terms`.
enum Statement {
    Row {
        interval: Interval,
        constant: DecimalSum,
    },
    /// Xpress's `a + 2 b = S1`, whose coefficients are the weights.
    Set {
        order: usize,
    },
}

fn reverse_relation(relation: Relation) -> Relation {
    match relation {
        Relation::AtMost => Relation::AtLeast,
        Relation::AtLeast => Relation::AtMost,
        Relation::Equal => Relation::Equal,
    }
}

pub(super) fn starts_with_keyword(line: &[u8]) -> bool {
    keywords::find_keyword(line).is_some()
}

pub(super) fn parse_lp(lines: &mut LineReader) -> ParseResult<ModelDraft> {
    let (lexer, draft) = (Lexer::new(lines)?, ModelDraft::default());
    let mut parser = LpParser {
        lexer,
        draft,
        columns: Vec::new(),
        terms: Vec::new(),
        has_negative_continuation: false,
        lookup_count: 0,
        indented_keywords: HashMap::default(),
        exponent_names: HashMap::default(),
        repeated_column: None,
        is_in_objective: true,
        products: Vec::new(),
        announced_costs: HashMap::default(),
    };
    (parser.draft.layout, parser.draft.writer) = (Layout::ByRow, parser.lexer.writer);
    // The lookahead may already be on a later line when a statement turns out to be invalid.
    parser
        .parse_sections()
        .map_err(|error| error.with_line_number(parser.lexer.previous_line_number))?;
    Ok(parser.draft)
}

impl LpParser<'_, '_> {
    fn parse_sections(&mut self) -> ParseResult {
        self.parse_objective()?;
        self.is_in_objective = false;
        loop {
            let Some(keyword) = self.get_keyword() else {
                return self.lexer.reject_token("+, - or a section keyword");
            };
            if !keyword.is_alone_and_unindented {
                let line_number = self.lexer.get_line_number();
                self.indented_keywords.entry(self.lexer.get_text().into()).or_insert(line_number);
            }
            if matches!(keyword.section, Section::GeneralConstraints | Section::PiecewiseCosts) {
                self.parse_general_section(
                    keyword.end,
                    keyword.section == Section::PiecewiseCosts,
                )?;
                continue;
            }
            let opens_pulp_list = matches!(self.lexer.get_text(), b"Generals" | b"Binaries");
            self.lexer.skip_keyword(keyword)?;
            if opens_pulp_list {
                self.reject_keyword_column()?;
            }
            if keyword.section == Section::End {
                return self.finish_columns();
            }
            if matches!(keyword.section, Section::Minimize | Section::Maximize) {
                bail!(
                    "a second objective section; list all objectives after \"Minimize multi-objectives\""
                );
            }
            while self.get_keyword().is_none() && self.lexer.token != Token::EndOfFile {
                if self.is_at_scenario() {
                    return Err(self.lexer.locate_error(ParseError::refuse_feature(SCENARIOS)));
                }
                match keyword.section {
                    Section::Constraints => self.parse_constraint()?,
                    Section::Bounds => self.parse_bound()?,
                    Section::Sets => self.parse_set_entry()?,
                    Section::Semicontinuous => self.parse_semicontinuous(false)?,
                    Section::SemiIntegers => self.parse_semicontinuous(true)?,
                    Section::Unsupported(feature) => {
                        return Err(ParseError::refuse_feature(feature));
                    }
                    section => self.parse_integer(section)?,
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

    /// Whether the line is Gurobi's `Scenario NAME`.
    fn is_at_scenario(&self) -> bool {
        let lexer = &self.lexer;
        let starts_with_name = lexer.starts_line && lexer.token == Token::Name;
        if !starts_with_name || !is_keyword(lexer.get_text(), &["scenario"]) {
            return false;
        }
        if lexer.has_writer_comment {
            return lexer.indents_data && lexer.is_unindented();
        }
        let rest = lexer.get_rest().trim_ascii();
        let is_statement =
            matches!(rest, [b'+' | b'-' | b'<' | b'>' | b'=', ..]) || is_keyword(rest, &["free"]);
        !is_statement && !self.is_at_known_column()
    }

    fn is_at_infinity(&self) -> bool {
        self.lexer.token == Token::Name && is_keyword(self.lexer.get_text(), &["inf", "infinity"])
    }

    fn is_at_column(&self) -> bool {
        self.lexer.token == Token::Name && self.get_keyword().is_none() && !self.is_at_infinity()
    }

    fn parse_label(&mut self) -> ParseResult<Option<Vec<u8>>> {
        if self.lexer.token != Token::Label {
            return Ok(None);
        }
        let label = self.lexer.get_text().to_vec();
        self.lexer.advance_token().map(|()| Some(label))
    }

    fn parse_signs(&mut self) -> ParseResult<f64> {
        let mut product = 1.0;
        while let Token::Sign(sign) = self.lexer.token {
            product *= sign;
            self.lexer.advance_token()?;
        }
        Ok(product)
    }

    /// Parses a signed number or infinity, and takes a large number as infinite.
    fn parse_limit(&mut self) -> ParseResult<f64> {
        self.parse_number().map(normalize_bound)
    }

    fn parse_number(&mut self) -> ParseResult<f64> {
        let sign = self.parse_signs()?;
        let value = match self.lexer.token {
            Token::Number(value) => value,
            _ if self.is_at_infinity() => INFINITY,
            _ => return self.lexer.reject_token("a number"),
        };
        if is_rounded_side(self.lexer.get_text(), value) {
            self.draft
                .rounded_rows
                .insert(self.draft.row_lower.len(), self.lexer.get_line_number());
        }
        self.lexer.advance_token()?;
        Ok(sign * value)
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
    fn parse_expression(&mut self, may_be_limit: bool) -> ParseResult<DecimalSum> {
        self.terms.clear();
        self.has_negative_continuation = false;
        let (mut constant, product_count) = (DecimalSum::default(), self.products.len());
        let mut has_term =
            matches!(self.lexer.token, Token::Sign(_) | Token::Number(_) | Token::OpeningBracket)
                || self.is_at_column()
                || self.is_at_infinity();
        while has_term {
            let sign = self.parse_signs()?;
            if self.lexer.token == Token::OpeningBracket {
                self.parse_products(sign)?;
                has_term = matches!(self.lexer.token, Token::Sign(_));
                continue;
            }
            let has_number = matches!(self.lexer.token, Token::Number(_)) || self.is_at_infinity();
            if has_number {
                self.record_exponent_name();
            }
            let coefficient = if has_number { sign * self.parse_number()? } else { sign };
            if has_number
                && may_be_limit
                && self.terms.is_empty()
                && self.products.len() == product_count
                && self.lexer.starts_line
            {
                constant.add_term(normalize_bound(coefficient));
                return Ok(constant);
            }
            let is_product = has_number && self.lexer.token == Token::Times;
            if is_product {
                self.lexer.advance_token()?;
            }
            if has_number && !is_product && !self.is_at_column() {
                constant.add_term(normalize_bound(coefficient));
            } else if !(self.is_in_objective && self.skip_cost_announcement(coefficient)?) {
                let coefficient = check_coefficient(coefficient)?;
                let column = self.parse_column()?;
                self.add_term(column, coefficient)?;
            }
            if self.lexer.token == Token::Times {
                self.lexer.advance_token()?;
                if self.is_at_column() {
                    return Err(ParseError::refuse_feature(QUADRATIC));
                }
                bail!("\"*\" follows a column; write the coefficient before the column");
            }
            has_term = matches!(self.lexer.token, Token::Sign(_));
            self.has_negative_continuation |=
                self.lexer.starts_line && self.lexer.token == Token::Sign(-1.0);
        }
        Ok(constant)
    }

    #[inline]
    fn add_term(&mut self, column: usize, coefficient: f64) -> ParseResult {
        let state = &mut self.columns[column];
        match self.terms.get_mut(state.term_index) {
            Some((term_column, sum)) if *term_column == column => {
                sum.add_term(coefficient);
                self.record_repeated_column(column);
            }
            _ => {
                (state.term_index, state.is_used) = (self.terms.len(), true);
                try_push(&mut self.terms, (column, DecimalSum::from_term(coefficient)))?;
            }
        }
        Ok(())
    }

    /// Parses `[LIMIT RELATION] EXPRESSION [RELATION LIMIT]` with at least one relation.
    fn parse_statement(&mut self, has_label: bool) -> ParseResult<Statement> {
        let mut interval = Interval::default();
        let product_count = self.products.len();
        let mut constant = self.parse_expression(false)?;
        let has_terms =
            |parser: &Self| !parser.terms.is_empty() || parser.products.len() > product_count;
        let left = constant.to_f64();
        if self.lexer.is_generated && left != 0.0 && !self.terms.is_empty() {
            bail!(
                "{left} is either a constant or a column whose name is a number; move the \
                 constant to the right-hand side, or use MPS"
            );
        }
        let relation = self.parse_relation()?;
        if !has_terms(self) {
            let left_constant = std::mem::replace(&mut constant, self.parse_expression(true)?);
            if matches!(self.lexer.token, Token::Relation(_)) {
                if self.has_negative_continuation && !has_label && !self.lexer.has_writer_comment {
                    bail!(
                        "the line that starts with \"-\" is either a new row or a part of the range \
                         row above it; give each row a label"
                    );
                }
                interval.add_bound(reverse_relation(relation), left)?;
                interval.add_bound(self.parse_relation()?, self.parse_limit()?)?;
            } else if !has_terms(self) {
                let right = std::mem::replace(&mut constant, left_constant).to_f64();
                interval.add_bound(relation, right)?;
            } else {
                interval.add_bound(reverse_relation(relation), left)?;
            }
        } else if let Some(order) = parse_set_order(self.lexer.get_text())
            && relation == Relation::Equal
            && self.lexer.is_generated
        {
            self.lexer.advance_token()?;
            return Ok(Statement::Set { order });
        } else {
            interval.add_bound(relation, self.parse_limit()?)?;
        }
        Ok(Statement::Row { interval, constant })
    }

    /// Parses `[NAME:] [COLUMN = VALUE ->] STATEMENT`.
    fn parse_constraint(&mut self) -> ParseResult {
        let line_number = self.lexer.get_line_number();
        let reject_colon =
            || Err(ParseError::new(KEYWORD_WITH_COLON).with_line_number(line_number));
        let line = if self.lexer.starts_line { self.lexer.get_line() } else { &[] };
        let is_named_bounds = match find_keyword_with_colon(line) {
            Some((Section::Minimize | Section::Maximize, _)) | None => false,
            Some((_, rest)) if !rest.iter().any(|byte| b"+-<>=".contains(byte)) => {
                return reject_colon();
            }
            Some((section, _)) => section == Section::Bounds && !self.lexer.is_generated,
        };
        let label = self.parse_label()?;
        let row = self.draft.row_lower.len();
        let product_count = self.products.len();
        let mut statement = self.parse_statement(label.is_some())?;
        let is_linear = self.products.len() == product_count;
        if self.lexer.token == Token::Implies {
            let condition = match (&self.terms[..], statement) {
                ([(column, coefficient)], Statement::Row { interval, constant })
                    if is_linear && coefficient.to_f64() == 1.0 && constant.to_f64() == 0.0 =>
                {
                    Some(*column).zip(interval.lower.filter(|_| interval.lower == interval.upper))
                }
                _ => None,
            };
            let Some(condition) = condition else {
                bail!("expected COLUMN = 0 or COLUMN = 1 before \"->\"");
            };
            self.draft.logic.add_indicator(row, condition, line_number)?;
            self.lexer.advance_token()?;
            statement = self.parse_statement(label.is_some())?;
            if matches!(statement, Statement::Set { .. }) {
                bail!("expected a linear constraint after \"->\"");
            }
        }
        let (interval, constant) = match statement {
            Statement::Row { interval, constant } => (interval, constant),
            Statement::Set { .. } if !is_linear => {
                return Err(ParseError::refuse_feature(QUADRATIC));
            }
            Statement::Set { order } => {
                let set = self.draft.logic.add_set(label.as_deref(), order, line_number)?;
                for (column, weight) in &self.terms {
                    self.draft.logic.add_member(set, (*column, weight.to_f64()))?;
                }
                return self.draft.check_density(self.lexer.get_lines());
            }
        };
        let label_length = label.as_ref().map(Vec::len);
        let name = row_names::create_row_name(label, &self.draft.row_names);
        self.record_row(label_length.is_some_and(|length| length < name.len()), line_number);
        let added = self.draft.add_row(&name, -INFINITY, INFINITY);
        added.map_err(|error| error.with_line_number(line_number))?;
        if !self.lexer.starts_line && self.lexer.token != Token::Label {
            return self.lexer.reject_token("the end of the line after the right-hand side");
        }
        check_coefficient(constant.to_f64())?;
        let subtract_constant = |side: f64| {
            let mut difference = constant.clone();
            difference.add_term(-side);
            0.0 - difference.to_f64()
        };
        let lower = subtract_constant(interval.lower.unwrap_or(-INFINITY));
        let upper = subtract_constant(interval.upper.unwrap_or(INFINITY));
        check_bounds(lower, upper, self.draft.row_names.get_name(row))?;
        (self.draft.row_lower[row], self.draft.row_upper[row]) = (lower, upper);
        if constant.to_f64() != 0.0 && (is_large_side(lower) || is_large_side(upper)) {
            self.draft.rounded_rows.insert(row, line_number);
        }
        let precedes_unnamed_row = self.lexer.token != Token::Label && self.get_keyword().is_none();
        let differs_from_bound = self.terms.len() == 1 && interval.lower.is_some() && lower < 0.0;
        if is_named_bounds && (precedes_unnamed_row || differs_from_bound) {
            return reject_colon();
        }
        self.draft.check_density(self.lexer.get_lines())?;
        self.draft.start_vector()?;
        self.terms.iter().try_for_each(|(column, coefficient)| {
            self.draft.add_entry(*column, check_coefficient(coefficient.to_f64())?)
        })
    }
}
