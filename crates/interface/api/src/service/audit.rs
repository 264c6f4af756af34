//! The audit export: JSON Lines that a checker can replay without the cluster. See `docs/user/audit.md`.

use std::collections::BTreeMap;

use futures::Stream;
use serde::Serialize;
use serde_json::{Value, json};
use shunter_client::{ApiError, JobStatus};
use shunter_ledger::{AuditLog, BlobHash, Job, JobRecord};
use shunter_model::{Array, Model, Problem, Sense, list_mps_column_names, write_solution};
use shunter_reformulate::JobModel;
use shunter_search::{Prepared, append_named_sums};
use shunter_structure::AuditRecord;
use shunter_tree::{LeafId, Refinement, Subtree, SubtreeNode};
use tokio::{runtime::Handle, sync::Semaphore};

use super::{
    Service,
    audit_certificate::convert_certificate,
    audit_cutoff::find_missable_limit,
    parse_job_id,
    status::{JobMetadata, cap_bound},
    streaming::{KeepAlive, MpsText, stream_output},
    successor::has_literal_model,
};
use crate::sized_buffer::format_text;

const AUDIT_FORMAT_VERSION: u32 = 3;
/// Only an export with a reformulation has it, so that a checker of version 3 reads all others.
const REFORMULATED_FORMAT_VERSION: u32 = 4;
/// Its `original_mps` has the sides of the file, without allowances.
const LITERAL_MODEL_FORMAT_VERSION: u32 = 2;

/// Bounds the memory that the models of exports occupy. Further requests wait.
static EXPORT_PERMITS: Semaphore = Semaphore::const_new(2);

/// The state of a job, or of one of its objective levels, at one instant.
struct AuditSnapshot {
    record: JobRecord,
    root_id: Option<LeafId>,
    refinements: AuditLog,
    /// Follow `refinements`. See [`complete_proven_levels`].
    added_refinements: Vec<Refinement>,
    open_leaves: Vec<(LeafId, f64)>,
    certificate_blob: Option<BlobHash>,
    has_unreduced_proof: bool,
    /// No exported refinement has a higher cutoff.
    max_cutoff: f64,
}

