//! `shunter session`: the child process of the Python package's `Model`.
//!
//! Invariant: it holds only a cache. Its parent has each model and its last basis, and may kill it at any time.

mod linear_program;
mod message;
mod model_file;

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufReader, BufWriter},
    os::fd::AsFd,
    path::PathBuf,
    process::ExitCode,
};

use serde::Deserialize;
use serde_json::json;
use shunter_client::ApiError;

use self::{
    linear_program::{SolveRequest, check_fixing, solve_program},
    message::{Reply, read_request},
};
use crate::CommandResult;

#[derive(Deserialize)]
struct Request {
    /// The models to unload first.
    released_ids: Vec<u64>,
    #[serde(flatten)]
    command: Command,
}

#[derive(Deserialize)]
#[serde(tag = "command", rename_all = "snake_case")]
enum Command {
    Read { path: PathBuf, format: Option<String> },
    Solve(SolveRequest),
    CheckFixing { feasibility_tolerance: Option<f64> },
}

/// Answers the requests on stdin until it ends.
pub fn serve_requests() -> CommandResult {
    // The buffer of `Stdout` would search the arrays for line breaks.
    let output = io::stdout().as_fd().try_clone_to_owned().map_err(ApiError::failed)?;
    let (mut input, mut output) = (BufReader::new(io::stdin()), BufWriter::new(File::from(output)));
    let (mut programs, parent) = (HashMap::new(), rustix::process::getppid());
    let is_orphaned = || rustix::process::getppid() != parent;
    while let Some((Request { released_ids, command }, arrays)) =
        read_request(&mut input).map_err(ApiError::bad_input)?
    {
        released_ids.iter().for_each(|model_id| _ = programs.remove(model_id));
        let reply = match command {
            Command::Read { path, format } => model_file::read_model_file(&path, format.as_deref()),
            Command::CheckFixing { feasibility_tolerance } => {
                check_fixing(arrays, feasibility_tolerance)
            }
            Command::Solve(request) => solve_program(&mut programs, request, arrays, &is_orphaned),
        };
        let reply = reply.unwrap_or_else(|error| Reply::new(json!(error)));
        reply.write_to(&mut output).map_err(ApiError::failed)?;
    }
    Ok(ExitCode::SUCCESS)
}
