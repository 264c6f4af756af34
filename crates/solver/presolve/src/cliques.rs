//! Sets of binary literals of which at most one is true.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shunter_model::{Problem, SparseVector};
use shunter_parallel::{get_thread_count, map_items, split_by_nonzeros};

use crate::activity::Sum;

/// The most table entries that the greedy phase of one extension visits.
const EXTENSION_WORK_LIMIT: u64 = 500_000;

/// The assignment `column = value` of a binary column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Literal(u32);

impl Literal {
    pub fn new(column: usize, value: bool) -> Self {
        Self(2 * column as u32 + u32::from(value))
    }

    /// The inverse of [`Self::get_index`].
    pub fn from_index(index: u32) -> Self {
        Self(index)
    }

    pub fn get_column(self) -> usize {
        self.0 as usize / 2
    }

    pub fn get_value(self) -> bool {
        self.0 % 2 == 1
    }

    /// Returns a dense index below twice the column count.
    pub fn get_index(self) -> usize {
        self.0 as usize
    }

    pub fn negate(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Returns the truth value of the literal at the possibly fractional point `values`.
    pub fn evaluate(self, values: &[f64]) -> f64 {
        let value = values[self.get_column()];
        if self.get_value() { value } else { 1.0 - value }
    }
}

/// Returns `(upper, entries)` of the row that allows at most one of `literals`.
pub fn convert_clique_to_row(literals: &[Literal]) -> (f64, Vec<(usize, f64)>) {
    let negated_count = literals.iter().filter(|literal| !literal.get_value()).count();
    let to_entry =
        |literal: &Literal| (literal.get_column(), if literal.get_value() { 1.0 } else { -1.0 });
    (1.0 - negated_count as f64, literals.iter().map(to_entry).collect())
}

/// Cliques, indexed by literal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CliqueTable {
    clique_starts: Vec<u32>,
    literals: Vec<Literal>,
    occurrence_starts: Vec<u32>,
    occurrences: Vec<u32>,
}

impl CliqueTable {
    pub fn new(column_count: usize, cliques: &[Vec<Literal>]) -> Self {
        let literals = cliques.concat();
        let mut occurrence_starts = vec![0u32; 2 * column_count + 1];
        literals.iter().for_each(|literal| occurrence_starts[literal.get_index() + 1] += 1);
        for index in 0..2 * column_count {
            occurrence_starts[index + 1] += occurrence_starts[index];
        }
        let mut cursors = occurrence_starts.clone();
        let mut occurrences = vec![0; literals.len()];
        let mut clique_starts = vec![0];
        for (clique, members) in cliques.iter().enumerate() {
            clique_starts.push(clique_starts[clique] + members.len() as u32);
            for literal in members {
                occurrences[cursors[literal.get_index()] as usize] = clique as u32;
                cursors[literal.get_index()] += 1;
            }
        }
        Self { clique_starts, literals, occurrence_starts, occurrences }
    }

    pub fn clique_count(&self) -> usize {
        self.clique_starts.len().saturating_sub(1)
    }

    pub fn get_clique(&self, clique: usize) -> &[Literal] {
        &self.literals[self.clique_starts[clique] as usize..self.clique_starts[clique + 1] as usize]
    }

    /// Returns the ascending indices of the cliques that contain `literal`.
    pub fn get_cliques_of(&self, literal: Literal) -> &[u32] {
        match self.occurrence_starts.get(literal.get_index()..literal.get_index() + 2) {
            Some(&[start, end]) => &self.occurrences[start as usize..end as usize],
            _ => &[],
        }
    }

    pub fn create_search(&self) -> CliqueSearch<'_> {
        let literal_stamps = vec![0; self.occurrence_starts.len()];
        CliqueSearch {
            table: self,
            literal_stamps,
            clique_stamps: vec![0; self.clique_count()],
            stamp: 0,
            work: 0,
        }
    }
}

/// Scratch space for neighborhood queries in the graph whose edges are the pairs within a clique.
pub struct CliqueSearch<'a> {
    table: &'a CliqueTable,
    literal_stamps: Vec<u64>,
    clique_stamps: Vec<u64>,
    stamp: u64,
    /// Table entries visited.
    pub work: u64,
}

