//! What the presolved blob stores of the steps: their maps, their reports and their proofs.

use std::fmt;

use serde::{Deserialize, Serialize};
use shunter_model::{Array, BlobReader, BlobWriter, DecodeError, Problem};
use shunter_presolve::Presolved;

use crate::{
    column_map::ColumnMap,
    extension::{Definition, Definitions},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProblemSize {
    pub row_count: usize,
    pub column_count: usize,
    pub nonzero_count: usize,
}

impl ProblemSize {
    pub(crate) fn measure(problem: &Problem) -> Self {
        Self {
            row_count: problem.row_count(),
            column_count: problem.column_count(),
            nonzero_count: problem.nonzero_count(),
        }
    }
}

/// What one step found, and how it changed the size of the problem.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepReport {
    pub step: String,
    pub summary: String,
    pub size_before: ProblemSize,
    pub size_after: ProblemSize,
}

impl fmt::Display for StepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { step, summary, size_before: before, size_after: after } = self;
        write!(
            formatter,
            "{step}: {summary} (rows {} -> {}, columns {} -> {}, nonzeros {} -> {})",
            before.row_count,
            after.row_count,
            before.column_count,
            after.column_count,
            before.nonzero_count,
            after.nonzero_count,
        )
    }
}

/// What the audit export has of one step.
#[derive(Clone, Debug, PartialEq)]
pub struct AuditRecord {
    pub step: String,
    /// The result of the step.
    pub problem: Problem,
    /// JSON text.
    pub proof: Array<u8>,
}

/// The chain from the canonical model to the input of the last presolve. The default is the identity.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reformulation {
    maps: Vec<ColumnMap>,
    pub(crate) kept_columns: Vec<u32>,
    reports: Vec<StepReport>,
    /// One for each of `reports`, or none.
    audit_records: Vec<AuditRecord>,
}

impl Reformulation {
    pub fn is_empty(&self) -> bool {
        self.maps.is_empty()
    }

    /// Returns the ascending columns at the end of the chain that presolve must not substitute, because cuts and
    /// branching need them.
    pub fn get_kept_columns(&self) -> &[u32] {
        &self.kept_columns
    }

    pub fn get_reports(&self) -> &[StepReport] {
        &self.reports
    }

    /// Returns an empty list unless the stage was audited.
    pub fn get_audit_records(&self) -> &[AuditRecord] {
        &self.audit_records
    }

    pub(crate) fn append_step(
        &mut self,
        report: StepReport,
        map: ColumnMap,
        audit: Option<(Problem, serde_json::Value)>,
    ) {
        self.audit_records.extend(audit.map(|(problem, proof)| AuditRecord {
            step: report.step.clone(),
            problem,
            proof: proof.to_string().into_bytes().into(),
        }));
        self.maps.push(map);
        self.reports.push(report);
    }

    /// Extends the chain to the columns of `presolved`, so that it can be presolved again. The last rows of its
    /// problem define the columns that follow those of its postsolve, each with the coefficient -1.
    pub fn append_presolve(&mut self, Presolved { problem, postsolve, .. }: &Presolved) {
        let is_kept = |&column: &u32| {
            let original = postsolve.get_original_column(column as usize);
            original
                .is_some_and(|original| self.kept_columns.binary_search(&(original as u32)).is_ok())
        };
        self.kept_columns = (0..problem.column_count() as u32).filter(is_kept).collect();
        let columns = postsolve.get_reduced_column_count()..problem.column_count();
        let rows = problem.row_count() - columns.len()..problem.row_count();
        let definitions = rows.zip(columns).map(|(row, column)| {
            let terms = problem.get_row(row).iter().filter(|term| term.0 < column);
            let terms = terms.map(|(column, value)| (column as u32, value)).collect();
            Definition { terms, constant: -problem.row_lower[row] }
        });
        self.maps.push(ColumnMap::Presolve(postsolve.clone(), Definitions(definitions.collect())));
    }

    /// Maps a feasible point at the end of the chain to the canonical model. Its integer columns are integral.
    pub fn restore_solution(&self, values: Vec<f64>) -> Vec<f64> {
        self.maps.iter().rev().fold(values, |values, map| map.restore_solution(&values))
    }

    /// Maps a point of the canonical model to the end of the chain. A step may have excluded the result.
    pub fn reduce_solution(&self, original_values: &[f64]) -> Vec<f64> {
        self.maps.iter().fold(original_values.to_vec(), |values, map| map.reduce_solution(&values))
    }

    pub fn write_sections(&self, writer: &mut BlobWriter) {
        writer.write_value(&(
            &self.maps,
            &self.kept_columns,
            &self.reports,
            !self.audit_records.is_empty(),
        ));
        for record in &self.audit_records {
            writer.write_problem(&record.problem);
            writer.write_shared_array(&record.proof);
        }
    }

    pub fn read_sections(reader: &mut BlobReader) -> Result<Self, DecodeError> {
        let (maps, kept_columns, reports, is_audited): (_, _, Vec<StepReport>, bool) =
            reader.read_value()?;
        let read_record = |report: &StepReport| {
            let (problem, proof) = (reader.read_problem()?, reader.read_array()?);
            Ok(AuditRecord { step: report.step.clone(), problem, proof })
        };
        let audit_records =
            reports.iter().filter(|_| is_audited).map(read_record).collect::<Result<_, _>>()?;
        Ok(Self { maps, kept_columns, reports, audit_records })
    }
}
