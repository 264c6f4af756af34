//! A region: a few thousand connected rows with their cuts and their part of the solution. It is all
//! that a process needs to separate them, and it fits the cache of one core.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_cuts::{Cut, PackedCut, Separator, accumulate_differences, compute_differences};
use shunter_model::{Array, Problem, ProblemBuilder};

use crate::{
    cut_lp::CutLp,
    packing::{PackedIterate, decode_payload, encode_payload, positional},
    view::{LpView, is_fractional},
};

/// A region takes each cut with this share of its fractional columns in it. Without the cuts of its neighbours, its
/// steps return to the points that those have removed (`journal/decisions/short-rounds.md`).
const CUT_SHARE: f64 = 0.4;
/// A row with this share of its columns in a region joins it.
const ENCLOSED_SHARE: f64 = 0.55;
/// Limits those rows for each row of the region, because one long row can enclose the whole model.
const MAX_ENCLOSED_FACTOR: usize = 3;
const MAX_BOUNDARY_CHANGE: f64 = 0.05;

/// The form in which a region travels.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedRegion {
    #[serde(with = "positional")]
    row_differences: Vec<u32>,
    #[serde(with = "positional")]
    cuts: Vec<PackedCut>,
    iterate: PackedIterate,
    /// By column of the region, from [`encode_cost`]. It is 0 unless it holds the column at a bound.
    #[serde(with = "positional")]
    reduced_costs: Vec<i8>,
}

/// Returns a sign and 7 bits on a logarithmic scale.
fn encode_cost(cost: f64) -> i8 {
    (4.0 * (cost.abs() as f32 * 1e3).ln_1p() + 0.5).copysign(cost as f32) as i8
}

fn decode_cost(code: i8) -> f64 {
    ((f32::from(code).abs() / 4.0).exp_m1() / 1e3).copysign(code.into()).into()
}

/// A region before a thread has claimed it. That thread does the work of packing or decoding it.
#[derive(Clone, Serialize, Deserialize)]
pub enum RegionSource {
    /// A [`PackedRegion`].
    Encoded(Bytes),
    #[serde(skip)]
    Rows(Arc<LpView>, Vec<u32>),
}

impl RegionSource {
    /// Returns `None` for the region of another release.
    pub fn load_region(&self) -> Option<PackedRegion> {
        match self {
            Self::Encoded(payload) => decode_payload(payload),
            Self::Rows(view, rows) => Some(pack_region(view, rows)),
        }
    }

    /// Changes it into the form that another process can take.
    pub fn encode_region(&mut self) {
        if let Self::Rows(view, rows) = self {
            *self = Self::Encoded(encode_payload(&pack_region(view, rows)));
        }
    }
}

fn pack_region(view: &LpView, rows: &[u32]) -> PackedRegion {
    let LpView { model, iterate, .. } = view;
    let rows = &add_enclosed_rows(model, rows);
    let cut_indices = list_enclosed_cuts(view, rows);
    let cuts = cut_indices.iter().map(|&index| &*view.cuts[index]);
    let columns = ColumnMap::new(model, rows, cuts.clone()).columns;
    let columns = columns.iter().map(|&column| column as usize);
    let cut_rows = cut_indices.iter().map(|index| model.row_count() + index);
    let all_rows = rows.iter().map(|&row| row as usize).chain(cut_rows);
    let encode_column_cost = |column: usize| {
        let cost = view.reduced_costs[column];
        let bounds = if cost > 0.0 { &model.column_lower } else { &model.column_upper };
        if iterate.values[column] == bounds[column] { encode_cost(cost) } else { 0 }
    };
    PackedRegion {
        row_differences: compute_differences(rows),
        cuts: cuts.map(PackedCut::pack_cut).collect(),
        iterate: iterate.pack_part(columns.clone(), all_rows),
        reduced_costs: columns.map(encode_column_cost).collect(),
    }
}

