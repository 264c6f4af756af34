//! The solver log on stderr: a table of improvements, and a live line on a terminal.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use shunter_api::compute_gap;
use shunter_client::{
    JobStatus, LevelStatus, StartOutcome, format_count, format_gap, format_objective,
};

use crate::output::Output;

/// Without an improvement, the table gets a row at this interval.
const ROW_INTERVAL: Duration = Duration::from_secs(5);
/// Improvements share a row if they are closer than this fraction of the running time.
const IMPROVEMENT_INTERVAL_FRACTION: f64 = 0.05;
const ROWS_PER_HEADER: usize = 30;

pub struct SolverLog {
    output: Output,
    /// Hidden unless stderr is a terminal.
    live_line: ProgressBar,
    row_count: usize,
    last_row_at: Instant,
    last_objective: Option<f64>,
    last_level_number: Option<usize>,
    last_waiting_reason: Option<String>,
    last_start_outcome: StartOutcome,
    is_paused: bool,
}

impl SolverLog {
    pub fn start(job: &JobStatus, output: Output) -> Self {
        let model = &job.model;
        output.print_progress(&format!(
            "Job {}: {} {} rows, {} columns ({} integer), {} nonzeros",
            job.job_id,
            if model.is_maximization { "maximize," } else { "minimize," },
            format_count(model.row_count),
            format_count(model.column_count),
            format_count(model.integer_count),
            format_count(model.nonzero_count),
        ));
        let style = ProgressStyle::with_template("{wide_msg}").expect("the template is valid");
        let live_line =
            if output.is_quiet { ProgressBar::hidden() } else { ProgressBar::no_length() };
        Self {
            output,
            live_line: live_line.with_style(style),
            row_count: 0,
            last_row_at: Instant::now(),
            last_objective: None,
            last_level_number: None,
            last_waiting_reason: None,
            last_start_outcome: StartOutcome::Pending,
            is_paused: false,
        }
    }

    pub fn record_status(&mut self, job: &JobStatus) {
        if std::mem::take(&mut self.is_paused) {
            self.print_line("The cluster has a quorum again.");
        }
        if let Some(start) =
            job.start.as_ref().filter(|start| start.outcome != self.last_start_outcome)
        {
            self.last_start_outcome = start.outcome;
            self.print_line(&format!("Start: {start}"));
        }
        if let Some((number, level)) = job.find_current_level()
            && self.last_level_number.replace(number) != Some(number)
        {
            self.last_objective = None;
            self.print_line(&format!("Level {number} of {}: {}", job.levels.len(), level.name));
        }
        let job = &select_current_level(job);
        let is_improved = job.objective != self.last_objective;
        let row_age = self.last_row_at.elapsed();
        let is_improvement_due = self.last_objective.is_none()
            || row_age.as_secs_f64() >= IMPROVEMENT_INTERVAL_FRACTION * job.elapsed_seconds;
        let is_due = row_age >= ROW_INTERVAL || (is_improved && is_improvement_due);
        if job.waiting_reason.is_some() && !is_improved {
            // A reason that disappears at once, such as a worker that is still connecting, is noise.
            let is_lasting = row_age >= Duration::from_millis(400);
            if let Some(reason) = job.waiting_reason.as_ref().filter(|_| is_lasting)
                && self.last_waiting_reason.replace(reason.clone()).as_ref() != Some(reason)
            {
                self.print_line(&format!("Waiting: {reason}"));
            }
        } else if is_due || job.status.is_finished() {
            if self.row_count.is_multiple_of(ROWS_PER_HEADER) {
                let titles =
                    ["Time", "Nodes", "Open", "Objective", "Bound", "Gap", "Threads", "Phase"];
                self.print_line(&format_row(' ', titles.map(String::from)));
            }
            self.print_line(&format_status(if is_improved { '*' } else { ' ' }, job));
            self.row_count += 1;
            (self.last_row_at, self.last_objective) = (Instant::now(), job.objective);
            self.last_waiting_reason = None;
        }
        self.live_line.set_message(format_status('>', job));
    }

    pub fn record_quorum_loss(&mut self) {
        if !std::mem::replace(&mut self.is_paused, true) {
            self.print_line("Paused: the cluster has no quorum. Waiting for it to return.");
        }
    }

    fn print_line(&self, text: &str) {
        self.live_line.suspend(|| self.output.print_progress(text));
    }
}

impl Drop for SolverLog {
    fn drop(&mut self) {
        self.live_line.finish_and_clear();
    }
}

/// Returns `job` with the objective, bound and gap of the level that it searches.
fn select_current_level(job: &JobStatus) -> JobStatus {
    match job.find_current_level().filter(|&(number, _)| number < job.levels.len()) {
        Some((_, &LevelStatus { objective, bound, .. })) => {
            JobStatus { objective, bound, gap: compute_gap(objective, bound), ..job.clone() }
        }
        None => job.clone(),
    }
}

fn format_status(marker: char, job: &JobStatus) -> String {
    let cells = [
        format!("{:.1}s", job.elapsed_seconds),
        format_count(job.node_count),
        format_count(job.open_node_count),
        format_objective(job.objective),
        format_objective(job.bound),
        format_gap(job.gap),
        format_count(job.thread_count),
        job.phase.clone(),
    ];
    format_row(marker, cells)
}

fn format_row(marker: char, cells: [String; 8]) -> String {
    let [time, nodes, open, objective, bound, gap, threads, phase] = cells;
    format!(
        "{marker}{time:>8} {nodes:>14} {open:>9} {objective:>14} {bound:>14} {gap:>8} {threads:>7}  {phase}"
    )
}
