//! Adds the rows, columns and indicators that state the general constraints of a model exactly.

use std::collections::BTreeMap;

use super::{Function, GeneralConstraint, GeneralDraft};
use crate::{
    AuxiliaryColumns, Condition, Indicator, Logic, Model, ProblemBuilder, add_decimals,
    auxiliary::Term,
};

const INFINITY: f64 = f64::INFINITY;

struct Row {
    sides: (f64, f64),
    entries: Vec<(usize, f64)>,
}

pub(super) struct Linearizer<'a> {
    pub model: &'a mut Model,
    pub logic: &'a mut Logic,
    /// All columns, and no rows.
    pub columns: ProblemBuilder,
    added_rows: Vec<Row>,
    /// The start of the names for the current constraint.
    subject: String,
}

/// Adds the coefficients of a column that `entries` has several times, as in `x = MAX(x, y)`.
fn merge_entries(entries: impl IntoIterator<Item = (usize, f64)>) -> Vec<(usize, f64)> {
    let mut sums = BTreeMap::new();
    for (column, value) in entries {
        sums.entry(column).and_modify(|sum| *sum = add_decimals(*sum, value)).or_insert(value);
    }
    sums.into_iter().collect()
}

impl GeneralDraft {
    pub fn linearize(self, model: &mut Model, logic: &mut Logic) {
        if self.is_empty() {
            return;
        }
        let (problem, mut columns) = (model.problem.clone(), ProblemBuilder::default());
        columns.objective_offset = problem.objective_offset;
        for column in 0..problem.column_count() {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            columns.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
        }
        let mut linearizer =
            Linearizer { model, logic, columns, added_rows: Vec::new(), subject: String::new() };
        for (number, constraint) in (1..).zip(&self.constraints) {
            // Every added column and row repeats this text, so a long name is cut.
            linearizer.subject =
                format!("{:.100} ({} {number}", constraint.name, constraint.function.get_keyword());
            linearizer.add_constraint(constraint);
        }
        let (mut product_columns, mut row_terms) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for ((factors, row), (value, _)) in self.products {
            let number = product_columns.len() + 1;
            let column = *product_columns
                .entry(factors)
                .or_insert_with(|| linearizer.add_product(factors, number));
            match row {
                Some(row) => row_terms.entry(row).or_default().push((column, value)),
                None => {
                    linearizer.add_cost(column, linearizer.model.sense.convert_objective(value))
                }
            }
        }
        let Linearizer { mut columns, added_rows, .. } = linearizer;
        for row in 0..problem.row_count() {
            let (lower, upper, entries) =
                (problem.row_lower[row], problem.row_upper[row], problem.get_row(row).iter());
            match row_terms.remove(&row) {
                Some(terms) => columns.add_row(lower, upper, merge_entries(entries.chain(terms))),
                None => columns.add_row(lower, upper, entries),
            };
        }
        added_rows
            .into_iter()
            .for_each(|Row { sides, entries }| _ = columns.add_row(sides.0, sides.1, entries));
        model.problem = columns.build();
    }
}

