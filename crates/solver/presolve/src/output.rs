//! Converts the working problem to the result.

use shunter_model::{Problem, SparseMatrix, add_decimals, compute_shortest_residual};
use shunter_parallel::update_elements;
use shunter_propagate::get_representation_error;
use shunter_tree::ObjectiveLattice;

use crate::{
    CliqueTable, Implication, Literal, Mode, Postsolve, Presolved,
    activity::{ERROR_LIMIT, EXACT_LIMIT},
    cliques::extract_cliques,
    cost_totals::list_floored_totals,
    error_limits::MAX_OFFSET_ERROR,
    lattice::{find_common_lattice, find_integer_lattice, find_objective_lattice},
    number::Number,
    postsolve::Step,
    working::{Kind, WorkingProblem},
};

/// Returns [`find_integer_lattice`] with only the decimal fraction of an offset whose binary value
/// would put each lattice point beside its objective.
pub(crate) fn find_unit_lattice(problem: &Problem) -> Option<ObjectiveLattice> {
    let ObjectiveLattice { step, offset } = find_integer_lattice(problem)?;
    let is_accurate = compute_shortest_residual(offset).abs() <= ERROR_LIMIT;
    let offset = if is_accurate { offset } else { add_decimals(offset, -offset.trunc()) };
    Some(ObjectiveLattice { step, offset })
}

impl Presolved {
    /// Returns the lattice that follows from the costs and the offset of the reduced problem, if they are exact.
    pub fn derive_lattice(&self) -> Option<ObjectiveLattice> {
        let Self { problem, is_implied_integer, .. } = self;
        find_objective_lattice(problem, |column| {
            problem.is_integer[column] || is_implied_integer[column]
        })
    }

    /// Returns `original` with the bounds `lower` and `upper`, which are rounded for integer columns.
    pub(crate) fn without_reductions(
        original: &Problem,
        (lower, upper): (&[f64], &[f64]),
        row_blocks: &[Option<u32>],
    ) -> Self {
        let column_count = original.column_count();
        let round_bounds = |bounds: &[f64], round: fn(f64) -> f64| {
            let entries = bounds.iter().zip(&*original.is_integer);
            entries
                .map(|(&bound, &is_integer)| if is_integer { round(bound) + 0.0 } else { bound })
                .collect()
        };
        Self {
            problem: Problem {
                column_lower: round_bounds(lower, f64::ceil),
                column_upper: round_bounds(upper, f64::floor),
                ..original.clone()
            },
            postsolve: Postsolve {
                original_column_count: column_count,
                initial_values: Vec::new(),
                original_columns: (0..column_count as u32).collect(),
                working_columns: (0..column_count as u32).collect(),
                steps: Vec::new(),
                has_cardinality_column: false,
            },
            lattice: find_unit_lattice(original),
            cliques: CliqueTable::new(column_count, &[]),
            implications: Vec::new(),
            is_implied_integer: vec![false; column_count],
            cardinality_column: None,
            row_blocks: row_blocks.to_vec(),
            floored_totals: Vec::new(),
        }
    }
}

