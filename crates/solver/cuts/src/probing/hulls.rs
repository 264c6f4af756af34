//! Separates a point from the convex hull of a [`BoxTree`]: local cuts on a few columns, which may be
//! continuous, under the constraints of all rows around them.

use rand::Rng;
use shunter_propagate::get_rounding_error_factor;

use super::{box_tree::BoxTree, create_domain, supports::SupportSelector};
use crate::{
    CutKind,
    accumulator::{Inequality, find_largest_magnitude},
    generator::Generator,
    point::Variable,
    projection::{Projection, compute_dot},
};

/// A point closer to the hull counts as inside.
const MIN_DEPTH: f64 = 0.002;
/// The projection ends when its cut has this share of the distance.
const DEPTH_SHARE: f64 = 0.95;
const ITERATIONS_PER_COLUMN: usize = 8;
/// A column whose upper bound is farther from the point gets no negative weight, and one whose lower
/// bound is farther is left out.
const MAX_UPPER_DISTANCE: f64 = 3.0;
const MAX_LOWER_DISTANCE: f64 = 1e4;
/// The largest weight of a cut, whose weights are integers.
const WEIGHT_SCALE: f64 = 1680.0;
const NODES_PER_COLUMN: usize = 60;

impl Generator<'_> {
    /// Separates supports of at most `column_count` columns.
    pub fn separate_probing_hulls(
        &mut self,
        model_row_count: usize,
        column_count: usize,
        random: &mut impl Rng,
    ) {
        let point = self.point;
        let Some(mut domain) = create_domain(point, model_row_count) else { return };
        let selector = SupportSelector::new(point, model_row_count);
        for seed_row in selector.list_seed_rows(random) {
            if self.should_stop(u64::MAX) {
                break;
            }
            let mut columns = selector.select_support(seed_row, column_count, random);
            columns.retain(|&column| {
                let state = &point.variables[column];
                state.value - state.lower < MAX_LOWER_DISTANCE
            });
            columns.sort_by_key(|&column| !point.variables[column].is_integral);
            let states = Vec::from_iter(columns.iter().map(|&column| point.variables[column]));
            let integer_count = states.partition_point(|state| state.is_integral);
            let node_limit = NODES_PER_COLUMN * columns.len();
            let mut tree = BoxTree::new(&mut domain, &columns, integer_count, node_limit);
            if let Some((weights, side)) = separate_tree(&mut tree, &states) {
                let terms = columns.iter().zip(weights).map(|(&column, weight)| (column, -weight));
                let cut = Inequality { terms: terms.collect(), upper: -side };
                self.add_inequality(&cut, CutKind::Local);
            }
        }
    }
}

/// Returns `(weights, side)` of a violated inequality `weights * x >= side`.
fn separate_tree(tree: &mut BoxTree, states: &[Variable]) -> Option<(Vec<f64>, f64)> {
    let direction = find_direction(tree, states)?;
    let factor = WEIGHT_SCALE / find_largest_magnitude(direction.iter().copied());
    let weights = Vec::from_iter(direction.iter().map(|weight| (weight * factor).round()));
    let (minimum, _) = tree.minimize_sum(&weights, f64::INFINITY, f64::NEG_INFINITY)?;
    // Each term is at least its value at the global bound, so these limit the terms of any box whose sum
    // is near the minimum.
    let get_lowest_term = |(&weight, state): (&f64, &Variable)| match weight {
        0.0 => 0.0,
        _ => (weight * if weight > 0.0 { state.lower } else { state.upper }).abs(),
    };
    let magnitude =
        minimum.abs() + 2.0 * weights.iter().zip(states).map(get_lowest_term).sum::<f64>();
    Some((weights, minimum - get_rounding_error_factor(2 * states.len() + 2) * magnitude))
}

/// Projects the point on the hull.
fn find_direction(tree: &mut BoxTree, states: &[Variable]) -> Option<Vec<f64>> {
    let (dimension, values) =
        (states.len(), Vec::from_iter(states.iter().map(|state| state.value)));
    let mut projection = Projection::new(dimension);
    for _ in 0..ITERATIONS_PER_COLUMN * (dimension + 1) {
        let mut direction = projection.get_direction().to_vec();
        let norm = compute_dot(&direction, &direction).sqrt();
        let mut ray = (1e-4 * norm, None);
        for (index, weight) in direction.iter_mut().enumerate() {
            if *weight < 0.0 && states[index].upper - values[index] > MAX_UPPER_DISTANCE {
                if weight.abs() > ray.0 {
                    ray = (weight.abs(), Some(index));
                }
                *weight = 0.0;
            }
        }
        let is_added = if let Some(index) = ray.1 {
            let atom = (0..dimension).map(|other| f64::from(other == index));
            projection.add_atom(atom.collect(), false)
        } else {
            let activity = compute_dot(&direction, &values);
            let depth =
                if norm > 0.0 { DEPTH_SHARE * projection.get_distance() * norm } else { 1.0 };
            let Some((_, vertex)) =
                tree.minimize_sum(&direction, activity + depth, activity + 1e-9)
            else {
                return (norm > 0.0).then_some(direction);
            };
            let offsets = vertex.iter().zip(&values).map(|(vertex, value)| vertex - value);
            projection.add_atom(offsets.collect(), true)
        };
        if !is_added {
            return direction.iter().any(|&weight| weight != 0.0).then_some(direction);
        } else if projection.get_distance() < MIN_DEPTH {
            break;
        }
    }
    None
}
