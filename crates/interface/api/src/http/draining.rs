//! Reads the rest of a request body that a handler has dropped.
//!
//! Closing a connection with unread data resets it, and the client then loses the reply.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::Request,
};
use bytes::Bytes;
use futures::{Stream, StreamExt};

/// Bounds how long a refused request keeps its connection.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(300);

/// `None` after the end of the body, or an error.
struct DrainedBody(Option<BodyDataStream>);

pub async fn drain_dropped_body(request: Request) -> Request {
    request.map(|body| match body.is_end_stream() {
        true => body,
        false => Body::from_stream(DrainedBody(Some(body.into_data_stream()))),
    })
}

impl Stream for DrainedBody {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Some(chunks) = &mut self.0 else { return Poll::Ready(None) };
        let chunk = std::task::ready!(chunks.poll_next_unpin(context));
        self.0.take_if(|_| !matches!(chunk, Some(Ok(_))));
        Poll::Ready(chunk)
    }
}

impl Drop for DrainedBody {
    fn drop(&mut self) {
        if let (Some(mut chunks), Ok(runtime)) =
            (self.0.take(), tokio::runtime::Handle::try_current())
        {
            let drain = async move { while let Some(Ok(_)) = chunks.next().await {} };
            runtime.spawn(tokio::time::timeout(DRAIN_TIMEOUT, drain));
        }
    }
}
