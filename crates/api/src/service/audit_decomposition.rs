//! The `decomposition` line of the audit export.

use serde_json::{Value, json};
use shunter_client::ApiError;
use shunter_decompose::{BlockRecord, Certificate, CutRecord, TreeRecord};

use super::audit::{convert_open_leaf, convert_refinement, encode_number, format_presolved_mps};

pub(super) fn convert_certificate(
    certificate: Certificate,
    implied_integers: &[usize],
) -> Result<Value, ApiError> {
    let column_bounds = certificate.column_bounds.iter().map(|&(column, lower, upper)| {
        json!({ "column": column, "lower": encode_number(lower), "upper": encode_number(upper) })
    });
    let linking_rows = (certificate.linking_rows.iter())
        .map(|(row, multiplier)| json!({ "row": row, "multiplier": multiplier }));
    let copies = certificate.copies.iter().map(|(column, block, multiplier)| {
        json!({ "column": column, "block": block, "multiplier": multiplier })
    });
    let blocks: Result<Value, _> = certificate.blocks.into_iter().map(convert_block).collect();
    Ok(json!({
        "bound": encode_number(certificate.bound),
        "objective_limit": encode_number(certificate.objective_limit),
        "implied_integers": implied_integers,
        "cuts": Value::from_iter(certificate.cuts.iter().map(convert_cut)),
        "column_bounds": Value::from_iter(column_bounds),
        "linking_rows": Value::from_iter(linking_rows),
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
    Ok(json!({
        "factor": tree.factor,
        "offset": tree.offset,
        "presolved_mps": format_presolved_mps(tree.presolved),
        "root_leaf_id": tree.root_id.to_string(),
        "refinements": Vec::from_iter(tree.refinements.iter().map(convert_refinement)),
        "open_leaves": Vec::from_iter(tree.open_leaves.iter().map(convert_open_leaf)),
    }))
}
