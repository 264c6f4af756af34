//! Finds permutations of the columns that map the problem to itself, by color refinement and
//! individualization without backtracking. It may miss some, but verifies each that it reports.

use rustc_hash::FxHashMap;

use crate::working::WorkingProblem;

/// A hash for each column. An automorphism maps a column only to one of the same color.
pub type Coloring = Vec<u64>;

/// The finalizer of SplitMix64. Sums of its values identify multisets.
pub fn mix_bits(first: u64, second: u64) -> u64 {
    let mut bits = (first.rotate_left(29) ^ second).wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

pub fn hash_numbers(numbers: impl IntoIterator<Item = f64>) -> u64 {
    numbers.into_iter().fold(0, |hash, number| mix_bits(hash, (number + 0.0).to_bits()))
}

fn sort_by_color(columns: impl Iterator<Item = usize>, colors: &Coloring) -> Vec<(u64, usize)> {
    let mut sorted: Vec<_> = columns.map(|column| (colors[column], column)).collect();
    sorted.sort_unstable();
    sorted
}

impl WorkingProblem<'_> {
    /// Returns what an automorphism must keep of `column`, apart from its entries.
    pub fn get_attributes(&self, column: usize) -> [f64; 4] {
        let state = &self.columns[column];
        [state.cost, state.lower, state.upper, f64::from(state.kind as u8)]
    }
}

pub struct AutomorphismSearch<'a> {
    problem: &'a WorkingProblem<'a>,
    pub columns: Vec<usize>,
    rows: Vec<usize>,
    rows_by_hash: FxHashMap<u64, usize>,
    pub remaining_work: u64,
}

impl<'a> AutomorphismSearch<'a> {
    pub fn new(problem: &'a WorkingProblem, work_limit: u64) -> Self {
        let (columns, rows) = (problem.list_active_columns(), problem.list_active_rows());
        let mut search = Self {
            problem,
            columns,
            rows,
            rows_by_hash: FxHashMap::default(),
            remaining_work: work_limit,
        };
        search.rows_by_hash = search
            .rows
            .iter()
            .map(|&row| (search.hash_row(row, |column| column as u64), row))
            .collect();
        search
    }

    fn hash_row(&self, row: usize, get_color: impl Fn(usize) -> u64) -> u64 {
        let sides = hash_numbers([self.problem.rows[row].lower, self.problem.rows[row].upper]);
        self.problem.iterate_row(row).fold(sides, |sum, (column, value)| {
            sum.wrapping_add(mix_bits(get_color(column), value.to_bits()))
        })
    }

    pub fn create_coloring(&mut self) -> Option<Coloring> {
        self.refine_colors(
            (0..self.problem.columns.len())
                .map(|column| hash_numbers(self.problem.get_attributes(column)))
                .collect(),
        )
    }

    /// Gives `column` a color of its own. Fails when the work is used up.
    pub fn individualize_column(
        &mut self,
        mut colors: Coloring,
        column: usize,
    ) -> Option<Coloring> {
        colors[column] = mix_bits(colors[column], 1);
        self.refine_colors(colors)
    }

    fn refine_colors(&mut self, mut colors: Coloring) -> Option<Coloring> {
        let mut row_colors = vec![0; self.problem.rows.len()];
        let mut color_count = 0;
        loop {
            let work = 2 * self.problem.nonzero_count + 8 * self.columns.len() as u64;
            self.remaining_work = self
                .remaining_work
                .checked_sub(work)
                .filter(|_| !self.problem.should_stop(u64::MAX))?;
            self.rows
                .iter()
                .for_each(|&row| row_colors[row] = self.hash_row(row, |column| colors[column]));
            for &column in &self.columns {
                let add_row = |sum: u64, (row, value): (usize, f64)| {
                    sum.wrapping_add(mix_bits(row_colors[row], value.to_bits()))
                };
                colors[column] =
                    self.problem.iterate_column(column).fold(mix_bits(colors[column], 0), add_row);
            }
            let count = sort_by_color(self.columns.iter().copied(), &colors)
                .chunk_by(|first, second| first.0 == second.0)
                .count();
            if std::mem::replace(&mut color_count, count) == count || count == self.columns.len() {
                return Some(colors);
            }
        }
    }

    /// Returns the moved `(column, image)` pairs of an automorphism that turns `source` into `target`.
    pub fn find_automorphism(
        &mut self,
        mut source: Coloring,
        mut target: Coloring,
    ) -> Option<Vec<(usize, usize)>> {
        loop {
            let moved =
                || self.columns.iter().copied().filter(|&column| source[column] != target[column]);
            let (from, to) = (sort_by_color(moved(), &source), sort_by_color(moved(), &target));
            if from.iter().zip(&to).any(|(first, second)| first.0 != second.0) {
                return None;
            }
            // Interchangeable parts of a model usually list their columns in the same order.
            let pairs: Vec<_> =
                from.iter().zip(&to).map(|(first, second)| (first.1, second.1)).collect();
            if self.is_automorphism(&pairs) {
                return Some(pairs);
            }
            let (column, image) = pairs[from.windows(2).position(|pair| pair[0].0 == pair[1].0)?];
            (source, target) = (
                self.individualize_column(source, column)?,
                self.individualize_column(target, image)?,
            );
        }
    }

    /// Compares exactly, so that a hash collision cannot cause a wrong reduction.
    fn is_automorphism(&self, pairs: &[(usize, usize)]) -> bool {
        let mut images: Vec<usize> = (0..self.problem.columns.len()).collect();
        pairs.iter().for_each(|&(column, image)| images[column] = image);
        let has_image = |row: usize| {
            self.rows_by_hash.get(&self.hash_row(row, |column| images[column] as u64)).is_some_and(
                |&image| {
                    let (first, second) = (&self.problem.rows[row], &self.problem.rows[image]);
                    (first.lower, first.upper, first.error, first.length)
                        == (second.lower, second.upper, second.error, second.length)
                        && self.problem.iterate_row(row).all(|(column, value)| {
                            self.problem.get_coefficient(image, images[column]) == value
                        })
                },
            )
        };
        pairs.iter().all(|&(column, image)| {
            self.problem.get_attributes(column) == self.problem.get_attributes(image)
        }) && self.rows.iter().all(|&row| {
            self.problem.iterate_row(row).all(|entry| images[entry.0] == entry.0) || has_image(row)
        })
    }
}
