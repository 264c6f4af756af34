//! Step charts as inline SVG, so that pages need no script and no external asset.
//!
//! Positions are percentages of the plot, so that labels keep their size in a narrow window.

use askama::Template;
use shunter_client::{
    JobHistory, JobStatus, ProgressPoint, UtilizationPoint, format_duration, format_objective,
};

use crate::service::compute_gap;

const TICK_INTERVAL_COUNT: f64 = 5.0;
/// Gaps in percent are clamped to these powers of ten. An objective of 0 gives a gap near 1e12%.
const GAP_EXPONENT_RANGE: (f64, f64) = (-4.0, 4.0);
/// With relaxed rows, the axis covers objectives up to this multiple of the best one.
const MAX_PENALIZED_RATIO: f64 = 3.0;

/// A value that holds from one time, in seconds, until the next sample. `None` withdraws the previous one.
type Sample = (f64, Option<f64>);
/// The label, the CSS class and the samples of a line.
type Series = (&'static str, &'static str, Vec<Sample>);

struct Line {
    label: &'static str,
    css_class: &'static str,
    start: (f64, f64),
    path: String,
}

struct Tick {
    position: f64,
    label: String,
}

#[derive(Template)]
#[template(path = "chart.html")]
pub struct Chart {
    title: String,
    /// Replaces the lines if there are none.
    empty_text: &'static str,
    note: Option<String>,
    lines: Vec<Line>,
    end_seconds: f64,
    value_ticks: Vec<Tick>,
}

impl askama::filters::HtmlSafe for Chart {}

/// A vertical axis with ticks at consecutive multiples of `step`.
struct Axis {
    step: f64,
    first_multiple: f64,
    interval_count: f64,
}

impl Axis {
    fn enclose_values(values: impl Iterator<Item = f64>, min_step: f64) -> Self {
        let range = values.map(|value| (value, value)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let (low, high) = range.unwrap_or_default();
        let step =
            round_step(((high - low).max(1e-6 * high.abs()) / TICK_INTERVAL_COUNT).max(min_step));
        let first_multiple = (low / step).floor();
        let interval_count = ((high / step).ceil() - first_multiple).clamp(1.0, 10.0);
        Self { step, first_multiple, interval_count }
    }

    fn get_minimum(&self) -> f64 {
        self.first_multiple * self.step
    }

    /// Returns 0 at the top and 1 at the bottom.
    fn compute_fraction(&self, value: f64) -> f64 {
        1.0 - (value / self.step - self.first_multiple) / self.interval_count
    }
}

fn select_progress(
    history: &JobHistory,
    get_value: fn(&ProgressPoint) -> Option<f64>,
) -> Vec<Sample> {
    let points = history.progress.iter();
    points.map(|point| (point.elapsed_seconds, get_value(point))).collect()
}

fn iterate_values(samples: &[Sample]) -> impl DoubleEndedIterator<Item = f64> {
    samples.iter().filter_map(|sample| sample.1)
}

/// The history has the objective and the bound of the last level.
fn append_level_name(text: &str, job: &JobStatus) -> String {
    match job.levels.last() {
        Some(level) => format!("{text} of the last level ({})", level.name),
        None => text.to_owned(),
    }
}

/// Returns the SVG path of `points`, which are in percent. It has a gap from each `None` to the next value.
fn format_path(points: &[(f64, Option<f64>)]) -> String {
    let (mut path, mut is_drawing) = (String::new(), false);
    for &(x, y) in points {
        path += &match (is_drawing, y) {
            (true, Some(y)) => format!("H{x}V{y}"),
            (true, None) => format!("H{x}"),
            (false, Some(y)) => format!("M{x} {y}"),
            (false, None) => String::new(),
        };
        is_drawing = y.is_some();
    }
    path + if is_drawing { "H100" } else { "" }
}

impl Chart {
    pub fn plot_progress(job: &JobStatus, history: &JobHistory) -> Self {
        let objectives = select_progress(history, |point| point.objective);
        let note =
            objectives.iter().find(|sample| sample.1.is_some()).map(|&(seconds, objective)| {
                let (label, objective) =
                    (append_level_name("First solution", job), format_objective(objective));
                format!("{label}: {objective} at {}", format_duration(seconds))
            });
        let last_objective = iterate_values(&objectives).next_back();
        // A bound from before the first solution is often so weak that it would flatten the rest.
        // So would the penalties of an early solution that violates relaxed rows.
        let max_magnitude = match last_objective {
            Some(last) if !job.options.relax_rows.is_empty() => {
                MAX_PENALIZED_RATIO * last.abs().max(1.0)
            }
            _ => f64::INFINITY,
        };
        let is_plotted = |objective: f64| objective.abs() <= max_magnitude;
        let bounds = select_progress(history, |point| point.bound);
        let last_bound = iterate_values(&bounds).next_back();
        // A start, or a plan that violates relaxed rows, can precede the first useful bound.
        let is_near = |&bound: &f64| {
            last_bound.zip(last_objective).is_none_or(|(last, objective)| {
                (bound - last).abs() <= last.abs().max(objective.abs()).max(1.0)
            })
        };
        let points = history.progress.iter();
        let values = points
            .filter(|point| point.objective.is_some_and(is_plotted) || last_objective.is_none())
            .flat_map(|point| point.objective.into_iter().chain(point.bound.filter(is_near)));
        let axis = Axis::enclose_values(values, 2e-7);
        let series = [("objective", "primary", objectives), ("bound", "secondary", bounds)];
        let format_value = |value| format_objective(Some(value));
        let title = append_level_name("Objective and bound", job);
        Self { note, ..Self::plot_series(title, job, &series, &axis, format_value) }
    }

