//! Gives each inequality the cheapest representation that propagates it fully.

use std::cmp::Reverse;

use shunter_model::Problem;

use super::{Columns, Definition, Formula, INFINITE_LIMIT, ObjectiveScale, RowPrices, RowTerm};
use crate::{
    lists::Lists,
    literal::{Literal, Term, View},
};

/// A clique of at most this size becomes implications.
const MAX_EXPANDED_CLIQUE_SIZE: usize = 4;

#[derive(Default)]
pub(super) struct Builder {
    pub upper_bounds: Vec<i32>,
    pub cliques: Lists<View>,
    /// By clique: whether one of its views always holds.
    pub is_partition: Vec<bool>,
    binary_clauses: Vec<[View; 2]>,
    pub clauses: Lists<Literal>,
    pub rows: Lists<Term>,
    pub row_limits: Vec<i64>,
    pub definitions: Vec<Definition>,
}

impl Builder {
    pub fn new(upper_bounds: Vec<i32>) -> Self {
        Self { upper_bounds, ..Self::default() }
    }

    pub fn add_variable(&mut self, width: i32, definition: Definition) -> View {
        self.definitions.push(definition);
        self.upper_bounds.push(width);
        View::from_variable(self.upper_bounds.len() - 1)
    }

    pub fn get_width(&self, view: View) -> i32 {
        self.upper_bounds[view.get_variable()]
    }

    pub fn get_lower(&self, view: View) -> i64 {
        i64::from(view.get_sign().min(0) * self.get_width(view))
    }

    /// Adds `-negated_limit <= sum of terms <= limit`.
    pub fn add_range(&mut self, terms: &[Term], negated_limit: i64, limit: i64) {
        self.add_inequality(terms.iter().copied(), limit);
        self.add_inequality(
            terms.iter().map(|term| Term { view: -term.view, ..*term }),
            negated_limit,
        );
        self.is_partition.resize(self.cliques.count_lists(), limit == -negated_limit);
    }

    fn add_inequality(&mut self, terms: impl ExactSizeIterator<Item = Term> + Clone, limit: i64) {
        let (mut slack, mut span, mut is_binary) = (limit, 0, true);
        let (mut lowest_weights, mut heaviest) = ([INFINITE_LIMIT; 2], Term::default());
        for term @ Term { view, weight } in terms.clone() {
            slack -= weight * self.get_lower(view);
            span += weight * i64::from(self.get_width(view));
            is_binary &= self.get_width(view) == 1;
            lowest_weights =
                [weight.min(lowest_weights[0]), weight.clamp(lowest_weights[0], lowest_weights[1])];
            heaviest = if weight > heaviest.weight { term } else { heaviest };
        }
        if span <= slack {
            return;
        }
        let views = terms.clone().map(|term| term.view);
        let is_logical = is_binary && heaviest.weight <= slack;
        if is_logical && lowest_weights[0] + lowest_weights[1] > slack {
            self.cliques.push_list(views);
        } else if is_logical && span - lowest_weights[0] <= slack {
            self.clauses.push_list(views.map(|view| (-view).to_binary_literal()));
        } else if is_logical
            && span - heaviest.weight <= slack
            && heaviest.weight + lowest_weights[0] > slack
        {
            let others = views.filter(|&view| view != heaviest.view);
            self.binary_clauses.extend(others.map(|view| [-view, -heaviest.view]));
        } else {
            self.rows.push_list(terms);
            self.row_limits.push(limit);
        }
    }

    /// `views` has at least two entries.
    pub fn add_clause(&mut self, views: &[View]) {
        match *views {
            [first, second] => self.binary_clauses.push([first, second]),
            _ => self.clauses.push_list(views.iter().map(|view| view.to_binary_literal())),
        }
    }

    pub fn build_formula(
        mut self,
        objective: &[Term],
        (problem, columns): (&Problem, Columns),
        objective_scale: ObjectiveScale,
        prices: Option<RowPrices>,
    ) -> Formula {
        let view_count = 2 * self.upper_bounds.len();
        let mut cliques = Lists::default();
        for views in (0..self.cliques.count_lists()).map(|index| self.cliques.get_list(index)) {
            if views.len() > MAX_EXPANDED_CLIQUE_SIZE {
                cliques.push_list(views.iter().copied());
                continue;
            }
            for (index, &first) in views.iter().enumerate() {
                self.binary_clauses.extend(views[..index].iter().map(|&second| [-first, -second]));
            }
        }
        let mut rows = Lists::default();
        let constraints = (0..self.rows.count_lists()).map(|row| self.rows.get_list(row));
        for (row, terms) in [objective].into_iter().chain(constraints).enumerate() {
            rows.push_list(terms.iter().map(|&Term { view, weight }| RowTerm {
                view,
                weight,
                width: self.get_width(view),
            }));
            let range = rows.get_range(row);
            rows.items[range].sort_by_key(|term| Reverse(term.weight * i64::from(term.width)));
        }
        let implications = (self.binary_clauses.iter()).flat_map(|&[first, second]| {
            [((-first).get_index(), second), ((-second).get_index(), first)]
        });
        let clique_entries =
            cliques.iterate_pairs().map(|(clique, view)| (view.get_index(), clique as u32));
        let row_entries = rows
            .iterate_pairs()
            .map(|(row, term)| (term.view.get_index(), (row as u32, term.weight)));
        Formula {
            implications: Lists::from_pairs(view_count, implications),
            cliques_by_view: Lists::from_pairs(view_count, clique_entries),
            rows_by_view: Lists::from_pairs(view_count, row_entries),
            row_limits: [INFINITE_LIMIT].into_iter().chain(self.row_limits).collect(),
            upper_bounds: self.upper_bounds,
            clauses: self.clauses,
            definitions: self.definitions,
            cliques,
            rows,
            columns,
            objective_scale,
            prices,
            problem: problem.clone(),
        }
    }
}
