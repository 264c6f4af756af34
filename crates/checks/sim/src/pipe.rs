//! One direction of a simulated TCP connection, and the stream made of two.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::network::{HostId, SimulatedNetwork};

/// Beyond this many unread bytes a writer blocks, as on a peer that is paused or cut off.
const WINDOW_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Pipe {
    pub id: u64,
    pub source: HostId,
    pub target: HostId,
    /// Segments with their earliest arrival time. An empty segment is the end of the stream.
    pub in_flight: VecDeque<(u64, Bytes)>,
    pub arrived: VecDeque<Bytes>,
    pub unread_bytes: usize,
    /// Everything written, if the network keeps it for a replay.
    pub recording: Option<Vec<u8>>,
    /// Reads and writes fail.
    pub is_reset: bool,
    /// The reader is gone. The next segment that arrives resets the connection.
    pub is_abandoned: bool,
    pub reader_waker: Option<Waker>,
    pub writer_waker: Option<Waker>,
}

pub type SharedPipe = Arc<Mutex<Pipe>>;

impl Pipe {
    pub fn reset_pipe(&mut self) {
        self.is_reset = true;
        self.in_flight.clear();
        self.reader_waker.take().into_iter().chain(self.writer_waker.take()).for_each(Waker::wake);
    }

    /// Moves the segments that are due to the reader, in order.
    pub fn deliver_segments(&mut self, now_ms: u64) {
        while let Some((_, segment)) = self.in_flight.pop_front_if(|(time, _)| *time <= now_ms) {
            self.arrived.push_back(segment);
            self.reader_waker.take().into_iter().for_each(Waker::wake);
        }
    }
}

pub struct SimulatedStream {
    pub network: SimulatedNetwork,
    pub incoming: SharedPipe,
    pub outgoing: SharedPipe,
}

impl AsyncRead for SimulatedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let pipe = &mut *self.incoming.lock();
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let Some(segment) = pipe.arrived.front_mut() else {
            pipe.reader_waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        let length = segment.len().min(buffer.remaining());
        buffer.put_slice(&segment[..length]);
        segment.advance(length);
        if length > 0 && segment.is_empty() {
            pipe.arrived.pop_front();
        }
        pipe.unread_bytes -= length;
        pipe.writer_waker.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut pipe = self.outgoing.lock();
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if pipe.unread_bytes >= WINDOW_BYTES {
            pipe.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let data = &data[..data.len().min(WINDOW_BYTES - pipe.unread_bytes)];
        drop(pipe);
        if !data.is_empty() {
            self.network.send_segment(&self.outgoing, Bytes::copy_from_slice(data));
        }
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.incoming.lock().is_abandoned = true;
        self.network.close_pipe(&self.outgoing);
    }
}
