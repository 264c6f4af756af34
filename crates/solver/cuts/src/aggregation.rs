//! Base inequalities from single rows and from paths of rows that cancel continuous columns.

use crate::{
    CutKind,
    accumulator::{Accumulator, find_largest_magnitude},
    generator::Generator,
    point::TOLERANCE,
};

const PATH_LENGTH_LIMIT: usize = 6;
/// Only paths up to this length cancel integer columns.
const INTEGER_PATH_LENGTH_LIMIT: usize = 3;
const SECOND_ROW_LIMIT: usize = 3;
const NEXT_ROW_LENGTH_LIMIT: usize = 1000;

impl Generator<'_> {
    /// Starts a path at each of the first `model_row_count` rows that is tight or nearly so.
    /// `rotation` varies the order, for the case that the work limit ends the round.
    pub fn separate_row_paths(&mut self, model_row_count: usize, rotation: usize) {
        let point = self.point;
        let get_distance = |column: usize| {
            let distance = self
                .bounds
                .get_slack(point, column, 1.0)
                .min(self.bounds.get_slack(point, column, -1.0));
            if point.variables[column].is_binary() || distance <= TOLERANCE {
                0.0
            } else {
                distance
            }
        };
        let distances: Vec<f64> = (0..point.problem.column_count()).map(get_distance).collect();
        let is_interior = |column: usize| {
            let state = &point.variables[column];
            if point.problem.is_integer[column] {
                // An integral flow can hold its switch at a fractional value.
                let has_fractional_switch = |sign: f64| {
                    self.bounds.get_bound(column, sign).is_some_and(|bound| {
                        point.is_fractional[bound.integer_column]
                            && bound.get_slack(point) <= TOLERANCE
                    })
                };
                point.is_fractional[column] || [1.0, -1.0].into_iter().any(has_fractional_switch)
            } else {
                state.get_bound_distance() > TOLERANCE
            }
        };
        let is_interior: Vec<bool> = (0..point.problem.column_count()).map(is_interior).collect();
        let mut aggregation = Accumulator::new(point);
        let work_limit = self.get_work_limit();
        for index in 0..model_row_count {
            let row = (index + rotation * (model_row_count / 7 + 1)) % model_row_count;
            let entries = point.problem.get_row(row);
            let largest = find_largest_magnitude(entries.values.iter().copied());
            let is_unit_row = point.get_row_variable(row).is_integral
                && largest == 1.0
                && entries.iter().all(|entry| point.variables[entry.0].is_binary());
            if is_unit_row
                || point.get_row_variable(row).get_bound_distance() > 0.5 * largest
                || !entries.iter().any(|entry| is_interior[entry.0])
            {
                continue;
            } else if self.should_stop(work_limit) {
                break;
            }
            self.follow_paths(row, &distances, model_row_count, &mut aggregation);
        }
    }

    /// Tries `start` alone, and then a greedy path through each of a few second rows.
    fn follow_paths(
        &mut self,
        start: usize,
        distances: &[f64],
        model_row_count: usize,
        aggregation: &mut Accumulator,
    ) {
        aggregation.clear();
        aggregation.add_row_identity(self.point, start, 1.0);
        if self.round_aggregation(aggregation, CutKind::MixedIntegerRounding) {
            return;
        }
        for second in
            self.list_next_rows(aggregation, distances, model_row_count, &[start], SECOND_ROW_LIMIT)
        {
            aggregation.clear();
            aggregation.add_row_identity(self.point, start, 1.0);
            let (mut path, mut next) = (vec![start], Some(second));
            while let Some((row, weight)) = next {
                path.push(row);
                aggregation.add_row_identity(self.point, row, weight);
                if self.round_aggregation(aggregation, CutKind::MixedIntegerRounding)
                    || path.len() == PATH_LENGTH_LIMIT
                {
                    break;
                }
                next = self.list_next_rows(aggregation, distances, model_row_count, &path, 1).pop();
            }
        }
    }

    /// Returns up to `count` tight rows, each with the weight that cancels one column. Columns far
    /// from their bounds and short rows come first.
    fn list_next_rows(
        &mut self,
        aggregation: &Accumulator,
        distances: &[f64],
        model_row_count: usize,
        path: &[usize],
        count: usize,
    ) -> Vec<(usize, f64)> {
        let problem = self.point.problem;
        let is_candidate = |&(variable, value): &(usize, f64)| {
            distances.get(variable).is_some_and(|&distance| distance > 0.0)
                && value.abs() > 1e-9
                && (path.len() < INTEGER_PATH_LENGTH_LIMIT || !problem.is_integer[variable])
        };
        let mut candidates: Vec<_> = aggregation.iterate_terms().filter(is_candidate).collect();
        candidates.sort_by(|first, second| {
            problem.is_integer[first.0]
                .cmp(&problem.is_integer[second.0])
                .then(distances[second.0].total_cmp(&distances[first.0]))
        });
        let list_rows = |(column, coefficient): (usize, f64)| {
            self.work += problem.get_column(column).len() as u64;
            let rows =
                problem.get_column(column).iter().map(|(row, value)| (row, -coefficient / value));
            let is_usable = |&(row, weight): &(usize, f64)| {
                let state = self.point.get_row_variable(row);
                // An integer column is cancelled to expose a large coefficient, as in `x <= 2 y`.
                let is_informative = || {
                    !problem.is_integer[column]
                        || find_largest_magnitude(problem.get_row(row).values.iter().copied())
                            * weight.abs()
                            > coefficient.abs() * 1.001
                };
                row < model_row_count
                    && !path.contains(&row)
                    && (1e-5..1e5).contains(&weight.abs())
                    && state.get_bound_distance() <= self.point.slack_tolerance
                    && problem.get_row(row).len() <= NEXT_ROW_LENGTH_LIMIT
                    && is_informative()
            };
            let mut rows: Vec<_> = rows.filter(is_usable).collect();
            rows.sort_by_key(|&(row, _)| problem.get_row(row).len());
            rows.into_iter().take(2)
        };
        candidates.into_iter().flat_map(list_rows).take(count).collect()
    }

    /// Rounds the aggregation of rows with the given `(row, weight)` multipliers.
    pub fn separate_multipliers(
        &mut self,
        multipliers: &[(usize, f64)],
        kind: CutKind,
        aggregation: &mut Accumulator,
    ) {
        aggregation.clear();
        multipliers
            .iter()
            .for_each(|&(row, weight)| aggregation.add_row_identity(self.point, row, weight));
        self.round_aggregation(aggregation, kind);
    }
}