impl CliqueSearch<'_> {
    /// Returns the literals of other columns that share a clique with `literal`.
    pub fn list_neighbors(&mut self, literal: Literal) -> Vec<Literal> {
        self.stamp += 1;
        let mut neighbors = Vec::new();
        for &clique in self.table.get_cliques_of(literal) {
            let members = self.table.get_clique(clique as usize);
            self.work += members.len() as u64;
            for &member in
                members.iter().filter(|member| member.get_column() != literal.get_column())
            {
                if std::mem::replace(&mut self.literal_stamps[member.get_index()], self.stamp)
                    != self.stamp
                {
                    neighbors.push(member);
                }
            }
        }
        neighbors
    }

    fn retain_neighbors(&mut self, literal: Literal, candidates: &mut Vec<Literal>) {
        self.stamp += 1;
        let cliques = self.table.get_cliques_of(literal);
        cliques.iter().for_each(|&clique| self.clique_stamps[clique as usize] = self.stamp);
        self.work += cliques.len() as u64;
        candidates.retain(|&candidate| {
            let cliques = self.table.get_cliques_of(candidate);
            self.work += 1 + cliques.len() as u64;
            candidate.get_column() != literal.get_column()
                && cliques.iter().any(|&clique| self.clique_stamps[clique as usize] == self.stamp)
        });
    }

    /// Extends the non-empty `clique` greedily, by descending `get_priority` and then by index.
    pub fn extend_clique(
        &mut self,
        clique: &mut Vec<Literal>,
        get_priority: impl Fn(Literal) -> f64,
    ) {
        let count_cliques = |literal: &&Literal| self.table.get_cliques_of(**literal).len();
        let first = *clique.iter().min_by_key(count_cliques).expect("clique is not empty");
        let mut candidates = self.list_neighbors(first);
        // Members would otherwise survive until their own turn, at a quadratic cost.
        self.stamp += 1;
        clique.iter().for_each(|member| self.literal_stamps[member.get_index()] = self.stamp);
        candidates.retain(|candidate| self.literal_stamps[candidate.get_index()] != self.stamp);
        for &member in clique.iter().filter(|&&member| member != first) {
            if !candidates.is_empty() {
                self.retain_neighbors(member, &mut candidates);
            }
        }
        let mut ranked: Vec<_> =
            candidates.iter().map(|&literal| (get_priority(literal), literal)).collect();
        ranked.sort_by(|first, second| first.0.total_cmp(&second.0).then(second.1.cmp(&first.1)));
        candidates = ranked.into_iter().map(|entry| entry.1).collect();
        let work_limit = self.work + EXTENSION_WORK_LIMIT;
        while let Some(literal) = candidates.pop().filter(|_| self.work < work_limit) {
            clique.push(literal);
            self.retain_neighbors(literal, &mut candidates);
        }
    }
}

/// Returns the cliques that single rows imply.
pub(crate) fn extract_cliques(problem: &Problem) -> Vec<Vec<Literal>> {
    let parts = split_by_nonzeros(&problem.rows.starts, get_thread_count());
    map_items(parts, |rows| extract_row_cliques(problem, rows)).into_iter().flatten().collect()
}

fn extract_row_cliques(problem: &Problem, rows: Range<usize>) -> Vec<Vec<Literal>> {
    let mut cliques = Vec::new();
    let mut weights: Vec<(f64, Literal)> = Vec::new();
    for row in rows {
        for (sign, side) in [(1.0, problem.row_upper[row]), (-1.0, -problem.row_lower[row])] {
            if side.is_infinite() {
                continue;
            }
            // In a long clause or covering row, the first few terms already leave room for any two.
            let entries = problem.get_row(row);
            if entries.len() > 8 && has_room_for_two(problem, entries, sign, side) {
                continue;
            }
            weights.clear();
            let mut slack = Sum::from(side);
            for (column, value) in problem.get_row(row).iter() {
                let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
                slack.add_product(-sign * value, if sign * value > 0.0 { lower } else { upper });
                if problem.is_integer[column] && (lower, upper) == (0.0, 1.0) {
                    weights.push((value.abs(), Literal::new(column, sign * value > 0.0)));
                }
            }
            // The factor covers the rounding of two weights and of their sum.
            let capacity = (slack.get_value() + slack.get_error()) * (1.0 + 4.0 * f64::EPSILON);
            if capacity.is_finite() && weights.iter().any(|entry| 2.0 * entry.0 > capacity) {
                extract_knapsack_cliques(&mut weights, capacity, &mut cliques);
            }
        }
    }
    cliques
}

/// Returns whether the first terms of a side with unit coefficients leave a slack of 2.
fn has_room_for_two(problem: &Problem, entries: SparseVector, sign: f64, side: f64) -> bool {
    let get_room = |(column, value): (usize, f64)| {
        -sign
            * value
            * if sign * value > 0.0 {
                problem.column_lower[column]
            } else {
                problem.column_upper[column]
            }
    };
    side + entries.iter().take(8).map(get_room).sum::<f64>() >= 2.0
        && entries.values.iter().fold(true, |all, value| all & (value.abs() == 1.0))
}

fn extract_knapsack_cliques(
    weights: &mut [(f64, Literal)],
    capacity: f64,
    cliques: &mut Vec<Vec<Literal>>,
) {
    weights.sort_by(|first, second| second.0.total_cmp(&first.0));
    let size = 1 + weights.windows(2).take_while(|pair| pair[0].0 + pair[1].0 > capacity).count();
    if size < 2 {
        return;
    }
    let list_prefix = |count: usize| weights[..count].iter().map(|entry| entry.1);
    cliques.push(list_prefix(size).collect());
    // Each lighter literal conflicts with a prefix. The budget keeps the table linear in the row.
    let mut budget = 4 * weights.len();
    for &(weight, literal) in &weights[size..] {
        let count = weights[..size].partition_point(|entry| entry.0 + weight > capacity);
        if count == 0 || count >= budget {
            break;
        }
        budget -= count;
        cliques.push(list_prefix(count).chain([literal]).collect());
    }
}
