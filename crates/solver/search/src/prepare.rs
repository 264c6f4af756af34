//! The job's reformulation and presolve, and their encoding as a blob.

use std::sync::{Arc, OnceLock, atomic::AtomicBool};

use shunter_model::{Array, BlobReader, BlobWriter, DecodeError, Problem, expand_blob};
use shunter_presolve::{
    Annotations, CostRelaxation, Infeasible, Mode, Options, PresolveOutcome as Outcome, Presolved,
    presolve_annotated,
};
use shunter_reformulate::Penalties;
use shunter_structure::{
    AuditRecord, Options as StructureOptions, Reformulated, Reformulation, StepReport,
    reformulate_problem,
};
use shunter_tree::ObjectiveLattice;

use crate::sources::relax_cost_totals;

/// A blob with a reformulation, which contains the blob of its presolve. Version 0.4.0 refuses it.
const REFORMULATED_BLOB_TAG: [u8; 8] = *b"SHPREP02";

#[derive(Clone, Copy, Debug, Default)]
pub struct PrepareOptions {
    /// Restricts presolve to the reductions that keep every feasible point.
    pub is_counting: bool,
}

/// The problem that the tree of a job refers to, and the way back to the original columns.
#[derive(Clone, Debug, PartialEq)]
pub struct Prepared {
    /// Leads from the original problem to the input of presolve.
    reformulation: Reformulation,
    outcome: Outcome,
    /// Empty for a problem that is not the model of a job.
    pub(crate) penalties: Penalties,
    cost_relaxation: OnceLock<Option<CostRelaxation>>,
    has_independent_blocks: OnceLock<bool>,
}

/// Presolves `original`. Once `stop` is set it returns a valid, less reduced result. An infeasible
/// problem is no error: a pool closes its root at once.
pub fn prepare(original: &Problem, options: &PrepareOptions, stop: &AtomicBool) -> Prepared {
    prepare_with_blocks(original, &[], options, stop)
}

/// As [`prepare`], with the modeller's decomposition unless `row_blocks` is empty.
pub fn prepare_with_blocks(
    original: &Problem,
    row_blocks: &[Option<u32>],
    options: &PrepareOptions,
    stop: &AtomicBool,
) -> Prepared {
    let annotations = Annotations { row_blocks, kept_columns: &[] };
    Prepared::from_outcome(match run_presolve(original, annotations, options.is_counting, stop) {
        Ok(presolved) => Outcome::Reduced(Arc::new(presolved)),
        Err(Infeasible { rows }) => Outcome::Infeasible { original: original.clone().into(), rows },
    })
}

/// Reformulates `original`, and presolves the result. Returns `None` if no step applies or `stop` interrupts one,
/// and if presolve proves infeasibility, because only [`prepare`] can name the original rows of a conflict.
pub fn prepare_reformulated(
    original: &Problem,
    options: &StructureOptions,
    stop: &AtomicBool,
) -> Option<Prepared> {
    let Reformulated { problem, reformulation } = reformulate_problem(original, options, stop)?;
    let annotations =
        Annotations { row_blocks: &[], kept_columns: reformulation.get_kept_columns() };
    let presolved = run_presolve(&problem, annotations, options.is_counting, stop).ok()?;
    Some(Prepared { reformulation, ..presolved.into() })
}

fn run_presolve(
    problem: &Problem,
    annotations: Annotations,
    is_counting: bool,
    stop: &AtomicBool,
) -> Result<Presolved, Infeasible> {
    let mode = if is_counting { Mode::CountPreserving } else { Mode::Full };
    let options = Options { add_cardinality_column: !is_counting, ..Options::new(mode) };
    let mut presolved = presolve_annotated(problem, annotations, &options, stop)?;
    if !is_counting {
        crate::sum_columns::append_common_sums(&mut presolved);
        crate::sum_columns::append_unbounded_sums(&mut presolved);
    }
    Ok(declare_slacks_integer(presolved))
}

/// Lets the search branch on implied integers that measure the excess of one row, such as leased
/// vehicles. That is a branch on the row's sum, which no other column offers.
pub(crate) fn declare_slacks_integer(mut presolved: Presolved) -> Presolved {
    let Presolved { problem, is_implied_integer, .. } = &mut presolved;
    let is_integer = |column: usize| {
        problem.is_integer[column]
            || (is_implied_integer[column] && problem.get_column(column).len() == 1)
    };
    problem.is_integer = (0..problem.column_count()).map(is_integer).collect();
    presolved
}

impl From<Presolved> for Prepared {
    fn from(presolved: Presolved) -> Self {
        Self::from_outcome(Outcome::Reduced(Arc::new(presolved)))
    }
}

impl Prepared {
    fn from_outcome(outcome: Outcome) -> Self {
        let (reformulation, penalties, cost_relaxation, has_independent_blocks) =
            Default::default();
        Self { reformulation, outcome, penalties, cost_relaxation, has_independent_blocks }
    }

