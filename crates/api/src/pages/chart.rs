//! Step charts as inline SVG, so that pages need no script and no external asset.

use askama::Template;
use shunter_client::{
    JobHistory, JobStatus, ProgressPoint, UtilizationPoint, format_duration, format_objective,
};

const PLOT_LEFT: f64 = 96.0;
const PLOT_RIGHT: f64 = 620.0;
const PLOT_TOP: f64 = 10.0;
const PLOT_BOTTOM: f64 = 200.0;
const TICK_INTERVAL_COUNT: f64 = 5.0;
/// Values from before this fraction of the run do not set the vertical range, because the first
/// solutions and bounds are often so weak that they would flatten the rest.
const RANGE_START_FRACTION: f64 = 0.05;

/// A value that holds from one time, in seconds, until the next sample.
type Sample = (f64, f64);

struct Line {
    label: &'static str,
    css_class: &'static str,
    path: String,
}

struct Tick {
    position: f64,
    label: String,
}

#[derive(Template)]
#[template(path = "chart.html")]
pub struct Chart {
    title: &'static str,
    lines: Vec<Line>,
    time_ticks: Vec<Tick>,
    value_ticks: Vec<Tick>,
}

impl askama::filters::HtmlSafe for Chart {}

impl Chart {
    pub fn plot_progress(job: &JobStatus, history: &JobHistory) -> Self {
        let select_samples = |get_value: fn(&ProgressPoint) -> Option<f64>| {
            let points = history.progress.iter();
            points.filter_map(|point| Some((point.elapsed_seconds, get_value(point)?))).collect()
        };
        let series = [
            ("objective", "primary", select_samples(|point| point.objective)),
            ("bound", "secondary", select_samples(|point| point.bound)),
        ];
        Self::plot_series("Objective and bound", &series, job.elapsed_seconds, &[])
    }

    pub fn plot_utilization(job: &JobStatus, history: &JobHistory) -> Self {
        let select_samples = |get_fraction: fn(&UtilizationPoint) -> f64| {
            let points = history.utilization.iter();
            points.map(|point| (point.elapsed_seconds, 100.0 * get_fraction(point))).collect()
        };
        let series = [
            ("any work", "primary", select_samples(|point| point.working_fraction)),
            ("tree search", "secondary", select_samples(|point| point.search_fraction)),
        ];
        Self::plot_series("Thread time, %", &series, job.elapsed_seconds, &[0.0, 100.0])
    }

    fn plot_series(
        title: &'static str,
        series: &[(&'static str, &'static str, Vec<Sample>)],
        end_seconds: f64,
        included_values: &[f64],
    ) -> Self {
        let end_seconds = end_seconds.max(1e-3);
        let values = series.iter().flat_map(|(_, _, samples)| {
            let range_start = RANGE_START_FRACTION * end_seconds;
            let first_index = samples.partition_point(|&(time, _)| time <= range_start);
            samples[first_index.saturating_sub(1)..].iter().map(|&(_, value)| value)
        });
        let (low, high) = (values.chain(included_values.iter().copied()))
            .fold((f64::MAX, f64::MIN), |(low, high), value| (low.min(value), high.max(value)));
        if series.iter().all(|(_, _, samples)| samples.is_empty()) {
            return Self { title, lines: vec![], time_ticks: vec![], value_ticks: vec![] };
        }
        let step = round_step((high - low).max(1e-6 * high.abs()).max(1e-6) / TICK_INTERVAL_COUNT);
        let first_multiple = (low / step).floor();
        let interval_count = ((high / step).ceil() - first_multiple).clamp(1.0, 10.0);
        let convert_time =
            |time: f64| interpolate_position(PLOT_LEFT, PLOT_RIGHT, time / end_seconds);
        let convert_value = |value: f64| {
            let fraction = (value / step - first_multiple) / interval_count;
            interpolate_position(PLOT_BOTTOM, PLOT_TOP, fraction)
        };
        let lines = series.iter().filter_map(|&(label, css_class, ref samples)| {
            // Early values outside the range are left out, since a clamped line would misstate them.
            let samples =
                &samples[samples.iter().position(|(_, value)| (low..=high).contains(value))?..];
            let (first_time, first_value) = samples[0];
            let steps: String = (samples[1..].iter())
                .map(|&(time, value)| format!("H{}V{}", convert_time(time), convert_value(value)))
                .collect();
            let (x, y) = (convert_time(first_time), convert_value(first_value));
            Some(Line { label, css_class, path: format!("M{x} {y}{steps}H{PLOT_RIGHT}") })
        });
        let value_ticks = (0..=interval_count as u32).map(|index| {
            let value = (first_multiple + f64::from(index)) * step;
            Tick { position: convert_value(value), label: format_objective(Some(value)) }
        });
        let time_ticks = [0.0, 0.25, 0.5, 0.75, 1.0].map(|fraction| {
            let time = fraction * end_seconds;
            Tick { position: convert_time(time), label: format_duration(time) }
        });
        Self {
            title,
            lines: lines.collect(),
            time_ticks: time_ticks.into(),
            value_ticks: value_ticks.collect(),
        }
    }
}

/// Returns the coordinate at `fraction` of the way, clamped to the plot and rounded to 0.1.
fn interpolate_position(from: f64, to: f64, fraction: f64) -> f64 {
    (10.0 * (from + (to - from) * fraction.clamp(0.0, 1.0))).round() / 10.0
}

/// Rounds `step` up to 1, 2 or 5 times a power of ten.
fn round_step(step: f64) -> f64 {
    let power = 10f64.powf(step.log10().floor());
    [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= step).unwrap_or(10.0) * power
}