impl WorkingProblem<'_> {
    /// Returns whether each point of the reduced problem is certain to be feasible, with its stated objective.
    pub fn is_exact(&self, original: &Problem) -> bool {
        !self.may_admit_infeasible_point()
            && self.get_offset_error()
                <= MAX_OFFSET_ERROR.max(get_representation_error(original.objective_offset))
    }

    fn may_admit_infeasible_point(&self) -> bool {
        let is_inexact = |row: usize| self.rows[row].may_admit_infeasible_point();
        self.has_removed_inexact_row || self.list_active_rows().into_iter().any(is_inexact)
    }

    fn get_offset_error(&self) -> f64 {
        self.objective_offset.compute_total().error + self.offset_representation_error
    }

    pub fn into_presolved(
        mut self,
        original: &Problem,
        implications: Vec<Implication>,
        has_cardinality_column: bool,
        row_blocks: &[Option<u32>],
    ) -> Presolved {
        let columns = self.list_active_columns();
        let mut reduced_columns = vec![usize::MAX; self.columns.len()];
        columns.iter().enumerate().for_each(|(index, &column)| reduced_columns[column] = index);
        let problem = self.build_problem(&columns, &reduced_columns, has_cardinality_column);
        update_elements(&mut self.rows, |_, row| row.entries = Vec::new());
        update_elements(&mut self.columns, |_, column| column.entries = Vec::new());
        let mut is_implied_integer: Vec<bool> = columns
            .iter()
            .map(|&column| self.columns[column].kind == Kind::ImpliedInteger)
            .collect();
        is_implied_integer.resize(problem.column_count(), false);
        let (pairs, implications) = self.map_implications(implications, &reduced_columns);
        let mut cliques = extract_cliques(&problem);
        cliques.extend(pairs.into_iter().map(Vec::from));
        let mut reduced_blocks = Vec::new();
        if !row_blocks.is_empty() {
            let rows = self.list_active_rows().into_iter();
            reduced_blocks.extend(rows.map(|row| row_blocks[self.original_rows[row] as usize]));
            reduced_blocks.resize(problem.row_count(), None);
        }
        let is_integral = |column: usize| problem.is_integer[column] || is_implied_integer[column];
        // Even a tiny error lowers the offset by whole ulps, and each bound with it.
        let offset_shift = self.objective_offset.compute_total().value - problem.objective_offset;
        let lattice = find_objective_lattice(&problem, is_integral).filter(|lattice| {
            !self.has_rounded_fixing
                && offset_shift <= 0.1 * lattice.step
                && self.offset_representation_error <= lattice.get_slack(0.0)
                && self.objective_offset.compute_total().error <= 1e-7 * lattice.step.min(1.0)
        });
        // A dual reduction may have dropped the optimum in favour of a point that only the rounding admits.
        let lattice = match lattice {
            Some(reduced) if self.may_admit_infeasible_point() => {
                find_common_lattice(original, &problem, reduced)
            }
            lattice => lattice,
        };
        // Without a lattice, the relative optimality tolerance would span many steps of a large objective.
        let is_offset_inexact = lattice.map_or_else(
            || self.get_offset_error().max(offset_shift) > MAX_OFFSET_ERROR,
            |lattice| lattice.offset.abs() > EXACT_LIMIT,
        );
        let lattice = is_offset_inexact.then(|| find_unit_lattice(original)).flatten().or(lattice);
        let get_original_column =
            |column: usize| Some(self.original_columns[*columns.get(column)?] as usize);
        let floored_totals = match self.mode {
            Mode::Full => list_floored_totals(&problem, original, get_original_column),
            _ => Vec::new(),
        };
        Presolved {
            floored_totals,
            row_blocks: reduced_blocks,
            lattice,
            cliques: CliqueTable::new(problem.column_count(), &cliques),
            implications,
            is_implied_integer,
            cardinality_column: has_cardinality_column.then_some(columns.len()),
            problem,
            postsolve: Postsolve {
                original_column_count: original.column_count(),
                initial_values: self.initial_values,
                original_columns: self.original_columns,
                working_columns: columns.into_iter().map(|column| column as u32).collect(),
                steps: self.steps,
                has_cardinality_column,
            },
        }
    }

    fn build_problem(
        &self,
        columns: &[usize],
        reduced_columns: &[usize],
        has_cardinality_column: bool,
    ) -> Problem {
        let rows = self.list_active_rows();
        let mut reduced_rows = vec![u32::MAX; self.rows.len()];
        rows.iter().enumerate().for_each(|(index, &row)| reduced_rows[row] = index as u32);
        let cardinality = has_cardinality_column.then_some(columns.len());
        let row_lengths = rows.iter().map(|&row| self.rows[row].length);
        let row_matrix = SparseMatrix::from_vectors(
            row_lengths.chain(cardinality.map(|count| count as u32 + 1)),
            |index| {
                let entries = rows.get(index).into_iter().flat_map(|&row| self.iterate_row(row));
                let definition =
                    cardinality.filter(|_| index == rows.len()).into_iter().flat_map(|count| {
                        (0..count).map(|column| (column, 1.0)).chain([(count, -1.0)])
                    });
                entries.map(|(column, value)| (reduced_columns[column], value)).chain(definition)
            },
        );
        let states = columns.iter().map(|&column| &self.columns[column]);
        let column_matrix = match cardinality {
            Some(count) => row_matrix.transpose(count + 1),
            None => SparseMatrix::from_vectors(states.clone().map(|state| state.length), |index| {
                self.iterate_column(columns[index])
                    .map(|(row, value)| (reduced_rows[row] as usize, value))
            }),
        };
        let zero = cardinality.map(|_| 0.0);
        let widen_side = |row: usize, side: f64| Number::from(side).add_error(self.rows[row].error);
        let get_lower = |&row: &usize| widen_side(row, self.rows[row].lower).get_lower_bound();
        let get_upper = |&row: &usize| widen_side(row, self.rows[row].upper).get_upper_bound();
        Problem {
            objective: states.clone().map(|state| state.cost).chain(zero).collect(),
            objective_offset: self.objective_offset.compute_total().get_lower_bound(),
            column_lower: states.clone().map(|state| state.lower).chain(zero).collect(),
            column_upper: states
                .clone()
                .map(|state| state.upper)
                .chain(cardinality.map(|count| count as f64))
                .collect(),
            is_integer: states
                .map(|state| state.kind == Kind::Integer)
                .chain(cardinality.map(|_| true))
                .collect(),
            row_lower: rows.iter().map(get_lower).chain(zero).collect(),
            row_upper: rows.iter().map(get_upper).chain(zero).collect(),
            columns: column_matrix,
            rows: row_matrix,
        }
    }

    /// Returns the distinct implications between binaries as cliques, and the others that still
    /// tighten a bound, in reduced indices.
    fn map_implications(
        &self,
        implications: Vec<Implication>,
        reduced_columns: &[usize],
    ) -> (Vec<[Literal; 2]>, Vec<Implication>) {
        let map_literal = |literal: Literal| {
            Literal::new(reduced_columns[literal.get_column()], literal.get_value())
        };
        let (mut pairs, mut others) = (Vec::new(), Vec::new());
        for implication in implications {
            let (binary, column) = (implication.literal.get_column(), implication.column as usize);
            let state = &self.columns[column];
            let is_tighter = if implication.is_upper {
                implication.bound < state.upper
            } else {
                implication.bound > state.lower
            };
            if !self.columns[binary].is_binary() {
                continue;
            } else if let Some(pair) = self.convert_implication_to_clique(&implication) {
                let [first, second] = pair.map(map_literal);
                pairs.push([first.min(second), first.max(second)]);
            } else if self.is_column_active[binary] && self.is_column_active[column] && is_tighter {
                let (literal, column) =
                    (map_literal(implication.literal), reduced_columns[column] as u32);
                others.push(Implication { literal, column, ..implication });
            }
        }
        pairs.sort_unstable();
        pairs.dedup();
        (pairs, others)
    }

    /// Drops the implications on columns that the steps from `first_step` on have redefined.
    pub fn drop_stale_implications(&self, implications: &mut Vec<Implication>, first_step: usize) {
        let mut is_redefined = vec![false; self.columns.len()];
        for step in &self.steps[first_step..] {
            match step {
                Step::Fix { .. } | Step::Solve { .. } => {}
                Step::Merge { kept, .. } => is_redefined[*kept as usize] = true,
                Step::Shift(shift) => {
                    shift.ray.iter().for_each(|entry| is_redefined[entry.0 as usize] = true);
                }
            }
        }
        implications.retain(|implication| !is_redefined[implication.column as usize]);
    }
}
