//! Base inequalities by steepest descent on the continuous part of an aggregation.
//!
//! Rounding loses the distance of each continuous term and each row from its nearest bound. Every
//! step adds the row that leaves the least loss, which may cancel several columns at once.

use crate::{CutKind, accumulator::Accumulator, generator::Generator, point::TOLERANCE};

const SECOND_ROW_LIMIT: usize = 3;
const PATH_LENGTH_LIMIT: usize = 6;
const ROW_LENGTH_LIMIT: usize = 200;

impl Generator<'_> {
    pub fn separate_by_descent(&mut self, model_row_count: usize, rotation: usize) {
        let (point, problem) = (self.point, self.point.problem);
        let get_distance = |column: usize| match problem.is_integer[column] {
            true => 0.0,
            false => self
                .bounds
                .get_slack(point, column, 1.0)
                .min(self.bounds.get_slack(point, column, -1.0)),
        };
        let distances: Vec<f64> = (0..problem.column_count()).map(get_distance).collect();
        let (mut aggregation, budget) = (Accumulator::new(point), self.create_budget());
        for index in 0..model_row_count {
            let start = (index + rotation * (model_row_count * 5 / 13 + 1)) % model_row_count;
            if !point.has_fractional_column[start]
                || problem.get_row(start).iter().all(|entry| distances[entry.0] <= TOLERANCE)
            {
                continue;
            } else if budget.is_exhausted(self) {
                break;
            }
            let mut used_rows = vec![start];
            for attempt in 0..SECOND_ROW_LIMIT {
                used_rows.truncate(attempt + 1);
                aggregation.clear();
                aggregation.add_row_identity(point, start, 1.0);
                for _ in 1..PATH_LENGTH_LIMIT {
                    let Some((row, weight)) =
                        self.find_best_row(&aggregation, &distances, model_row_count, &used_rows)
                    else {
                        break;
                    };
                    used_rows.push(row);
                    aggregation.add_row_identity(point, row, weight);
                    self.round_aggregation(&mut aggregation, CutKind::MixedIntegerRounding);
                }
            }
        }
    }

    /// Returns the row and weight that cancel a continuous column with the least loss.
    fn find_best_row(
        &mut self,
        aggregation: &Accumulator,
        distances: &[f64],
        model_row_count: usize,
        used_rows: &[usize],
    ) -> Option<(usize, f64)> {
        let (problem, mut best) = (self.point.problem, (f64::INFINITY, None));
        for (column, coefficient) in aggregation.iterate_terms() {
            if distances
                .get(column)
                .is_none_or(|distance| distance * coefficient.abs() <= TOLERANCE)
            {
                continue;
            }
            for (row, value) in problem
                .get_column(column)
                .iter()
                .take_while(|entry| entry.0 < model_row_count)
                .take(50)
            {
                let (entries, weight) = (problem.get_row(row), -coefficient / value);
                if used_rows.contains(&row)
                    || entries.len() > ROW_LENGTH_LIMIT
                    || !(1e-5..1e5).contains(&weight.abs())
                {
                    continue;
                }
                self.work += 2 + entries.len() as u64 / 2;
                let get_change = |(other, value): (usize, f64)| {
                    let old = aggregation.get_coefficient(other);
                    ((old + weight * value).abs() - old.abs()) * distances[other]
                };
                let change = weight.abs() * self.point.get_row_variable(row).get_bound_distance()
                    + entries.iter().map(get_change).sum::<f64>()
                    + 1e-6 * entries.len() as f64;
                if change < best.0 {
                    best = (change, Some((row, weight)));
                }
            }
        }
        best.1
    }
}
