//! Extends set packing rows to larger cliques that subsume other rows.

use shunter_parallel::{get_thread_count, map_indices, map_with_states};

use crate::{
    CliqueSearch, CliqueTable, Implication, Literal, convert_clique_to_row, working::WorkingProblem,
};

/// The scratch space of one thread.
struct Extender<'a> {
    table: &'a CliqueTable,
    search: CliqueSearch<'a>,
    /// Zeros, by clique.
    member_counts: Vec<u32>,
}

impl Extender<'_> {
    /// Returns the literals of an extension of `clique`, the other cliques that it contains, and the work.
    fn extend_clique(&mut self, clique: usize) -> (Vec<Literal>, Vec<usize>, u64) {
        let mut literals = self.table.get_clique(clique).to_vec();
        self.search.extend_clique(&mut literals, |_| 0.0);
        let overlapping = literals
            .iter()
            .flat_map(|&literal| self.table.get_cliques_of(literal))
            .map(|&other| other as usize);
        overlapping.clone().for_each(|other| self.member_counts[other] += 1);
        let (mut subsumed, mut work) = (Vec::new(), std::mem::take(&mut self.search.work));
        for other in overlapping {
            work += 1;
            let count = std::mem::take(&mut self.member_counts[other]) as usize;
            if count > 1 && count == self.table.get_clique(other).len() && other != clique {
                subsumed.push(other);
            }
        }
        (literals, subsumed, work)
    }
}

impl WorkingProblem<'_> {
    /// Returns the literals if `sign * a x <= side` says exactly that at most one of them is true.
    pub fn get_clique_literals(&self, row: usize, sign: f64) -> Option<Vec<Literal>> {
        let mut side = self.rows[row].get_side(sign);
        if !(1.0 - f64::from(self.rows[row].length)..=1.0).contains(&side) {
            return None;
        }
        for (column, value) in self.iterate_row(row) {
            side += f64::from(sign * value < 0.0);
            if side > 1.0 || value.abs() != 1.0 || !self.columns[column].is_binary() {
                return None;
            }
        }
        let literals =
            self.iterate_row(row).map(|(column, value)| Literal::new(column, sign * value > 0.0));
        (side == 1.0 && self.rows[row].length > 1).then(|| literals.collect())
    }

    /// Returns the clique of two literals that an implication between active binaries states.
    pub fn convert_implication_to_clique(&self, implication: &Implication) -> Option<[Literal; 2]> {
        let clique =
            [implication.literal, Literal::new(implication.column as usize, implication.is_upper)];
        let is_binary =
            |column: usize| self.is_column_active[column] && self.columns[column].is_binary();
        let is_fixing = implication.bound == if implication.is_upper { 0.0 } else { 1.0 };
        (is_fixing && clique.iter().all(|literal| is_binary(literal.get_column())))
            .then_some(clique)
    }

    pub fn merge_cliques(&mut self, implications: &[Implication], work_limit: u64) {
        let (mut cliques, mut removable_rows) = (Vec::new(), Vec::new());
        let row_cliques = map_indices(self.rows.len(), |row| {
            [1.0, -1.0].map(|sign| self.get_clique_literals(row, sign))
        });
        for (row, sides) in row_cliques.into_iter().enumerate() {
            for literals in sides.into_iter().flatten() {
                let is_one_sided =
                    self.rows[row].lower.is_infinite() || self.rows[row].upper.is_infinite();
                cliques.push(literals);
                removable_rows.push(is_one_sided.then_some(row));
            }
        }
        let mut order: Vec<usize> =
            (0..cliques.len()).filter(|&clique| removable_rows[clique].is_some()).collect();
        if order.len() < 2 {
            return;
        }
        order.sort_by_key(|&clique| usize::MAX - cliques[clique].len());
        cliques.extend(
            implications
                .iter()
                .filter_map(|implication| self.convert_implication_to_clique(implication))
                .map(Vec::from),
        );
        removable_rows.resize(cliques.len(), None);
        let table = CliqueTable::new(self.columns.len(), &cliques);
        let create_extender = |_| Extender {
            table: &table,
            search: table.create_search(),
            member_counts: vec![0; cliques.len()],
        };
        let mut extenders = Vec::from_iter((0..get_thread_count()).map(create_extender));
        let (mut order, mut batch_size) = (order.into_iter(), 1);
        while order.len() > 0 && !self.should_stop(work_limit) {
            let remaining = order.by_ref().filter(|&clique| removable_rows[clique].is_some());
            let batch = Vec::from_iter(remaining.take(batch_size));
            let extensions = map_with_states(&mut extenders, batch.len(), |extender, index| {
                extender.extend_clique(batch[index])
            });
            batch_size = self.choose_batch_size(
                batch_size,
                extensions.iter().map(|extension| extension.2).sum(),
            );
            for (clique, (literals, subsumed, work)) in batch.into_iter().zip(extensions) {
                self.work += work;
                let Some(row) = removable_rows[clique] else { continue };
                let subsumed_rows = Vec::from_iter(
                    subsumed.into_iter().filter_map(|other| removable_rows[other].take()),
                );
                if !subsumed_rows.is_empty() {
                    subsumed_rows.into_iter().for_each(|row| self.remove_row(row));
                    // The table still lists the old literals, which no longer describe the row.
                    removable_rows[clique] = None;
                    let (upper, entries) = convert_clique_to_row(&literals);
                    entries
                        .into_iter()
                        .for_each(|(column, value)| self.set_coefficient(row, column, value));
                    self.set_sides(row, f64::NEG_INFINITY, upper);
                }
            }
        }
    }
}
