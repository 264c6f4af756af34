//! A solution of the whole problem as one point per block, and the moves that change it.

use std::sync::Arc;

use shunter_acceptance::accept_solution;

use crate::{bundle::Bundle, pool::Point, structure::Structure};

/// An assembly with a larger violation of a linking row is not submitted. The search completes the others.
const MAX_LINK_VIOLATION: f64 = 1e-6;

/// It satisfies the rows of the blocks, but not necessarily the links.
pub(crate) struct Assembly {
    pub points: Vec<Arc<Point>>,
    pub master_values: Vec<f64>,
    /// By link.
    pub activities: Vec<f64>,
    pub objective: f64,
    pub is_feasible: bool,
}

/// New points for some blocks, and increments of some master columns.
#[derive(Default)]
pub(crate) struct Move {
    pub points: Vec<(usize, Arc<Point>)>,
    pub master_changes: Vec<(usize, f64)>,
}

impl Assembly {
    fn new(structure: &Structure, points: Vec<Arc<Point>>, mut master_values: Vec<f64>) -> Self {
        let are_bounds_met = accept_solution(&structure.master.problem, &mut master_values).is_ok();
        let master_point = Point::from_values(&structure.master, &master_values);
        let mut activities = vec![0.0; structure.links.len()];
        let mut objective = structure.problem.objective_offset;
        for (block, point) in
            structure.blocks.iter().zip(&points).chain([(&structure.master, &master_point)])
        {
            objective += point.cost;
            block
                .links
                .iter()
                .zip(&point.activities)
                .for_each(|(&link, value)| activities[link] += value);
        }
        let is_feasible = are_bounds_met
            && structure.links.iter().zip(&activities).all(|(link, activity)| {
                (link.lower - activity).max(activity - link.upper) <= MAX_LINK_VIOLATION
            });
        Self { points, master_values, activities, objective, is_feasible }
    }

    /// Splits `values` into blocks, and adds the feasible parts to the pools. A block whose part is
    /// infeasible, because presolve has removed it, gets the best point of its pool.
    pub fn from_values(bundle: &mut Bundle, values: &[f64]) -> Option<Self> {
        let structure = bundle.structure.clone();
        let mut points = Vec::new();
        for (index, block) in structure.blocks.iter().enumerate() {
            let mut values = block.gather_values(values);
            points.extend(match accept_solution(&block.problem, &mut values) {
                Ok(_) => Some(Point::from_values(block, &values))
                    .inspect(|point| bundle.add_point(index, point.clone())),
                Err(_) => find_best_point(bundle, index),
            });
        }
        (points.len() == structure.blocks.len())
            .then(|| Self::new(&structure, points, structure.master.gather_values(values)))
    }

    /// Takes the best point of each block at the centre, and the cheapest finite bound of each master column.
    pub fn from_best_points(bundle: &Bundle) -> Option<Self> {
        let points = (0..bundle.pools.len()).map(|block| find_best_point(bundle, block));
        let problem = &bundle.structure.master.problem;
        let get_value = |column: usize| {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            let bound = if problem.objective[column] < 0.0 { upper } else { lower };
            if bound.is_finite() { bound } else { lower.max(0.0).min(upper) }
        };
        let master_values = (0..problem.column_count()).map(get_value).collect();
        Some(Self::new(&bundle.structure, points.collect::<Option<_>>()?, master_values))
    }

    pub fn apply_move(&self, structure: &Structure, change: &Move) -> Self {
        let (mut points, mut master_values) = (self.points.clone(), self.master_values.clone());
        change.points.iter().for_each(|(block, point)| points[*block] = point.clone());
        change.master_changes.iter().for_each(|(column, change)| master_values[*column] += change);
        Self::new(structure, points, master_values)
    }

    /// Converts `change`, a move from `base`. Where both have changed a block, the differences are added
    /// if that is feasible.
    pub fn rebase_move(&self, structure: &Structure, base: &Self, change: &Move) -> Move {
        let add_differences = |index: usize, point: &Arc<Point>| {
            let (block, own, old) =
                (&structure.blocks[index], &self.points[index], &base.points[index]);
            if own.encoded_values == old.encoded_values {
                return None;
            }
            let [mut values, own, old] = [point, own, old].map(|point| point.decode_values(block));
            values
                .iter_mut()
                .zip(own.iter().zip(old))
                .for_each(|(value, (own, old))| *value += own - old);
            accept_solution(&block.problem, &mut values)
                .ok()
                .map(|_| Point::from_values(block, &values))
        };
        let rebase_point = |(index, point): &(usize, Arc<Point>)| {
            (*index, add_differences(*index, point).unwrap_or_else(|| point.clone()))
        };
        Move {
            points: change.points.iter().map(rebase_point).collect(),
            master_changes: change.master_changes.clone(),
        }
    }

    /// Returns by how much the activity of `link` may fall (as a negative number) and rise.
    pub fn get_slacks(&self, structure: &Structure, link: usize) -> (f64, f64) {
        let (sides, activity) = (&structure.links[link], self.activities[link]);
        let (lower, upper) = (sides.lower - activity, sides.upper - activity);
        if self.is_feasible { (lower.min(0.0), upper.max(0.0)) } else { (lower, upper) }
    }

    pub fn collect_values(&self, structure: &Structure) -> Vec<f64> {
        let mut values = vec![0.0; structure.problem.column_count()];
        let mut scatter_values = |columns: &[usize], block_values: &[f64]| {
            columns.iter().zip(block_values).for_each(|(&column, &value)| values[column] = value);
        };
        for (block, point) in structure.blocks.iter().zip(&self.points).rev() {
            scatter_values(&block.columns, &point.decode_values(block));
        }
        scatter_values(&structure.master.columns, &self.master_values);
        values
    }
}

fn find_best_point(bundle: &Bundle, block: usize) -> Option<Arc<Point>> {
    let entries = bundle.pools[block].sort_entries(&bundle.get_block_centre(block));
    entries.first().map(|(_, entry)| entry.point.clone())
}