    /// Plots the gap on a logarithmic axis. If the gap closes, the lowest tick stands for 0.
    pub fn plot_gap(job: &JobStatus, history: &JobHistory) -> Self {
        let mut samples =
            select_progress(history, |point| compute_gap(point.objective, point.bound));
        let compute_exponent =
            |gap: f64| (100.0 * gap).log10().clamp(GAP_EXPONENT_RANGE.0, GAP_EXPONENT_RANGE.1);
        let has_gap = iterate_values(&samples).next().is_some();
        let target = Some(job.options.gap).filter(|&gap| gap > 0.0 && has_gap);
        let gaps = iterate_values(&samples).filter(|&gap| gap > 0.0);
        let mut axis = Axis::enclose_values(gaps.chain(target).map(compute_exponent), 1.0);
        let is_closed = iterate_values(&samples).any(|gap| gap == 0.0);
        if is_closed {
            axis.first_multiple -= 1.0;
            axis.interval_count += 1.0;
        }
        for gap in samples.iter_mut().flat_map(|sample| &mut sample.1) {
            *gap = if *gap == 0.0 { axis.get_minimum() } else { compute_exponent(*gap) };
        }
        let target = Vec::from_iter(target.map(|gap| (0.0, Some(compute_exponent(gap)))));
        let series = [("gap", "primary", samples), ("target", "secondary", target)];
        Self::plot_series(append_level_name("Gap", job), job, &series, &axis, |exponent| {
            let is_zero = is_closed && exponent == axis.get_minimum();
            format!("{}%", format_objective(Some(if is_zero { 0.0 } else { 10f64.powf(exponent) })))
        })
    }

    pub fn plot_utilization(job: &JobStatus, history: &JobHistory) -> Self {
        let select_samples = |get_fraction: fn(&UtilizationPoint) -> f64| {
            let points = history.utilization.iter();
            points.map(|point| (point.elapsed_seconds, Some(100.0 * get_fraction(point)))).collect()
        };
        let series = [
            ("any work", "primary", select_samples(|point| point.working_fraction)),
            ("tree search", "secondary", select_samples(|point| point.search_fraction)),
        ];
        let axis = Axis { step: 20.0, first_multiple: 0.0, interval_count: 5.0 };
        Self::plot_series("Thread time".to_owned(), job, &series, &axis, |percent| {
            format!("{percent}%")
        })
    }

    fn plot_series(
        title: String,
        job: &JobStatus,
        series: &[Series],
        axis: &Axis,
        format_value: impl Fn(f64) -> String,
    ) -> Self {
        let end_seconds = job.elapsed_seconds.max(1e-3);
        let convert_sample = |&(seconds, value): &Sample| {
            (
                convert_to_percent(seconds / end_seconds),
                value.map(|value| convert_to_percent(axis.compute_fraction(value))),
            )
        };
        let lines = Vec::from_iter(series.iter().filter_map(|&(label, css_class, ref samples)| {
            // Early values outside the axis are left out, since a clamped line would misstate them.
            let is_outside = |sample: &&Sample| {
                sample.1.is_none_or(|value| (axis.compute_fraction(value) - 0.5).abs() > 0.501)
            };
            let mut points =
                Vec::from_iter(samples.iter().skip_while(is_outside).map(convert_sample));
            points.dedup_by_key(|&mut (_, y)| y);
            let &(x, y) = points.first()?;
            Some(Line { label, css_class, start: (x, y?), path: format_path(&points) })
        }));
        let value_ticks =
            (0..=axis.interval_count as u32).filter(|_| !lines.is_empty()).map(|index| {
                let value = (axis.first_multiple + f64::from(index)) * axis.step;
                Tick {
                    position: convert_to_percent(axis.compute_fraction(value)),
                    label: format_value(value),
                }
            });
        let empty_text = if job.status.is_finished() { "No data" } else { "No data yet" };
        Self {
            title,
            empty_text,
            note: None,
            value_ticks: value_ticks.collect(),
            lines,
            end_seconds,
        }
    }
}

/// Clamps `fraction` to the plot, and rounds it to 0.01%.
fn convert_to_percent(fraction: f64) -> f64 {
    (1e4 * fraction.clamp(0.0, 1.0)).round() / 100.0
}

/// Rounds `step` up to 1, 2 or 5 times a power of ten.
fn round_step(step: f64) -> f64 {
    let power = 10f64.powf(step.log10().floor());
    [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= step).unwrap_or(10.0) * power
}
