//! Extends set packing rows to larger cliques that subsume other rows.

use crate::{CliqueTable, Implication, Literal, convert_clique_to_row, working::WorkingProblem};

impl WorkingProblem<'_> {
    /// Returns the literals if `sign * a x <= side` says exactly that at most one of them is true.
    fn get_clique_literals(&self, row: usize, sign: f64) -> Option<Vec<Literal>> {
        let mut side = self.rows[row].get_side(sign);
        if !(1.0 - f64::from(self.rows[row].length)..=1.0).contains(&side) {
            return None;
        }
        let mut literals = Vec::new();
        for (column, value) in self.iterate_row(row) {
            if value.abs() != 1.0 || !self.columns[column].is_binary() {
                return None;
            }
            literals.push(Literal::new(column, sign * value > 0.0));
            side += f64::from(sign * value < 0.0);
        }
        (side == 1.0 && literals.len() > 1).then_some(literals)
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
        for row in self.list_active_rows() {
            for sign in [1.0, -1.0] {
                if let Some(literals) = self.get_clique_literals(row, sign) {
                    cliques.push(literals);
                    removable_rows
                        .push(self.rows[row].get_side(-sign).is_infinite().then_some(row));
                }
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
        let mut search = table.create_search();
        let mut member_counts = vec![0; cliques.len()];
        for clique in order {
            self.work += std::mem::take(&mut search.work);
            let Some(row) = removable_rows[clique].filter(|_| !self.should_stop(work_limit)) else {
                continue;
            };
            let mut literals = cliques[clique].clone();
            search.extend_clique(&mut literals, |_| 0.0);
            let containing = || {
                literals
                    .iter()
                    .flat_map(|&literal| table.get_cliques_of(literal))
                    .map(|&other| other as usize)
            };
            containing().for_each(|other| member_counts[other] += 1);
            let mut has_subsumed = false;
            for other in containing() {
                self.work += 1;
                if std::mem::take(&mut member_counts[other]) == cliques[other].len()
                    && other != clique
                    && let Some(subsumed) = removable_rows[other].take()
                {
                    self.remove_row(subsumed);
                    has_subsumed = true;
                }
            }
            if has_subsumed {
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
