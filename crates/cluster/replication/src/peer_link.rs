//! A connection between replicas whose timeouts measure silence, not the duration of a message.
//!
//! Each frame holds an `Option`. `None` is a progress report: its sender is still receiving or
//! storing data. The other side cannot see that otherwise, since the network buffers megabytes.

use std::io;
use std::pin::pin;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shunter_transport::{Connection, Input};
use tokio::time::{Instant, timeout};

/// Well below the shortest timeout of a request with data.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The silence after which a transfer fails. Its total time is not limited.
pub(crate) const TRANSFER_STEP_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct PeerLink {
    connection: Connection,
    /// When the first data arrived after this side last sent anything.
    unreported_since: Option<Instant>,
}

impl PeerLink {
    pub fn new(connection: Connection) -> Self {
        Self { connection, unreported_since: None }
    }

    /// Buffers `message` until the next [`Self::send_message`].
    pub fn enqueue_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.connection.writer.enqueue(&Some(message))
    }

    pub async fn send_message(
        &mut self,
        message: &impl Serialize,
        max_silence: Duration,
    ) -> io::Result<()> {
        self.enqueue_message(message)?;
        self.unreported_since = None;
        let Connection { reader, writer, .. } = &mut self.connection;
        loop {
            tokio::select! {
                biased;
                result = writer.flush() => return result,
                report = timeout(max_silence, reader.receive::<Option<()>>()) => report??,
            };
        }
    }

    pub async fn receive_message<T: DeserializeOwned>(
        &mut self,
        max_silence: Duration,
    ) -> io::Result<T> {
        loop {
            match timeout(max_silence, self.connection.reader.receive_input()).await?? {
                Input::Message(Some(message)) => return Ok(message),
                // A report needs no report.
                Input::Message(None) => self.unreported_since = None,
                Input::ByteCount(_) => _ = self.unreported_since.get_or_insert_with(Instant::now),
            }
            if self.unreported_since.is_some_and(|time| time.elapsed() >= REPORT_INTERVAL) {
                self.report_progress().await?;
            }
        }
    }

    /// Keeps the peer waiting for as long as `write` takes.
    pub async fn report_during<T>(&mut self, write: impl Future<Output = T>) -> T {
        let mut write = pin!(write);
        loop {
            match timeout(REPORT_INTERVAL, &mut write).await {
                Ok(output) => return output,
                // The peer's next attempt finds the result.
                Err(_) if self.report_progress().await.is_err() => return write.await,
                Err(_) => {}
            }
        }
    }

    async fn report_progress(&mut self) -> io::Result<()> {
        self.unreported_since = None;
        timeout(TRANSFER_STEP_TIMEOUT, self.connection.writer.send(&None::<()>)).await?
    }
}
