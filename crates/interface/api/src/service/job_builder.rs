//! Builds the model and the starts of a job from a submission, without access to the cluster.

use bytes::Bytes;
use shunter_client::{ApiError, JobOptions, ModelSummary, Upload};
use shunter_model::{
    AllowanceOptions, Model, NamedSolution, ObjectiveLevel, ParsedModel, add_optional_lists,
    compress_blob,
};
use shunter_reformulate::{
    ChangePenalty, Options, RowPattern, canonicalize_model, check_integer_magnitudes,
    reformulate_model, restore_fractional_bounds,
};

use super::{
    detail::list_allowance_names,
    levels::{LevelSummary, summarize_levels},
    request::MAX_LABEL_BYTES,
    start::{PreparedStart, parse_fixings, parse_upload, prepare_start},
    submission::{Submission, get_content},
    variable_keys::{KeyedSolution, parse_variable_keys},
};

pub struct BuiltJob {
    pub model_blob: Bytes,
    /// Its `hash` is empty.
    pub summary: ModelSummary,
    /// The solution of `start_job`, and then the start file if that differs.
    pub starts: Vec<PreparedStart>,
    /// Without those of `starts`.
    pub warnings: Vec<String>,
    pub levels: Vec<LevelSummary>,
}

/// `job_solution` is the solution of `start_job`.
pub fn build_job(
    submission: Submission,
    job_solution: Option<KeyedSolution>,
) -> Result<BuiltJob, ApiError> {
    let ParsedModel { mut model, mut logic, levels, mut warnings } = submission.model;
    let fixings = submission.fix.as_ref().map(|fix| parse_fixings(&model, fix, &mut warnings));
    let (fixings, stated_result) = fixings.transpose()?.unwrap_or_default();
    let (fixed_count, feasibility_tolerance) =
        (fixings.len(), submission.options.feasibility_tolerance);
    let allowance_options = AllowanceOptions { feasibility_tolerance, fixings };
    let (literal, literal_logic) = (model.problem.clone(), logic.clone());
    let patterns = submission.options.relax_rows.iter().map(|text| text.parse());
    let relaxed_rows: Vec<_> = patterns.collect::<Result<_, _>>().map_err(ApiError::bad_input)?;
    let literal_sides = canonicalize_model(
        &mut model,
        &mut logic,
        &allowance_options,
        &relaxed_rows,
        stated_result,
    );
    let stated = restore_fractional_bounds(&model.problem, &literal, &allowance_options.fixings);
    drop(literal);
    if submission.options.count {
        check_countable(&model)?;
    }
    let file_solution =
        submission.start.as_ref().map(|start| parse_upload(start, &model)).transpose()?;
    let keys = parse_variable_keys(get_content(&submission.variable_keys), &model.column_names)?;
    let job_solution =
        job_solution.map(|solution| solution.rename_variables(&model.column_names, &keys));
    let reference = file_solution.as_ref().or(job_solution.as_ref());
    let options =
        build_reformulation_options(&submission.options, &model, reference, relaxed_rows, levels)?;
    // The name may come from the file name, which is no part of the model's identity.
    let name = std::mem::take(&mut model.name);
    let mut summary = ModelSummary {
        name: name[..name.floor_char_boundary(MAX_LABEL_BYTES)].to_owned(),
        hash: String::new(),
        is_maximization: model.sense == shunter_model::Sense::Maximize,
        row_count: model.problem.row_count(),
        column_count: model.problem.column_count(),
        integer_count: model.problem.is_integer.iter().filter(|&&is_integer| is_integer).count(),
        nonzero_count: model.problem.nonzero_count(),
        fixed_count,
        has_variable_keys: !keys.is_empty(),
        allowance_count: 0,
        allowance_names: Vec::new(),
    };
    let parse_blocks = |upload: Upload| {
        shunter_model::parse_decomposition(&*upload.content, &upload.file_name, &model)
            .map_err(ApiError::bad_file)
    };
    let mut row_blocks = submission.decomposition.map(parse_blocks).transpose()?;
    let mut model = reformulate_model(model, &logic, &options).map_err(ApiError::bad_input)?;
    model.linear.problem = model.linear.problem.round_integer_rows();
    model.set_literal_sides(literal_sides, &literal_logic, &logic);
    let constraints = model.list_stated_constraints(&stated, &logic);
    drop(stated);
    (summary.allowance_count, summary.allowance_names) = list_allowance_names(&model);
    check_integer_magnitudes(&model.linear).map_err(ApiError::bad_input)?;
    row_blocks.iter_mut().for_each(|blocks| blocks.resize(model.linear.problem.row_count(), None));
    let solutions = job_solution.iter().chain(&file_solution);
    let mut starts = Vec::from_iter(solutions.map(|solution| prepare_start(&model, solution)));
    starts.dedup_by(|later, earlier| later.blob == earlier.blob);
    let row_blocks = row_blocks.unwrap_or_default();
    let model_blob = model.encode_blob_with_blocks(&row_blocks);
    let model_blob =
        add_optional_lists(model_blob, &row_blocks, &model.literal_sides, &keys, &constraints);
    Ok(BuiltJob {
        model_blob: Bytes::from_owner(compress_blob(model_blob)),
        summary,
        warnings,
        starts,
        levels: summarize_levels(&model),
    })
}

fn build_reformulation_options(
    options: &JobOptions,
    model: &Model,
    reference: Option<&NamedSolution>,
    relaxed_rows: Vec<RowPattern>,
    levels: Vec<ObjectiveLevel>,
) -> Result<Options, ApiError> {
    let create_penalty = |penalty| -> Result<_, ApiError> {
        let message = "change_penalty needs start, or a start_job that has a solution";
        let reference = reference.ok_or_else(|| ApiError::bad_input(message))?;
        Ok(ChangePenalty { penalty, reference: model.match_solution(reference).values })
    };
    Ok(Options {
        relaxed_rows,
        change_penalty: options.change_penalty.map(create_penalty).transpose()?,
        is_counting: options.count,
        levels,
    })
}

/// Allows fixed continuous columns, such as the constants that PuLP and Pyomo write.
fn check_countable(model: &Model) -> Result<(), ApiError> {
    let problem = &model.problem;
    let is_continuous = |&column: &usize| {
        !problem.is_integer[column] && problem.column_lower[column] < problem.column_upper[column]
    };
    if let Some(column) = (0..problem.column_count()).find(is_continuous) {
        let name = &model.column_names[column];
        let message =
            format!("count needs a pure integer model, but variable {name} is continuous");
        return Err(ApiError::bad_input(message));
    }
    Ok(())
}
