//! Replaces the members of a clique in a row by one integer variable, the weight of the member that holds.
//!
//! Time-indexed models write a start time as `sum(t * x[t])`. The bounds of that sum ignore the clique, and its
//! explanations list each `x[t]`. The new variable has exact bounds, and one literal explains each.

use num_integer::gcd;
use rustc_hash::FxHashMap;

use super::{Builder, Definition};
use crate::{
    lists::Lists,
    literal::{Literal, MAX_BOUND, Term, View},
};

const MIN_DISTINCT_WEIGHT_COUNT: usize = 3;
/// Each member costs up to four clauses.
const MAX_TOTAL_MEMBER_COUNT: usize = 300_000;

impl Builder {
    pub(super) fn substitute_selections(&mut self) {
        let is_large = |entry: &(usize, View)| {
            self.cliques.get_range(entry.0).len() >= MIN_DISTINCT_WEIGHT_COUNT
        };
        let entries = self
            .cliques
            .iterate_pairs()
            .filter(is_large)
            .map(|entry| (entry.1.get_variable(), entry));
        let cliques_by_variable = Lists::from_pairs(self.upper_bounds.len(), entries);
        let (rows, mut variables, mut member_count) =
            (std::mem::take(&mut self.rows), FxHashMap::default(), 0);
        for row in 0..rows.count_lists() {
            let mut terms = rows.get_list(row).to_vec();
            // `(clique, member, position in the row)`.
            let mut entries = Vec::new();
            if member_count < MAX_TOTAL_MEMBER_COUNT
                && terms.iter().any(|term| term.weight != terms[0].weight)
            {
                for (position, term) in terms.iter().enumerate() {
                    let cliques = cliques_by_variable.get_list(term.view.get_variable());
                    entries
                        .extend(cliques.iter().map(|&(clique, member)| (clique, member, position)));
                }
            }
            entries.sort_unstable();
            let mut groups = Vec::from_iter(entries.chunk_by(|first, second| first.0 == second.0));
            groups.sort_by_key(|group| {
                std::cmp::Reverse((group.len(), self.is_partition[group[0].0]))
            });
            for group in groups {
                let get_member = |&(_, member, position): &(usize, View, usize)| {
                    let Term { view, weight } = terms[position];
                    (weight > 0).then_some((if view == member { weight } else { -weight }, member))
                };
                let mut members = Vec::from_iter(group.iter().filter_map(get_member));
                let Some(&(first_weight, _)) = members.first() else { continue };
                // The terms equal `constant + factor * (the weight of the member that holds)`.
                let constant: i64 =
                    members.iter().map(|&(weight, view)| weight * self.get_lower(view)).sum();
                let factor = first_weight.signum()
                    * members.iter().fold(0, |divisor, member| gcd(divisor, member.0));
                members.iter_mut().for_each(|member| member.0 /= factor);
                let clique = group[0].0;
                let is_partition = self.is_partition[clique]
                    && members.len() == self.cliques.get_range(clique).len();
                let variable = variables.entry(members).or_insert_with_key(|members| {
                    self.define_selection(members.clone(), is_partition)
                        .inspect(|_| member_count += members.len())
                });
                let Some((view, offset)) = *variable else { continue };
                group.iter().for_each(|entry| terms[entry.2].weight = 0);
                terms.push(Term::from_coefficient(view, factor));
                self.row_limits[row] -= constant + factor * offset;
            }
            self.rows.push_list(terms.into_iter().filter(|term| term.weight > 0));
        }
    }

    /// Returns a variable and an offset whose sum is the weight of the one of `members` that holds, or else 0.
    fn define_selection(
        &mut self,
        mut members: Vec<(i64, View)>,
        is_partition: bool,
    ) -> Option<(View, i64)> {
        members.sort_unstable();
        let mut weights = Vec::from_iter(
            members.iter().map(|member| member.0).chain((!is_partition).then_some(0)),
        );
        weights.sort_unstable();
        weights.dedup();
        let (offset, width) = (weights[0], weights[weights.len() - 1] - weights[0]);
        if weights.len() < MIN_DISTINCT_WEIGHT_COUNT + usize::from(!is_partition)
            || width > MAX_BOUND.into()
        {
            return None;
        }
        let members =
            Vec::from_iter(members.iter().map(|&(weight, view)| ((weight - offset) as i32, view)));
        let default_value = if is_partition { 0 } else { -offset as i32 };
        let view = self.add_variable(
            width as i32,
            Definition::Selection { members: members.clone(), default_value },
        );
        let list_exclusion = |lowest: i32, highest: i32| {
            let below = (lowest > 0).then_some(Literal::at_most(view, lowest - 1));
            below
                .into_iter()
                .chain((highest < width as i32).then_some(Literal::at_least(view, highest + 1)))
        };
        for pair in weights.windows(2).filter(|pair| pair[1] > pair[0] + 1) {
            self.clauses.push_list(list_exclusion(
                (pair[0] + 1 - offset) as i32,
                (pair[1] - 1 - offset) as i32,
            ));
        }
        for level in members.chunk_by(|first, second| first.0 == second.0) {
            let exclusion = list_exclusion(level[0].0, level[0].0);
            let literals = level.iter().map(|member| member.1.to_binary_literal());
            self.clauses.push_list(literals.clone().chain(exclusion.clone()));
            for literal in literals {
                exclusion.clone().for_each(|bound| self.clauses.push_list([!literal, !bound]));
            }
        }
        Some((view, offset))
    }
}
