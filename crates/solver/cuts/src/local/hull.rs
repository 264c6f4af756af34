//! Separates a point from the convex hull of the integer solutions of a [`System`].
//!
//! The weights of the variables with a positive value come from a projection. They are rounded to
//! integers, and the side and the weights of the other variables are then exact shortest paths.

use super::{
    diagram::{Diagram, NO_PATH},
    system::{System, Variable},
};
use crate::{
    accumulator::find_largest_magnitude,
    projection::{Projection, compute_dot},
};

/// A variable with a lower value is lifted.
const SUPPORT_TOLERANCE: f64 = 2e-3;
/// A point closer to the hull counts as inside.
const MINIMUM_DEPTH: f64 = 0.004;
/// The projection ends when its cut has this share of the distance.
const DEPTH_SHARE: f64 = 0.9;
/// Rounding the weights must keep this share of the depth.
const ROUNDED_DEPTH_SHARE: f64 = 0.8;
const ITERATIONS_PER_VARIABLE: usize = 8;
/// The largest weight of the trial objectives of the projection.
const TRIAL_SCALE: f64 = 1e5;
/// The candidates for the largest weight of a cut. The first that keeps the depth is taken.
const SCALES: [f64; 12] = [1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 8.0, 12.0, 20.0, 40.0, 80.0, 160.0];
/// A cut with a larger lifted weight is dropped.
const WEIGHT_LIMIT: i32 = 2000;
/// With these limits and at most 8 values of a variable, no path is as long as a quarter of `NO_PATH`.
const VARIABLE_LIMIT: usize = 2000;
const SUPPORT_LIMIT: usize = 120;
/// The diagram of the support is searched in each iteration, and that of all variables only to lift.
const SUPPORT_NODE_LIMIT: usize = 20_000;
const NODE_LIMIT: usize = 300_000;
/// Variables are lifted in this many groups by reduced cost, because early ones get better weights.
const LIFTING_GROUP_COUNT: usize = 3;

#[derive(Debug, PartialEq, Eq)]
pub enum Separation {
    /// `weights * variables >= side`.
    Cut {
        weights: Vec<i64>,
        side: i64,
    },
    Inside,
    TooLarge,
}

struct SupportHull<'a> {
    system: &'a System,
    support: Vec<usize>,
    diagram: Diagram,
    /// By variable of the system.
    weights: Vec<Option<i32>>,
}

/// `get_cost` orders the lifting.
pub fn separate_hull(system: &System, get_cost: impl Fn(&Variable) -> f64) -> Separation {
    let (support, mut others): (Vec<usize>, Vec<usize>) = (0..system.variables.len())
        .partition(|&index| system.variables[index].value > SUPPORT_TOLERANCE);
    if support.len() > SUPPORT_LIMIT || others.len() > VARIABLE_LIMIT {
        return Separation::TooLarge;
    }
    let Some(diagram) = Diagram::new(system, &support, SUPPORT_NODE_LIMIT) else {
        return Separation::TooLarge;
    };
    let weights = vec![None; system.variables.len()];
    let mut hull = SupportHull { system, support, diagram, weights };
    let Some(side) =
        hull.find_direction().and_then(|(direction, depth)| hull.round_weights(&direction, depth))
    else {
        return Separation::Inside;
    };
    // Nonnegative doubles order like their bits.
    others.sort_by_cached_key(|&index| get_cost(&system.variables[index]).to_bits());
    lift_cut(system, hull.weights, side, &others).unwrap_or(Separation::TooLarge)
}

