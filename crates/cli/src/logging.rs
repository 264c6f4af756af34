//! The log on stderr.

use std::{io::IsTerminal, sync::Mutex};

use shunter_client::ApiError;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    fmt::writer::BoxMakeWriter,
    prelude::*,
};

use crate::arguments::LogFormat;

const MAX_QUEUED_LINE_COUNT: usize = 16_384;

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// With `is_non_blocking`, a thread writes the lines, and a full queue drops them. A stalled stderr
/// then blocks no task.
pub fn install_logger(
    format: LogFormat,
    default_levels: &str,
    is_non_blocking: bool,
) -> Result<(), ApiError> {
    let levels = std::env::var("SHUNTER_LOG").unwrap_or_else(|_| default_levels.to_owned());
    let mut filter: Targets = levels.parse().map_err(|error| {
        ApiError::bad_input(format!("SHUNTER_LOG is {levels:?}: {error}; try \"debug\""))
    })?;
    // At the level `debug`, it writes 99% of the lines.
    if !levels.contains("openraft") {
        filter = filter.with_target("openraft", LevelFilter::OFF);
        // Reports a follower that has lost entries, which `allow_log_reversion` would hide.
        filter = filter.with_target("openraft::progress::entry::update", LevelFilter::WARN);
    }
    let mut writer = BoxMakeWriter::new(std::io::stderr);
    if is_non_blocking {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT);
        let (queue, guard) = builder.finish(std::io::stderr());
        *WRITER_GUARD.lock().expect("no holder panics") = Some(guard);
        writer = BoxMakeWriter::new(queue);
    }
    let layer = (tracing_subscriber::fmt::layer().with_writer(writer))
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
    Ok(())
}

/// Waits up to a second for the queued lines of a non-blocking logger. Later lines are dropped.
pub fn close_logger() {
    WRITER_GUARD.lock().expect("no holder panics").take();
}

/// Writes `error` as a line of the JSON log, also if the logger is closed or `SHUNTER_LOG` excludes it.
pub fn log_error_as_json(error: &ApiError) {
    let builder = tracing_subscriber::fmt().log_internal_errors(false).with_writer(std::io::stderr);
    let _guard = builder.json().flatten_event(true).finish().set_default();
    tracing::error!("{error}");
}
