//! The sections GENCONS and PWLOBJ, and those of quadratic terms.

use super::{MpsParser, RowTarget};
use crate::read::{
    error::{ParseResult, bail, try_push},
    general::Function,
    text::{check_coefficient, parse_number, quote_text},
};

/// What the entries of a quadratic section mean.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum QuadraticForm {
    /// QUADOBJ: one triangle of `Q` in the cost `x Q x / 2`.
    Triangle,
    /// QMATRIX: all of that `Q`.
    Full,
    /// QCMATRIX: all of `Q` in the term `x Q x` of a row.
    Row,
}

impl MpsParser {
    /// Handles `FUNCTION [NAME]`, and then the result and each operand on a line of its own. After `PWL`, it handles
    /// `ARGUMENT RESULT`, and then `X Y` for each point.
    pub(super) fn handle_general_line(&mut self, fields: &[&[u8]]) -> ParseResult {
        let fields = self.strip_comment(fields);
        let current = self.draft.general.constraints.last().filter(|_| self.has_general_header);
        let (function, has_result) =
            (current.map(|item| item.function), current.is_some_and(|item| item.result.is_some()));
        let is_piecewise = function == Some(Function::Piecewise);
        let is_number = |field: &[u8]| parse_number(field).is_ok();
        match *fields {
            [argument, result] if is_piecewise && !has_result => {
                let columns = (self.resolve_column(argument)?, self.resolve_column(result)?);
                let constraint = self.draft.general.extend_constraint()?;
                (constraint.operands, constraint.result) = (vec![columns.0], Some(columns.1));
                Ok(())
            }
            [x, y] if is_piecewise && is_number(x) => {
                self.draft.general.add_point(parse_number(x)?, parse_number(y)?)
            }
            [field]
                if function.is_some()
                    && !is_piecewise
                    && (self.resolve_column(field).is_ok()
                        || Function::parse_keyword(field).is_err()) =>
            {
                let column = self.resolve_column(field);
                let constraint = self.draft.general.extend_constraint()?;
                match (column, parse_number(field)) {
                    (Err(_), Ok(value)) if has_result => {
                        try_push(&mut constraint.constants, check_coefficient(value)?)
                    }
                    (column, _) if has_result => try_push(&mut constraint.operands, column?),
                    (column, _) => column.map(|column| constraint.result = Some(column)),
                }
            }
            [keyword, ref rest @ ..] => {
                let function = Function::parse_keyword(keyword)?;
                if let [_, field, ..] = rest {
                    bail!("unexpected field {}", quote_text(field));
                }
                self.has_general_header = true;
                self.draft.general.start_constraint(
                    rest.first().copied(),
                    function,
                    self.line_number,
                )
            }
            [] => Ok(()),
        }
    }

    /// Handles `COLUMN X Y`.
    pub(super) fn handle_cost_point(&mut self, fields: &[&[u8]]) -> ParseResult {
        let [name, x, y] = *self.strip_comment(fields) else {
            bail!("expected COLUMN X Y, found {}", quote_text(&fields.join(&b' ')));
        };
        let (column, x, y) = (self.resolve_column(name)?, parse_number(x)?, parse_number(y)?);
        let general = &mut self.draft.general;
        if !general.constraints.last().is_some_and(|last| {
            last.function == Function::PiecewiseCost && last.operands == [column]
        }) {
            general.start_constraint(Some(name), Function::PiecewiseCost, self.line_number)?;
            general.extend_constraint()?.operands.push(column);
        }
        general.add_point(x, y)
    }

    /// Handles `COLUMN COLUMN VALUE`. The header of a `Row` section has left the row's name in `set_name`.
    pub(super) fn handle_product(&mut self, form: QuadraticForm, fields: &[&[u8]]) -> ParseResult {
        let [first, second, value] = *self.strip_comment(fields) else {
            bail!("expected COLUMN COLUMN VALUE, found {}", quote_text(&fields.join(&b' ')));
        };
        let (factors, value) =
            ([self.resolve_column(first)?, self.resolve_column(second)?], parse_number(value)?);
        let name = self.set_name.as_deref().unwrap_or_default();
        let (row, value) = match (form, self.find_row(name)) {
            (QuadraticForm::Row, Some(RowTarget::Constraint(row))) => (Some(row), value),
            (QuadraticForm::Row, _) => {
                bail!("QCMATRIX {} is not a constraint in ROWS", quote_text(name))
            }
            (QuadraticForm::Triangle, _) if factors[0] != factors[1] => {
                // Some solvers would add the two triangles, and others take one.
                if self.draft.general.has_product_cost(factors) {
                    bail!(
                        "QUADOBJ has {} and {} twice; it takes one triangle, and QMATRIX both",
                        quote_text(first),
                        quote_text(second)
                    );
                }
                (None, value)
            }
            _ => (None, value / 2.0),
        };
        self.draft.general.add_product(row, factors, value, self.line_number)
    }
}
