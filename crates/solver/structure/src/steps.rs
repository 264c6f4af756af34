//! The table of steps, and the contract between a step and the stage.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_model::Problem;
use shunter_settings::Switch;

use crate::{
    Options,
    choices::Choices,
    column_map::ColumnMap,
    diagrams,
    networks::{PathNetwork, detect_path_networks, paths, projection},
    timetables::{cycles, tensions},
};

pub(crate) struct Step {
    /// Its name, without the prefix `structure.`, is that of the step in the log and in the audit export.
    pub switch: &'static Switch,
    /// Whether the step maps the feasible points one to one.
    pub keeps_count: bool,
    /// Returns `None` if the problem lacks the structure. Its result is discarded after a stop.
    pub reformulate: fn(&Context) -> Option<StepResult>,
}

/// Steps that replace columns come first, so that no later step removes a kept column.
pub(crate) const STEPS: &[Step] = &[
    Step { switch: &projection::SWITCH, keeps_count: false, reformulate: projection::reformulate },
    Step { switch: &paths::SWITCH, keeps_count: true, reformulate: paths::reformulate },
    Step { switch: &diagrams::SWITCH, keeps_count: false, reformulate: diagrams::reformulate },
    Step { switch: &tensions::SWITCH, keeps_count: false, reformulate: tensions::reformulate },
    Step { switch: &cycles::SWITCH, keeps_count: true, reformulate: cycles::reformulate },
    Step {
        switch: &crate::line_options::SWITCH,
        keeps_count: true,
        reformulate: crate::line_options::reformulate,
    },
    Step {
        switch: &crate::products::SWITCH,
        keeps_count: true,
        reformulate: crate::products::reformulate,
    },
    Step {
        switch: &crate::line_counts::SWITCH,
        keeps_count: true,
        reformulate: crate::line_counts::reformulate,
    },
    Step {
        switch: &crate::hulls::SWITCH,
        keeps_count: true,
        reformulate: crate::hulls::reformulate,
    },
];

/// The input of a step. It caches the detections that several steps use.
pub(crate) struct Context<'a> {
    pub problem: Problem,
    /// The kept columns of the previous step.
    pub kept_columns: Vec<u32>,
    /// Whether the step has to return a proof.
    pub is_audited: bool,
    /// Whether the step has to keep the number of points below any cutoff.
    pub is_counting: bool,
    stop: &'a AtomicBool,
    choices: OnceLock<Choices>,
    path_networks: OnceLock<Vec<PathNetwork>>,
}

impl<'a> Context<'a> {
    pub fn new(
        problem: Problem,
        kept_columns: Vec<u32>,
        Options { is_audited, is_counting }: Options,
        stop: &'a AtomicBool,
    ) -> Self {
        Self {
            problem,
            kept_columns,
            is_audited,
            is_counting,
            stop,
            choices: OnceLock::new(),
            path_networks: OnceLock::new(),
        }
    }

    /// Returns a context in which a step can test what a later one would find in its result `problem`.
    pub fn create_trial(&self, problem: Problem) -> Self {
        Self::new(
            problem,
            Vec::new(),
            Options { is_audited: false, is_counting: self.is_counting },
            self.stop,
        )
    }

    pub fn should_stop(&self) -> bool {
        self.stop.load(Relaxed)
    }

    /// Call it outside of parallel loops, because the detection is one itself.
    pub fn get_choices(&self) -> &Choices {
        self.choices.get_or_init(|| Choices::detect(&self.problem))
    }

    /// Call it outside of parallel loops, as [`Self::get_choices`].
    pub fn get_path_networks(&self) -> &[PathNetwork] {
        self.path_networks.get_or_init(|| detect_path_networks(&self.problem))
    }
}

pub(crate) struct StepResult {
    pub problem: Problem,
    pub map: ColumnMap,
    /// The ascending columns of `problem` that presolve must not substitute.
    pub kept_columns: Vec<u32>,
    /// What the step found, for the log.
    pub summary: String,
    /// An object whose `method` selects the checker in `tests/audit`. It is `Some` if the context is audited.
    pub proof: Option<serde_json::Value>,
}
