//! Grows a neighbourhood through the constraint graph, by shortest paths with random lengths.
//!
//! The search opens rows. A column that the point uses becomes free when the search crosses it, and
//! opens all its rows. An unused column becomes free once each row that it would violate is open, so
//! the neighbourhood spends its size only on columns that can take part in a move.

use std::{cmp::Reverse, collections::BinaryHeap};

use fixedbitset::FixedBitSet;
use ordered_float::OrderedFloat;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{ClassSet, Guide, RowStructure, WorkingPoint, blocking::BlockingRows};

/// For the first seed, and for each further one.
const MAX_SAMPLE_COUNTS: (f64, f64) = (3000.0, 11.0);
/// The probability that a neighbourhood admits columns of any reduced cost.
const UNPRICED_PROBABILITY: f64 = 0.35;
/// The range of the limit on the duals of the rows that a column would cover twice, relative to its cost.
const MAX_SURPLUS_SHARES: std::ops::Range<f64> = 0.2..0.7;
/// Many owned columns have no row that the search crosses.
const OWNED_DRAW_FACTOR: usize = 4;
const FOCUS_PROBABILITY: f64 = 0.6;
const MIN_COMPONENT_SIZE: usize = 2000;
/// A growth takes no further seed once it has scanned this multiple of the entries of the problem and the region.
const MAX_SCAN_FACTOR: usize = 16;

/// The lengths of the columns in the shortest-path search.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// A column's length grows with its number of rows, which follows network paths far.
    Paths,
    /// Columns in which the point differs from the relaxation are short, as in RINS.
    Disagreement,
}

impl Shape {
    /// To draw from. Paths gain about 1.5 times as fast.
    pub const ALL: [Self; 3] = [Self::Paths, Self::Paths, Self::Disagreement];
}

/// What kind of neighbourhood to select.
#[derive(Clone, Copy, Debug)]
pub struct Region {
    pub shape: Shape,
    /// The search crosses only these rows.
    pub classes: ClassSet,
    /// The number of matrix entries in the free columns.
    pub size: usize,
}

struct Growth<'a, R> {
    point: &'a WorkingPoint,
    guide: &'a Guide,
    structure: &'a RowStructure,
    region: Region,
    owned_columns: &'a [u32],
    random: &'a mut R,
    price_limit: f64,
    open_rows: FixedBitSet,
    free_columns: FixedBitSet,
    crossed_columns: FixedBitSet,
    queue: BinaryHeap<Reverse<(OrderedFloat<f64>, u32)>>,
    blocking_rows: BlockingRows<'a>,
    /// The number of entries of the free columns.
    size: usize,
    /// The entries of the rows at which seeds have started.
    seed_entry_count: usize,
}

/// Returns, in ascending order, the columns of a random `region`. If the point
/// violates rows, they surround one of those.
pub fn select_columns(
    point: &WorkingPoint,
    guide: &Guide,
    structure: &RowStructure,
    region: Region,
    random: &mut impl Rng,
) -> Vec<u32> {
    select_columns_from(point, guide, structure, region, &[], random)
}

/// As [`select_columns`], for a region that starts at one of `owned_columns`, if there are any.
pub fn select_columns_from(
    point: &WorkingPoint,
    guide: &Guide,
    structure: &RowStructure,
    region: Region,
    owned_columns: &[u32],
    random: &mut impl Rng,
) -> Vec<u32> {
    grow_region(point, guide, structure, region, None, owned_columns, random)
}

/// As [`select_columns`], for a region around the column of `seed`. Its row, if any, is crossed whatever
/// its class.
pub fn select_columns_around(
    point: &WorkingPoint,
    guide: &Guide,
    structure: &RowStructure,
    region: Region,
    seed: (u32, Option<usize>),
    random: &mut impl Rng,
) -> Vec<u32> {
    grow_region(point, guide, structure, region, Some(seed), &[], random)
}

