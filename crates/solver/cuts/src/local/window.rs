//! Chooses windows: small sets of rows that share much of their fractional support.

use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use super::system::MAGNITUDE_LIMIT;
use crate::point::Point;

const ROW_LENGTH_LIMIT: usize = 500;
const COLUMN_LENGTH_LIMIT: usize = 200;
/// A column closer to an integer does not connect rows.
const FRACTIONALITY_TOLERANCE: f64 = 5e-3;
/// Shorter rows of equal coefficients mostly limit a small integer, and are no choice.
const MIN_CHOICE_LENGTH: usize = 5;
/// The relative random variation of the scores.
const JITTER: f32 = 0.5;

#[derive(Clone, Copy)]
struct UsableRow {
    /// Covering, packing or partitioning.
    is_choice: bool,
    /// Turns the weight that is inside a window into a score. Tight rows score higher.
    score_factor: f32,
}

/// The rows that a window may contain, and their fractional columns.
pub struct WindowGraph<'a> {
    point: &'a Point<'a>,
    rows: Vec<Option<UsableRow>>,
    /// By column: how strongly it connects its rows.
    column_weights: Vec<f32>,
}

/// Returns whether `row` meets the conditions of [`super::System::new`].
fn is_row_usable(point: &Point, row: usize) -> bool {
    let is_small = |value: f64| value.abs() <= MAGNITUDE_LIMIT && f64::from(value as i32) == value;
    let has_small_bounds = |variable: usize| {
        let bounds = [point.variables[variable].lower, point.variables[variable].upper];
        bounds.into_iter().any(is_small)
            && bounds.into_iter().all(|bound| is_small(bound) || bound.is_infinite())
    };
    let entries = point.problem.get_row(row);
    point.get_row_variable(row).is_integral
        && entries.len() <= ROW_LENGTH_LIMIT
        && has_small_bounds(point.problem.column_count() + row)
        && entries.iter().all(|(column, value)| is_small(value) && has_small_bounds(column))
}

fn describe_row(point: &Point, row: usize, column_weights: &[f32]) -> Option<UsableRow> {
    let (entries, state) = (point.problem.get_row(row), point.get_row_variable(row));
    let weight: f32 = entries.iter().map(|entry| column_weights[entry.0]).sum();
    (weight > 0.0 && is_row_usable(point, row)).then(|| {
        let first = entries.values[0];
        UsableRow {
            is_choice: entries.len() >= MIN_CHOICE_LENGTH
                && entries.values.iter().all(|&value| value == first)
                && (state.lower == first || state.upper == first),
            score_factor: 1.0 / (weight * (1.0 + state.get_bound_distance() / first.abs()) as f32),
        }
    })
}

impl<'a> WindowGraph<'a> {
    pub fn new(point: &'a Point<'a>, model_row_count: usize) -> Self {
        let weigh_column = |column: usize| {
            let state = &point.variables[column];
            match state.get_bound_distance() as f32 {
                _ if state.get_fractionality() <= FRACTIONALITY_TOLERANCE => 0.0,
                // A column far from its bounds is nearly free, and frees its rows too.
                distance @ 1.0.. => 0.5 / (distance * distance),
                distance => distance.min(0.5),
            }
        };
        let column_weights: Vec<f32> =
            (0..point.problem.column_count()).map(weigh_column).collect();
        let rows =
            (0..model_row_count).map(|row| describe_row(point, row, &column_weights)).collect();
        Self { point, rows, column_weights }
    }

    fn get_row(&self, row: usize, is_choice_only: bool) -> Option<UsableRow> {
        self.rows.get(row)?.filter(|row| row.is_choice || !is_choice_only)
    }

    pub fn list_rows(&self, is_choice_only: bool) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(move |&row| self.get_row(row, is_choice_only).is_some())
    }

    /// Starts at `seed_row`, and repeatedly adds the row with the largest share of its weight inside.
    pub fn grow_window(
        &self,
        seed_row: usize,
        is_choice_only: bool,
        row_count: usize,
        random: &mut impl Rng,
    ) -> Vec<usize> {
        let problem = self.point.problem;
        let (mut rows, mut columns, mut next) = (Vec::new(), FxHashSet::default(), Some(seed_row));
        // By row: the weight inside, and the score factor, which is 0 for the rows of the window.
        let mut candidates = FxHashMap::<usize, (f32, f32)>::default();
        while let Some(row) = next.filter(|_| rows.len() < row_count) {
            rows.push(row);
            candidates.insert(row, (0.0, 0.0));
            for (column, _) in problem.get_row(row).iter() {
                if self.column_weights[column] == 0.0 || !columns.insert(column) {
                    continue;
                }
                for (other, _) in problem.get_column(column).iter().take(COLUMN_LENGTH_LIMIT) {
                    let Some(usable) = self.get_row(other, is_choice_only) else { continue };
                    let create_entry =
                        || (0.0, usable.score_factor * (1.0 + JITTER * random.random::<f32>()));
                    candidates.entry(other).or_insert_with(create_entry).0 +=
                        self.column_weights[column];
                }
            }
            let scores = candidates.iter().map(|(&row, &(weight, factor))| (weight * factor, row));
            let best = scores.max_by(|first, second| first.0.total_cmp(&second.0));
            next = best.filter(|best| best.0 > 0.0).map(|best| best.1);
        }
        rows
    }
}
