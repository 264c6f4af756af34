//! Converts the working problem to the result.

use shunter_model::{Problem, ProblemBuilder};

use crate::{
    CliqueTable, Implication, Literal, Postsolve, Presolved,
    activity::EXACT_LIMIT,
    cliques::extract_cliques,
    lattice::{find_integer_lattice, find_objective_lattice},
    number::Number,
    postsolve::Step,
    working::{Kind, Row, WorkingProblem},
};

impl WorkingProblem<'_> {
    pub fn into_presolved(
        self,
        original: &Problem,
        implications: Vec<Implication>,
        has_cardinality_column: bool,
        row_blocks: &[Option<u32>],
    ) -> Presolved {
        let columns = self.list_active_columns();
        let mut reduced_columns = vec![usize::MAX; self.columns.len()];
        columns.iter().enumerate().for_each(|(index, &column)| reduced_columns[column] = index);
        let problem = self.build_problem(&columns, &reduced_columns, has_cardinality_column);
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
        let lattice = find_objective_lattice(&problem, is_integral).filter(|lattice| {
            !self.has_rounded_fixing
                && self.offset_representation_error <= lattice.get_slack(0.0)
                && self.objective_offset.compute_total().error <= 1e-7 * lattice.step.min(1.0)
        });
        // Without a lattice, the relative optimality tolerance would span many steps of a large objective.
        let is_offset_inexact = lattice.map_or_else(
            || {
                self.objective_offset.compute_total().error + self.offset_representation_error
                    > 1e-7
            },
            |lattice| lattice.offset.abs() > EXACT_LIMIT,
        );
        let lattice =
            is_offset_inexact.then(|| find_integer_lattice(original)).flatten().or(lattice);
        Presolved {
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
        let mut builder = ProblemBuilder::default();
        builder.objective_offset = self.objective_offset.compute_total().get_lower_bound();
        for column in columns.iter().map(|&column| &self.columns[column]) {
            builder.add_column(
                column.cost,
                column.lower,
                column.upper,
                column.kind == Kind::Integer,
            );
        }
        for row in self.list_active_rows() {
            let entries =
                self.iterate_row(row).map(|(column, value)| (reduced_columns[column], value));
            let Row { lower, upper, error, .. } = self.rows[row];
            let [lower, upper] = [lower, upper].map(|side| Number::from(side).add_error(error));
            builder.add_row(lower.get_lower_bound(), upper.get_upper_bound(), entries);
        }
        if has_cardinality_column {
            let cardinality = builder.add_column(0.0, 0.0, columns.len() as f64, true);
            builder.add_row(
                0.0,
                0.0,
                (0..cardinality).map(|column| (column, 1.0)).chain([(cardinality, -1.0)]),
            );
        }
        builder.build()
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
            if let Some(pair) = self.convert_implication_to_clique(&implication) {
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
