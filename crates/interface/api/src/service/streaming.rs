//! Output that is written while it is sent, so that it is never in memory as a whole.

use std::{
    borrow::Cow,
    collections::HashSet,
    fmt,
    io::{self, BufWriter, Write},
    sync::mpsc::{RecvTimeoutError, channel},
    thread,
    time::{Duration, Instant},
};

use futures::{SinkExt, Stream, StreamExt, channel::mpsc, stream};
use serde::{Serialize, Serializer};
use shunter_client::ApiError;
use shunter_model::{Model, Problem, ProblemBuilder, write_mps};
use tokio::runtime::Handle;

const CHUNK_BYTES: usize = 64 << 10;
const MAX_QUEUED_CHUNK_COUNT: usize = 16;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// A longer step may be a stalled disk, so the reader's timeout applies.
const MAX_STEP_DURATION: Duration = Duration::from_secs(300);

struct ChunkWriter(mpsc::Sender<Vec<u8>>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        Handle::current().block_on(self.0.send(chunk.to_vec())).map_err(io::Error::other)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Yields what `write_output` writes on its own thread, and then its error or panic, if any. Its
/// writes wait for the reader, and fail once the stream is dropped.
pub(super) fn stream_output(
    write_output: impl FnOnce(&mut dyn Write) -> Result<(), ApiError> + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>, ApiError>> {
    let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
    let task = tokio::task::spawn_blocking(move || {
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter(sender));
        write_output(&mut output)?;
        output.flush().map_err(ApiError::failed)
    });
    let end = async { task.await.map_err(ApiError::failed)?.map(|()| Vec::new()) };
    chunks.map(Ok).chain(stream::once(end))
}

/// Writes spaces before the next line of JSON Lines while that is computed, so that the reader does not time out.
pub(super) struct KeepAlive<'a> {
    output: &'a mut dyn Write,
    next_write_at: Instant,
}

impl<'a> KeepAlive<'a> {
    pub fn new(output: &'a mut dyn Write) -> Self {
        Self { output, next_write_at: Instant::now() + KEEP_ALIVE_INTERVAL }
    }

    /// Runs `step` on another thread. Fails after it if the reader has left.
    pub fn run_step<T: Send>(
        &mut self,
        step: impl FnOnce() -> Result<T, ApiError> + Send,
    ) -> Result<T, ApiError> {
        let (deadline, (sender, receiver)) = (Instant::now() + MAX_STEP_DURATION, channel());
        thread::scope(|scope| {
            let send_result = move || _ = sender.send(step());
            thread::Builder::new().spawn_scoped(scope, send_result).map_err(ApiError::failed)?;
            while Instant::now() < deadline {
                if Instant::now() >= self.next_write_at {
                    let result = self.output.write_all(b" ").and_then(|()| self.output.flush());
                    result.map_err(ApiError::failed)?;
                    self.next_write_at = Instant::now() + KEEP_ALIVE_INTERVAL;
                }
                match receiver.recv_timeout(self.next_write_at.duration_since(Instant::now())) {
                    Err(RecvTimeoutError::Timeout) => {}
                    result => return result.map_err(ApiError::failed)?,
                }
            }
            receiver.recv().map_err(ApiError::failed)?
        })
    }
}

/// Serializes as the MPS text of the model.
pub(super) struct MpsText(pub Box<Model>);

/// The MPS writer formats text, so each write is valid UTF-8.
struct FormatterWriter<'a, 'b>(&'a mut fmt::Formatter<'b>);

impl Write for FormatterWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write_str(&String::from_utf8_lossy(bytes)).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Display for MpsText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_mps(&split_crossed_rows(&self.0), FormatterWriter(formatter)).map_err(|_| fmt::Error)
    }
}

impl Serialize for MpsText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// MPS cannot state a row whose lower side exceeds its upper one, so that upper side gets a new row.
fn split_crossed_rows(model: &Model) -> Cow<'_, Model> {
    let problem = &model.problem;
    let is_crossed = |row: &usize| problem.row_lower[*row] > problem.row_upper[*row];
    let rows = 0..problem.row_count();
    if !rows.clone().any(|row| is_crossed(&row)) {
        return Cow::Borrowed(model);
    }
    let mut builder = ProblemBuilder::default();
    for column in 0..problem.column_count() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    for row in rows.clone() {
        let upper = if is_crossed(&row) { f64::INFINITY } else { problem.row_upper[row] };
        builder.add_row(problem.row_lower[row], upper, problem.get_row(row).iter());
    }
    let mut split = model.clone();
    let mut used_names: HashSet<_> = model.row_names.iter().cloned().collect();
    for row in rows.filter(is_crossed) {
        builder.add_row(f64::NEG_INFINITY, problem.row_upper[row], problem.get_row(row).iter());
        let mut name = model.row_names[row].clone();
        while !used_names.insert(name.clone()) {
            name += "_upper";
        }
        split.row_names.push(name);
    }
    split.problem = Problem { objective_offset: problem.objective_offset, ..builder.build() };
    Cow::Owned(split)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_below_the_interval_are_kept_alive() {
        let mut output = Vec::new();
        let mut keep_alive = KeepAlive::new(&mut output);
        let run_short_step = || {
            thread::sleep(KEEP_ALIVE_INTERVAL / 4);
            Ok(())
        };
        (0..5).for_each(|_| keep_alive.run_step(run_short_step).unwrap());
        assert!(output.starts_with(b" "));
    }
}
