//! Selects a decoder from the first bytes of a file.

use std::io::{self, Read};

use liblzma::{
    read::XzDecoder,
    stream::{CONCATENATED, Stream},
};

const MAX_MAGIC_BYTES: u64 = 10;
/// `xz -9` needs 65 MiB. zstd's default limit is the same as this one.
const MAX_XZ_MEMORY_BYTES: u64 = 128 << 20;
/// xz stores a real model's numbered rows in a quarter of a byte each, and gzip needs over 2 bytes.
const STRONG_DENSITY_FACTOR: u64 = 10;

pub(super) struct Decoder<'a> {
    pub output: Box<dyn Read + 'a>,
    /// How many times more items than gzip the format may store in a byte.
    pub density_factor: u64,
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
            let stream = Stream::new_stream_decoder(MAX_XZ_MEMORY_BYTES, CONCATENATED)?;
            (Box::new(XzDecoder::new_stream(input, stream)), STRONG_DENSITY_FACTOR)
        }
        [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            (Box::new(zstd::Decoder::new(input)?), STRONG_DENSITY_FACTOR)
        }
        _ => (Box::new(input), 1),
    };
    Ok(Decoder { output, density_factor })
}