impl Linearizer<'_> {
    /// Returns the index of the next column.
    pub fn get_column_count(&self) -> usize {
        self.model.column_names.len()
    }

    pub fn add_column(
        &mut self,
        role: &str,
        (lower, upper): (f64, f64),
        is_integer: bool,
    ) -> usize {
        self.model.column_names.push(format!("{}, {role}) ", self.subject));
        self.columns.add_column(0.0, lower, upper, is_integer)
    }

    pub fn add_cost(&mut self, column: usize, cost: f64) {
        self.columns.objective[column] = add_decimals(self.columns.objective[column], cost);
    }

    pub fn add_row(
        &mut self,
        role: &str,
        sides: (f64, f64),
        entries: impl IntoIterator<Item = (usize, f64)>,
    ) {
        self.model.row_names.push(format!("{}, {role}) ", self.subject));
        self.added_rows.push(Row { sides, entries: merge_entries(entries) });
    }

    pub fn add_indicator(
        &mut self,
        role: &str,
        condition: Condition,
        (lower, upper): (f64, f64),
        entries: impl IntoIterator<Item = (usize, f64)>,
    ) {
        self.logic.indicators.push(Indicator {
            condition,
            row: self.model.row_names.len(),
            lower,
            upper,
        });
        self.add_row(role, (-INFINITY, INFINITY), entries);
    }

    fn add_constraint(&mut self, constraint: &GeneralConstraint) {
        let GeneralConstraint { function, result, operands, constants, points, .. } = constraint;
        let list_terms =
            |factor: f64| {
                let columns = operands.iter().map(|&column| Term { column: Some(column), factor });
                Vec::from_iter(columns.chain(
                    constants.iter().map(|value| Term { column: None, factor: factor * value }),
                ))
            };
        match (*function, *result) {
            (Function::Max, Some(result)) => self.add_maximum((result, 1.0), list_terms(1.0)),
            (Function::Min, Some(result)) => self.add_maximum((result, -1.0), list_terms(-1.0)),
            (Function::Abs, Some(result)) => {
                self.add_maximum((result, 1.0), [1.0, -1.0].map(list_terms).concat())
            }
            (Function::And, Some(result)) => self.add_conjunction(result, operands),
            (Function::Or, Some(result)) => self.add_disjunction(result, operands),
            (_, result) => self.add_piecewise_function(operands[0], result, points),
        }
    }

    /// The entry `result`, a column and its factor, is the largest of `terms`.
    fn add_maximum(&mut self, result: (usize, f64), terms: Vec<Term>) {
        let first = self.get_column_count();
        for (number, term) in (1..).zip(&terms) {
            let selector = self.add_column(&format!("selects term {number}"), (0.0, 1.0), true);
            let side = if term.column.is_some() { 0.0 } else { term.factor };
            let entries =
                term.column.map(|column| (column, -term.factor)).into_iter().chain([result]);
            self.add_row(&format!("covers term {number}"), (side, INFINITY), entries.clone());
            let condition = Condition { column: selector, value: true };
            self.add_indicator(
                &format!("equals term {number}"),
                condition,
                (-INFINITY, side),
                entries,
            );
        }
        let selectors = (first..first + terms.len()).map(|selector| (selector, 1.0));
        self.add_row("equals one term", (1.0, 1.0), selectors);
        self.limit_maximum(result, &terms);
        self.logic.auxiliary_columns.push(AuxiliaryColumns::Selectors { first, terms });
    }

    /// Returns integers that enclose `term`.
    fn enclose_term(&self, Term { column, factor }: Term) -> (f64, f64) {
        let columns = &self.columns;
        let bounds = column.map_or([1.0; 2], |column| {
            [columns.column_lower[column], columns.column_upper[column]]
        });
        let [first, second] = bounds.map(|bound| factor * bound);
        (first.min(second).floor(), first.max(second).ceil())
    }

    /// The indicators need an upper bound on `result`, which files rarely state. This row implies one, as soon as
    /// other rows bound the terms that lack one: the maximum exceeds a base by at most the sum of their excesses.
    fn limit_maximum(&mut self, result: (usize, f64), terms: &[Term]) {
        let (mut base, mut lower_sum, mut entries) = (-INFINITY, 0.0, vec![result]);
        for &term in terms {
            let (lower, upper) = self.enclose_term(term);
            base = base.max(if upper < INFINITY { upper } else { lower });
            if let Some(column) = term.column.filter(|_| upper == INFINITY) {
                lower_sum += lower;
                entries.push((column, -term.factor));
            }
        }
        let stated_upper = self.enclose_term(Term { column: Some(result.0), factor: result.1 }).1;
        let is_useful = stated_upper > if entries.len() == 1 { base } else { f64::MAX };
        // The sum of integers below this limit is exact.
        if is_useful && base.abs() + lower_sum.abs() < crate::EXACT_INTEGER_LIMIT {
            self.add_row("limit", (-INFINITY, base - lower_sum), entries);
        }
    }

    fn add_conjunction(&mut self, result: usize, operands: &[usize]) {
        for (number, &operand) in (1..).zip(operands) {
            self.add_row(
                &format!("needs operand {number}"),
                (-INFINITY, 0.0),
                [(result, 1.0), (operand, -1.0)],
            );
        }
        let entries = operands.iter().map(|&operand| (operand, 1.0)).chain([(result, -1.0)]);
        self.add_row(
            "follows from all operands",
            (-INFINITY, operands.len() as f64 - 1.0),
            entries,
        );
    }

    fn add_disjunction(&mut self, result: usize, operands: &[usize]) {
        for (number, &operand) in (1..).zip(operands) {
            self.add_row(
                &format!("follows from operand {number}"),
                (0.0, INFINITY),
                [(result, 1.0), (operand, -1.0)],
            );
        }
        let entries = operands.iter().map(|&operand| (operand, 1.0)).chain([(result, -1.0)]);
        self.add_row("needs an operand", (0.0, INFINITY), entries);
    }

    /// Returns a column that equals the product of the binary `factors`.
    fn add_product(&mut self, factors: [usize; 2], number: usize) -> usize {
        if factors[0] == factors[1] {
            return factors[0];
        }
        let [first_name, second_name] = factors.map(|column| &self.model.column_names[column]);
        self.subject = format!("{first_name:.100} * {second_name:.100} (product {number}");
        let first = self.add_column("value", (0.0, 1.0), true);
        self.add_conjunction(first, &factors);
        self.logic.auxiliary_columns.push(AuxiliaryColumns::Product { first, factors });
        first
    }
}
