//! Selects a decoder from the first bytes of a file.

use std::io::{self, BufRead, BufReader, Read};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;
use liblzma::{
    bufread::XzDecoder,
    stream::{self, Stream},
};

const MAX_MAGIC_BYTES: u64 = 10;
const INPUT_BUFFER_BYTES: usize = 32 << 10;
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

/// Decodes concatenated streams, and skips the zero bytes after the last, with which tapes and `dd` fill a block.
/// Zero bytes before further data are an error, because they may have overwritten a stream.
struct PaddedStreams<R, D> {
    /// `None` after the last stream.
    decoder: Option<D>,
    open_stream: fn(BufReader<R>) -> io::Result<D>,
    close_stream: fn(D) -> BufReader<R>,
}

impl<R: Read, D> PaddedStreams<R, D> {
    fn new(
        input: R,
        open_stream: fn(BufReader<R>) -> io::Result<D>,
        close_stream: fn(D) -> BufReader<R>,
    ) -> io::Result<Self> {
        let input = BufReader::with_capacity(INPUT_BUFFER_BYTES, input);
        Ok(Self { decoder: Some(open_stream(input)?), open_stream, close_stream })
    }
}

impl<R: Read, D: Read> Read for PaddedStreams<R, D> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = &mut self.decoder {
            let count = decoder.read(buffer)?;
            if count > 0 || buffer.is_empty() {
                return Ok(count);
            }
            let mut input =
                (self.close_stream)(self.decoder.take().expect("it has just been read"));
            let mut zero_count = 0;
            while let count @ 1.. = input.fill_buf()?.iter().take_while(|&&byte| byte == 0).count()
            {
                input.consume(count);
                zero_count += count;
            }
            if input.buffer().is_empty() {
                break;
            }
            if zero_count > 0 {
                return Err(io::Error::other(format!(
                    "a compressed stream is followed by {zero_count} zero bytes and further data, \
                     so a stream may have been overwritten"
                )));
            }
            self.decoder = Some((self.open_stream)(input)?);
        }
        Ok(0)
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
        [0x1f, 0x8b, ..] => {
            let open_stream = |input| Ok(GzDecoder::new(input));
            (Box::new(PaddedStreams::new(input, open_stream, GzDecoder::into_inner)?), 1)
        }
        // The first block, or the end of an empty stream.
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', b'S', b'Y']
        | [b'B', b'Z', b'h', _, 0x17, 0x72, 0x45, 0x38, 0x50, 0x90] => {
            let open_stream = |input| Ok(BzDecoder::new(input));
            let streams = PaddedStreams::new(input, open_stream, BzDecoder::into_inner)?;
            (Box::new(streams), STRONG_DENSITY_FACTOR)
        }
        [0xfd, b'7', b'z', b'X', b'Z', ..] => {
            let open_stream = |input| {
                let stream = Stream::new_stream_decoder(MAX_WINDOW_BYTES + XZ_STATE_BYTES, 0)?;
                Ok(XzDecoder::new_stream(input, stream))
            };
            let streams = PaddedStreams::new(input, open_stream, XzDecoder::into_inner)?;
            (Box::new(WindowErrorReader(streams)), STRONG_DENSITY_FACTOR)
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
