//! The search of a plan at constant prices for its violations.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use shunter_first_order::estimate_cost_scale;
use shunter_lns::{
    ClassSet, Corridor, ElasticColumn, ElasticRows, Guide, Move, RowStructure, Subproblem,
    WorkingPoint, select_corridor,
};
use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{
    attempt_limits::AttemptLimits,
    lineage::{Lineage, Proposal},
    methods::solve_sub_mip,
    neighbourhood::NeighbourhoodSearch,
    selection::{Selection, Selector},
    strategy::StrategyTable,
};

/// The matrix entries of the successive sub-MIPs around a violated row.
const ROW_SIZES: [usize; 7] = [1500, 3000, 3000, 6000, 6000, 12_000, 12_000];
const CORRIDOR_SIZES: [usize; 4] = [2000, 4000, 4000, 8000];
/// The work limit of a corridor counts its stocks as this many entries.
const STOCK_SIZE: usize = 8000;
/// A corridor takes ten times as long as an average attempt.
const CORRIDOR_PROBABILITY: f64 = 0.2;
const SECONDS_PER_ENTRY: f64 = 5e-6;
/// The price of a violated row that is no budget, in typical costs.
const ROW_PRICE: f64 = 10.0;
const MAX_ATTEMPT_SECONDS: f64 = 0.5;
const MIN_VIOLATION: f64 = 1e-6;

pub(super) struct Stage {
    pub lineage: Lineage,
    pub rows: ElasticRows,
    /// The prices have doubled this often.
    pub level: i32,
    /// By elastic column, the sub-MIPs that have started around it.
    attempt_counts: Vec<AtomicUsize>,
    structure: RowStructure,
    guide: Guide,
}

impl Stage {
    pub fn new(job: &Job, problem: &Problem, rows: ElasticRows, level: i32) -> Self {
        let values = &rows.values[..problem.column_count()];
        let typical_cost = estimate_cost_scale(problem, values);
        let get_unit_cost = |column: &ElasticColumn| match column.is_budget {
            true => (problem.get_row(column.row).iter().filter(|entry| values[entry.0] != 0.0))
                .map(|(other, value)| (problem.objective[other] * column.coefficient / value).abs())
                .fold(typical_cost, f64::max),
            false => ROW_PRICE * typical_cost,
        };
        let get_price = |column| get_unit_cost(column) * 2f64.powi(level + 1);
        let prices: Vec<_> = rows.columns.iter().map(get_price).collect();
        let elastic = rows.extend_problem(problem, &prices);
        let root = job.get_relaxation().filter(|root| root.round_count > 0);
        let (relaxation, mut guide_values, mut duals) = match &root {
            Some(root) => (
                rows.extend_problem(&root.problem, &prices),
                root.values.clone(),
                root.duals.clone(),
            ),
            None => (elastic.clone(), values.to_vec(), vec![0.0; problem.row_count()]),
        };
        guide_values.resize(elastic.column_count(), 0.0);
        // Cycle cancelling values a unit of a budget by its dual.
        for (index, column) in rows.columns.iter().enumerate() {
            if column.is_budget && rows.values[values.len() + index] > MIN_VIOLATION {
                duals[column.row] = (prices[index] + get_unit_cost(column)) / column.coefficient;
            }
        }
        let mut guide = Guide::new(&relaxation, guide_values, &duals)
            .with_focus(values.len()..elastic.column_count());
        guide.objective = None;
        let budget_rows =
            rows.columns.iter().filter(|column| column.is_budget).map(|column| column.row);
        let structure = RowStructure::new(&elastic).without_rows(&elastic, budget_rows);
        let point = WorkingPoint::new(&elastic, rows.values.clone());
        let lineage = Lineage::new(point, StrategyTable::new(&structure));
        let attempt_counts = prices.iter().map(|_| 0.into()).collect();
        Self { lineage, rows, level, attempt_counts, structure, guide }
    }

    /// Returns the number of columns before the elastic ones.
    pub fn get_column_count(&self) -> usize {
        self.rows.values.len() - self.rows.columns.len()
    }

    /// Returns the objective without the charges for violations.
    pub fn get_plan_objective(&self) -> f64 {
        let point = self.lineage.get_point();
        let terms = point.get_values().iter().zip(&*point.get_problem().objective);
        point.get_objective()
            - terms.skip(self.get_column_count()).map(|(value, price)| value * price).sum::<f64>()
    }