fn grow_region(
    point: &WorkingPoint,
    guide: &Guide,
    structure: &RowStructure,
    region: Region,
    seed: Option<(u32, Option<usize>)>,
    owned_columns: &[u32],
    random: &mut impl Rng,
) -> Vec<u32> {
    let target_size = region.size;
    let is_repairing = !point.violated_rows.is_empty();
    let mut growth = Growth {
        point,
        guide,
        structure,
        region,
        owned_columns,
        price_limit: if is_repairing || random.random_bool(UNPRICED_PROBABILITY) {
            f64::INFINITY
        } else {
            guide.price_scale * random.random_range(1.0..4.0)
        },
        random,
        open_rows: FixedBitSet::with_capacity(point.problem.row_count()),
        free_columns: FixedBitSet::with_capacity(point.values.len()),
        crossed_columns: FixedBitSet::with_capacity(point.values.len()),
        queue: BinaryHeap::new(),
        blocking_rows: BlockingRows::new(point, structure, region.classes),
        size: 0,
        seed_entry_count: 0,
    };
    // A search that runs out of columns, as in a model with small blocks, gets further seeds.
    for index in 0..(target_size / 16).min(point.values.len() / 2) + 1 {
        let previous_size = growth.size;
        match seed {
            Some((column, row)) => {
                growth.cross_column(column as usize, 0.0);
                row.inspect(|&row| growth.start_at_row(row));
            }
            None => growth.add_seed(index == 0),
        }
        while growth.size < target_size
            && let Some(Reverse((distance, column))) = growth.queue.pop()
        {
            growth.cross_column(column as usize, distance.0);
        }
        // Independent components of a useful size are easier one at a time.
        if growth.size >= target_size
            || seed.is_some()
            || growth.seed_entry_count + growth.blocking_rows.scanned_entry_count
                > MAX_SCAN_FACTOR * (structure.entry_count + target_size)
            || (!is_repairing
                && growth.size - previous_size >= MIN_COMPONENT_SIZE.max(target_size / 64))
        {
            break;
        }
    }
    structure.add_auxiliary_columns(point, growth.list_useful_columns())
}

