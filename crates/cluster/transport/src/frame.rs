//! Frames: a little-endian `u32` length, then one encoded message.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shunter_encoding::{append_message, create_invalid_data_error, decode_message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The largest payload of a frame: 2^22 leaf ids. Larger data travels as a blob, in chunks.
pub const MAX_FRAME_BYTES: usize = 72 << 20;
const HEADER_BYTES: usize = 4;
/// Small, because a coordinator holds one reader for each of 10,000 workers.
const MIN_READ_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 1 << 20;
/// A writer releases a buffer above this size after a flush.
const RETAINED_WRITE_BYTES: usize = 2 << 20;

fn check_frame_length(length: usize) -> io::Result<()> {
    if length > MAX_FRAME_BYTES {
        return Err(create_invalid_data_error(format!(
            "frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes"
        )));
    }
    Ok(())
}

/// The receiving half of a connection.
pub struct FrameReader {
    stream: Box<dyn AsyncRead + Send + Unpin>,
    buffer: BytesMut,
}

impl FrameReader {
    pub fn new(stream: impl AsyncRead + Send + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), buffer: BytesMut::new() }
    }

    /// Returns the next message. The end of the stream is `UnexpectedEof`. Cancel safe.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode_message(&self.receive_payload().await?)
    }

    /// Returns the payload of the next frame. Cancel safe.
    pub async fn receive_payload(&mut self) -> io::Result<Bytes> {
        loop {
            match self.take_payload()? {
                Some(payload) => return Ok(payload),
                None => self.read_bytes().await?,
            };
        }
    }

    /// As [`Self::receive`], but it also returns after each read. A frame can take longer than the timeout
    /// of a connection, and its bytes show that the peer is alive.
    pub async fn receive_input<T: DeserializeOwned>(&mut self) -> io::Result<Input<T>> {
        match self.take_payload()? {
            Some(payload) => decode_message(&payload).map(Input::Message),
            None => self.read_bytes().await.map(Input::ByteCount),
        }
    }

    /// Without a complete frame, it makes room for the next read.
    fn take_payload(&mut self) -> io::Result<Option<Bytes>> {
        let mut missing_bytes = 0;
        if let Some(header) = self.buffer.first_chunk::<HEADER_BYTES>() {
            let length = u32::from_le_bytes(*header) as usize;
            check_frame_length(length)?;
            missing_bytes = (HEADER_BYTES + length).saturating_sub(self.buffer.len());
            if missing_bytes == 0 {
                self.buffer.advance(HEADER_BYTES);
                return Ok(Some(self.buffer.split_to(length).freeze()));
            }
        }
        self.buffer.reserve(missing_bytes.clamp(MIN_READ_BYTES, MAX_READ_BYTES));
        Ok(None)
    }

    async fn read_bytes(&mut self) -> io::Result<usize> {
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed")),
            byte_count => Ok(byte_count),
        }
    }
}

/// The result of [`FrameReader::receive_input`].
pub enum Input<T> {
    Message(T),
    /// This many bytes of later messages have arrived.
    ByteCount(usize),
}

/// The sending half of a connection.
pub struct FrameWriter {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    buffer: Vec<u8>,
    /// The length of the prefix of `buffer` that the stream has accepted.
    written_bytes: usize,
}

impl FrameWriter {
    pub fn new(stream: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), buffer: Vec::new(), written_bytes: 0 }
    }

    /// Sends `message` and everything queued before it.
    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        self.enqueue(message)?;
        self.flush().await
    }

    /// Buffers `message` until the next [`Self::flush`], so that a batch takes one system call.
    pub fn enqueue<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        let start = self.buffer.len();
        self.buffer.extend([0; HEADER_BYTES]);
        let encoded = append_message(message, &mut self.buffer);
        let length = self.buffer.len() - start - HEADER_BYTES;
        if let Err(error) = encoded.and_then(|()| check_frame_length(length)) {
            self.buffer.truncate(start);
            return Err(error);
        }
        self.buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(())
    }

    /// Buffers a payload that is already encoded, such as a broadcast or a chunk of a blob.
    pub fn enqueue_payload(&mut self, payload: &[u8]) -> io::Result<()> {
        check_frame_length(payload.len())?;
        self.buffer.extend((payload.len() as u32).to_le_bytes());
        self.buffer.extend_from_slice(payload);
        Ok(())
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.len() - self.written_bytes
    }

    /// Writes the buffered frames. Cancel safe: the next call continues.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.written_bytes < self.buffer.len() {
            match self.stream.write(&self.buffer[self.written_bytes..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => self.written_bytes += byte_count,
            }
        }
        self.written_bytes = 0;
        self.buffer.clear();
        if self.buffer.capacity() > RETAINED_WRITE_BYTES {
            self.buffer = Vec::new();
        }
        self.stream.flush().await
    }
}
