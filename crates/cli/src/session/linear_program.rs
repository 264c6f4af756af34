//! Applies the arrays of a request to a loaded linear program, and solves it.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use serde::Deserialize;
use serde_json::json;
use shunter_client::ApiError;
use shunter_model::{
    AllowanceOptions, Logic, Problem, ProblemBuilder, Sense, SparseMatrix, apply_allowances,
};
use shunter_parallel::ThreadPool;
use shunter_search::{BasisStatus, LpOutcome, LpSession, misses_side_by_rounding};

use super::message::{Arrays, Reply};

/// Its arrays are those that have changed, in the user's sense. A new matrix comes with all vectors.
#[derive(Deserialize)]
pub struct SolveRequest {
    model_id: u64,
    objective_offset: f64,
    is_maximization: bool,
    threads: Option<usize>,
    time_limit: Option<f64>,
    feasibility_tolerance: Option<f64>,
}

pub struct LoadedProgram {
    /// As the user states it: in that sense, and without allowances.
    stated: Problem,
    /// Ascending. They identify a column or row across changes of the matrix.
    column_ids: Vec<u64>,
    row_ids: Vec<u64>,
    session: LpSession,
}

/// After an error, the model is not loaded.
pub fn solve_program(
    programs: &mut HashMap<u64, LoadedProgram>,
    request: SolveRequest,
    arrays: Arrays,
    is_orphaned: &(dyn Fn() -> bool + Sync),
) -> Result<Reply, ApiError> {
    let start = Instant::now();
    let time_limit = request.time_limit.map(Duration::try_from_secs_f64).transpose();
    let time_limit = time_limit.map_err(ApiError::bad_input)?.unwrap_or(Duration::MAX);
    let sense = if request.is_maximization { Sense::Maximize } else { Sense::Minimize };
    shunter_parallel::set_thread_limit(request.threads.unwrap_or(usize::MAX));
    let mut program = update_program(programs.remove(&request.model_id), &request, sense, arrays)?;
    let (session, problem) = (&mut program.session, &program.stated);
    let first_iteration = session.get_iteration_count();
    let outcome = ThreadPool::for_nonzero_count(problem.nonzero_count())
        .run_work(|| session.solve(&|| start.elapsed() >= time_limit || is_orphaned()));
    let mut reply = describe_outcome(outcome, sense);
    reply.fields["iteration_count"] = json!(session.get_iteration_count() - first_iteration);
    let statuses = Vec::from_iter(session.get_basis().into_iter().map(|status| status as u8));
    let (column_statuses, row_statuses) = statuses.split_at(problem.column_count());
    reply.add_array("column_statuses", column_statuses);
    reply.add_array("row_statuses", row_statuses);
    programs.insert(request.model_id, program);
    Ok(reply)
}

/// Decides whether the solution `values` of a whole program has to list its zeros, as the file of a job would: `fix` of
/// only the nonzero values must admit it.
pub fn check_fixing(
    mut arrays: Arrays,
    feasibility_tolerance: Option<f64>,
) -> Result<Reply, ApiError> {
    let values = arrays.take_required::<f64>("values")?;
    let row_count = arrays.take_required::<u64>("row_ids")?.len();
    let mut problem = read_matrix(&mut arrays, values.len(), row_count)?;
    read_vectors(&mut arrays, &mut problem)?;
    let fixings = Vec::from_iter(values.iter().copied().enumerate().filter(|entry| entry.1 != 0.0));
    let options = AllowanceOptions { feasibility_tolerance, fixings };
    let fixed = apply_allowances(&problem, &Logic::default(), &options).0;
    let needs_zeros = !options.fixings.is_empty() && misses_side_by_rounding(&fixed, &values);
    Ok(Reply::new(json!({ "needs_zeros": needs_zeros })))
}

fn update_program(
    previous: Option<LoadedProgram>,
    request: &SolveRequest,
    sense: Sense,
    mut arrays: Arrays,
) -> Result<LoadedProgram, ApiError> {
    let ids = arrays.take_optional("column_ids")?.zip(arrays.take_optional("row_ids")?);
    let mut stated = match (&ids, &previous) {
        (Some((column_ids, row_ids)), _) => {
            read_matrix(&mut arrays, column_ids.len(), row_ids.len())?
        }
        (None, Some(previous)) => previous.stated.clone(),
        (None, None) => {
            return Err(ApiError::bad_input(format!(
                "model_id {} is not loaded",
                request.model_id
            )));
        }
    };
    stated.objective_offset = request.objective_offset;
    read_vectors(&mut arrays, &mut stated)?;
    if ids.is_some() {
        stated.validate().map_err(ApiError::bad_input)?;
    }
    let problem = build_canonical_problem(&stated, sense, request.feasibility_tolerance);
    let mut program = match (ids, previous) {
        (Some((column_ids, row_ids)), Some(mut previous)) => {
            let find_column = |id| previous.column_ids.binary_search(id).ok();
            let find_row =
                |id| Some(previous.column_ids.len() + previous.row_ids.binary_search(id).ok()?);
            let sources = column_ids.iter().map(find_column).chain(row_ids.iter().map(find_row));
            previous.session.change_matrix(&problem, &Vec::from_iter(sources));
            LoadedProgram { stated, column_ids, row_ids, session: previous.session }
        }
        (None, Some(mut previous)) => {
            previous.session.change_vectors(&problem);
            LoadedProgram { stated, ..previous }
        }
        (ids, None) => {
            let (column_ids, row_ids) = ids.unwrap_or_default();
            LoadedProgram { stated, column_ids, row_ids, session: LpSession::new(&problem) }
        }
    };
    if let Some(codes) = arrays.take_optional::<u8>("statuses")? {
        use BasisStatus::{AtLower, AtUpper, AtZero, Basic};
        let statuses = [AtLower, Basic, AtUpper, AtZero];
        let convert_code = |&code: &u8| statuses.get(usize::from(code)).copied().unwrap_or(AtZero);
        program.session.set_basis(&Vec::from_iter(codes.iter().map(convert_code)));
    }
    Ok(program)
}

