//! What a search tells the user in `shunter log`.

use std::{cell::Cell, collections::VecDeque};

use parking_lot::Mutex;
use shunter_assignment::TaskKind;

/// Further lines are dropped until the process has taken these.
const MAX_PENDING_LINE_COUNT: usize = 16;

thread_local! {
    static METHOD: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Credits the solutions that this thread submits in `run` to `method`, unless an outer call has named one.
pub fn run_as_method<T>(method: &'static str, run: impl FnOnce() -> T) -> T {
    replace_method(METHOD.get().unwrap_or(method), run)
}

/// Credits the solutions that this thread submits in `run` to the pending start, whatever an outer call has named.
pub fn run_as_start_repair<T>(run: impl FnOnce() -> T) -> T {
    replace_method(shunter_assignment::START_REPAIR_METHOD, run)
}

/// Returns whether this thread is inside [`run_as_start_repair`].
pub fn is_repairing_start() -> bool {
    METHOD.get() == Some(shunter_assignment::START_REPAIR_METHOD)
}

fn replace_method<T>(method: &'static str, run: impl FnOnce() -> T) -> T {
    let outer_method = METHOD.replace(Some(method));
    let result = run();
    METHOD.set(outer_method);
    result
}

pub fn describe_method(kind: TaskKind) -> &'static str {
    match kind {
        TaskKind::Tree => "tree search",
        TaskKind::Relax | TaskKind::Separate => "root relaxation",
        TaskKind::Decompose => "decomposition",
        TaskKind::Construct => "construction",
        TaskKind::Improve => "neighbourhood search",
        TaskKind::PassMessages => "message passing",
        TaskKind::Satisfy => "conflict-driven search",
    }
}

#[derive(Default)]
pub struct SolverLog {
    lines: Mutex<Vec<(String, Option<f64>)>>,
    /// The objectives and the methods of the incumbents that the process has not taken yet, in the
    /// order of their descending objectives.
    solutions: Mutex<VecDeque<(f64, &'static str)>>,
}

impl SolverLog {
    /// `text` starts with a topic and a colon. `value` is an objective or a bound, which follows it in the
    /// sense of the user's model. Of the processes that log one topic, only one is heard.
    pub fn add_line(&self, text: String, value: Option<f64>) {
        let mut lines = self.lines.lock();
        lines.truncate(MAX_PENDING_LINE_COUNT - 1);
        lines.push((text, value));
    }

    pub fn take_lines(&self) -> Vec<(String, Option<f64>)> {
        std::mem::take(&mut self.lines.lock())
    }

    pub fn record_solution(&self, objective: f64) {
        let method = METHOD.get().unwrap_or(describe_method(TaskKind::Tree));
        self.solutions.lock().push_back((objective, method));
    }

    /// Returns the method that found the solution with `objective`, and forgets the worse solutions.
    pub fn take_method(&self, objective: f64) -> Option<&'static str> {
        let mut solutions = self.solutions.lock();
        let count = solutions.partition_point(|(other, _)| *other >= objective);
        solutions.drain(..count).next_back().map(|(_, method)| method)
    }
}
