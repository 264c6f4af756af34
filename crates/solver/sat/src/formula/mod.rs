//! A problem as clauses, at-most-one constraints and inequalities with integer data, which all threads share.

mod builder;
mod columns;
mod objective;
mod prices;
mod rounding;
mod selections;

use shunter_model::Problem;

pub(crate) use self::columns::INFINITE_LIMIT;
pub use self::prices::RowPrices;
use self::{
    builder::Builder,
    columns::{Columns, MAX_ACTIVITY},
    objective::ObjectiveScale,
    prices::MAX_PRICED_ACTIVITY,
};
use crate::{
    lists::Lists,
    literal::{Literal, Term, View},
};

/// The index of the inequality that limits the objective.
pub(crate) const OBJECTIVE_ROW: usize = 0;

/// A term of an inequality, with the initial width of its variable's domain.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowTerm {
    pub view: View,
    pub width: i32,
    pub weight: i64,
}

/// A variable that is a function of earlier ones.
enum Definition {
    /// The value of the member that holds, or else `default_value`.
    Selection { members: Vec<(i32, View)>, default_value: i32 },
    /// `limit` minus the sum of `terms`.
    Slack { terms: Vec<Term>, limit: i64 },
}

impl Definition {
    fn evaluate(&self, values: &[i32]) -> i64 {
        match self {
            Self::Selection { members, default_value } => {
                let member = members
                    .iter()
                    .find(|member| member.1.to_binary_literal().is_satisfied_by(values));
                member.map_or(*default_value, |member| member.0).into()
            }
            Self::Slack { terms, limit } => {
                limit
                    - terms
                        .iter()
                        .map(|term| term.weight * i64::from(term.view.evaluate(values)))
                        .sum::<i64>()
            }
        }
    }
}

/// The first variables are the columns of the problem, shifted to the lower bound 0. The others are functions of
/// them. In `implications` and `cliques`, a view stands for its [`View::to_binary_literal`].
pub struct Formula {
    pub(crate) problem: Problem,
    pub(crate) upper_bounds: Vec<i32>,
    /// By view: the views that it implies.
    pub(crate) implications: Lists<View>,
    /// At most one view of each list holds.
    pub(crate) cliques: Lists<View>,
    pub(crate) cliques_by_view: Lists<u32>,
    pub(crate) clauses: Lists<Literal>,
    /// Each sum is at most its entry of `row_limits`. Terms are sorted by descending `weight * width`.
    pub(crate) rows: Lists<RowTerm>,
    pub(crate) row_limits: Vec<i64>,
    /// By view: `(row, weight)`.
    pub(crate) rows_by_view: Lists<(u32, i64)>,
    columns: Columns,
    /// The definitions of the further variables.
    definitions: Vec<Definition>,
    /// What the objective was compiled with.
    pub(crate) prices: Option<RowPrices>,
    objective_scale: ObjectiveScale,
}

impl Formula {
    /// The result depends only on the arguments, so that another process can check a proof against it.
    pub fn compile(
        problem: &Problem,
        is_implied_integer: &[bool],
        prices: Option<RowPrices>,
    ) -> Option<Self> {
        let columns = Columns::new(problem, is_implied_integer)?;
        let mut builder = Builder::new(columns.widths.clone());
        for row in 0..problem.row_count() {
            let sum = columns.scale_sum(problem.get_row(row).iter(), MAX_ACTIVITY)?;
            let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
            builder.add_range(&sum.terms, sum.negate().scale_limit(-lower), sum.scale_limit(upper));
        }
        let costs = problem.objective.iter().copied().enumerate().filter(|entry| entry.1 != 0.0);
        let mut sum = columns.scale_sum(
            costs.clone(),
            if prices.is_some() { MAX_PRICED_ACTIVITY } else { MAX_ACTIVITY },
        )?;
        let rounding = rounding::RoundingError::new(&columns, costs, &sum);
        let step = match &prices {
            Some(prices) => builder.price_objective((problem, &columns), prices, &mut sum)?,
            None => 1,
        };
        builder.substitute_selections();
        let (terms, constant) = builder.group_objective(std::mem::take(&mut sum.terms));
        sum.constant += constant;
        let scale = ObjectiveScale::new(problem, (sum, rounding), step, columns.objective_limit);
        Some(builder.build_formula(&terms, (problem, columns), scale, prices))
    }

    pub(crate) fn count_variables(&self) -> usize {
        self.upper_bounds.len()
    }

    /// Returns the number of stored literals and terms.
    pub fn count_entries(&self) -> usize {
        self.implications.items.len()
            + self.cliques.items.len()
            + self.clauses.items.len()
            + self.rows.items.len()
    }

    pub(crate) fn list_objective_terms(&self) -> Vec<Term> {
        let terms = self.rows.get_list(OBJECTIVE_ROW).iter();
        terms.map(|term| Term { view: term.view, weight: term.weight }).collect()
    }

    /// Returns the sum of the objective terms.
    pub(crate) fn compute_cost(&self, values: &[i32]) -> i64 {
        let terms = self.rows.get_list(OBJECTIVE_ROW).iter();
        terms.map(|term| term.weight * i64::from(term.view.evaluate(values))).sum()
    }
}
