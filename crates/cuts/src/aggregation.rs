//! Base inequalities from single rows and from paths of rows that cancel continuous columns.

use crate::{CutKind, accumulator::Accumulator, generator::Generator, point::TOLERANCE};

const PATH_LENGTH_LIMIT: usize = 6;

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
            if point.problem.is_integer[column] || distance <= TOLERANCE { 0.0 } else { distance }
        };
        let distances: Vec<f64> = (0..point.problem.column_count()).map(get_distance).collect();
        let is_interior = |column: usize| {
            let state = &point.variables[column];
            if point.problem.is_integer[column] {
                state.get_fractionality() > TOLERANCE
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
            let largest =
                entries.values.iter().fold(0.0f64, |largest, value| largest.max(value.abs()));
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
            self.follow_path(row, &distances, model_row_count, &mut aggregation);
        }
    }

    fn follow_path(
        &mut self,
        start: usize,
        distances: &[f64],
        model_row_count: usize,
        aggregation: &mut Accumulator,
    ) {
        aggregation.clear();
        let (mut path, mut next) = (Vec::new(), Some((start, 1.0)));
        while let Some((row, weight)) = next {
            path.push(row);
            aggregation.add_row_identity(self.point, row, weight);
            if self.round_aggregation(aggregation, CutKind::MixedIntegerRounding)
                || path.len() == PATH_LENGTH_LIMIT
            {
                break;
            }
            next = self.choose_next_row(aggregation, distances, model_row_count, &path);
        }
    }

    /// Returns the tight row, with its weight, that cancels the column farthest from its bounds.
    fn choose_next_row(
        &mut self,
        aggregation: &Accumulator,
        distances: &[f64],
        model_row_count: usize,
        path: &[usize],
    ) -> Option<(usize, f64)> {
        let problem = self.point.problem;
        let is_candidate = |&(variable, value): &(usize, f64)| {
            distances.get(variable).is_some_and(|&distance| distance > 0.0) && value.abs() > 1e-9
        };
        let mut candidates: Vec<_> = aggregation.iterate_terms().filter(is_candidate).collect();
        candidates.sort_by(|first, second| distances[second.0].total_cmp(&distances[first.0]));
        candidates.into_iter().find_map(|(column, coefficient)| {
            self.work += problem.get_column(column).len() as u64;
            let rows =
                problem.get_column(column).iter().map(|(row, value)| (row, -coefficient / value));
            rows.filter(|&(row, weight)| {
                row < model_row_count
                    && !path.contains(&row)
                    && (1e-5..1e5).contains(&weight.abs())
                    && self.point.get_row_variable(row).get_bound_distance() <= TOLERANCE
            })
            .min_by_key(|&(row, _)| problem.get_row(row).len())
        })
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