    /// Presolves [`Self::get_problem`] within the column bounds `lower` and `upper`, for a job that does not count.
    /// The result maps to the same original columns. Returns `None` if it is infeasible.
    pub fn presolve_again(&self, lower: &[f64], upper: &[f64], stop: &AtomicBool) -> Option<Self> {
        let first = self.get_presolved()?;
        let mut reformulation = self.reformulation.clone();
        reformulation.append_presolve(first);
        let (column_lower, column_upper) = (lower.to_vec().into(), upper.to_vec().into());
        let problem = Problem { column_lower, column_upper, ..first.problem.clone() };
        let annotations = Annotations {
            row_blocks: &first.row_blocks,
            kept_columns: reformulation.get_kept_columns(),
        };
        // The second presolve takes widened rows for exact ones, so its own lattice may miss the optimum.
        let second = Presolved {
            lattice: first.lattice,
            ..run_presolve(&problem, annotations, false, stop).ok()?
        };
        Some(Self { reformulation, penalties: self.penalties.clone(), ..second.into() })
    }

    pub fn list_step_reports(&self) -> &[StepReport] {
        self.reformulation.get_reports()
    }

    /// Returns the model and the proof of each step, if the reformulation was audited.
    pub fn list_audit_records(&self) -> &[AuditRecord] {
        self.reformulation.get_audit_records()
    }

    /// Adds the penalty columns of `model_blob`, the blob of the original problem.
    pub fn with_penalties(self, model_blob: Array<u8>) -> Result<Self, DecodeError> {
        Ok(Self { penalties: Penalties::decode_blob(model_blob)?, ..self })
    }

    /// Returns the presolved problem, or the original one if presolve proved it infeasible.
    pub fn get_problem(&self) -> &Problem {
        match &self.outcome {
            Outcome::Reduced(presolved) => &presolved.problem,
            Outcome::Infeasible { original, .. } => original,
        }
    }

    /// Returns the relaxation that the task sources use, if a large problem has retained cost totals.
    pub(crate) fn get_cost_relaxation(&self) -> Option<&CostRelaxation> {
        self.cost_relaxation.get_or_init(|| relax_cost_totals(self.get_presolved()?)).as_ref()
    }

    pub(crate) fn has_independent_blocks(&self) -> bool {
        *self
            .has_independent_blocks
            .get_or_init(|| shunter_decompose::has_independent_blocks(self.get_problem()))
    }

    /// Returns the continuous columns that some optimal solution has integral values in.
    pub fn list_implied_integers(&self) -> Vec<usize> {
        let flags = self.get_presolved().map_or(&[][..], |presolved| &presolved.is_implied_integer);
        (0..flags.len()).filter(|&column| flags[column]).collect()
    }

    pub fn get_lattice(&self) -> Option<ObjectiveLattice> {
        self.get_presolved()?.lattice
    }

    /// Returns original rows that contradict each other, if presolve proved infeasibility.
    pub fn get_conflicting_rows(&self) -> Option<&[usize]> {
        match &self.outcome {
            Outcome::Reduced(_) => None,
            Outcome::Infeasible { rows, .. } => Some(rows),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        if self.reformulation.is_empty() {
            return self.outcome.encode();
        }
        let mut writer = BlobWriter::new(REFORMULATED_BLOB_TAG);
        self.reformulation.write_sections(&mut writer);
        writer.write_shared_array(&self.outcome.encode().into());
        writer.into_bytes()
    }

    /// The arrays of the problem share the memory of `bytes`, which may be a mapped file.
    pub fn decode(bytes: Array<u8>) -> Result<Self, DecodeError> {
        let bytes = expand_blob(bytes)?;
        if !bytes.starts_with(&REFORMULATED_BLOB_TAG) {
            return Outcome::decode(bytes).map(Self::from_outcome);
        }
        let mut reader = BlobReader::new(bytes, REFORMULATED_BLOB_TAG)?;
        let reformulation = Reformulation::read_sections(&mut reader)?;
        Ok(Self { reformulation, ..Self::from_outcome(Outcome::decode(reader.read_array()?)?) })
    }

    /// Returns `None` for an infeasible problem.
    pub(crate) fn get_presolved(&self) -> Option<&Arc<Presolved>> {
        match &self.outcome {
            Outcome::Reduced(presolved) => Some(presolved),
            Outcome::Infeasible { .. } => None,
        }
    }

    /// Rounds the integer columns of a presolved point, and maps it to the original columns.
    pub(crate) fn restore_solution(&self, mut values: Vec<f64>) -> Vec<f64> {
        let Some(Presolved { problem, postsolve, .. }) = self.get_presolved().map(Arc::as_ref)
        else {
            return values;
        };
        for (value, _) in values.iter_mut().zip(&*problem.is_integer).filter(|(_, flag)| **flag) {
            *value = value.round();
        }
        self.reformulation.restore_solution(postsolve.restore_solution(&values))
    }

    /// Projects a point on the presolved columns. Presolve may have excluded the result.
    pub fn reduce_solution(&self, original_values: &[f64]) -> Vec<f64> {
        match self.get_presolved() {
            Some(presolved) => crate::sum_columns::append_sum_values(
                &presolved.problem,
                presolved
                    .postsolve
                    .reduce_solution(&self.reformulation.reduce_solution(original_values)),
            ),
            None => original_values.to_vec(),
        }
    }
}
