//! The integer restricted master: it replaces points of an assembly with others from the pools.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_model::{ProblemBuilder, decode_solution, encode_solution};
use shunter_task::{SubMip, TaskContext};

use crate::{
    assembly::{Assembly, Move},
    bundle::Bundle,
    neighbourhood::TaskLimits,
    pool::Point,
};

#[derive(Serialize, Deserialize)]
struct Row {
    lower: f64,
    upper: f64,
    entries: Vec<(usize, f64)>,
}

/// All columns are differences to the assembly.
#[derive(Serialize, Deserialize)]
pub(crate) struct MasterRequest {
    /// `(cost, lower, upper, is_integer)`.
    columns: Vec<(f64, f64, f64, bool)>,
    rows: Vec<Row>,
    objective_offset: f64,
    is_zero_feasible: bool,
}

/// The meaning of the columns of a [`MasterRequest`].
pub(crate) struct MasterColumns {
    points: Vec<(usize, Arc<Point>)>,
    master_columns: Vec<usize>,
}

impl MasterRequest {
    /// Offers each of `blocks` its points with weight, and its best `point_count` points at the centre.
    pub fn new(
        bundle: &Bundle,
        base: &Assembly,
        blocks: &[usize],
        master_columns: Vec<usize>,
        point_count: usize,
    ) -> (Self, MasterColumns) {
        let structure = &*bundle.structure;
        let (mut columns, mut rows, mut points) = (Vec::new(), Vec::new(), Vec::new());
        let mut link_entries = vec![Vec::new(); structure.links.len()];
        for &block in blocks {
            let (current, first_column) = (&base.points[block], columns.len());
            let entries = bundle.pools[block].sort_entries(&bundle.get_block_centre(block));
            for (rank, (_, entry)) in entries.into_iter().enumerate() {
                let point = &entry.point;
                if (rank >= point_count && entry.weight == 0.0)
                    || point.encoded_values == current.encoded_values
                {
                    continue;
                }
                for (index, &link) in structure.blocks[block].links.iter().enumerate() {
                    let change = point.activities[index] - current.activities[index];
                    if change.abs() > 1e-9 {
                        link_entries[link].push((columns.len(), change));
                    }
                }
                columns.push((point.cost - current.cost, 0.0, 1.0, true));
                points.push((block, point.clone()));
            }
            let entries = (first_column..columns.len()).map(|column| (column, 1.0)).collect();
            rows.push(Row { lower: f64::NEG_INFINITY, upper: 1.0, entries });
        }
        let master = &structure.master;
        for &column in &master_columns {
            for (index, value) in master.coupling.get_column(column).iter() {
                link_entries[master.links[index]].push((columns.len(), value));
            }
            let (problem, value) = (&master.problem, base.master_values[column]);
            let (lower, upper) =
                (problem.column_lower[column] - value, problem.column_upper[column] - value);
            columns.push((problem.objective[column], lower, upper, problem.is_integer[column]));
        }
        for (link, entries) in
            link_entries.into_iter().enumerate().filter(|(_, entries)| !entries.is_empty())
        {
            let (lower, upper) = base.get_slacks(structure, link);
            rows.push(Row { lower, upper, entries });
        }
        let request = Self {
            columns,
            rows,
            objective_offset: base.objective,
            is_zero_feasible: base.is_feasible,
        };
        (request, MasterColumns { points, master_columns })
    }

    /// Returns the encoded best solution, and whether it is optimal.
    pub fn solve_master(
        &self,
        context: &mut dyn TaskContext,
        limits: TaskLimits,
    ) -> (Option<Bytes>, bool) {
        let mut builder = ProblemBuilder::default();
        builder.objective_offset = self.objective_offset;
        for &(cost, lower, upper, is_integer) in &self.columns {
            builder.add_column(cost, lower, upper, is_integer);
        }
        for row in &self.rows {
            builder.add_row(row.lower, row.upper, row.entries.iter().copied());
        }
        let (problem, zeros) = (builder.build(), vec![0.0; self.columns.len()]);
        let start = self.is_zero_feasible.then_some(&*zeros);
        let result = context.solve_sub_mip(&SubMip { start, ..limits.create_sub_mip(&problem) });
        (
            result.solutions.last().map(|solution| encode_solution(&solution.values).into()),
            result.is_exhausted,
        )
    }
}

impl MasterColumns {
    pub fn decode_move(self, bytes: &[u8]) -> Option<Move> {
        let values = decode_solution(bytes, self.points.len() + self.master_columns.len()).ok()?;
        let (selections, changes) = values.split_at(self.points.len());
        let points = self.points.into_iter().zip(selections).filter(|(_, value)| **value > 0.5);
        Some(Move {
            points: points.map(|(point, _)| point).collect(),
            master_changes: self.master_columns.into_iter().zip(changes.iter().copied()).collect(),
        })
    }
}
