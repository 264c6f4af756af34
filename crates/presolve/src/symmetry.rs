//! Breaks formulation symmetry with Schreier-Sims inequalities (Liberti and Ostrowski; Salvagnin).

use rustc_hash::FxHashMap;

use crate::{
    automorphisms::{AutomorphismSearch, Coloring},
    disjoint_sets::DisjointSets,
    working::{Kind, WorkingProblem},
};

const WORK_LIMIT: u64 = 10_000_000;
const WORK_PER_NONZERO: u64 = 1000;
/// A larger problem would use up the work before the first automorphism.
const NONZERO_LIMIT: u64 = 200_000;

impl WorkingProblem<'_> {
    /// Makes a leader the largest column of its orbit, and repeats that under the permutations that
    /// fix all earlier leaders. Every solution has a symmetric copy that meets these rows.
    pub fn break_symmetry(&mut self) {
        if self.nonzero_count > NONZERO_LIMIT {
            return;
        }
        let mut search =
            AutomorphismSearch::new(self, WORK_LIMIT.min(WORK_PER_NONZERO * self.nonzero_count));
        let mut orders = Vec::new();
        let mut coloring = search.create_coloring();
        while let Some(colors) = coloring
            && let Some(cell) = self.choose_cell(&search.columns, &colors)
        {
            let leader = cell[0];
            coloring = search.individualize_column(colors.clone(), leader);
            let mut orbits = DisjointSets::new(self.columns.len());
            for &column in &cell[1..] {
                if orbits.find_root(column) != orbits.find_root(leader)
                    && let Some(target) = search.individualize_column(colors.clone(), column)
                    && let Some(pairs) =
                        coloring.clone().and_then(|source| search.find_automorphism(source, target))
                    && pairs.iter().all(|pair| orders.iter().all(|&(earlier, _)| pair.0 != earlier))
                {
                    pairs.into_iter().for_each(|(column, image)| orbits.merge_sets(column, image));
                }
            }
            orders.extend(
                cell[1..]
                    .iter()
                    .filter(|&&column| orbits.find_root(column) == orbits.find_root(leader))
                    .map(|&column| (leader, column)),
            );
        }
        // The first leaders cut off the most, and every row slows the LP down.
        orders.truncate(10 + self.list_active_rows().len() / 2);
        for (leader, column) in orders {
            let source = self.iterate_column(leader).next().map_or(0, |entry| entry.0);
            self.add_row(0.0, f64::INFINITY, [(leader, 1.0), (column, -1.0)].into_iter(), source);
        }
    }

    /// Returns integer columns of one color, preferring many columns that are in many rows.
    fn choose_cell(&self, columns: &[usize], colors: &Coloring) -> Option<Vec<usize>> {
        let mut cells: FxHashMap<u64, Vec<usize>> = FxHashMap::default();
        for &column in columns.iter().filter(|&&column| {
            self.columns[column].kind == Kind::Integer && self.columns[column].length > 0
        }) {
            cells.entry(colors[column]).or_default().push(column);
        }
        let get_key = |cell: &Vec<usize>| {
            (cell.len() * self.columns[cell[0]].length as usize, usize::MAX - cell[0])
        };
        cells.into_values().filter(|cell| cell.len() > 1).max_by_key(get_key)
    }
}