impl<R: Rng> Growth<'_, R> {
    fn add_seed(&mut self, is_first: bool) {
        let problem = &self.point.problem;
        let violated_rows = &self.point.violated_rows;
        if !violated_rows.is_empty() {
            let start = self.random.random_range(0..problem.row_count() as u32);
            let row = violated_rows.range(start..).next().or(violated_rows.first());
            let row = *row.expect("a row is violated") as usize;
            return self.start_at_row(row);
        }
        // All processes would else search around the same few penalties.
        let is_penalty = &self.structure.is_penalty;
        let owned_columns = self.owned_columns.iter().map(|&column| column as usize);
        let penalty_columns = owned_columns.filter(|&column| is_penalty[column]);
        let unowned_columns = self.owned_columns.is_empty().then(|| is_penalty.ones());
        let focus_columns = (self.guide.focus_columns.clone())
            .chain(penalty_columns)
            .chain(unowned_columns.into_iter().flatten());
        let is_excessive =
            |&column: &usize| self.point.values[column] > self.guide.values[column] + 0.01;
        if is_first
            && self.random.random_bool(FOCUS_PROBABILITY)
            && let Some(column) = focus_columns.filter(is_excessive).choose(self.random)
        {
            // Its row may be in none of the classes that the search crosses.
            for (other, _) in
                problem.get_column(column).iter().flat_map(|(row, _)| problem.get_row(row).iter())
            {
                if self.has_crossed_row(other) {
                    self.visit_column(other, 0.0);
                }
            }
            if !self.queue.is_empty() {
                return;
            }
        }
        // The best of a sample leans toward the parts that lose most against the relaxation.
        let max_count = if self.size == 0 { MAX_SAMPLE_COUNTS.0 } else { MAX_SAMPLE_COUNTS.1 };
        let mut sample_count = max_count.powf(self.random.random()) as usize;
        let mut best = (f64::NEG_INFINITY, 0);
        let mut seed_columns = self.guide.draw_seed_columns(sample_count, self.random);
        if seed_columns.is_empty()
            && let Some(columns) = self.draw_owned_columns(sample_count)
        {
            (sample_count, seed_columns) = (columns.len(), columns);
        }
        for _ in 0..sample_count {
            let column = seed_columns.pop().map(|column| column as usize);
            let column =
                column.unwrap_or_else(|| self.random.random_range(0..problem.column_count()));
            let distance = (self.point.values[column] - self.guide.values[column]).abs();
            let loss =
                distance * (self.guide.reduced_costs[column].abs() + 0.05 * self.guide.price_scale);
            if loss > best.0 && self.has_crossed_row(column) {
                best = (loss, column);
            }
        }
        self.cross_column(best.1, 0.0);
    }

    /// Returns a sample that is as dense as one of `sample_count` among all columns, unless it is empty.
    fn draw_owned_columns(&mut self, sample_count: usize) -> Option<Vec<u32>> {
        let count = (sample_count * self.owned_columns.len()).div_ceil(self.point.values.len());
        let count = count.max(sample_count.min(MAX_SAMPLE_COUNTS.1 as usize));
        let draws =
            (0..OWNED_DRAW_FACTOR * count).map_while(|_| self.owned_columns.choose(self.random));
        let mut columns: Vec<u32> = draws.copied().collect();
        columns.retain(|&column| self.has_crossed_row(column as usize));
        columns.truncate(count);
        (!columns.is_empty()).then_some(columns)
    }

    /// Returns the free columns, without the unused ones that mostly cover choice rows of fixed columns.
    fn list_useful_columns(&mut self) -> Vec<u32> {
        let max_share = self.random.random_range(MAX_SURPLUS_SHARES);
        let (point, problem) = (self.point, &self.point.problem);
        let mut released_rows = FixedBitSet::with_capacity(problem.row_count());
        let used_columns = self.free_columns.ones().filter(|&column| self.is_used(column));
        let rows = used_columns.flat_map(|column| problem.get_column(column).indices);
        released_rows.extend(rows.map(|&row| row as usize));

        let is_useful = |&column: &usize| {
            let is_fixed_choice = |&(row, _): &(usize, f64)| {
                !released_rows.contains(row) && self.structure.is_in_classes(row, ClassSet::CHOICES)
            };
            let entries = problem.get_column(column).iter().filter(is_fixed_choice);
            let surplus_value: f64 =
                entries.map(|(row, value)| (self.guide.duals[row] * value).max(0.0)).sum();
            !point.is_feasible() || surplus_value <= max_share * problem.objective[column].abs()
        };
        self.free_columns.ones().filter(is_useful).map(|column| column as u32).collect()
    }

    /// Of a long `row`, a random part is enough to start from.
    fn start_at_row(&mut self, row: usize) {
        self.open_rows.insert(row);
        let columns = self.point.problem.get_row(row).indices;
        self.seed_entry_count += columns.len();
        let share = (self.structure.max_row_length as f64 / columns.len().max(1) as f64).min(1.0);
        for &column in columns {
            if self.random.random_bool(share) {
                self.visit_column(column as usize, 0.0);
            }
        }
    }

    fn has_crossed_row(&self, column: usize) -> bool {
        self.structure.has_row_in_classes(column, self.region.classes)
    }

    fn is_used(&self, column: usize) -> bool {
        self.point.values[column] != self.point.problem.column_lower[column]
    }

    fn cross_column(&mut self, column: usize, distance: f64) {
        if self.crossed_columns.put(column) {
            return;
        }
        self.free_column(column);
        let problem = &self.point.problem;
        let rows = problem.get_column(column).indices.iter();
        let new_rows: Vec<_> = rows.filter(|&&row| !self.open_rows.put(row as usize)).collect();
        for &row in new_rows {
            let columns = problem.get_row(row as usize).indices;
            if self.structure.is_in_classes(row as usize, self.region.classes) {
                columns.iter().for_each(|&other| self.visit_column(other as usize, distance));
            }
        }
    }

    fn visit_column(&mut self, column: usize, distance: f64) {
        if self.crossed_columns.contains(column) {
            return;
        }
        let (problem, guide) = (&self.point.problem, self.guide);
        let is_used = self.is_used(column);
        let price = if is_used { 0.0 } else { guide.reduced_costs[column].max(0.0) };
        if price > self.price_limit
            || (!is_used
                && (self.structure.is_penalty[column]
                    || self.blocking_rows.is_permanently_blocked(column)))
        {
            return;
        }
        if !is_used
            && !self.free_columns.contains(column)
            && self.blocking_rows.is_unblocked(column, &self.open_rows)
        {
            self.free_column(column);
        }
        let row_count = problem.get_column(column).len() as f64;
        let disagreement = (self.point.values[column] - guide.values[column]).abs().min(1.0);
        let is_promising = is_used || guide.values[column] > problem.column_lower[column] + 0.01;
        if !is_promising && self.queue.len() > self.region.size {
            return;
        }
        let price_factor = if is_promising { 1.0 } else { 2.0 + 10.0 * price / guide.price_scale };
        let length = match self.region.shape {
            Shape::Paths => price_factor * row_count * row_count,
            Shape::Disagreement => price_factor * row_count / (0.05 + disagreement),
        };
        let length = length * self.random.random_range(0.3..1.7);
        self.queue.push(Reverse(((distance + length).into(), column as u32)));
    }

    fn free_column(&mut self, column: usize) {
        if !self.free_columns.put(column) {
            self.size += self.point.problem.get_column(column).len();
        }
    }
}
