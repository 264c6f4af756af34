//! Closes the connections that were authenticated while a since removed authority was trusted.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use rustls::RootCertStore;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::BoxStream;

/// The time until the next removal of an authority from `ca.pem`.
#[derive(Clone)]
pub(crate) struct TrustPeriod {
    roots: Arc<RootCertStore>,
    has_ended: Arc<AtomicBool>,
}

impl TrustPeriod {
    pub fn new(roots: Arc<RootCertStore>, previous: Option<&Self>) -> Self {
        if let Some(previous) = previous {
            if previous.roots.roots.iter().all(|root| roots.roots.contains(root)) {
                return Self { roots, has_ended: previous.has_ended.clone() };
            }
            previous.has_ended.store(true, Relaxed);
        }
        Self { roots, has_ended: Arc::default() }
    }

    /// Returns a stream that fails after this period.
    pub fn limit_stream(&self, stream: BoxStream) -> BoxStream {
        Box::new(RevocableStream { stream, is_revoked: self.has_ended.clone() })
    }
}

struct RevocableStream {
    stream: BoxStream,
    is_revoked: Arc<AtomicBool>,
}

impl RevocableStream {
    fn get_stream(&mut self) -> io::Result<Pin<&mut BoxStream>> {
        if self.is_revoked.load(Relaxed) {
            let message = "an authority was removed from ca.pem";
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, message));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for RevocableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for RevocableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
