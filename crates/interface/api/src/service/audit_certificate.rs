//! The `decomposition` or `dual_certificate` line of the audit export.

use serde_json::{Value, json};
use shunter_client::ApiError;
use shunter_decompose::{BlockRecord, Certificate, CutRecord, TreeRecord, read_certificate};
use shunter_search::{Prepared, presolve_proof};

use super::audit::{
    AuditLine, SumColumns, convert_open_leaf, convert_refinement, encode_number,
    format_presolved_mps,
};

/// Returns `None` for a root state without a certificate.
pub(super) fn convert_certificate(
    payload: &[u8],
    prepared: &Prepared,
) -> Result<Option<AuditLine>, ApiError> {
    if let Some(bound) = Prepared::read_clause_proof_bound(payload) {
        return Ok(Some(AuditLine::Decomposition(convert_clause_proof(bound, prepared))));
    }
    Ok(match read_certificate(payload, prepared.get_problem(), presolve_proof) {
        Some(certificate) => Some(AuditLine::Decomposition(convert_decomposition(
            certificate,
            &prepared.list_implied_integers(),
        )?)),
        None => convert_dual_certificate(payload, prepared).map(AuditLine::DualCertificate),
    })
}

/// States `bound` as that of a single block with all rows and columns.
fn convert_clause_proof(bound: f64, prepared: &Prepared) -> Value {
    let problem = prepared.get_problem();
    json!({
        "bound": encode_number(bound),
        "objective_limit": encode_number(f64::INFINITY),
        "implied_integers": prepared.list_implied_integers(),
        "cuts": [],
        "column_bounds": [],
        "linking_rows": [],
        "copies": [],
        "blocks": [{
            "columns": Value::from_iter(0..problem.column_count()),
            "rows": Value::from_iter(0..problem.row_count()),
            "cuts": [],
            "bound": encode_number((bound - problem.objective_offset).next_up()),
            "tree": null,
        }],
    })
}

fn convert_dual_certificate(payload: &[u8], prepared: &Prepared) -> Option<Value> {
    let certificate = prepared.decode_root_certificate(payload)?;
    let (problem, duals) = (&certificate.problem, &certificate.duals);
    let row_count = prepared.get_problem().row_count();
    let cuts = (row_count..problem.row_count()).map(|row| {
        convert_cut(&CutRecord {
            lower: problem.row_lower[row],
            upper: problem.row_upper[row],
            columns: problem.get_row(row).indices.into(),
            coefficients: problem.get_row(row).values.into(),
            multiplier: duals.multipliers[row],
        })
    });
    let rows = duals.multipliers[..row_count].iter().copied().enumerate();
    Some(json!({
        "bound": encode_number(certificate.evaluate_bound().get_value()),
        "objective_limit": encode_number(duals.objective_limit),
        "implied_integers": prepared.list_implied_integers(),
        "cuts": Value::from_iter(cuts),
        "column_bounds": convert_column_bounds(&duals.column_bounds),
        "rows": convert_multipliers(rows.filter(|entry| entry.1 != 0.0)),
        "is_ray": duals.is_ray,
        "may_need_correction": !duals.corrected_columns.is_empty(),
        "relaxed_mps": prepared.get_relaxed_problem().cloned().map(format_presolved_mps),
    }))
}

fn convert_column_bounds(bounds: &[(usize, f64, f64)]) -> Value {
    Value::from_iter(bounds.iter().map(|&(column, lower, upper)| {
        json!({ "column": column, "lower": encode_number(lower), "upper": encode_number(upper) })
    }))
}

fn convert_multipliers(rows: impl IntoIterator<Item = (usize, f64)>) -> Value {
    rows.into_iter()
        .map(|(row, multiplier)| json!({ "row": row, "multiplier": multiplier }))
        .collect()
}

fn convert_decomposition(
    certificate: Certificate,
    implied_integers: &[usize],
) -> Result<Value, ApiError> {
    let copies = certificate.copies.iter().map(|(column, block, multiplier)| {
        json!({ "column": column, "block": block, "multiplier": multiplier })
    });
    let blocks: Result<Value, _> = certificate.blocks.into_iter().map(convert_block).collect();
    Ok(json!({
        "bound": encode_number(certificate.bound),
        "objective_limit": encode_number(certificate.objective_limit),
        "implied_integers": implied_integers,
        "cuts": Value::from_iter(certificate.cuts.iter().map(convert_cut)),
        "column_bounds": convert_column_bounds(&certificate.column_bounds),
        "linking_rows": convert_multipliers(certificate.linking_rows),
        "copies": Value::from_iter(copies),
        "blocks": blocks?,
    }))
}

fn convert_cut(cut: &CutRecord) -> Value {
    json!({
        "lower": encode_number(cut.lower),
        "upper": encode_number(cut.upper),
        "columns": cut.columns,
        "coefficients": cut.coefficients,
        "multiplier": cut.multiplier,
    })
}

fn convert_block(block: BlockRecord) -> Result<Value, ApiError> {
    Ok(json!({
        "columns": block.columns,
        "rows": block.rows,
        "cuts": block.cuts,
        "bound": encode_number(block.bound),
        "tree": block.tree.map(convert_tree).transpose()?,
    }))
}

fn convert_tree(tree: TreeRecord) -> Result<Value, ApiError> {
    let mut sums = SumColumns::default();
    sums.add_refinements(&tree.refinements);
    let presolved = sums.extend_problem(&tree.presolved);
    let refinements =
        tree.refinements.iter().map(|refinement| convert_refinement(refinement, &sums));
    Ok(json!({
        "factor": tree.factor,
        "offset": tree.offset,
        "presolved_mps": format_presolved_mps(presolved),
        "root_leaf_id": tree.root_id.to_string(),
        "refinements": Vec::from_iter(refinements),
        "open_leaves": Vec::from_iter(tree.open_leaves.iter().map(convert_open_leaf)),
    }))
}