impl SupportHull<'_> {
    /// Returns a direction that separates the point, and its depth.
    fn find_direction(&mut self) -> Option<(Vec<f64>, f64)> {
        let dimension = self.support.len();
        let (mut projection, mut best) = (Projection::new(dimension), (Vec::new(), 0.0));
        let mut values = vec![0.0; self.system.variables.len()];
        for _ in 0..ITERATIONS_PER_VARIABLE * (dimension + 1) {
            let direction = projection.get_direction();
            let norm = compute_dot(direction, direction).sqrt();
            let ray = (0..dimension)
                .filter(|&position| self.system.variables[self.support[position]].is_truncated)
                .filter(|&position| direction[position] < -1e-3 * norm)
                .min_by(|&first, &second| direction[first].total_cmp(&direction[second]));
            let atom = if let Some(ray) = ray {
                (0..dimension).map(|position| f64::from(position == ray)).collect()
            } else {
                let (_, depth) = self.evaluate_direction(direction, TRIAL_SCALE);
                if depth > best.1 {
                    best = (direction.to_vec(), depth);
                }
                self.diagram
                    .trace_minimizer(&self.weights, |index, value| values[index] = value as f64);
                let get_offset =
                    |&index: &usize| values[index] - self.system.variables[index].value;
                self.support.iter().map(get_offset).collect()
            };
            if !projection.add_atom(atom, ray.is_none())
                || projection.get_distance() < MINIMUM_DEPTH.max(best.1 / DEPTH_SHARE)
            {
                break;
            }
        }
        (best.1 >= DEPTH_SHARE * MINIMUM_DEPTH).then_some(best)
    }

    /// Sets the weights to `direction`, rounded with `scale` as the largest. Returns the side and the
    /// depth of their cut.
    fn evaluate_direction(&mut self, direction: &[f64], scale: f64) -> (i32, f64) {
        let factor = scale / find_largest_magnitude(direction.iter().copied()).max(1e-30);
        let (mut activity, mut norm) = (0.0, 1e-30);
        for (&index, &value) in self.support.iter().zip(direction) {
            let variable = &self.system.variables[index];
            let weight = (factor * value + 0.5f64.copysign(value)) as i32;
            let weight = if variable.is_truncated { weight.max(0) } else { weight };
            self.weights[index] = Some(weight);
            activity += f64::from(weight) * variable.value;
            norm += f64::from(weight).powi(2);
        }
        let side = self.diagram.minimize_sum(&self.weights);
        (side, (f64::from(side) - activity) / norm.sqrt())
    }

    /// Sets small integer weights that keep most of `depth`, and returns their side.
    fn round_weights(&mut self, direction: &[f64], depth: f64) -> Option<i32> {
        let mut cuts = SCALES.iter().map(|&scale| self.evaluate_direction(direction, scale));
        cuts.find(|cut| cut.1 >= ROUNDED_DEPTH_SHARE * depth && cut.0 < NO_PATH / 2)
            .map(|cut| cut.0)
    }
}

/// Gives weights to `others`, which were fixed at 0 so far.
fn lift_cut(
    system: &System,
    mut weights: Vec<Option<i32>>,
    side: i32,
    others: &[usize],
) -> Option<Separation> {
    let variables = &system.variables;
    let all_variables: Vec<usize> = (0..variables.len()).collect();
    let mut diagram = Diagram::new(system, &all_variables, NODE_LIMIT)?;
    let mut groups = vec![0; variables.len()];
    for (rank, &index) in others.iter().enumerate() {
        groups[index] = 1 + rank * LIFTING_GROUP_COUNT / others.len();
    }
    let lowest_weight = weights.iter().flatten().fold(0, |lowest, &weight| weight.min(lowest));
    let is_overflowing = std::cell::Cell::new(false);
    for group in 1..=LIFTING_GROUP_COUNT {
        let is_lifted: Vec<bool> = (0..variables.len())
            .map(|index| groups[index] <= group && (weights[index].is_none() || group == 1))
            .collect();
        let choose_weight =
            |index: usize, lowest: Option<i32>| {
                let weight = lowest.or((group == LIFTING_GROUP_COUNT).then_some(0))?;
                is_overflowing.set(is_overflowing.get() || weight > WEIGHT_LIMIT);
                Some(weight.clamp(
                    if variables[index].is_truncated { 0 } else { lowest_weight },
                    WEIGHT_LIMIT,
                ))
            };
        diagram.lift_weights(&mut weights, side, |index| is_lifted[index], choose_weight);
    }
    let weights = weights.into_iter().map(|weight| weight.map(i64::from)).collect::<Option<_>>()?;
    (!is_overflowing.get()).then_some(Separation::Cut { weights, side: side.into() })
}
