//! Merges parallel rows and parallel columns.

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use shunter_parallel::{map_indices, sort_unstable};

use crate::{
    activity::is_integer,
    number::Number,
    postsolve::Step,
    working::{Kind, Outcome, WorkingProblem},
};

/// Hashes a sparse vector such that multiples of it almost always collide.
fn hash_direction(entries: impl Iterator<Item = (usize, f64)>) -> u64 {
    let (mut hasher, mut scale) = (FxHasher::default(), None);
    for (index, value) in entries {
        let ratio = value * *scale.get_or_insert_with(|| 1.0 / value);
        (index, (ratio as f32).to_bits()).hash(&mut hasher);
    }
    hasher.finish()
}

/// Returns `scale` such that `second` is about `scale * first`, for vectors of equal length, and the
/// sum of `get_error(index, difference)` over the entries.
fn find_scale(
    first: impl Iterator<Item = (usize, f64)>,
    second: impl Iterator<Item = (usize, f64)>,
    get_error: impl Fn(usize, f64) -> f64,
) -> Option<(f64, f64)> {
    let (mut scale, mut error) = (None, 0.0);
    for (first, second) in first.zip(second) {
        let scale = *scale.get_or_insert_with(|| (Number::from(second.1) / first.1).value);
        let residual = Number::from(first.1) * scale - second.1;
        if first.0 != second.0 || residual.value.abs() > 1e-15 * second.1.abs() {
            return None;
        }
        error += get_error(first.0, residual.value.abs() + residual.error);
    }
    Some((scale?, error))
}

/// Returns the groups of two or more indices with equal hashes, each in ascending order.
pub fn group_by_hash(hashes: impl Iterator<Item = (u64, usize)>) -> Vec<Vec<usize>> {
    let mut hashes: Vec<_> = hashes.collect();
    sort_unstable(&mut hashes);
    let groups =
        hashes.chunk_by(|first, second| first.0 == second.0).filter(|group| group.len() > 1);
    groups.map(|group| group.iter().map(|entry| entry.1).collect()).collect()
}

impl WorkingProblem<'_> {
    pub fn merge_parallel_rows(&mut self) -> Outcome {
        let hashes = map_indices(self.rows.len(), |row| {
            self.is_row_active[row].then(|| (hash_direction(self.iterate_row(row)), row))
        });
        for mut group in group_by_hash(hashes.into_iter().flatten()) {
            // The row with the largest coefficients is kept, since an LP solution violates it least.
            let get_magnitude =
                |row: usize| self.iterate_row(row).next().map_or(0.0, |entry| entry.1.abs());
            group.sort_by(|&first, &second| get_magnitude(second).total_cmp(&get_magnitude(first)));
            for &row in &group[1..] {
                self.merge_row(group[0], row)?;
            }
        }
        Ok(())
    }

    fn merge_row(&mut self, kept: usize, removed: usize) -> Outcome {
        let get_error = |column: usize, error: f64| self.columns[column].get_term_error(error);
        let Some((scale, error)) =
            find_scale(self.iterate_row(removed), self.iterate_row(kept), get_error)
        else {
            return Ok(());
        };
        let (first, second) = (&self.rows[kept], &self.rows[removed]);
        let sides = [second.lower, second.upper]
            .map(|side| Number::from(side).add_error(second.error) * scale);
        let error = error + sides[0].error.max(sides[1].error);
        if first.length != second.length || error > self.get_error_limit(kept) {
            return Ok(());
        }
        let lower = first.lower.max(sides[0].value.min(sides[1].value));
        let upper = first.upper.min(sides[0].value.max(sides[1].value));
        if lower <= upper {
            self.remove_row(removed);
            self.rows[kept].error = self.rows[kept].error.max(error);
            self.set_sides(kept, lower, upper);
        } else if (Number::from(lower) - upper).get_lower_bound() > first.error + error {
            return Err(self.create_conflict(removed));
        }
        Ok(())
    }

    /// Replaces columns with proportional costs and coefficients by their weighted sum. Binary
    /// columns stay, because cliques and the special engines need them.
    pub fn merge_parallel_columns(&mut self) {
        let hashes = map_indices(self.columns.len(), |column| {
            let state = &self.columns[column];
            (self.is_column_active[column] && !state.is_binary() && !state.is_kept).then(|| {
                let hash = hash_direction(self.iterate_costed_column(column));
                (hash ^ u64::from(state.kind == Kind::Integer), column)
            })
        });
        for group in group_by_hash(hashes.into_iter().flatten()) {
            group[1..].iter().for_each(|&column| self.merge_column(group[0], column));
        }
    }

    fn iterate_costed_column(&self, column: usize) -> impl Iterator<Item = (usize, f64)> {
        let cost = (usize::MAX, self.columns[column].cost);
        self.iterate_column(column).chain(Some(cost).filter(|entry| entry.1 != 0.0))
    }

    fn merge_column(&mut self, kept: usize, removed: usize) {
        let (first, second) = (&self.columns[kept], &self.columns[removed]);
        let get_shape = |state: &crate::working::Column| {
            (state.length, state.cost == 0.0, state.kind == Kind::Integer)
        };
        let iterate = |column: usize| self.iterate_costed_column(column);
        let scale = find_scale(iterate(kept), iterate(removed), |_, error| error);
        let Some((scale, 0.0)) = scale.filter(|_| get_shape(first) == get_shape(second)) else {
            return;
        };
        let has_no_gaps = is_integer(scale) && scale.abs() <= first.upper - first.lower + 1.0;
        let (minimum, maximum) = second.get_term_range(scale);
        let bounds = [first.lower, first.upper, minimum, maximum];
        if first.kind == Kind::Integer && !has_no_gaps
            || !(1e-3..=1e3).contains(&scale.abs())
            || bounds.iter().any(|bound| bound.is_finite() && bound.abs() > 1e7)
        {
            return;
        }
        let lower = Number::from(second.get_minimizer(scale)) * scale + first.lower;
        let upper = Number::from(second.get_minimizer(-scale)) * scale + first.upper;
        let domains = Box::new([self.get_domain(kept), self.get_domain(removed)]);
        self.steps.push(Step::Merge { kept: kept as u32, removed: removed as u32, scale, domains });
        self.remove_column(removed, 0.0);
        let state = &mut self.columns[kept];
        (state.lower, state.upper) = (lower.get_lower_bound(), upper.get_upper_bound());
        state.kind = if state.kind == Kind::Integer { Kind::Integer } else { Kind::Continuous };
        self.is_column_dirty[kept] = true;
    }
}
