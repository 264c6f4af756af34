//! Turns a user's model into the linear model that a job solves, and maps solutions between them.
//!
//! Invariants:
//! - The user's columns and rows keep their indices. Auxiliary ones follow them, and have a space in
//!   their names.
//! - The feasible points of the linear model, without their auxiliary columns, are exactly the points
//!   that meet the logical constraints and the rows that are not relaxed. No bound is ever guessed.
//! - With several objective levels, the result is the model of the first one. All levels have the same columns.
//! - [`JobModel::extend_values`] gives such a point its cheapest auxiliary values, and
//!   [`Penalties::remove_excess_charges`] does that for a solution before it is ranked.
//! - A linear model without options is unchanged, and so is its blob.

mod bounds;
mod canonical;
mod changes;
mod charged_sides;
mod completion_problem;
mod derivations;
mod draft;
mod dual_program;
mod fixed_model;
mod job_model;
mod level_limit;
mod levels;
mod logic;
mod magnitudes;
mod penalties;
mod relaxation;
mod stated_model;
mod stored_charges;

pub use canonical::{StatedResult, canonicalize_model};
pub use completion_problem::CompletionProblem;
pub use dual_program::{DualOptions, DualProgram};
pub use job_model::{Evaluation, JobModel, RowViolation};
pub use level_limit::{CompletedLevel, LevelSolution};
pub use magnitudes::check_integer_magnitudes;
pub use penalties::Penalties;
pub use relaxation::RowPattern;
use shunter_model::{AuxiliaryColumns, Logic, Model, ObjectiveLevel};
pub use stated_model::restore_fractional_bounds;

/// With a larger penalty, a sum of penalties would round the costs away.
pub const MAX_PENALTY: f64 = 1e15;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Of several patterns that match a row, the last one applies.
    pub relaxed_rows: Vec<RowPattern>,
    pub change_penalty: Option<ChangePenalty>,
    /// Each feasible point must have exactly one feasible choice of the auxiliary columns.
    pub is_counting: bool,
    /// See [`shunter_model::ParsedModel::levels`].
    pub levels: Vec<ObjectiveLevel>,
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
    let has_penalties = !options.relaxed_rows.is_empty() || options.change_penalty.is_some();
    if logic.is_empty() && !has_penalties && options.levels.is_empty() {
        return Ok(JobModel { linear: model, mapping: None, literal_sides: Default::default() });
    }
    if options.is_counting && has_penalties {
        return Err("count cannot be combined with relax_rows or change_penalty".into());
    }
    let is_unique =
        |columns: &AuxiliaryColumns| matches!(columns, AuxiliaryColumns::Product { .. });
    if options.is_counting && !logic.auxiliary_columns.iter().all(is_unique) {
        return Err(
            "count cannot be combined with MAX, MIN, ABS or piecewise-linear functions".into()
        );
    }
    if !options.levels.is_empty() && options.is_counting {
        return Err("count cannot be combined with several objectives".into());
    }
    // The penalty would belong to the last level, so the others would violate its rows at no cost.
    if !options.levels.is_empty() && options.relaxed_rows.iter().any(|rows| rows.penalty.is_some())
    {
        return Err(
            "relax_rows: a model with several objectives takes no PENALTY; omit it, and the \
                    violation ranks before them"
                .into(),
        );
    }
    let mut draft = draft::Draft::new(model);
    if let Some(change_penalty) = &options.change_penalty {
        draft.charge_changes(change_penalty)?;
    }
    let slack_columns = draft.relax_rows(&options.relaxed_rows, logic)?;
    // This follows the relaxation, because a relaxed row implies no bound.
    let derivations = draft.linearize_logic(logic, options.is_counting)?;
    draft.add_levels(&slack_columns, &options.levels);
    draft.mapping.definitions.extend(derivations.map(job_model::Definition::Derivations));
    Ok(draft.into_job_model())
}