/// Returns a problem whose vectors have their lengths, but not their values.
fn read_matrix(
    arrays: &mut Arrays,
    column_count: usize,
    row_count: usize,
) -> Result<Problem, ApiError> {
    let columns = SparseMatrix {
        starts: arrays.take_required("column_starts")?.into(),
        indices: arrays.take_required("entry_rows")?.into(),
        values: arrays.take_required("entry_values")?.into(),
    };
    let has_valid_layout = columns.starts.len() == column_count + 1
        && columns.starts.is_sorted()
        && [columns.indices.len(), columns.values.len()]
            == [columns.starts[column_count] as usize; 2]
        && columns.indices.iter().all(|&row| (row as usize) < row_count);
    if !has_valid_layout {
        return Err(ApiError::bad_input("column_starts or entry_rows is out of range"));
    }
    let create_zeros = |count: usize| vec![0.0; count].into();
    Ok(Problem {
        objective: create_zeros(column_count),
        column_lower: create_zeros(column_count),
        column_upper: create_zeros(column_count),
        is_integer: vec![false; column_count].into(),
        row_lower: create_zeros(row_count),
        row_upper: create_zeros(row_count),
        rows: columns.transpose(row_count),
        columns,
        ..ProblemBuilder::default().build()
    })
}

fn read_vectors(arrays: &mut Arrays, problem: &mut Problem) -> Result<(), ApiError> {
    for (name, target) in [
        ("costs", &mut problem.objective),
        ("column_lower", &mut problem.column_lower),
        ("column_upper", &mut problem.column_upper),
        ("row_lower", &mut problem.row_lower),
        ("row_upper", &mut problem.row_upper),
    ] {
        let Some(values) = arrays.take_optional::<f64>(name)? else { continue };
        if values.len() != target.len() || values.iter().any(|value| value.is_nan()) {
            let message = format!("{name} does not have {} numbers", target.len());
            return Err(ApiError::bad_input(message));
        }
        *target = values.into();
    }
    Ok(())
}

/// Returns the problem that a job would solve for a file with the numbers of `stated`.
fn build_canonical_problem(
    stated: &Problem,
    sense: Sense,
    feasibility_tolerance: Option<f64>,
) -> Problem {
    let minimization = Problem {
        objective: stated.objective.iter().map(|&cost| sense.convert_objective(cost)).collect(),
        objective_offset: sense.convert_objective(stated.objective_offset),
        ..stated.clone()
    };
    let options = AllowanceOptions { feasibility_tolerance, ..AllowanceOptions::default() };
    apply_allowances(&minimization, &Logic::default(), &options).0
}

fn describe_outcome(outcome: LpOutcome, sense: Sense) -> Reply {
    let convert_values =
        |values: &[f64]| Vec::from_iter(values.iter().map(|&value| sense.convert_objective(value)));
    let (status, objective, bound, arrays) = match outcome {
        LpOutcome::Optimal { values, bound, duals } => {
            let arrays = vec![
                ("values", values),
                ("row_duals", convert_values(&duals.row_duals)),
                ("reduced_costs", convert_values(&duals.reduced_costs)),
            ];
            ("optimal", Some(duals.objective), Some(bound), arrays)
        }
        LpOutcome::Infeasible { farkas_ray } => {
            ("infeasible", None, None, Vec::from_iter(farkas_ray.map(|ray| ("farkas_ray", ray))))
        }
        LpOutcome::Unbounded { ray } => {
            ("unbounded", None, None, Vec::from_iter(ray.map(|ray| ("unbounded_ray", ray))))
        }
        LpOutcome::Interrupted { bound } => ("time_limit", None, Some(bound), Vec::new()),
        LpOutcome::Undecided => ("failed", None, None, Vec::new()),
    };
    // An infinite bound becomes null.
    let mut reply = Reply::new(json!({
        "status": status,
        "objective": objective.map(|objective| sense.convert_objective(objective)),
        "bound": bound.map(|bound| sense.convert_objective(bound.get_value())),
    }));
    arrays.iter().for_each(|(name, values)| reply.add_array(name, values));
    reply
}
