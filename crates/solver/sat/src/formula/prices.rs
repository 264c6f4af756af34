//! States the objective in the reduced costs and slacks of a relaxation (`journal/decisions/reduced-cost-cores.md`).
//!
//! Clause learning cannot count, and an LP can. With its duals, the lowest values of the cost terms sum to its
//! bound, so that the search only has to close the rest of the gap.

use serde::{Deserialize, Serialize};
use shunter_model::Problem;

use super::{Builder, Columns, Definition, columns::ScaledSum};
use crate::literal::{MAX_BOUND, Term, View};

/// The objective is scaled to this magnitude at most, which leaves a factor for the multipliers.
pub(super) const MAX_PRICED_ACTIVITY: f64 = (1u64 << 44) as f64;
/// The limit on the sum of `weight * width` over the new cost terms and their summands.
const MAX_COST_MAGNITUDE: f64 = (1u64 << 57) as f64;
/// A row whose dual changes no reduced cost by this fraction of the mean change is left out.
const MIN_RELATIVE_PRICE: f64 = 1e-5;

#[derive(Clone, Serialize, Deserialize)]
struct Cut {
    entries: Vec<(usize, f64)>,
    sides: [f64; 2],
    dual: f64,
}

/// Any duals give an equivalent objective. A positive dual belongs to the lower side of its row.
#[derive(Clone, Serialize, Deserialize)]
pub struct RowPrices {
    duals: Vec<(usize, f64)>,
    cuts: Vec<Cut>,
}

/// The inequality `terms <= limit`, whose slack is at most `max_slack` and costs `price` a unit.
struct PricedRow {
    terms: Vec<Term>,
    limit: i64,
    max_slack: i64,
    price: f64,
}

impl RowPrices {
    /// The rows of `relaxation` from `model_row_count` on are its cuts.
    pub fn new(relaxation: &Problem, duals: &[f64], model_row_count: usize) -> Self {
        let compute_effect = |row: usize| {
            let values = relaxation.get_row(row).values.iter();
            duals[row].abs() * values.fold(0.0, |max, value| value.abs().max(max))
        };
        let mut rows = Vec::from_iter((0..duals.len()).filter(|&row| duals[row] != 0.0));
        let mean_effect =
            rows.iter().map(|&row| compute_effect(row)).sum::<f64>() / rows.len() as f64;
        rows.retain(|&row| compute_effect(row) > MIN_RELATIVE_PRICE * mean_effect);
        let (rows, cuts) = rows.split_at(rows.partition_point(|&row| row < model_row_count));
        let copy_cut = |&row: &usize| Cut {
            entries: relaxation.get_row(row).iter().collect(),
            sides: [relaxation.row_lower[row], relaxation.row_upper[row]],
            dual: duals[row],
        };
        Self {
            duals: rows.iter().map(|&row| (row, duals[row])).collect(),
            cuts: cuts.iter().map(copy_cut).collect(),
        }
    }

    /// Returns `None` if an index is out of range, or a number is not finite.
    fn scale_rows(
        &self,
        problem: &Problem,
        builder: &Builder,
        columns: &Columns,
    ) -> Option<Vec<PricedRow>> {
        let mut rows = Vec::new();
        let mut add_row = |entries: &[(usize, f64)], [lower, upper]: [f64; 2], dual: f64| {
            let is_valid = dual.is_finite()
                && lower <= upper
                && entries.is_sorted_by(|first, second| first.0 < second.0)
                && entries
                    .iter()
                    .all(|entry| entry.0 < problem.column_count() && entry.1.is_finite());
            let sign = is_valid.then_some(-dual.signum())?;
            let (lower, upper) = if sign > 0.0 { (lower, upper) } else { (-upper, -lower) };
            let entries = entries.iter().map(|&(column, value)| (column, sign * value));
            let sum = columns.scale_sum(entries, f64::from(MAX_BOUND / 2))?;
            // The margin covers a cut whose binary coefficients are taken for short decimals.
            let (lower, upper) = (lower - 1e-6 / sum.factor, upper + 1e-6 / sum.factor);
            let (limit, negated_limit) = (sum.scale_limit(upper), sum.negate().scale_limit(-lower));
            let lowest: i64 =
                sum.terms.iter().map(|term| term.weight * builder.get_lower(term.view)).sum();
            let max_slack = limit - lowest.max(-negated_limit);
            if (0..=MAX_BOUND.into()).contains(&max_slack) && limit.abs() <= MAX_BOUND.into() {
                rows.push(PricedRow {
                    limit,
                    max_slack,
                    price: dual.abs() / sum.factor,
                    terms: sum.terms,
                });
            }
            Some(())
        };
        for &(row, dual) in &self.duals {
            let sides = [*problem.row_lower.get(row)?, problem.row_upper[row]];
            add_row(&Vec::from_iter(problem.get_row(row).iter()), sides, dual)?;
        }
        self.cuts.iter().try_for_each(|cut| add_row(&cut.entries, cut.sides, cut.dual))?;
        Some(rows)
    }
}

impl Builder {
    /// Adds `price * (terms + slack - limit)`, which is 0, to `objective` for each row. Multiplies
    /// `objective` by a power of 2 before, so that the prices can be integers, and returns that factor.
    pub(super) fn price_objective(
        &mut self,
        (problem, columns): (&Problem, &Columns),
        prices: &RowPrices,
        objective: &mut ScaledSum,
    ) -> Option<i64> {
        let rows = prices.scale_rows(problem, self, columns)?;
        let compute_span = |terms: &[Term]| -> f64 {
            terms.iter().map(|term| term.weight as f64 * f64::from(self.get_width(term.view))).sum()
        };
        let row_magnitudes = rows.iter().map(|row| {
            row.price
                * objective.factor
                * (compute_span(&row.terms) + (row.max_slack + row.limit.abs()) as f64)
        });
        let magnitude = 1.0
            + compute_span(&objective.terms)
            + (objective.constant as f64).abs()
            + row_magnitudes.sum::<f64>();
        let step = 1i64 << ((MAX_COST_MAGNITUDE / magnitude) as u64).checked_ilog2()?;
        objective.factor *= step as f64;
        objective.error *= step as f64;
        objective.constant *= step;
        let mut weights = vec![0; self.upper_bounds.len()];
        let add_terms = |weights: &mut [i64], terms: &[Term], factor: i64| {
            for &Term { view, weight } in terms {
                weights[view.get_variable()] += factor * weight * i64::from(view.get_sign());
            }
        };
        add_terms(&mut weights, &objective.terms, step);
        for PricedRow { mut terms, limit, max_slack, price } in rows {
            let price = (price * objective.factor) as i64;
            add_terms(&mut weights, &terms, price);
            objective.constant -= price * limit;
            if max_slack > 0 {
                let view = self.add_variable(
                    max_slack as i32,
                    Definition::Slack { terms: terms.clone(), limit },
                );
                terms.push(Term { view, weight: 1 });
                weights.push(price);
                self.add_range(&terms, -limit, limit);
            }
        }
        let terms = weights.into_iter().enumerate().filter(|entry| entry.1 != 0);
        objective.terms = terms
            .map(|(variable, weight)| Term::from_coefficient(View::from_variable(variable), weight))
            .collect();
        Some(step)
    }
}
