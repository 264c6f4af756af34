//! Breaks formulation symmetry with Schreier-Sims inequalities (Liberti and Ostrowski; Salvagnin).

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;

use crate::{
    automorphisms::{AutomorphismSearch, Coloring},
    schedule::LARGE_NONZERO_COUNT,
    working::{Kind, WorkingProblem},
};

const WORK_LIMIT: u64 = 10_000_000;
const WORK_PER_NONZERO: u64 = 1000;
/// Granted with the first automorphism.
const EXTRA_WORK: u64 = 60_000_000;
/// A larger problem would use up the work before the first automorphism, so only its identical parts count.
const NONZERO_LIMIT: u64 = 200_000;

/// The moved `(column, image)` pairs of an automorphism.
type Permutation = Vec<(usize, usize)>;

impl WorkingProblem<'_> {
    /// Makes a leader the largest column of its orbit, and repeats that under the permutations that
    /// fix all earlier leaders. Every solution has a symmetric copy that meets these rows. Returns
    /// whether that fixed a column.
    pub fn break_symmetry(&mut self) -> bool {
        let nonzero_count = self.count_active_nonzeros();
        self.compact_entries();
        let mut has_precedence = false;
        let (orders, excluded) =
            if nonzero_count >= LARGE_NONZERO_COUNT || self.should_stop(u64::MAX) {
                return false;
            } else if nonzero_count > NONZERO_LIMIT || self.assumes_large_problem {
                self.order_identical_parts()
            } else {
                self.nonzero_count = nonzero_count;
                let (mut last_leaders, mut excluded) = self.find_orders();
                // The leaders would order the parts only where their first columns are 1.
                has_precedence = !excluded.is_empty() && self.add_precedence_rows();
                if has_precedence {
                    self.compact_entries();
                    (last_leaders, excluded) = self.find_orders();
                }
                (Vec::from_iter(last_leaders), Vec::from_iter(excluded))
            };
        for (column, leader) in orders.into_iter().take(10 + self.list_active_rows().len()) {
            let source = self.iterate_column(leader).next().map_or(0, |entry| entry.0);
            self.add_row(0.0, f64::INFINITY, [(leader, 1.0), (column, -1.0)].into_iter(), source);
        }
        excluded.iter().for_each(|&column| self.fix_column(column, 0.0));
        has_precedence || !excluded.is_empty()
    }

    /// Returns the last leader of each column, which implies the rows of its earlier leaders, and the
    /// columns that are 0 because they exclude their leader.
    fn find_orders(&self) -> (BTreeMap<usize, usize>, BTreeSet<usize>) {
        let mut search =
            AutomorphismSearch::new(self, WORK_LIMIT.min(WORK_PER_NONZERO * self.nonzero_count));
        let (mut last_leaders, mut excluded) = (BTreeMap::new(), BTreeSet::new());
        let (mut candidates, mut generators) = (search.columns.clone(), Vec::<Permutation>::new());
        let mut is_leader = vec![false; self.columns.len()];
        let (mut coloring, mut extra_work) = (search.create_coloring(), EXTRA_WORK);
        while let Some(colors) = coloring
            && let Some(cell) = self.choose_cell(&candidates, &colors)
        {
            let mut orbits = UnionFind::<usize>::new(self.columns.len());
            generators
                .iter()
                .flatten()
                .for_each(|&(column, image)| _ = orbits.union(column, image));
            // Permutations between neighbors mostly fix the leader, so later leaders reuse them.
            for pair in cell.windows(2) {
                if orbits.find_mut(pair[0]) != orbits.find_mut(pair[1])
                    && let Some(source) = search.individualize_column(colors.clone(), pair[0])
                    && let Some(target) = search.individualize_column(colors.clone(), pair[1])
                    && let Some(permutation) = search.find_automorphism(source, target)
                    && permutation.iter().all(|pair| !is_leader[pair.0])
                {
                    permutation.iter().for_each(|&(column, image)| _ = orbits.union(column, image));
                    generators.push(permutation);
                    search.remaining_work += std::mem::take(&mut extra_work);
                }
            }
            let leader = cell[0];
            for &column in &cell[1..] {
                if orbits.find_mut(column) != orbits.find_mut(leader) {
                    continue;
                } else if self.are_exclusive(leader, column) {
                    excluded.insert(column);
                } else {
                    last_leaders.insert(column, leader);
                }
            }
            candidates.retain(|column| !excluded.contains(column));
            is_leader[leader] = true;
            generators.retain(|permutation| permutation.iter().all(|pair| pair.0 != leader));
            coloring = search.individualize_column(colors, leader);
        }
        (last_leaders, excluded)
    }

    /// Returns whether a set packing or partitioning row contains both columns.
    fn are_exclusive(&self, first: usize, second: usize) -> bool {
        (self.iterate_column(first))
            .any(|(row, _)| self.get_coefficient(row, second) != 0.0 && self.is_packing_row(row))
    }

    /// Returns integer columns of one color. Exclusive ones come first, because all but their leader
    /// are fixed, then those with a cost, and then many columns with large coefficients.
    fn choose_cell(&self, columns: &[usize], colors: &Coloring) -> Option<Vec<usize>> {
        let mut cells: FxHashMap<u64, Vec<usize>> = FxHashMap::default();
        for &column in columns.iter().filter(|&&column| {
            self.columns[column].kind == Kind::Integer && self.columns[column].length > 0
        }) {
            cells.entry(colors[column]).or_default().push(column);
        }
        let get_key = |cell: &Vec<usize>| {
            let norm: f64 = self.iterate_column(cell[0]).map(|entry| entry.1.abs()).sum();
            let has_cost = self.columns[cell[0]].cost != 0.0;
            (
                self.are_exclusive(cell[0], cell[1]),
                has_cost,
                (cell.len() as f64 * norm) as u64,
                usize::MAX - cell[0],
            )
        };
        cells.into_values().filter(|cell| cell.len() > 1).max_by_key(get_key)
    }
}
