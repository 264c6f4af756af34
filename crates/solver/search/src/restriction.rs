//! The removal of fixed columns, and the maps between the two column spaces.
//!
//! A kept column denotes the same variable in both spaces, so a branch carries over unchanged. That
//! is what lets one process search a leaf of the job's tree on a smaller problem. A sum has one id in both.

use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::Presolved;
use shunter_relax::get_rounding_error_factor;
use shunter_tree::{Branch, Decision, Exploration};

use crate::domain::{BoundChange, Conflict, Infeasible};

const REMOVED: u32 = u32::MAX;

/// Maps the columns of a restricted problem to those of the full problem.
#[derive(Clone, Debug)]
pub(crate) struct Restriction {
    full_columns: Vec<u32>,
    restricted_columns: Vec<u32>,
    /// By full column. Only the entries of removed columns have a meaning.
    fixed_values: Vec<f64>,
}

impl Restriction {
    pub fn identity(column_count: usize) -> Self {
        Self::new((0..column_count as u32).collect(), vec![0.0; column_count])
    }

    /// Reads the restriction off a presolve in [`shunter_presolve::Mode::ColumnPreserving`].
    pub fn from_presolved(Presolved { problem, postsolve, .. }: &Presolved) -> Self {
        let get_full =
            |column| postsolve.get_original_column(column).expect("no column is added") as u32;
        let full_columns = (0..problem.column_count()).map(get_full).collect();
        Self::new(full_columns, postsolve.restore_solution(&vec![0.0; problem.column_count()]))
    }

    fn new(full_columns: Vec<u32>, fixed_values: Vec<f64>) -> Self {
        let mut restricted_columns = vec![REMOVED; fixed_values.len()];
        for (restricted, &full) in full_columns.iter().enumerate() {
            restricted_columns[full as usize] = restricted as u32;
        }
        Self { full_columns, restricted_columns, fixed_values }
    }

    /// Returns the restriction that applies `self` and then `inner`.
    pub fn compose(&self, inner: &Self) -> Self {
        let get_full = |&column: &u32| self.full_columns[column as usize];
        let full_columns = inner.full_columns.iter().map(get_full).collect();
        Self::new(full_columns, self.expand_values(&inner.fixed_values))
    }

    /// Returns the column count of the restricted problem.
    pub fn get_column_count(&self) -> usize {
        self.full_columns.len()
    }

    /// `full_column` has to be a removed column.
    pub fn get_fixed_value(&self, full_column: u32) -> f64 {
        self.fixed_values[full_column as usize]
    }

    #[inline]
    pub fn get_full_column(&self, restricted_column: usize) -> usize {
        self.full_columns[restricted_column] as usize
    }

    #[inline]
    pub fn get_restricted_column(&self, full_column: u32) -> Option<u32> {
        Some(self.restricted_columns[full_column as usize]).filter(|&column| column != REMOVED)
    }

    /// Returns `rows` of `problem` on the restricted columns, as a problem without other data.
    pub fn restrict_rows(
        &self,
        problem: &Problem,
        rows: impl IntoIterator<Item = usize>,
    ) -> Problem {
        let mut builder = ProblemBuilder::default();
        for _ in &self.full_columns {
            builder.add_column(0.0, 0.0, 0.0, false);
        }
        for row in rows {
            let (mut entries, mut constant, mut magnitude) = (Vec::new(), 0.0, 0.0);
            for (column, value) in problem.get_row(row).iter() {
                if self.restricted_columns[column] == REMOVED {
                    constant += value * self.fixed_values[column];
                    magnitude += (value * self.fixed_values[column]).abs();
                } else {
                    entries.push((self.restricted_columns[column] as usize, value));
                }
            }
            let error = get_rounding_error_factor(problem.get_row(row).len()) * magnitude;
            let (lower, upper) =
                (problem.row_lower[row] - constant, problem.row_upper[row] - constant);
            if !entries.is_empty() {
                builder.add_row(lower - error, upper + error, entries);
            }
        }
        builder.build()
    }

    pub fn expand_values(&self, restricted_values: &[f64]) -> Vec<f64> {
        let mut values = self.fixed_values.clone();
        for (&full, &value) in self.full_columns.iter().zip(restricted_values) {
            values[full as usize] = value;
        }
        values
    }

    pub fn restrict_values(&self, full_values: &[f64]) -> Vec<f64> {
        self.full_columns.iter().map(|&full| full_values[full as usize]).collect()
    }

    /// Drops the decisions on removed columns. Fails if one contradicts the fixed value.
    pub fn restrict_path(&self, path: &[Decision]) -> Result<Vec<Decision>, Infeasible> {
        let mut restricted = Vec::with_capacity(path.len());
        for &decision in path {
            let full = decision.branch.column as usize;
            if decision.branch.is_on_sum() {
                restricted.push(decision);
                continue;
            }
            let column = self.restricted_columns[full];
            if column != REMOVED {
                restricted
                    .push(Decision { branch: Branch { column, ..decision.branch }, ..decision });
                continue;
            }
            let (mut lower, mut upper) = (self.fixed_values[full], self.fixed_values[full]);
            decision.tighten_bounds(&mut lower, &mut upper);
            if lower > upper {
                return Err(Infeasible);
            }
        }
        Ok(restricted)
    }

    pub fn expand_conflict(&self, mut conflict: Conflict) -> Conflict {
        for literal in &mut conflict.literals {
            literal.column = self.full_columns[literal.column as usize];
        }
        conflict
    }

    /// Drops the literals on removed columns. Returns `None` if a fixed value violates one.
    pub fn restrict_conflict(&self, conflict: &Conflict) -> Option<Conflict> {
        let mut literals = Vec::with_capacity(conflict.literals.len());
        for &literal in &conflict.literals {
            match self.restricted_columns[literal.column as usize] {
                REMOVED
                    if literal.get_violation(self.fixed_values[literal.column as usize]) > 0.0 =>
                {
                    return None;
                }
                REMOVED => {}
                column => literals.push(BoundChange { column, ..literal }),
            }
        }
        Some(Conflict { literals, level_count: conflict.level_count })
    }

    pub fn expand_branches(&self, exploration: &mut Exploration) {
        exploration.subtree.map_branches(|branch| match branch.is_on_sum() {
            true => branch,
            false => Branch { column: self.full_columns[branch.column as usize], ..branch },
        });
    }
}
