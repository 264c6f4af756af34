//! Output that is written while it is sent, so that it is never in memory as a whole.

use std::{
    fmt,
    io::{self, BufWriter, Write},
};

use futures::{SinkExt, Stream, StreamExt, channel::mpsc, stream};
use serde::{Serialize, Serializer};
use shunter_client::ApiError;
use shunter_model::{Model, write_mps};
use tokio::runtime::Handle;

const CHUNK_BYTES: usize = 64 << 10;
const MAX_QUEUED_CHUNK_COUNT: usize = 16;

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
        write_mps(&self.0, FormatterWriter(formatter)).map_err(|_| fmt::Error)
    }
}

impl Serialize for MpsText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