impl AuditSnapshot {
    /// Restricts the claims of the tree to what holds if a point misses `limit` by its distance from the lattice.
    fn restrict_claims(&mut self, limit: f64) {
        let rule = self.record.get_cutoff_rule();
        if rule.is_counting {
            (self.record.lattice, self.max_cutoff) = (None, limit.next_up());
        } else if self.record.status == shunter_ledger::JobStatus::Cutoff {
            (self.record.lattice, self.max_cutoff) = (None, limit.next_up().max(self.record.bound));
        } else if self.record.incumbent.is_some() {
            self.max_cutoff = rule.round_bound(limit);
        } else {
            // The bound needs the lattice, with which no solution justifies a lower cutoff.
            self.has_unreduced_proof = true;
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum AuditNode {
    Branch { column: u32, value: i64 },
    Closed { solution_count: u128 },
    Open { leaf_id: String, bound: Value },
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum AuditLine {
    Header {
        format_version: u32,
        job: Box<JobStatus>,
        #[serde(skip_serializing_if = "Option::is_none")]
        level: Option<Value>,
        objective: Option<f64>,
        bound: Value,
        objective_limit: Option<f64>,
        objective_lattice: Option<shunter_tree::ObjectiveLattice>,
        root_leaf_id: Option<String>,
        has_unreduced_proof: bool,
        original_mps: MpsText,
        presolved_mps: Option<MpsText>,
        solution: Option<String>,
    },
    Reformulation {
        step: String,
        mps: MpsText,
        proof: Value,
    },
    Refinement {
        leaf_id: String,
        cutoff: Value,
        nodes: Vec<AuditNode>,
    },
    OpenLeaf {
        leaf_id: String,
        bound: Value,
    },
    Decomposition(Value),
    DualCertificate(Value),
    End {
        reformulation_count: usize,
        decomposition_count: usize,
        dual_certificate_count: usize,
        refinement_count: usize,
        open_leaf_count: usize,
    },
}

impl Service {
    /// Returns the chunks of the export.
    pub async fn export_audit(
        &self,
        job_id: &str,
    ) -> Result<impl Stream<Item = Result<Vec<u8>, ApiError>> + use<>, ApiError> {
        let permit = EXPORT_PERMITS.acquire().await;
        let (mut record, mut snapshots) =
            self.read_record_with(parse_job_id(job_id)?, take_snapshots).await?;
        // The check after an upgrade has found the solution of any other job feasible for the stored sides.
        let format_version = match has_literal_model(&record) && record.conversion.is_some() {
            true => LITERAL_MODEL_FORMAT_VERSION,
            false => AUDIT_FORMAT_VERSION,
        };
        record.restore_earlier_result();
        snapshots.iter_mut().for_each(|snapshot| snapshot.record.restore_earlier_result());
        if !record.spec.options.is_audited {
            let message = format!("job {job_id} kept no refinements; submit it with --audit");
            return Err(ApiError::bad_input(message));
        }
        let (mut job, mut writers) =
            (self.complete_status(&record, &self.coordinator.get_summary())?, Vec::new());
        if !record.has_plan_order() {
            complete_proven_levels(&mut job, &JobMetadata::decode(&record)?, &mut snapshots);
        }
        for mut snapshot in snapshots {
            if record.has_failed_by_refutation() {
                snapshot.record.bound = f64::NEG_INFINITY;
            }
            writers.push(self.load_section(format_version, job.clone(), snapshot).await?);
        }
        Ok(stream_output(move |output| {
            let _permit = permit;
            writers.into_iter().try_for_each(|write_section| write_section(output))
        }))
    }

    /// Returns a function that writes the lines of `snapshot`, and may block.
    async fn load_section(
        &self,
        format_version: u32,
        job: JobStatus,
        mut snapshot: AuditSnapshot,
    ) -> Result<impl FnOnce(&mut dyn std::io::Write) -> Result<(), ApiError> + use<>, ApiError>
    {
        let model = self.load_model_blob(snapshot.record.get_search_model()).await?;
        if let Some(limit) = find_missable_limit(&snapshot.record, &model.linear.problem) {
            snapshot.restrict_claims(limit);
        }
        let record = &snapshot.record;
        let mut values = None;
        if let Some(incumbent) = &record.incumbent {
            values = Some(self.load_incumbent(incumbent).await?);
        }
        let mut prepared = None;
        if let Some(hash) = record.presolved_blob {
            let blob = Array::from_owner(self.get_blob(hash).await?);
            prepared = Some(Prepared::decode(blob).map_err(ApiError::failed)?);
        }
        let mut certificate = None;
        if let Some(hash) = snapshot.certificate_blob {
            certificate = Some(self.get_blob(hash).await?);
        }
        let submitted_model = self.load_model(record).await?;
        let service = self.clone();
        Ok(move |output: &mut dyn std::io::Write| {
            let (mut keep_alive, runtime) = (KeepAlive::new(output), Handle::current());
            let certificate = match certificate.zip(prepared.as_ref()) {
                Some((payload, prepared)) => {
                    keep_alive.run_step(|| convert_certificate(&payload, prepared))?
                }
                None => None,
            };
            let load_archive = |hash| {
                let archive = runtime.block_on(service.get_blob(hash))?;
                AuditLog::decode_archive(&archive).map_err(ApiError::failed)
            };
            let mut sums = SumColumns::default();
            for hash in snapshot.refinements.iter_blobs() {
                sums.add_refinements(&keep_alive.run_step(|| load_archive(hash))?);
            }
            sums.add_refinements(snapshot.refinements.iter_refinements());
            let records = prepared.iter().flat_map(Prepared::list_audit_records);
            let steps: Vec<_> = keep_alive.run_step(|| records.map(convert_step).collect())?;
            let presolved = prepared.map(|prepared| sums.extend_problem(prepared.get_problem()));
            // The solution needs the names of `original_mps`.
            let column_names = list_mps_column_names(&model.linear).into_iter().collect();
            let original = Model { column_names, ..model.linear.clone() };
            let level_index = snapshot.record.levels.current_index;
            let level = describe_level(&model, level_index, &submitted_model, values.as_deref());
            let header = AuditLine::Header {
                format_version: if steps.is_empty() {
                    format_version
                } else {
                    REFORMULATED_FORMAT_VERSION
                },
                job: job.into(),
                level,
                objective: snapshot.record.get_objective(),
                bound: encode_number(cap_bound(
                    snapshot.record.bound,
                    snapshot.record.get_objective(),
                )),
                objective_limit: snapshot.record.get_search_options().objective_limit,
                objective_lattice: snapshot.record.lattice,
                root_leaf_id: snapshot.root_id.map(|id| id.to_string()),
                has_unreduced_proof: snapshot.has_unreduced_proof,
                presolved_mps: presolved.map(format_presolved_mps),
                solution: values
                    .map(|values| format_text(|text| write_solution(&original, &values, text)))
                    .transpose()?,
                original_mps: MpsText(original.into()),
            };
            let archives = snapshot.refinements.iter_blobs().map(load_archive);
            encode_lines(header, steps, archives, &snapshot, &sums, certificate, output)
        })
    }
}

/// Without a plan order, the record has the bound of a proven level from before its search was closed,
/// and the leaves lack the bound that follows from the column bounds.
fn complete_proven_levels(
    job: &mut JobStatus,
    metadata: &JobMetadata,
    snapshots: &mut [AuditSnapshot],
) {
    let Some((_, earlier_levels)) = metadata.levels.split_last() else { return };
    for ((level, summary), snapshot) in job.levels.iter_mut().zip(earlier_levels).zip(snapshots) {
        if level.is_proven {
            let (objective, record) = (snapshot.record.get_objective(), &mut snapshot.record);
            // A job can stop between the proof of its current level and the switch, which sets this bound.
            if let Some(objective) = objective.filter(|_| level.is_current) {
                let bound = record.get_cutoff_rule().compute_optimal_bound(objective);
                record.bound = record.bound.max(bound);
            }
            let bound = cap_bound(record.bound, objective);
            level.bound = Some(summary.convert_value(bound));
            let trivial_bound = summary.get_trivial_bound();
            for (leaf_id, bound) in
                snapshot.open_leaves.iter_mut().filter(|leaf| leaf.1 < trivial_bound)
            {
                *bound = trivial_bound;
                let (subtree, cutoff) = (Subtree::open(trivial_bound), f64::INFINITY);
                snapshot.added_refinements.push(Refinement { leaf_id: *leaf_id, subtree, cutoff });
            }
        }
    }
}

fn take_snapshots(job: &Job) -> Vec<AuditSnapshot> {
    // The proof of infeasibility can be that of a guide, which is the search of no level.
    match job.record.status {
        shunter_ledger::JobStatus::Infeasible => vec![take_snapshot(job)],
        _ => (0..).map_while(|index| job.get_level_search(index)).map(take_snapshot).collect(),
    }
}

fn take_snapshot(job: &Job) -> AuditSnapshot {
    let tree = job.search.tree.as_ref().filter(|_| job.record.spec.options.is_audited);
    AuditSnapshot {
        record: job.record.clone(),
        root_id: job.get_root_id(),
        refinements: job.search.audit_log.clone(),
        added_refinements: Vec::new(),
        open_leaves: tree.iter().flat_map(|tree| tree.iter_leaves()).collect(),
        certificate_blob: job.search.root.get_certificate(),
        has_unreduced_proof: job.search.has_unreduced_proof,
        max_cutoff: f64::INFINITY,
    }
}

fn encode_lines(
    header: AuditLine,
    steps: Vec<AuditLine>,
    archives: impl Iterator<Item = Result<Vec<Refinement>, ApiError>>,
    snapshot: &AuditSnapshot,
    sums: &SumColumns,
    certificate: Option<AuditLine>,
    output: &mut dyn std::io::Write,
) -> Result<(), ApiError> {
    let open_leaves = snapshot.open_leaves.iter().map(convert_open_leaf);
    let end = AuditLine::End {
        reformulation_count: steps.len(),
        decomposition_count: matches!(certificate, Some(AuditLine::Decomposition(_))).into(),
        dual_certificate_count: matches!(certificate, Some(AuditLine::DualCertificate(_))).into(),
        refinement_count: snapshot.refinements.refinement_count()
            + snapshot.added_refinements.len(),
        open_leaf_count: snapshot.open_leaves.len(),
    };
    let convert = |refinement: &Refinement| {
        let cutoff = refinement.cutoff.min(snapshot.max_cutoff);
        convert_refinement(&Refinement { cutoff, ..refinement.clone() }, sums)
    };
    let refinements =
        snapshot.refinements.iter_refinements().chain(&snapshot.added_refinements).map(convert);
    let mut write_line = |line: AuditLine| {
        serde_json::to_writer(&mut *output, &line).map_err(ApiError::failed)?;
        writeln!(output).map_err(ApiError::failed)
    };
    [header].into_iter().chain(steps).try_for_each(&mut write_line)?;
    for archive in archives {
        archive?.iter().map(convert).try_for_each(&mut write_line)?;
    }
    let lines = refinements.chain(open_leaves).chain(certificate);
    lines.chain([end]).try_for_each(write_line)
}

fn convert_step(AuditRecord { step, problem, proof }: &AuditRecord) -> Result<AuditLine, ApiError> {
    let (step, mps) = (step.clone(), format_presolved_mps(problem.clone()));
    let proof = serde_json::from_slice(proof).map_err(ApiError::failed)?;
    Ok(AuditLine::Reformulation { step, mps, proof })
}

pub(super) fn convert_open_leaf(&(id, bound): &(LeafId, f64)) -> AuditLine {
    AuditLine::OpenLeaf { leaf_id: id.to_string(), bound: encode_number(bound) }
}

/// The sums that a tree branches on, which the export appends to its presolved problem.
#[derive(Default)]
pub(super) struct SumColumns {
    /// By id. [`Self::extend_problem`] assigns them.
    columns: BTreeMap<u32, u32>,
}

impl SumColumns {
    pub fn add_refinements<'a>(&mut self, refinements: impl IntoIterator<Item = &'a Refinement>) {
        for node in refinements.into_iter().flat_map(|refinement| refinement.subtree.nodes()) {
            if let SubtreeNode::Branch(branch) = node
                && branch.is_on_sum()
            {
                self.columns.insert(branch.column, 0);
            }
        }
    }

    pub fn extend_problem(&mut self, presolved: &Problem) -> Problem {
        let columns = self.columns.values_mut().zip(presolved.column_count() as u32..);
        columns.for_each(|(column, index)| *column = index);
        append_named_sums(presolved, &Vec::from_iter(self.columns.keys().copied()))
    }
}

pub(super) fn convert_refinement(refinement: &Refinement, sums: &SumColumns) -> AuditLine {
    let mut open_leaves = refinement.subtree.list_open_leaves(refinement.leaf_id).into_iter();
    let nodes = refinement.subtree.nodes().iter().map(|node| match *node {
        SubtreeNode::Branch(branch) => {
            let column = *sums.columns.get(&branch.column).unwrap_or(&branch.column);
            AuditNode::Branch { column, value: branch.value }
        }
        SubtreeNode::Closed { solution_count } => AuditNode::Closed { solution_count },
        SubtreeNode::Open { .. } => {
            let (id, bound) = open_leaves.next().expect("both lists are in preorder");
            AuditNode::Open { leaf_id: id.to_string(), bound: encode_number(bound) }
        }
    });
    AuditLine::Refinement {
        leaf_id: refinement.leaf_id.to_string(),
        cutoff: encode_number(refinement.cutoff),
        nodes: nodes.collect(),
    }
}

/// JSON has no infinity, so it becomes the string `inf` or `-inf`.
/// Returns the field `level` of a header. `values` is the solution of that level.
fn describe_level(
    model: &JobModel,
    level_index: usize,
    submitted_model: &JobModel,
    values: Option<&[f64]>,
) -> Option<Value> {
    let level = model.get_levels().get(level_index)?;
    let limiting_values = values.filter(|_| level_index + 1 < model.get_levels().len());
    let completion = limiting_values.and_then(|values| {
        model.build_completion_problem(level_index, &submitted_model.literal_sides, values)
    });
    let encode_sides = |&(index, lower, upper): &(usize, f64, f64)| {
        json!([index, encode_number(lower), encode_number(upper)])
    };
    let completion = completion.map(|completion| {
        let (sides, first_limit_row) =
            (&completion.literal_sides, completion.get_first_limit_row());
        let rows = sides.rows.iter().filter(|entry| entry.0 < first_limit_row);
        json!({
            "rows": Vec::from_iter(rows.map(encode_sides)),
            "columns": Vec::from_iter(sides.columns.iter().map(encode_sides)),
            "unbounded_columns": completion.unbounded_columns,
            "is_violation_excluded": completion.is_violation_excluded,
        })
    });
    Some(json!({
        "scale": level.scale,
        "tolerances": [level.absolute_tolerance, level.relative_tolerance],
        "tolerance_terms": level.tolerance_terms,
        "completion": completion,
    }))
}

pub(super) fn encode_number(value: f64) -> Value {
    if value.is_finite() { json!(value) } else { json!(value.to_string()) }
}

pub(super) fn format_presolved_mps(problem: Problem) -> MpsText {
    MpsText(Box::new(Model {
        name: "presolved".to_owned(),
        sense: Sense::Minimize,
        column_names: (0..problem.column_count()).map(|column| format!("c{column}")).collect(),
        row_names: (0..problem.row_count()).map(|row| format!("r{row}")).collect(),
        problem,
    }))
}
