//! The active cuts of a root relaxation or a cut pass, as further rows of the decomposed problem.
//!
//! With them, the blocks' LP bounds at the root's duals sum to the root bound, and their trees add to it.

use serde::{Deserialize, Serialize};
use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_model::{Problem, SparseVector};
use shunter_task::RootRelaxation;

const MIN_DUAL: f64 = 1e-6;
/// The objective limit is this fraction above the incumbent. It bounds columns whose rays the rounding
/// of the multipliers could make improving.
const LIMIT_MARGIN: f64 = 1e-3;
const FIRST_ITERATION_LIMIT: u64 = 2000;

/// Returns an approximate solution of the LP of `problem`, without cuts.
pub(crate) fn solve_first_relaxation(problem: &Problem) -> RootRelaxation {
    let mut solver = FirstOrderSolver::new(problem);
    solver.run(
        &RunOptions { iteration_limit: FIRST_ITERATION_LIMIT, ..RunOptions::default() },
        |_| {},
    );
    RootRelaxation {
        problem: problem.clone(),
        bound: solver.certify().get_value(),
        values: solver.get_primal_values().into(),
        duals: solver.get_row_duals().into(),
        round_count: 1,
        objective_limit: f64::INFINITY,
    }
}

/// A row of the problem or a cut.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub lower: f64,
    pub upper: f64,
    pub entries: SparseVector<'a>,
}

/// `(lower, upper, columns, coefficients)`.
pub(crate) type CutRow = (f64, f64, Vec<u32>, Vec<f64>);

impl<'a> From<&'a CutRow> for Row<'a> {
    fn from(&(lower, upper, ref indices, ref values): &'a CutRow) -> Self {
        Self { lower, upper, entries: SparseVector { indices, values } }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RootCuts {
    rows: Vec<CutRow>,
    /// The cuts hold for points up to this objective, so it caps each bound.
    pub objective_limit: f64,
    /// The bound of their relaxation, for decisions only.
    pub root_bound: f64,
    pub round_count: usize,
    /// The [`crate::cut_pass`]es since those rounds.
    pub pass_count: usize,
}

impl RootCuts {
    pub const NONE: Self = Self {
        rows: Vec::new(),
        objective_limit: f64::INFINITY,
        root_bound: f64::NEG_INFINITY,
        round_count: 0,
        pass_count: 0,
    };

    /// Also returns the dual of each row of [`Self::iter_rows`]. It takes no cuts whose objective limit
    /// could keep the bound below `incumbent_objective`.
    pub fn from_relaxation(
        problem: &Problem,
        relaxation: &RootRelaxation,
        incumbent_objective: Option<f64>,
        pass_count: usize,
    ) -> (Self, Vec<f64>) {
        let (mut rows, mut duals) = (Vec::new(), relaxation.duals[..problem.row_count()].to_vec());
        let extended = &relaxation.problem;
        let objective_limit = incumbent_objective.map_or(relaxation.objective_limit, |objective| {
            objective + LIMIT_MARGIN * objective.abs().max(1.0)
        });
        for row in problem.row_count()..extended.row_count() {
            // A cut pass gives tight cuts only.
            if (pass_count > 0 || relaxation.duals[row].abs() > MIN_DUAL)
                && objective_limit <= relaxation.objective_limit
            {
                let SparseVector { indices, values } = extended.get_row(row);
                rows.push((
                    extended.row_lower[row],
                    extended.row_upper[row],
                    indices.into(),
                    values.into(),
                ));
                duals.push(relaxation.duals[row]);
            }
        }
        (
            Self {
                rows,
                objective_limit,
                root_bound: relaxation.bound,
                round_count: relaxation.round_count,
                pass_count,
            },
            duals,
        )
    }

    /// Returns the index of `cut` among the cuts, to which it is added unless it is there.
    pub fn insert_cut(&mut self, Row { lower, upper, entries }: Row) -> usize {
        let cut = (lower, upper, entries.indices.into(), entries.values.into());
        self.rows.iter().position(|known| *known == cut).unwrap_or_else(|| {
            self.rows.push(cut);
            self.rows.len() - 1
        })
    }

    /// Iterates over the rows of `problem`, and then over the cuts.
    pub fn iter_rows<'a>(&'a self, problem: &'a Problem) -> impl Iterator<Item = Row<'a>> {
        let get_row = |row| Row {
            lower: problem.row_lower[row],
            upper: problem.row_upper[row],
            entries: problem.get_row(row),
        };
        let cuts = self.rows.iter().map(Row::from);
        (0..problem.row_count()).map(get_row).chain(cuts)
    }
}
