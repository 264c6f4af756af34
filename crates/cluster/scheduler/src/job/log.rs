//! The lines of a job's log. They commit with its other proposals, so they cause no write of their own.

use std::collections::BTreeMap;

use shunter_ledger::{
    Action, GUIDE_LINE_PREFIX, Job, JobId, LogLine, ReplacedModel, RunId, Search,
};
use shunter_settings::MethodStatistics;

use crate::ConnectionId;

/// Bounds the lines between two proposals, which are at most a second apart.
const MAX_PENDING_LINE_COUNT: usize = 32;
const MAX_TOPIC_COUNT: usize = 64;
const MAX_LINE_BYTES: usize = 256;
/// Progress is logged after this fraction of the running time, so a long job has few more lines.
const PROGRESS_INTERVAL_FRACTION: f64 = 0.1;
/// The statistics of the methods are stored after this fraction of the running time.
const METHODS_INTERVAL_FRACTION: f64 = 0.01;
const MIN_PROGRESS_INTERVAL_SECONDS: f64 = 1.0;

#[derive(Default)]
pub(crate) struct JobLog {
    pub pending_methods: MethodStatistics,
    /// The running time from which `pending_methods` are proposed.
    methods_due_seconds: f64,
    pending_lines: Vec<LogLine>,
    /// The lines that `pending_lines` had no room for. They precede its last one.
    omitted_count: usize,
    running_seconds: f64,
    level_index: usize,
    is_guide: bool,
    /// The worker whose lines on each topic are kept.
    authors: BTreeMap<String, ConnectionId>,
    last_worker_lines: BTreeMap<String, (String, Option<f64>)>,
    /// What the latest lines have said.
    worker_count: usize,
    tree_epoch: Option<u64>,
    progress: (f64, u64),
    progress_seconds: f64,
}

impl JobLog {
    pub fn set_time(&mut self, running_seconds: f64, job: &Job) {
        let levels = &job.record.levels;
        self.running_seconds = running_seconds;
        if self.is_guide && levels.guide.is_none() {
            self.add_line("ended".to_owned(), None);
        }
        self.level_index = levels.current_index;
        if !std::mem::replace(&mut self.is_guide, levels.guide.is_some()) && self.is_guide {
            let text = match job.record.list_levels()[self.level_index].has_had_feasibility_guide {
                true => "searches for a plan without any violation",
                false => {
                    "minimizes a weighted sum of levels; its values are not those of this level"
                }
            };
            self.add_line(text.to_owned(), None);
        }
    }

    /// Returns the objective of the search that the lines refer to, which `job` may have suspended since.
    pub fn get_search_objective(&self, job: &Job) -> Option<f64> {
        let search = job.get_level_search(self.level_index).filter(|_| !self.is_guide);
        search.unwrap_or(job).record.get_objective()
    }

    /// Adds a line if the model of `job` was replaced since the run `previous_id`.
    pub fn record_model(&mut self, Job { record, search, .. }: &Job, previous_id: RunId) {
        let model = record.replaced_model.filter(|model| model.first_epoch > previous_id.epoch);
        let Some(ReplacedModel { restriction, .. }) = model else { return };
        self.tree_epoch = Some(search.root.tree_epoch);
        let (text, cutoff) = match restriction.map(|restriction| restriction.cutoff) {
            None => ("reformulated", None),
            Some(f64::INFINITY) => ("presolved again", None),
            cutoff => ("presolved again, for solutions better than", cutoff),
        };
        self.add_line(format!("searched model: {text}"), cutoff);
    }

    pub fn add_solution(&mut self, (source, objective): (&str, f64)) {
        self.add_line(format!("solution: {source}, objective"), Some(objective));
    }

    /// `value` is an objective or a bound, which follows `text`.
    pub fn add_line(&mut self, mut text: String, value: Option<f64>) {
        if self.is_guide {
            text.insert_str(0, GUIDE_LINE_PREFIX);
        }
        text.truncate(text.floor_char_boundary(MAX_LINE_BYTES));
        if self.pending_lines.len() == MAX_PENDING_LINE_COUNT {
            self.pending_lines.pop();
            self.omitted_count += 1;
        }
        let Self { running_seconds, level_index, .. } = *self;
        self.pending_lines.push(LogLine { running_seconds, text, value, level_index });
    }

    /// Many workers solve the same root, so a topic passes only to a worker of a higher rank.
    pub fn add_worker_line(
        &mut self,
        connection: ConnectionId,
        line: (String, Option<f64>),
        get_rank: impl Fn(ConnectionId) -> Option<u32>,
    ) {
        let topic = line.0.split(':').next().unwrap_or_default().to_owned();
        if self.authors.len() == MAX_TOPIC_COUNT {
            return;
        }
        let author = self.authors.entry(topic.clone()).or_insert(connection);
        if *author == connection || get_rank(*author) < get_rank(connection) {
            *author = connection;
            if self.last_worker_lines.insert(topic, line.clone()).as_ref() != Some(&line) {
                self.add_line(line.0, line.1);
            }
        }
    }

    pub fn record_progress(
        &mut self,
        Job { record, search: Search { root, .. }, .. }: &Job,
        worker_count: usize,
        thread_count: u64,
    ) {
        if std::mem::replace(&mut self.worker_count, worker_count) != worker_count {
            self.add_line(format!("workers: {worker_count}, threads: {thread_count}"), None);
        }
        if self.tree_epoch.replace(root.tree_epoch).is_some_and(|epoch| epoch < root.tree_epoch) {
            self.add_line("tree: restarted".to_owned(), None);
        }
        let interval =
            (PROGRESS_INTERVAL_FRACTION * self.running_seconds).max(MIN_PROGRESS_INTERVAL_SECONDS);
        let progress @ (bound, node_count) = (record.bound, record.statistics.node_count);
        if self.running_seconds >= self.progress_seconds + interval
            && progress != self.progress
            && record.presolved_blob.is_some()
        {
            (self.progress, self.progress_seconds) = (progress, self.running_seconds);
            let suffix = if bound.is_finite() { ", bound" } else { "" };
            let text =
                format!("progress: {node_count} nodes, {} open{suffix}", record.open_node_count);
            self.add_line(text, bound.is_finite().then_some(bound));
        }
    }

    /// The end of a job loses the statistics since the latest call with a result.
    pub fn take_methods(&mut self, id: JobId) -> Option<Action> {
        if self.pending_methods.is_empty() || self.running_seconds < self.methods_due_seconds {
            return None;
        }
        self.methods_due_seconds = (1.0 + METHODS_INTERVAL_FRACTION) * self.running_seconds;
        Some(Action::RecordMethods(id, std::mem::take(&mut self.pending_methods)))
    }

    pub fn take_action(&mut self, id: JobId) -> Option<Action> {
        if let omitted_count @ 1.. = std::mem::take(&mut self.omitted_count) {
            let (index, text) =
                (self.pending_lines.len() - 1, format!("{omitted_count} lines are omitted"));
            let line = LogLine { text, value: None, ..self.pending_lines[index] };
            self.pending_lines.insert(index, line);
        }
        (!self.pending_lines.is_empty())
            .then(|| Action::AppendLog(id, std::mem::take(&mut self.pending_lines)))
    }
}
