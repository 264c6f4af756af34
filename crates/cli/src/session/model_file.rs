//! Sends the content of a model file as arrays, with the numbers that the file states.

use std::path::Path;

use clap::ValueEnum;
use serde_json::json;
use shunter_client::ApiError;
use shunter_model::{Format, ParsedModel, Sense, read_model_with_warnings};

use super::message::Reply;

pub fn read_model_file(path: &Path, format: Option<&str>) -> Result<Reply, ApiError> {
    let format = format.map(|name| Format::from_str(name, false)).transpose();
    let format = format.map_err(|cause| ApiError::bad_input(format!("format: {cause}")))?;
    let ParsedModel { model, logic, levels, warnings } =
        read_model_with_warnings(path, format).map_err(ApiError::bad_file)?;
    if levels.iter().any(|level| !level.tolerance_terms.is_empty()) {
        return Err(ApiError::bad_file(format!(
            "{}: a Model cannot hold Xpress's rule for RelTol; pass the file to shunter.solve",
            path.display()
        )));
    }
    let (problem, sense) = (logic.enforce_indicators(&model.problem, |_| true), model.sense);
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    let get_type = |column: usize| match problem.is_integer[column] {
        true if (lower[column], upper[column]) == (0.0, 1.0) => b'B',
        true => b'I',
        false => b'C',
    };
    let mut types = Vec::from_iter((0..problem.column_count()).map(get_type));
    for domain in &logic.semicontinuous {
        (lower[domain.column], upper[domain.column]) = (domain.lower, domain.upper);
        types[domain.column] = if problem.is_integer[domain.column] { b'N' } else { b'S' };
    }
    let indicators = logic.indicators.iter();
    let mut reply = Reply::new(json!({
        "name": model.name,
        "is_maximization": sense == Sense::Maximize,
        "objective_offset": sense.convert_objective(problem.objective_offset),
        "column_names": model.column_names,
        "row_names": model.row_names,
        "indicators": Vec::from_iter(indicators.map(|item| (item.row, item.condition))),
        "sets": logic.sets,
        "levels": levels,
        "warnings": warnings,
    }));
    let costs = Vec::from_iter(problem.objective.iter().map(|&cost| sense.convert_objective(cost)));
    reply.add_array("costs", &costs);
    reply.add_array("column_lower", &lower);
    reply.add_array("column_upper", &upper);
    reply.add_array("types", &types);
    reply.add_array("row_lower", &problem.row_lower);
    reply.add_array("row_upper", &problem.row_upper);
    reply.add_array("column_starts", &problem.columns.starts);
    reply.add_array("entry_rows", &problem.columns.indices);
    reply.add_array("entry_values", &problem.columns.values);
    Ok(reply)
}