/// Returns `rows` with the other rows that have most of their columns. The division ignores the columns
/// at a bound, but their rows constrain the next solutions, and propagate the branches of probing.
fn add_enclosed_rows(model: &Problem, rows: &[u32]) -> Vec<u32> {
    let (mut counts, mut enclosed_rows) = (vec![0u32; model.row_count()], Vec::new());
    for column in ColumnMap::new(model, rows, std::iter::empty()).columns {
        for (row, _) in model.get_column(column as usize).iter() {
            enclosed_rows.extend((counts[row] == 0).then_some(row as u32));
            counts[row] += 1;
        }
    }
    let get_share =
        |row: u32| f64::from(counts[row as usize]) / model.get_row(row as usize).len() as f64;
    enclosed_rows
        .retain(|&row| get_share(row) >= ENCLOSED_SHARE && rows.binary_search(&row).is_err());
    enclosed_rows.sort_by(|&first, &second| get_share(second).total_cmp(&get_share(first)));
    enclosed_rows.truncate(MAX_ENCLOSED_FACTOR * rows.len());
    enclosed_rows.extend(rows);
    enclosed_rows.sort_unstable();
    enclosed_rows
}

/// Returns the ascending indices of the cuts that have [`CUT_SHARE`] of their fractional columns in `rows`.
fn list_enclosed_cuts(view: &LpView, rows: &[u32]) -> Vec<usize> {
    let (mut counts, mut indices) = (vec![0u16; view.cuts.len()], Vec::new());
    for column in ColumnMap::new(&view.model, rows, std::iter::empty()).columns {
        let column = column as usize;
        if !is_fractional(view.iterate.values[column]) {
            continue;
        }
        for &row in &view.problem.get_column(column).indices[view.model.get_column(column).len()..]
        {
            let index = row as usize - view.model.row_count();
            if view.fractional_counts[index] > 0 {
                indices.extend((counts[index] == 0).then_some(index));
                counts[index] += 1;
            }
        }
    }
    indices.retain(|&index| {
        f64::from(counts[index]) >= CUT_SHARE * f64::from(view.fractional_counts[index])
    });
    indices.sort_unstable();
    indices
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
    /// Its objective prices the rows outside the region at their duals, so the solution is optimal for it.
    pub lp: CutLp,
    pub reduced_costs: Array<f64>,
    pub separator: Arc<Separator<'static>>,
}

impl Region {
    /// `separator` is that of `model`.
    pub fn unpack_region(packed: &PackedRegion, model: &Problem, separator: &Separator) -> Self {
        let rows: Vec<u32> = accumulate_differences(&packed.row_differences).collect();
        let mut cuts: Vec<Cut> = packed.cuts.iter().map(PackedCut::unpack_cut).collect();
        let (map, mut builder) =
            (ColumnMap::new(model, &rows, cuts.iter()), ProblemBuilder::default());
        for (&column, &code) in map.columns.iter().zip(&packed.reduced_costs) {
            let column = column as usize;
            builder.add_column(
                decode_cost(code),
                model.column_lower[column],
                model.column_upper[column],
                model.is_integer[column],
            );
        }
        for row in rows.iter().map(|&row| row as usize) {
            let entries = model.get_row(row).iter();
            let entries = entries.map(|(column, value)| (map.ranks[column] as usize - 1, value));
            builder.add_row(model.row_lower[row], model.row_upper[row], entries);
        }
        let indices = cuts.iter_mut().flat_map(|cut| &mut cut.indices);
        indices.for_each(|index| *index = map.ranks[*index as usize] - 1);
        let problem = builder.build();
        let objective = add_row_prices(&problem, &cuts, &packed.iterate.duals.unpack_vector());
        let mut lp = CutLp::new(&Problem { objective, ..problem.clone() }, cuts);
        packed.iterate.load_into(&mut lp.solver);
        lp.solver.disable_periodic_certification();
        limit_boundary_columns(&mut lp, model, &map.columns);
        Self {
            separator: separator
                .restrict_to(&rows, &map.columns, |column| map.get_position(column))
                .into(),
            columns: map.columns,
            lp,
            reduced_costs: problem.objective,
        }
    }

    /// Returns `cut` in the columns of the model.
    pub fn pack_cut(&self, cut: &Cut) -> PackedCut {
        let indices = cut.indices.iter().map(|&index| self.columns[index as usize]).collect();
        PackedCut::pack_cut(&Cut { indices, values: cut.values.clone(), ..*cut })
    }
}

