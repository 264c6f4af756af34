//! Selects a decoder from the first bytes of a file.

use std::io::{self, Read};

use liblzma::{
    read::XzDecoder,
    stream::{self, CONCATENATED, Stream},
};

const MAX_MAGIC_BYTES: u64 = 10;
/// A decoder holds this much of its output. `xz -9` needs 64 MiB, and `zstd --long` all of it.
const MAX_WINDOW_BYTES: u64 = 128 << 20;
/// For the state of the xz decoder, beside its window.
const XZ_STATE_BYTES: u64 = 1 << 20;
/// The zstd library reports only the text of an error.
const ZSTD_WINDOW_ERROR: &str = "Frame requires too much memory for decoding";
/// xz stores a real model's numbered rows in a quarter of a byte each, and gzip needs over 2 bytes.
const STRONG_DENSITY_FACTOR: u64 = 10;

pub(super) struct Decoder<'a> {
    pub output: Box<dyn Read + 'a>,
    /// How many times more items than gzip the format may store in a byte.
    pub density_factor: u64,
}

/// Replaces the error of a decoder whose window exceeds [`MAX_WINDOW_BYTES`].
struct WindowErrorReader<R>(R);

impl<R: Read> Read for WindowErrorReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| {
            let xz_error = error.get_ref().and_then(|source| source.downcast_ref());
            if xz_error != Some(&stream::Error::MemLimit) && error.to_string() != ZSTD_WINDOW_ERROR
            {
                return error;
            }
            io::Error::other(format!(
                "its compression window (dictionary) exceeds the limit of {} MiB; decompress the \
                 file, or compress it with at most `xz -9` or `zstd --long={}`",
                MAX_WINDOW_BYTES >> 20,
                MAX_WINDOW_BYTES.ilog2()
            ))
        })
    }
}

/// Returns the text that the readers get for `input`, which may be compressed.
pub fn decompress_stream<'a>(input: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    Ok(create_decoder(input)?.output)
}

pub(super) fn create_decoder<'a>(mut input: impl Read + 'a) -> io::Result<Decoder<'a>> {
    let mut prefix = Vec::new();
    input.by_ref().take(MAX_MAGIC_BYTES).read_to_end(&mut prefix)?;
    let input = io::Cursor::new(prefix.clone()).chain(input);
    let (output, density_factor): (Box<dyn Read>, _) = match prefix[..] {
        [0x1f, 0x8b, ..] => (Box::new(flate2::read::MultiGzDecoder::new(input)), 1),
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', b'S', b'Y'] => {
            (Box::new(bzip2::read::MultiBzDecoder::new(input)), STRONG_DENSITY_FACTOR)
        }
        [0xfd, b'7', b'z', b'X', b'Z', ..] => {
            let stream =
                Stream::new_stream_decoder(MAX_WINDOW_BYTES + XZ_STATE_BYTES, CONCATENATED)?;
            (
                Box::new(WindowErrorReader(XzDecoder::new_stream(input, stream))),
                STRONG_DENSITY_FACTOR,
            )
        }
        // A data frame, or a skippable frame as `pzstd` writes.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            let mut decoder = zstd::Decoder::new(input)?;
            decoder.window_log_max(MAX_WINDOW_BYTES.ilog2())?;
            (Box::new(WindowErrorReader(decoder)), STRONG_DENSITY_FACTOR)
        }
        _ => (Box::new(input), 1),
    };
    Ok(Decoder { output, density_factor })
}
