//! A linear program that stays loaded between edits, and is solved from its last basis.
//!
//! Invariant: an outcome meets the same tests as the result of a job. The basis is only a hint
//! (`journal/decisions/loaded-linear-programs.md`).

mod certification;
#[cfg(test)]
mod tests;

use shunter_first_order::create_crossover_source;
use shunter_model::Problem;
use shunter_relax::{Basis, CertifiedBound, Limits, LpStatus, Simplex};

use crate::{DualSolution, relaxation::PRIMAL_TOLERANCE_FACTOR};

/// The status of a column, or of the activity of a row. The numbers are those of HiGHS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BasisStatus {
    AtLower = 0,
    Basic = 1,
    AtUpper = 2,
    /// Nonbasic without a finite bound.
    AtZero = 3,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LpOutcome {
    /// `values` passes the acceptance test, and `bound` is within the optimality tolerance of the objective.
    Optimal {
        values: Vec<f64>,
        bound: CertifiedBound,
        duals: DualSolution,
    },
    /// A positive multiplier takes the lower side of its row. All are 0 if one pair of limits is crossed, and there
    /// are none if only rational arithmetic has found the proof.
    Infeasible {
        farkas_ray: Option<Vec<f64>>,
    },
    /// A feasible point exists, and so does an exact ray within the support of `ray`.
    Unbounded {
        ray: Option<Vec<f64>>,
    },
    Interrupted {
        bound: CertifiedBound,
    },
    /// Neither floating-point nor rational arithmetic has certified a result.
    Undecided,
}

pub struct LpSession {
    lp: Simplex,
    /// The iterations of the LPs that `lp` has replaced.
    earlier_iteration_count: u64,
}

fn create_simplex(problem: &Problem) -> Simplex {
    let mut lp = Simplex::new(problem);
    lp.enable_crossover(create_crossover_source);
    lp.scale_primal_tolerances(PRIMAL_TOLERANCE_FACTOR);
    lp
}

impl LpSession {
    /// `problem` is exact data, and has no integer column.
    pub fn new(problem: &Problem) -> Self {
        Self { lp: create_simplex(problem), earlier_iteration_count: 0 }
    }

    /// Adopts `problem`, which has the same matrix, and keeps the factorization.
    pub fn change_vectors(&mut self, problem: &Problem) {
        let previous = self.lp.get_problem();
        if (&previous.objective, previous.objective_offset)
            != (&problem.objective, problem.objective_offset)
        {
            self.lp.set_objective(&problem.objective, problem.objective_offset);
        }
        self.lp.set_limits(problem);
    }

    /// Adopts any `problem`. `sources` has the previous index of each of its columns and then rows, if there is one.
    /// The previous rows are numbered after the previous columns too.
    pub fn change_matrix(&mut self, problem: &Problem, sources: &[Option<usize>]) {
        let basis = self.lp.get_basis().select_edited_variables(sources, problem.column_count());
        self.earlier_iteration_count = self.get_iteration_count();
        self.lp = create_simplex(problem);
        self.install_basis(&basis);
    }

    /// `statuses` has the columns and then the rows. A singular basis is repaired.
    pub fn set_basis(&mut self, statuses: &[BasisStatus]) {
        let column_count = self.lp.get_problem().column_count();
        let convert_status = |(variable, &status): (usize, &BasisStatus)| {
            let upper =
                if variable < column_count { BasisStatus::AtUpper } else { BasisStatus::AtLower };
            (status == BasisStatus::Basic, status == upper)
        };
        self.install_basis(&Basis::from_statuses(statuses.iter().enumerate().map(convert_status)));
    }

    fn install_basis(&mut self, basis: &Basis) {
        self.lp.set_basis(basis);
        // After added columns the basis is still feasible, and this selects the primal simplex method for it.
        let problem = self.lp.get_problem().clone();
        self.lp.set_objective(&problem.objective, problem.objective_offset);
    }

    /// Returns the statuses of the columns and then of the rows.
    pub fn get_basis(&self) -> Vec<BasisStatus> {
        let (problem, basis) = (self.lp.get_problem(), self.lp.get_basis());
        let columns = problem.column_lower.iter().zip(&*problem.column_upper);
        let limits = columns.chain(problem.row_lower.iter().zip(&*problem.row_upper));
        let get_status = |(variable, (lower, upper)): (usize, (&f64, &f64))| {
            let prefers_upper = basis.is_at_upper(variable) == (variable < problem.column_count());
            match (lower.is_finite(), upper.is_finite()) {
                _ if basis.is_basic(variable) => BasisStatus::Basic,
                (false, false) => BasisStatus::AtZero,
                (false, true) => BasisStatus::AtUpper,
                (true, true) if prefers_upper => BasisStatus::AtUpper,
                (true, _) => BasisStatus::AtLower,
            }
        };
        limits.enumerate().map(get_status).collect()
    }

    /// Returns the simplex iterations of all solves.
    pub fn get_iteration_count(&self) -> u64 {
        self.earlier_iteration_count + self.lp.get_iteration_count()
    }

    pub fn solve(&mut self, should_stop: &dyn Fn() -> bool) -> LpOutcome {
        let status = self.lp.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() });
        let mut outcome = match status {
            LpStatus::Interrupted => None,
            status => self.certify_outcome(status, should_stop),
        };
        if let Some(LpOutcome::Infeasible { farkas_ray: Some(ray) }) = &mut outcome {
            certification::remove_unusable_multipliers(self.lp.get_problem(), ray);
        }
        outcome.unwrap_or_else(|| match should_stop() {
            true => LpOutcome::Interrupted { bound: self.lp.certify(f64::NEG_INFINITY).bound },
            false => LpOutcome::Undecided,
        })
    }
}
