//! Finds the nodes, arcs and switches of a fixed-charge network in the rows.

use std::{collections::VecDeque, ops::Range};

use shunter_model::Problem;

use crate::{point::Point, variable_bounds::VariableBound};

/// The most integer columns that together open one arc, such as its capacity types.
const MAX_SWITCH_LENGTH: usize = 8;

/// One entry of a node's row. A positive coefficient is an inflow.
#[derive(Clone, Copy)]
pub(super) struct Arc {
    pub column: u32,
    pub coefficient: f64,
    /// The node in which the column has the opposite coefficient, and the index of that entry. The
    /// relation is symmetric, so a binary column in three or more nodes is several separate arcs.
    pub opposite: Option<(u32, u32)>,
}

#[derive(Default)]
pub struct Network {
    /// `(row, sign)`.
    pub(super) nodes: Vec<(usize, f64)>,
    pub(super) arcs: Vec<Arc>,
    arc_starts: Vec<usize>,
    /// A column is 0 whenever all integer columns in its range of `switch_columns` are 0.
    switches: Vec<(usize, Range<usize>)>,
    switch_columns: Vec<u32>,
}

impl Network {
    pub fn new(
        problem: &Problem,
        model_row_count: usize,
        variable_bounds: &[VariableBound],
    ) -> Self {
        let mut network = Self::default();
        let mut is_candidate: Vec<bool> =
            (0..model_row_count).map(|row| is_flow_row(problem, row)).collect();
        for row in 0..model_row_count {
            is_candidate[row] = is_candidate[row] && !network.add_switch_row(problem, row);
        }
        for bound in
            variable_bounds.iter().filter(|bound| bound.sign > 0.0 && bound.constant <= 0.0)
        {
            if problem.column_lower[bound.integer_column] == 0.0 {
                network.add_switch([bound.column], [bound.integer_column]);
            }
        }
        network.add_nodes(problem, &assign_columns(problem, &is_candidate));
        for column in (0..problem.column_count()).filter(|&column| problem.is_integer[column]) {
            if !network.nodes.is_empty() {
                network.add_switch([column], [column]);
            }
        }
        network
    }

    pub(super) fn get_arc_range(&self, node: usize) -> Range<usize> {
        self.arc_starts[node]..self.arc_starts[node + 1]
    }

    pub(super) fn get_arcs(&self, node: usize) -> &[Arc] {
        &self.arcs[self.get_arc_range(node)]
    }

    pub(super) fn choose_switches(&self, point: &Point) -> Vec<(&[u32], f64)> {
        let mut chosen = vec![(&[][..], f64::INFINITY); point.problem.column_count()];
        for (column, range) in &self.switches {
            let switch = &self.switch_columns[range.clone()];
            let values = switch.iter().map(|&column| point.variables[column as usize].value);
            let value = values.sum::<f64>().max(0.0);
            if value < chosen[*column].1 - 1e-9 {
                chosen[*column] = (switch, value);
            }
        }
        chosen
    }

    fn add_switch(
        &mut self,
        flows: impl IntoIterator<Item = usize>,
        switch: impl IntoIterator<Item = usize>,
    ) {
        let start = self.switch_columns.len();
        self.switch_columns.extend(switch.into_iter().map(|column| column as u32));
        self.switches
            .extend(flows.into_iter().map(|flow| (flow, start..self.switch_columns.len())));
    }

    /// Adds `row` if it has the form `flows <= capacities * integers`, and returns whether it does.
    fn add_switch_row(&mut self, problem: &Problem, row: usize) -> bool {
        let sign = match (problem.row_lower[row], problem.row_upper[row]) {
            (f64::NEG_INFINITY, 0.0) => 1.0,
            (0.0, f64::INFINITY) => -1.0,
            _ => return false,
        };
        let list_columns = |sign: f64| {
            problem
                .get_row(row)
                .iter()
                .filter(move |entry| sign * entry.1 > 0.0)
                .map(|entry| entry.0)
        };
        let is_switch = list_columns(-sign).count() <= MAX_SWITCH_LENGTH
            && list_columns(-sign).all(|column| problem.is_integer[column]);
        if is_switch {
            self.add_switch(list_columns(sign), list_columns(-sign));
        }
        is_switch
    }

    /// Adds the connected components that have a switched arc, with consistent signs where possible.
    fn add_nodes(&mut self, problem: &Problem, column_rows: &[[Option<(usize, f64)>; 2]]) {
        let mut is_visited = vec![false; problem.row_count()];
        let mut first_arcs = vec![None::<(u32, u32)>; problem.column_count()];
        let mut queue = VecDeque::new();
        self.arc_starts.push(0);
        for (column, _) in &self.switches {
            queue.extend(column_rows[*column][0].map(|(row, _)| (row, 1.0)));
            while let Some((row, sign)) = queue.pop_front() {
                if std::mem::replace(&mut is_visited[row], true) {
                    continue;
                }
                for (column, value) in problem.get_row(row).iter() {
                    let coefficient = sign * value;
                    let position = (self.nodes.len() as u32, self.arcs.len() as u32);
                    let opposite = (first_arcs[column].replace(position)).filter(|&(_, arc)| {
                        let previous = &self.arcs[arc as usize];
                        previous.coefficient == -coefficient && previous.opposite.is_none()
                    });
                    if let Some((_, arc)) = opposite {
                        self.arcs[arc as usize].opposite = Some(position);
                    }
                    self.arcs.push(Arc { column: column as u32, coefficient, opposite });
                    let neighbors = column_rows[column]
                        .into_iter()
                        .flatten()
                        .filter(|entry| !is_visited[entry.0]);
                    queue.extend(
                        neighbors.map(|(other, value)| (other, -(coefficient * value).signum())),
                    );
                }
                self.nodes.push((row, sign));
                self.arc_starts.push(self.arcs.len());
            }
        }
    }
}

fn is_binary(problem: &Problem, column: usize) -> bool {
    problem.is_integer[column] && problem.column_upper[column] <= 1.0
}

fn is_flow_row(problem: &Problem, row: usize) -> bool {
    let entries = problem.get_row(row);
    entries.iter().any(|entry| !is_binary(problem, entry.0))
        && entries.iter().all(|entry| problem.column_lower[entry.0] >= 0.0)
}

/// Selects candidate rows so that each column that is not binary lies in at most two, and returns
/// those entries by column. Equalities come first, and then rows without binary columns.
fn assign_columns(problem: &Problem, is_candidate: &[bool]) -> Vec<[Option<(usize, f64)>; 2]> {
    let list_flows =
        |row: usize| problem.get_row(row).iter().filter(|entry| !is_binary(problem, entry.0));
    let mut rows: Vec<usize> = (0..is_candidate.len()).filter(|&row| is_candidate[row]).collect();
    rows.sort_by_cached_key(|&row| {
        let is_inequality = !problem.is_narrow_row(row);
        let has_weights = list_flows(row).any(|entry| entry.1.abs() != 1.0);
        (is_inequality, has_weights, list_flows(row).count() < problem.get_row(row).len())
    });
    let mut column_rows = vec![[None; 2]; problem.column_count()];
    for row in rows {
        if list_flows(row).all(|(column, _)| column_rows[column][1].is_none()) {
            for (column, value) in list_flows(row) {
                let index = usize::from(column_rows[column][0].is_some());
                column_rows[column][index] = Some((row, value));
            }
        }
    }
    column_rows
}
