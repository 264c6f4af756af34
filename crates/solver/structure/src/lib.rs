//! Finds the structure of a canonical model, and reformulates it exactly. See `docs/structure.md`.
//!
//! The stage runs before presolve, which would hide the structure. Each step reads the result of the previous one.
//!
//! Invariants:
//! - Every feasible point of the result restores to a feasible point of the input with the same objective, and the
//!   two optimal values are equal. A step with `keeps_count` maps the feasible points one to one.
//! - A step uses integer or decimal arithmetic only. It takes no side or coefficient for a nearby number.
//! - With [`Options::is_audited`], each step leaves a proof that `tests/audit` confirms.
//! - Limits count work and not time, so the result is the same in a `shunter_parallel::ThreadPool` of any size.

mod choices;
mod column_map;
mod diagrams;
mod extension;
mod hulls;
mod inequality;
mod integer_row;
mod line_counts;
mod line_options;
mod networks;
mod products;
mod record;
mod rewrite;
mod steps;
mod timetables;

use std::sync::atomic::AtomicBool;

use shunter_model::Problem;

use crate::steps::{Context, STEPS, StepResult};
pub use crate::{
    networks::{NetworkArc, PathNetwork, detect_path_networks},
    record::{AuditRecord, ProblemSize, Reformulation, StepReport},
};

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Skips the steps that do not keep the count of feasible points.
    pub is_counting: bool,
    /// Stores the model and the proof of each step.
    pub is_audited: bool,
}

/// An equivalent problem, and the maps between its columns and those of the input.
#[derive(Clone, Debug, PartialEq)]
pub struct Reformulated {
    pub problem: Problem,
    pub reformulation: Reformulation,
}

/// Runs the steps on `original`. Returns `None` if none of them applies, or if `stop` is set.
pub fn reformulate_problem(
    original: &Problem,
    options: &Options,
    stop: &AtomicBool,
) -> Option<Reformulated> {
    let mut context = Context::new(original.clone(), Vec::new(), *options, stop);
    let mut reformulation = Reformulation::default();
    for step in STEPS.iter().filter(|step| step.keeps_count || !options.is_counting) {
        let name = step.switch.get_name().trim_start_matches("structure.");
        let result = step.switch.run_method(|| (step.reformulate)(&context)).flatten();
        if context.should_stop() {
            return None;
        }
        tracing::debug!(step = name, is_applied = result.is_some(), "structure");
        let Some(StepResult { problem, map, kept_columns, summary, proof }) = result else {
            continue;
        };
        debug_assert!(problem.validate().is_ok(), "step={name} gave an invalid problem");
        assert_eq!(proof.is_some(), options.is_audited, "step={name} and its proof");
        let report = StepReport {
            step: name.to_owned(),
            summary,
            size_before: ProblemSize::measure(&context.problem),
            size_after: ProblemSize::measure(&problem),
        };
        reformulation.append_step(report, map, proof.map(|proof| (problem.clone(), proof)));
        context = Context::new(problem, kept_columns, *options, stop);
    }
    let Context { problem, kept_columns, .. } = context;
    reformulation.kept_columns = kept_columns;
    (!reformulation.is_empty()).then_some(Reformulated { problem, reformulation })
}
