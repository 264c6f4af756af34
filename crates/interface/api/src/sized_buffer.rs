//! Replies in buffers of their exact size. A growing buffer would need up to three times as much.

use std::io::{self, Write};

use axum::{
    http::header,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use shunter_client::{ApiError, ErrorCode};

use crate::http::ErrorResponse;

struct ByteCounter(usize);

impl Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn count_bytes(
    write_output: impl Fn(&mut dyn Write) -> io::Result<()>,
) -> Result<usize, ApiError> {
    let mut counter = ByteCounter(0);
    write_output(&mut counter).map_err(ApiError::failed)?;
    Ok(counter.0)
}

/// Calls `write_text` twice.
pub fn format_text(
    write_text: impl Fn(&mut dyn Write) -> io::Result<()>,
) -> Result<String, ApiError> {
    let (mut bytes, byte_count) = (Vec::new(), count_bytes(&write_text)?);
    // Under `ulimit -d`, the free memory can be too fragmented for one block.
    bytes.try_reserve_exact(byte_count).map_err(|_| {
        let message = format!(
            "the coordinator cannot allocate {} MiB for this reply; give the coordinators more memory",
            byte_count >> 20
        );
        ApiError::new(ErrorCode::TooLarge, message)
    })?;
    write_text(&mut bytes).map_err(ApiError::failed)?;
    String::from_utf8(bytes).map_err(ApiError::failed)
}

/// As [`axum::Json`], for a reply that grows with a model.
pub struct SizedJson<T>(pub T);

impl<T: Serialize> IntoResponse for SizedJson<T> {
    fn into_response(self) -> Response {
        let text = format_text(|output| Ok(serde_json::to_writer(output, &self.0)?));
        let content_type = [(header::CONTENT_TYPE, "application/json")];
        text.map(|text| (content_type, text)).map_err(ErrorResponse).into_response()
    }
}
