//! Corrects the multipliers of a basis or a ray, so that chosen reduced costs are exactly 0.
//!
//! A reduced cost of 1e-17 on a column without a bound makes a certificate worthless. Floating point
//! cannot tell it from one of 1e-10 that is real, and that a distant point exploits.

use std::cmp::Ordering;

use dashu_ratio::RBig;
use shunter_model::Problem;

use super::{
    charge_work, convert_to_rational, count_words,
    elimination::{Equation, solve_equations},
};
use crate::certifier::{EnclosedMultipliers, is_multiplier_kept};

/// Relative to the largest multiplier, a smaller one starts at 0.
pub(crate) const NOISE_SHARE: f64 = 1e-13;
/// The least pivot weights of rows on which a multiplier of 0 can move both ways, and one way.
const EQUALITY_WEIGHT_SHARE: f64 = 1e-6;
const INEQUALITY_WEIGHT_SHARE: f64 = 1e-40;
/// Each round adds the columns and removes the rows that got an unusable sign.
const ROUND_LIMIT: usize = 6;

/// The multipliers to correct, and the region that they are to bound.
pub(crate) struct Correction<'a> {
    pub problem: &'a Problem,
    pub lower: &'a [f64],
    pub upper: &'a [f64],
    /// 1 for a dual vector and 0 for a ray.
    pub cost_factor: f64,
    pub multipliers: &'a [f64],
    /// By row: whether its multiplier may change.
    pub is_adjustable: Vec<bool>,
    /// The columns whose reduced cost may be 0, and that lack a usable bound on a side.
    pub doubtful_columns: Vec<DoubtfulColumn>,
}

#[derive(Clone, Debug)]
pub(crate) struct DoubtfulColumn {
    pub column: usize,
    pub is_basic: bool,
    /// Whether a positive and a negative reduced cost can be used.
    pub has_near_bounds: [bool; 2],
}

impl Correction<'_> {
    /// Returns `None` if no correction was found within `remaining_work`.
    pub fn correct_multipliers(
        mut self,
        remaining_work: &mut usize,
    ) -> Option<EnclosedMultipliers> {
        let largest = self.multipliers.iter().fold(f64::MIN_POSITIVE, |x, y| y.abs().max(x));
        let convert_start = |&value: &f64| match value.abs() > NOISE_SHARE * largest {
            true => RBig::try_from(value).ok(),
            false => Some(RBig::ZERO),
        };
        let mut start: Vec<_> =
            self.multipliers.iter().map(convert_start).collect::<Option<_>>()?;
        let weights = Vec::from_iter((0..start.len()).map(|row| self.compute_weight(row, largest)));
        let mut priorities = Vec::from_iter(
            self.doubtful_columns.iter().map(|doubtful| doubtful.is_basic.then_some(0)),
        );
        for round in 1..=ROUND_LIMIT {
            let multipliers = self.solve_columns(&start, &weights, &priorities, remaining_work)?;
            let unusable_rows =
                Vec::from_iter((0..start.len()).filter(|&row| !self.is_usable(row, &multipliers)));
            for &row in &unusable_rows {
                (start[row], self.is_adjustable[row]) = (RBig::ZERO, false);
            }
            let (mut signs, mut is_complete) = (Vec::new(), unusable_rows.is_empty());
            for (doubtful, priority) in self.doubtful_columns.iter().zip(&mut priorities) {
                let cost =
                    self.compute_reduced_cost(doubtful.column, &multipliers, remaining_work)?;
                let sign = cost.cmp(&RBig::ZERO);
                let is_usable = sign.is_eq() || doubtful.has_near_bounds[usize::from(sign.is_lt())];
                if !is_usable && priority.is_none() {
                    (*priority, is_complete) = (Some(round), false);
                }
                signs.push(sign);
            }
            if is_complete {
                return self.round_result(&multipliers, &signs);
            }
        }
        None
    }

    fn compute_weight(&self, row: usize, largest_multiplier: f64) -> f64 {
        let share = self.multipliers[row].abs() / largest_multiplier;
        if self.problem.row_lower[row] == self.problem.row_upper[row] {
            share.max(EQUALITY_WEIGHT_SHARE)
        } else if share > NOISE_SHARE {
            share
        } else {
            INEQUALITY_WEIGHT_SHARE
        }
    }

    fn is_usable(&self, row: usize, multipliers: &[RBig]) -> bool {
        match multipliers[row].cmp(&RBig::ZERO) {
            Ordering::Less => self.problem.row_upper[row].is_finite(),
            Ordering::Equal => true,
            Ordering::Greater => self.problem.row_lower[row].is_finite(),
        }
    }

    fn compute_reduced_cost(
        &self,
        column: usize,
        multipliers: &[RBig],
        remaining_work: &mut usize,
    ) -> Option<RBig> {
        let mut cost = convert_to_rational(self.cost_factor * self.problem.objective[column])?;
        for (row, value) in self.problem.get_column(column).iter() {
            if !multipliers[row].is_zero() {
                cost -= convert_to_rational(value)? * &multipliers[row];
                charge_work(remaining_work, count_words(&cost))?;
            }
        }
        Some(cost)
    }

    /// Returns `start` with a correction that cancels the reduced costs of the columns with a priority.
    fn solve_columns(
        &self,
        start: &[RBig],
        weights: &[f64],
        priorities: &[Option<usize>],
        remaining_work: &mut usize,
    ) -> Option<Vec<RBig>> {
        let mut equations = Vec::new();
        for (&DoubtfulColumn { column, .. }, &priority) in
            self.doubtful_columns.iter().zip(priorities)
        {
            let Some(priority) = priority else { continue };
            let entries = (self.problem.get_column(column).iter())
                .filter(|&(row, value)| self.is_adjustable[row] && value != 0.0)
                .map(|(row, value)| Some((row, convert_to_rational(value)?)))
                .collect::<Option<_>>()?;
            let side = self.compute_reduced_cost(column, start, remaining_work)?;
            equations.push(Equation { entries, side, priority });
        }
        let correction = solve_equations(equations, weights, remaining_work)?;
        Some(correction.into_iter().zip(start).map(|(change, start)| change + start).collect())
    }

    fn round_result(&self, exact: &[RBig], signs: &[Ordering]) -> Option<EnclosedMultipliers> {
        let round_multiplier = |value: &RBig| {
            let rounded = value.to_f64().value();
            (value.is_zero() || is_multiplier_kept(rounded)).then_some(rounded)
        };
        let multipliers: Vec<f64> = exact.iter().map(round_multiplier).collect::<Option<_>>()?;
        let radii = multipliers.iter().map(|value| f64::EPSILON * value.abs()).collect();
        let (mut lower, mut upper) = (self.lower.to_vec(), self.upper.to_vec());
        for (&DoubtfulColumn { column, .. }, sign) in self.doubtful_columns.iter().zip(signs) {
            let minimizer = match sign {
                Ordering::Less => upper[column],
                Ordering::Equal => 0.0,
                Ordering::Greater => lower[column],
            };
            if minimizer.is_finite() {
                (lower[column], upper[column]) = (minimizer, minimizer);
            }
        }
        Some(EnclosedMultipliers { multipliers, radii, lower, upper })
    }
}
