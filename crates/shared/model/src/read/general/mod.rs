//! The general constraints, piecewise-linear costs and products of a file, and their validation.

mod linearization;
mod piecewise;

use std::collections::BTreeMap;

use super::{
    draft::ModelDraft,
    error::{ParseError, ParseResult, QUADRATIC, bail, try_push},
    text::{check_coefficient, check_name_length, decode_text, is_keyword, quote_text},
};
use crate::add_decimals;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Function {
    Max,
    Min,
    Abs,
    And,
    Or,
    Piecewise,
    /// The one operand has this cost, and there is no result.
    PiecewiseCost,
}

const FUNCTIONS: [(&str, Function); 6] = [
    ("MAX", Function::Max),
    ("MIN", Function::Min),
    ("ABS", Function::Abs),
    ("AND", Function::And),
    ("OR", Function::Or),
    ("PWL", Function::Piecewise),
];

const OTHER_FUNCTIONS: &str = "general constraints other than MAX, MIN, ABS, AND, OR and PWL";

impl Function {
    pub fn parse_keyword(word: &[u8]) -> ParseResult<Self> {
        match FUNCTIONS.iter().find(|entry| is_keyword(word, &[entry.0])) {
            Some(entry) => Ok(entry.1),
            None => Err(ParseError::refuse_feature(OTHER_FUNCTIONS)
                .with_remark(&format!("found {}", quote_text(word)))),
        }
    }

    fn get_keyword(self) -> &'static str {
        FUNCTIONS.iter().find(|entry| entry.1 == self).map_or("PWLObj", |entry| entry.0)
    }
}

/// `result` is `function` of the operands.
pub(super) struct GeneralConstraint {
    name: String,
    line_number: u64,
    pub function: Function,
    pub result: Option<usize>,
    pub operands: Vec<usize>,
    pub constants: Vec<f64>,
    pub points: Vec<(f64, f64)>,
}

#[derive(Default)]
pub(super) struct GeneralDraft {
    pub constraints: Vec<GeneralConstraint>,
    /// The coefficient and the first line, by the ascending factors and the row. `None` is the objective.
    products: BTreeMap<([usize; 2], Option<usize>), (f64, u64)>,
    /// The operands, points and products so far.
    pub item_count: usize,
}

impl GeneralDraft {
    pub fn is_empty(&self) -> bool {
        self.constraints.is_empty() && self.products.is_empty()
    }

    pub fn start_constraint(
        &mut self,
        name: Option<&[u8]>,
        function: Function,
        line_number: u64,
    ) -> ParseResult {
        name.map_or(Ok(()), check_name_length)?;
        let name = name.map_or_else(|| format!("GC{}", self.constraints.len()), decode_text);
        let (operands, constants, points) = Default::default();
        let constraint = GeneralConstraint {
            name,
            line_number,
            function,
            result: None,
            operands,
            constants,
            points,
        };
        self.item_count += 1;
        try_push(&mut self.constraints, constraint)
    }

    /// Returns the latest constraint, to which the caller adds one item.
    pub fn extend_constraint(&mut self) -> ParseResult<&mut GeneralConstraint> {
        self.item_count += 1;
        self.constraints
            .last_mut()
            .ok_or_else(|| ParseError::new("expected the type of a general constraint"))
    }

    pub fn add_point(&mut self, x: f64, y: f64) -> ParseResult {
        try_push(
            &mut self.extend_constraint()?.points,
            (check_coefficient(x)?, check_coefficient(y)?),
        )
    }

    pub fn has_product_cost(&self, [first, second]: [usize; 2]) -> bool {
        self.products.contains_key(&([first.min(second), first.max(second)], None))
    }

    pub fn add_product(
        &mut self,
        row: Option<usize>,
        mut factors: [usize; 2],
        value: f64,
        line_number: u64,
    ) -> ParseResult {
        factors.sort_unstable();
        let sum = &mut self.products.entry((factors, row)).or_insert((0.0, line_number)).0;
        *sum = check_coefficient(add_decimals(*sum, check_coefficient(value)?))?;
        self.item_count += 1;
        Ok(())
    }
}

impl ModelDraft {
    /// Call it when the bounds are final.
    pub fn extract_general_constraints(&mut self) -> ParseResult<GeneralDraft> {
        let mut general = std::mem::take(&mut self.general);
        general.products.retain(|_, product| product.0 != 0.0);
        let mut has_cost = vec![false; if general.is_empty() { 0 } else { self.objective.len() }];
        for constraint in &general.constraints {
            let result = self.validate_constraint(constraint, &mut has_cost);
            result.map_err(|error| error.with_line_number(constraint.line_number))?;
        }
        for (&(factors, row), &(_, line_number)) in &general.products {
            if let Some(&column) = factors.iter().find(|&&column| !self.is_binary(column)) {
                return Err(refuse_product(self.column_names.get_name(column))
                    .with_line_number(line_number));
            } else if row.is_none() && !self.objectives.is_empty() {
                let message = "a model with several objectives takes no products in its objective";
                return Err(ParseError::new(message).with_line_number(line_number));
            }
        }
        Ok(general)
    }

    fn is_binary(&self, column: usize) -> bool {
        let bounds @ [lower, upper] = [self.column_lower[column], self.column_upper[column]];
        self.is_integer[column] && lower >= 0.0 && upper <= 1.0
            || bounds == [0.0; 2]
            || bounds == [1.0; 2]
    }

    fn validate_constraint(
        &self,
        constraint: &GeneralConstraint,
        has_cost: &mut [bool],
    ) -> ParseResult {
        let GeneralConstraint { name, function, result, operands, constants, points, .. } =
            constraint;
        let subject = format!("{} {name:?}", function.get_keyword());
        let (is_complete, expected) = match function {
            Function::Max | Function::Min => {
                (operands.len() + constants.len() > 0, "a variable or a number")
            }
            Function::And | Function::Or => {
                (!operands.is_empty() && constants.is_empty(), "variables only")
            }
            _ => (operands.len() == 1 && constants.is_empty(), "exactly one variable"),
        };
        if !is_complete || result.is_none() != (*function == Function::PiecewiseCost) {
            bail!("{subject} needs a result and, as its operands, {expected}");
        }
        let quote_column = |column: usize| quote_text(self.column_names.get_name(column));
        match function {
            Function::And | Function::Or => {
                match operands.iter().chain(result).find(|&&column| !self.is_binary(column)) {
                    Some(&column) => {
                        bail!("{subject}: column {} is not binary", quote_column(column))
                    }
                    None => Ok(()),
                }
            }
            Function::PiecewiseCost if !self.objectives.is_empty() => {
                bail!("a model with several objectives takes no piecewise-linear cost")
            }
            Function::PiecewiseCost
                if self.objective[operands[0]] != 0.0
                    || std::mem::replace(&mut has_cost[operands[0]], true) =>
            {
                bail!(
                    "column {} has a piecewise-linear cost and another one",
                    quote_column(operands[0])
                )
            }
            Function::Piecewise | Function::PiecewiseCost => {
                let bounds = (self.column_lower[operands[0]], self.column_upper[operands[0]]);
                piecewise::validate_points(&subject, points, bounds)
            }
            _ => Ok(()),
        }
    }
}

/// Returns the error for a quadratic term with the factor `name`, which is not binary.
pub(super) fn refuse_product(name: &[u8]) -> ParseError {
    let remark = format!("only binaries may be multiplied, and {} is not one", quote_text(name));
    ParseError::refuse_feature(QUADRATIC).with_remark(&remark)
}
