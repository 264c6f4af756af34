//! A region: a few thousand connected rows with their cuts and their part of the solution. It is all
//! that a process needs to separate them, and it fits the cache of one core.

use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_cuts::{ApproximateSolution, Cut, SeparationMethod, Separator, partition_rows};
use shunter_first_order::FirstOrderSolver;
use shunter_model::{Problem, ProblemBuilder, SparseVector};

use crate::packing::{PackedCut, PackedVector, accumulate_differences, compute_differences};

const ROW_COUNT: usize = 4000;
/// A longer cut is not used to derive further cuts.
const CUT_LENGTH_LIMIT: usize = 300;
const SLACK_TOLERANCE: f64 = 0.05;

/// The form in which a region travels.
#[derive(Serialize, Deserialize)]
pub struct PackedRegion {
    row_differences: Vec<u32>,
    cuts: Vec<PackedCut>,
    /// By column of the region, as is `reduced_costs`.
    values: PackedVector,
    /// Only order the lifting, so they have a sign and 7 bits on a logarithmic scale.
    reduced_costs: Vec<i8>,
}

/// Divides the relaxation of `solver`, which is `model` with `cuts` as further rows, into regions.
pub fn pack_regions(
    model: &Problem,
    cuts: &[Cut],
    solver: &FirstOrderSolver,
    random: &mut impl Rng,
) -> Vec<PackedRegion> {
    let (values, reduced_costs) =
        (solver.get_primal_values(), solver.get_estimated_reduced_costs());
    let parts = partition_rows(model, values, ROW_COUNT, random);
    let mut row_parts = vec![None; model.row_count()];
    for (part, rows) in (0u32..).zip(&parts) {
        rows.iter().for_each(|&row| row_parts[row as usize] = Some(part));
    }
    let duals = &solver.get_row_duals()[model.row_count()..];
    let cuts: Vec<&Cut> = (cuts.iter().zip(duals))
        .filter_map(|(cut, &dual)| {
            (dual != 0.0 && cut.indices.len() <= CUT_LENGTH_LIMIT).then_some(cut)
        })
        .collect();
    // A cut goes to the median part of the rows of its fractional columns.
    let find_part = |cut: &&Cut| {
        let columns = cut.indices.iter().map(|&column| column as usize);
        let fractional = columns.filter(|&column| values[column] != values[column] as i64 as f64);
        let rows = fractional.flat_map(|column| model.get_column(column).indices.iter().take(2));
        let mut parts: Vec<u32> = rows.filter_map(|&row| row_parts[row as usize]).collect();
        parts.sort_unstable();
        parts.get(parts.len() / 2).copied()
    };
    let executor = solver.get_executor();
    let cut_parts =
        executor.map(cuts.chunks(256), |cuts| Vec::from_iter(cuts.iter().map(find_part)));
    let mut part_cuts = vec![Vec::new(); parts.len()];
    for (&cut, part) in cuts.iter().zip(cut_parts.into_iter().flatten()) {
        part.inspect(|&part| part_cuts[part as usize].push(cut));
    }
    executor.map(parts.iter().zip(part_cuts), |(rows, cuts)| {
        let columns = ColumnMap::new(model, rows, cuts.iter().copied()).columns;
        let select =
            |vector: &[f64]| Vec::from_iter(columns.iter().map(|&column| vector[column as usize]));
        let encode_cost =
            |cost: f64| (4.0 * (cost.abs() as f32 * 1e3).ln_1p()).copysign(cost as f32) as i8;
        PackedRegion {
            row_differences: compute_differences(rows),
            cuts: cuts.into_iter().map(PackedCut::pack_cut).collect(),
            values: PackedVector::pack_vector(&select(values)),
            reduced_costs: select(reduced_costs).into_iter().map(encode_cost).collect(),
        }
    })
}

/// The columns of some rows and cuts.
struct ColumnMap {
    /// Ascending.
    columns: Vec<u32>,
    /// By column of the model: 1 plus its index in `columns`, or 0.
    ranks: Vec<u32>,
}

impl ColumnMap {
    fn new<'a>(model: &'a Problem, rows: &[u32], cuts: impl Iterator<Item = &'a Cut>) -> Self {
        let (mut columns, mut ranks) = (Vec::new(), vec![0; model.column_count()]);
        let vectors =
            rows.iter().map(|&row| model.get_row(row as usize)).chain(cuts.map(Cut::get_vector));
        for &column in vectors.flat_map(|vector| vector.indices) {
            if std::mem::replace(&mut ranks[column as usize], 1) == 0 {
                columns.push(column);
            }
        }
        columns.sort_unstable();
        (1..).zip(&columns).for_each(|(rank, &column)| ranks[column as usize] = rank);
        Self { columns, ranks }
    }

    fn get_position(&self, column: usize) -> Option<usize> {
        (self.ranks[column] as usize).checked_sub(1)
    }
}

/// A region as a problem of its own.
pub struct Region {
    columns: Vec<u32>,
    problem: Problem,
    values: Vec<f64>,
    separator: Separator<'static>,
}

impl Region {
    /// `separator` is that of `model`.
    pub fn unpack_region(packed: &PackedRegion, model: &Problem, separator: &Separator) -> Self {
        let rows: Vec<u32> = accumulate_differences(&packed.row_differences).collect();
        let cuts: Vec<Cut> = packed.cuts.iter().map(PackedCut::unpack_cut).collect();
        let (map, mut builder) =
            (ColumnMap::new(model, &rows, cuts.iter()), ProblemBuilder::default());
        for (&column, &cost) in map.columns.iter().zip(&packed.reduced_costs) {
            let column = column as usize;
            builder.add_column(
                cost.into(),
                model.column_lower[column],
                model.column_upper[column],
                model.is_integer[column],
            );
        }
        let mut add_row = |lower: f64, upper: f64, entries: SparseVector| {
            let entries =
                entries.iter().map(|(column, value)| (map.ranks[column] as usize - 1, value));
            builder.add_row(lower, upper, entries);
        };
        for row in rows.iter().map(|&row| row as usize) {
            add_row(model.row_lower[row], model.row_upper[row], model.get_row(row));
        }
        cuts.iter().for_each(|cut| add_row(f64::NEG_INFINITY, cut.upper, cut.get_vector()));
        Self {
            separator: separator
                .restrict_to(&rows, &map.columns, |column| map.get_position(column)),
            columns: map.columns,
            problem: builder.build(),
            values: packed.values.unpack_vector(),
        }
    }

    /// Returns cuts in the columns of the model, the best first.
    pub fn separate_cuts(
        &self,
        method: SeparationMethod,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let solution = ApproximateSolution {
            problem: &self.problem,
            values: &self.values,
            tolerance: SLACK_TOLERANCE,
        };
        let mut cuts = self.separator.separate_solution(&solution, method, random, should_stop);
        let indices = cuts.iter_mut().flat_map(|cut| &mut cut.indices);
        indices.for_each(|index| *index = self.columns[*index as usize]);
        cuts
    }
}