/// Keeps the integer columns of outside rows near their values, in the LP only. Otherwise a degenerate region
/// evades its cuts at no cost, and its later steps separate points that the whole LP never reaches. The LP may
/// become infeasible, so its primal weight is damped (`journal/decisions/overlapping-divisions.md`).
fn limit_boundary_columns(lp: &mut CutLp, model: &Problem, columns: &[u32]) {
    let CutLp { model: region, solver, .. } = lp;
    let distance = MAX_BOUNDARY_CHANGE;
    for (index, &column) in columns.iter().enumerate() {
        if region.is_integer[index]
            && region.get_column(index).len() < model.get_column(column as usize).len()
        {
            let value = solver.get_primal_values()[index];
            let lower = region.column_lower[index].max(value - distance);
            solver.set_column_bounds(
                index,
                lower,
                region.column_upper[index].min(value + distance),
            );
            solver.set_weight_damping(true);
        }
    }
}

/// Returns the costs that `duals` reduce to the objective of `problem`.
fn add_row_prices(problem: &Problem, cuts: &[Cut], duals: &[f64]) -> Array<f64> {
    let mut costs = problem.objective.to_vec();
    let rows = (0..problem.row_count()).map(|row| (problem.get_row(row), 1.0));
    let cuts = cuts.iter().map(|cut| (cut.get_vector(), cut.get_integer_scale()));
    for ((entries, scale), dual) in rows.chain(cuts).zip(duals) {
        entries.iter().for_each(|(column, value)| costs[column] += scale * dual * value);
    }
    costs.into()
}

#[cfg(test)]
mod tests {
    use shunter_cuts::partition_rows;
    use shunter_first_order::RunOptions;

    use super::*;
    use crate::testing::RootFixture;

    fn pack_regions(lp: &CutLp, division: &[Vec<u32>]) -> Vec<PackedRegion> {
        let view = LpView::from_lp(lp);
        division.iter().map(|rows| pack_region(&view, rows)).collect()
    }

    #[test]
    fn solution_of_the_whole_lp_is_optimal_for_each_region() {
        let RootFixture { root, separator, mut random } = RootFixture::new();
        let (model, values) = (&root.lp.model, root.lp.solver.get_primal_values());
        let regions = pack_regions(&root.lp, &partition_rows(model, values, 200, &mut random));
        assert!(regions.len() > 1);
        for packed in &regions {
            let Region { mut lp, .. } = Region::unpack_region(packed, model, &separator);
            let objective = lp.model.compute_objective(lp.solver.get_primal_values());
            lp.solver.run(
                &RunOptions { iteration_limit: 5000, tolerance: 0.0, ..Default::default() },
                |_| {},
            );
            let change = lp.solver.get_progress().primal_objective - objective;
            assert!(change.abs() < 1e-4 * root.get_bound().get_value(), "change {change}");
        }
    }

    #[test]
    fn boundary_limits_the_lp_of_a_region_but_not_the_bounds_that_its_cuts_assume() {
        let RootFixture { root, separator, mut random } = RootFixture::new();
        let (model, values) = (&root.lp.model, root.lp.solver.get_primal_values());
        let regions = pack_regions(&root.lp, &partition_rows(model, values, 200, &mut random));
        let Region { lp, columns, .. } = Region::unpack_region(&regions[0], model, &separator);
        let (problem, upper) = (lp.solver.get_problem(), lp.solver.get_column_upper());
        assert!((0..columns.len()).any(|index| upper[index] < problem.column_upper[index]));
        for (index, &column) in columns.iter().enumerate() {
            assert_eq!(problem.column_lower[index], model.column_lower[column as usize]);
            assert_eq!(problem.column_upper[index], model.column_upper[column as usize]);
        }
    }

    #[test]
    fn row_joins_a_region_that_has_most_of_its_columns() {
        let mut builder = ProblemBuilder::default();
        (0..5).for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, true));
        for columns in [0..2, 0..3, 1..4, 2..5] {
            builder.add_row(0.0, 1.0, columns.map(|column| (column, 1.0)));
        }
        assert_eq!(add_enclosed_rows(&builder.build(), &[1]), [0, 1, 2]);
    }

    #[test]
    fn long_row_does_not_enclose_the_whole_model() {
        let mut builder = ProblemBuilder::default();
        let entries =
            Vec::from_iter((0..50).map(|_| (builder.add_column(0.0, 0.0, 1.0, true), 1.0)));
        entries.windows(2).for_each(|pair| _ = builder.add_row(0.0, 1.0, pair.iter().copied()));
        let long_row = builder.add_row(0.0, 9.0, entries) as u32;
        let rows = add_enclosed_rows(&builder.build(), &[long_row]);
        assert_eq!((rows.len(), rows.last()), (1 + MAX_ENCLOSED_FACTOR, Some(&long_row)));
    }
}
