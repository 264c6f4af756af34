//! One link to a neighbour: it is opened again after each failure, and is read only as fast as its
//! messages are passed on.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use shunter_protocol::{PeerId, PeerMessage, Request};
use shunter_task::attach_guard;
use shunter_transport::{Connection, Endpoint, FrameReader, FrameWriter, Input, Role};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::LinkEvent;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A link whose messages wait for longer counts as failed. This exceeds `SILENCE_TIMEOUT`, for which a
/// paused recipient can block the link before its own.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// A first packet in a tunnel can take seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A neighbour refuses the link until it has the same topology. The delay doubles.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Reading pauses while this many received bytes wait for their next link.
const WINDOW_BYTES: usize = 4 << 20;
const MAX_WRITE_BYTES: usize = 256 << 10;

/// With the time at which it was queued.
pub(super) type QueuedMessage = (Instant, PeerMessage);

pub(super) enum ConnectionSource {
    Dial { endpoint: Endpoint, address: String, request: Request },
    Accept(mpsc::Receiver<Connection>),
}

pub(super) struct LinkTask {
    pub peer: PeerId,
    pub source: ConnectionSource,
    pub queue: mpsc::UnboundedReceiver<QueuedMessage>,
    pub events: mpsc::UnboundedSender<LinkEvent>,
}

impl LinkTask {
    /// Ends once the sender of `queue` is dropped, and its messages are written or returned.
    pub async fn run_link(mut self) {
        loop {
            let result = tokio::select! {
                biased;
                () = return_messages(&mut self.queue, &self.events) => return,
                result = self.source.open_connection() => result,
            };
            let Err(error) = match result {
                Ok(connection) => self.exchange_messages(connection).await,
                Err(error) => Err(error),
            };
            tracing::debug!(peer = self.peer.0, %error, "a link between workers is closed");
            let is_timeout = error.kind() == io::ErrorKind::TimedOut;
            _ = self.events.send(LinkEvent::Closed { is_timeout });
        }
    }

    async fn exchange_messages(&mut self, mut connection: Connection) -> io::Result<Infallible> {
        _ = self.events.send(LinkEvent::Opened);
        tokio::select! {
            biased;
            result = write_messages(&mut connection.writer, &mut self.queue) => result,
            result = read_messages(&mut connection.reader, &self.events) => result,
        }
    }
}

impl ConnectionSource {
    async fn open_connection(&mut self) -> io::Result<Connection> {
        match self {
            Self::Accept(connections) => {
                let mut connection = connections.recv().await.ok_or(io::ErrorKind::NotConnected)?;
                timeout(SILENCE_TIMEOUT, connection.writer.send(&PeerMessage::Heartbeat)).await??;
                Ok(connection)
            }
            Self::Dial { endpoint, address, request } => {
                Ok(timeout(CONNECT_TIMEOUT, dial_until_accepted(endpoint, address, request))
                    .await?)
            }
        }
    }
}

async fn dial_until_accepted(endpoint: &Endpoint, address: &str, request: &Request) -> Connection {
    let mut retry_delay = FIRST_RETRY_DELAY;
    loop {
        let attempt = async {
            let mut connection = endpoint.connect(address, Role::Worker).await?;
            connection.writer.send(request).await?;
            connection.reader.receive::<PeerMessage>().await?;
            io::Result::Ok(connection)
        };
        if let Ok(connection) = attempt.await {
            return connection;
        }
        sleep(retry_delay).await;
        retry_delay *= 2;
    }
}

/// Returns the messages that were queued for a closed connection, so that they take another route.
async fn return_messages(
    queue: &mut mpsc::UnboundedReceiver<QueuedMessage>,
    events: &mpsc::UnboundedSender<LinkEvent>,
) {
    while let Some((_, message)) = queue.recv().await {
        if let PeerMessage::Task(message) = message {
            _ = events.send(LinkEvent::Unsent(message));
        }
    }
}

async fn write_messages(
    writer: &mut FrameWriter,
    queue: &mut mpsc::UnboundedReceiver<QueuedMessage>,
) -> io::Result<Infallible> {
    loop {
        let (queued_at, message) = match timeout(HEARTBEAT_INTERVAL, queue.recv()).await {
            Ok(entry) => entry.ok_or_else(|| io::Error::other("the topology has changed"))?,
            Err(_) => (Instant::now(), PeerMessage::Heartbeat),
        };
        writer.enqueue(&message)?;
        while writer.count_buffered_bytes() < MAX_WRITE_BYTES
            && let Ok((_, message)) = queue.try_recv()
        {
            writer.enqueue(&message)?;
        }
        timeout_at(queued_at + QUEUE_TIMEOUT, writer.flush()).await??;
    }
}

async fn read_messages(
    reader: &mut FrameReader,
    events: &mpsc::UnboundedSender<LinkEvent>,
) -> io::Result<Infallible> {
    let window = Arc::new(Semaphore::new(WINDOW_BYTES));
    loop {
        let message = match timeout(SILENCE_TIMEOUT, reader.receive_input()).await?? {
            Input::ByteCount(_) | Input::Message(PeerMessage::Heartbeat) => continue,
            Input::Message(PeerMessage::Task(mut message)) => {
                let byte_count = message.count_bytes().min(WINDOW_BYTES) as u32;
                let permit = window.clone().acquire_many_owned(byte_count).await;
                message.payload = attach_guard(message.payload, permit);
                PeerMessage::Task(message)
            }
            Input::Message(message) => message,
        };
        _ = events.send(LinkEvent::Received(message));
    }
}
