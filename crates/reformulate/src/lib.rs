//! Turns a user's model into the linear model that a job solves, and maps solutions between them.
//!
//! Invariants:
//! - The user's columns and rows keep their indices. Auxiliary ones follow them, and have a space in
//!   their names.
//! - The feasible points of the linear model, without their auxiliary columns, are exactly the points
//!   that meet the logical constraints and the rows that are not relaxed. No bound is ever guessed.
//!   Rows with the default penalty are not relaxed if their slack columns would pay for the rounding of the data.
//! - [`JobModel::extend_values`] gives such a point its cheapest auxiliary values, and
//!   [`Penalties::remove_excess_charges`] does that for a solution before it is ranked.
//! - A linear model without options is unchanged, and so is its blob.

mod bounds;
mod canonical;
mod changes;
mod cost_range;
mod default_penalty;
mod derivations;
mod draft;
mod job_model;
mod logic;
mod penalties;
mod penalty_trials;
mod relaxation;

use std::{sync::Arc, time::Duration};

pub use canonical::canonicalize_model;
pub use job_model::{Evaluation, JobModel, RowViolation};
pub use penalties::Penalties;
pub use relaxation::RowPattern;
use shunter_model::{Logic, Model, Problem};

/// With a larger penalty, a sum of penalties would round the costs away.
pub const MAX_PENALTY: f64 = 1e15;

/// Deducts its work, in estimated microseconds, from its second argument. Returns a proven optimum, or
/// `None` once that is used up or its third argument is true, or if only amplified violations give a solution.
pub type MipSolver = fn(&Problem, &mut f64, &dyn Fn() -> bool) -> Option<Vec<f64>>;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Of several patterns that match a row, the last one applies.
    pub relaxed_rows: Vec<RowPattern>,
    pub change_penalty: Option<ChangePenalty>,
    /// Each feasible point must have exactly one feasible choice of the auxiliary columns.
    pub is_counting: bool,
    /// Without it, the default penalty of a model with integer columns is never confirmed by a solve.
    pub solve_mip: Option<MipSolver>,
    /// The job's time limit, which limits the estimated work and the trials of the default penalty.
    pub time_limit: Option<Duration>,
    /// The model of an earlier submit with the same `relaxed_rows`, whose default penalty is reused.
    pub earlier_model: Option<Arc<JobModel>>,
}

/// Charges `penalty` for each unit by which an integer column differs from `reference`.
#[derive(Clone, Debug)]
pub struct ChangePenalty {
    pub penalty: f64,
    /// One per column. `None` is not charged.
    pub reference: Vec<Option<f64>>,
}

/// The error is a message for the user.
pub fn reformulate_model(
    model: Model,
    logic: &Logic,
    options: &Options,
) -> Result<JobModel, String> {
    reformulate_until_stopped(model, logic, options, &|| false)
}

/// As [`reformulate_model`], but fails once `should_stop` returns true, which it must keep doing.
pub fn reformulate_until_stopped(
    model: Model,
    logic: &Logic,
    options: &Options,
    should_stop: &dyn Fn() -> bool,
) -> Result<JobModel, String> {
    let model = build_job_model(model, logic, options, should_stop)?;
    if should_stop() { Err("the reformulation was stopped".into()) } else { Ok(model) }
}

fn build_job_model(
    model: Model,
    logic: &Logic,
    options: &Options,
    should_stop: &dyn Fn() -> bool,
) -> Result<JobModel, String> {
    let has_penalties = !options.relaxed_rows.is_empty() || options.change_penalty.is_some();
    if logic.is_empty() && !has_penalties {
        return Ok(JobModel { linear: model, mapping: None, literal_sides: Default::default() });
    }
    if options.is_counting && has_penalties {
        return Err("count cannot be combined with relax_rows or change_penalty".into());
    }
    let mut draft = draft::Draft::new(model);
    if let Some(change_penalty) = &options.change_penalty {
        draft.charge_changes(change_penalty)?;
    }
    let slacks = draft.relax_rows(&options.relaxed_rows, logic)?;
    // This follows the relaxation, because a relaxed row implies no bound.
    let derivations = draft.linearize_logic(logic, options.is_counting)?;
    draft.raise_default_penalty(&slacks, options, should_stop);
    draft.mapping.definitions.extend(derivations.map(job_model::Definition::Derivations));
    Ok(draft.into_job_model())
}