    /// Returns the index and the value of each elastic column in use, for the budgets or for the others.
    pub fn list_violations(&self, point: &WorkingPoint, is_budget: bool) -> Vec<(usize, f64)> {
        let values = point.get_values()[self.get_column_count()..].iter().copied().enumerate();
        values
            .filter(|&(index, value)| {
                value > MIN_VIOLATION && self.rows.columns[index].is_budget == is_budget
            })
            .collect()
    }

    /// Returns whether a row other than a budget is violated.
    pub fn has_violated_rows(&self) -> bool {
        !self.list_violations(&self.lineage.get_point(), false).is_empty()
    }

    /// Solves a sub-MIP around the violated row that has had the fewest. Returns false if all have had theirs.
    pub fn repair_row(&self, context: &mut dyn TaskContext) -> bool {
        let violations = self.list_violations(&self.lineage.get_point(), false);
        let shuffled = violations.choose_multiple(context.get_random(), violations.len());
        let Some(&(index, _)) =
            shuffled.min_by_key(|entry| self.attempt_counts[entry.0].load(Relaxed))
        else {
            return false;
        };
        let size = ROW_SIZES.get(self.attempt_counts[index].fetch_add(1, Relaxed));
        let seed = ((self.get_column_count() + index) as u32, Some(self.rows.columns[index].row));
        size.inspect(|&&size| self.search_around(context, seed, size)).is_some()
    }

    /// Solves a sub-MIP with `size` matrix entries around a column, and optionally one of its rows.
    pub fn search_around(
        &self,
        context: &mut dyn TaskContext,
        seed: (u32, Option<usize>),
        size: usize,
    ) {
        let (point, selection) =
            (self.lineage.get_point(), (Selection::Region(ClassSet::ALL), size));
        let columns = self.get_selector().select_free_columns(
            &point,
            selection,
            Some(seed),
            context.get_random(),
        );
        self.search_columns(context, &point, columns, size);
    }

    /// Solves a sub-MIP along a cycle that relieves an exceeded budget, if that counts the flows of a network.
    fn search_corridor(&self, context: &mut dyn TaskContext) -> Option<()> {
        let (point, random) = (self.lineage.get_point(), context.get_random());
        let (index, _) = *self.list_violations(&point, true).choose(random)?;
        let ElasticColumn { row, coefficient, .. } = self.rows.columns[index];
        let gain = point.get_problem().objective[self.get_column_count() + index];
        let entries = point.get_problem().get_row(row).iter();
        let is_used_flow = |&(column, _): &(usize, f64)| {
            point.get_values()[column] != 0.0 && point.get_problem().get_column(column).len() > 1
        };
        let (column, value) = entries.filter(is_used_flow).choose(random)?;
        let size = *CORRIDOR_SIZES.choose(random)?;
        let corridor = Corridor { column, is_increase: value * coefficient > 0.0, gain, size };
        let columns = select_corridor(&point, &self.guide, &self.structure, corridor, random);
        self.search_columns(context, &point, columns?, size + STOCK_SIZE);
        Some(())
    }

    fn search_columns(
        &self,
        context: &mut dyn TaskContext,
        point: &WorkingPoint,
        columns: Vec<u32>,
        size: usize,
    ) {
        let subproblem = Subproblem::for_repair(point, columns, None);
        if let Some(values) =
            solve_sub_mip(context, &subproblem, size, SECONDS_PER_ENTRY * size as f64)
        {
            let step = subproblem.convert_to_move(&values);
            self.lineage.record_changes(&step, context.get_random());
            self.submit_move(step);
        }
    }

    /// Runs the method that has gained most, in a neighbourhood that usually touches a violated row.
    pub fn improve_point(&self, context: &mut dyn TaskContext) {
        if context.get_random().random_bool(CORRIDOR_PROBABILITY)
            && self.search_corridor(context).is_some()
        {
            return;
        }
        let search = NeighbourhoodSearch { selector: self.get_selector(), population: None };
        search.improve_lineage(
            context,
            &self.lineage,
            AttemptLimits::NONE.limit_seconds(MAX_ATTEMPT_SECONDS),
        );
    }

    pub fn submit_move(&self, step: Move) {
        self.lineage.submit_proposal(Proposal { step, attempt: None });
    }

    fn get_selector(&self) -> Selector<'_> {
        Selector { structure: &self.structure, guide: &self.guide, donors: &[], owned_columns: &[] }
    }
}
