//! Line-by-line input with decompression and size limits.

use std::{
    cell::Cell,
    fs::File,
    io::{self, Read},
    path::Path,
};

use super::{
    decompression::{Decoder, create_decoder},
    error::{OUT_OF_MEMORY, ParseError, ParseResult, ReadError, bail},
    size::{ModelSize, SizeCheck},
};

/// 130 times the full-size weekly model. It also keeps every count below 2^32 in MPS.
const MAX_INPUT_BYTES: u64 = 16 << 30;
/// LP writers may put a whole objective on one line.
const MAX_LINE_BYTES: usize = 256 << 20;
/// Models compress by a factor of 5 to 60; the maximum of gzip is about 1,030.
const MAX_COMPRESSION_RATIO: u64 = 300;
/// The ratio limit applies beyond this decompressed size.
const UNRESTRICTED_BYTES: u64 = 32 << 20;
const INITIAL_BUFFER_BYTES: usize = 128 << 10;

const UTF8_BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// The offset and the magic bytes of each, in the decompressed data.
const UNSUPPORTED_ENCODINGS: [(usize, &[u8], &str); 13] = [
    (0, b"\xff\xfe", "UTF-16"),
    (0, b"\xfe\xff", "UTF-16"),
    (0, b"PK\x03\x04", "zip"),
    (0, b"7z\xbc\xaf", "7z"),
    (0, b"\x5d\0\0", "lzma"),
    (0, b"\x04\x22\x4d\x18", "lz4"),
    (0, b"\x1f\x9d", "compress (.Z)"),
    (257, b"ustar\0", "tar"),
    (257, b"ustar  \0", "tar"),
    (0, b"\x1f\x8b", "a twice compressed"),
    (4, b"1AY&SY", "a twice compressed"),
    (0, b"\xfd7zXZ", "a twice compressed"),
    (0, b"\x28\xb5\x2f\xfd", "a twice compressed"),
];

pub(crate) fn open_file(path: &Path) -> Result<File, ReadError> {
    File::open(path)
        .map_err(|error| ParseError::from(error).add_location(&path.to_string_lossy(), 0))
}

/// Runs `parse` on the decompressed lines of `input`, and adds the location to its error.
pub(crate) fn parse_stream<T>(
    input: impl Read,
    file_name: &str,
    parse: impl FnOnce(&mut LineReader) -> ParseResult<T>,
) -> Result<T, ReadError> {
    parse_limited_stream(input, file_name, &|_| Ok(()), parse)
}

pub(super) fn parse_limited_stream<T>(
    input: impl Read,
    file_name: &str,
    size_check: SizeCheck,
    parse: impl FnOnce(&mut LineReader) -> ParseResult<T>,
) -> Result<T, ReadError> {
    let raw_byte_count = Cell::new(0);
    let input = CountingReader { input, byte_count: &raw_byte_count };
    let mut lines = LineReader::new(input, &raw_byte_count, size_check)
        .map_err(|error| error.add_location(file_name, 0))?;
    let result = parse(&mut lines).and_then(|value| {
        // The checksum is verified only at the end of the stream.
        while lines.read_line()?.is_some() {}
        Ok(value)
    });
    result.map_err(|error| error.add_location(file_name, lines.line_number))
}

#[inline]
fn check_line_length(length: usize) -> ParseResult {
    if length > MAX_LINE_BYTES {
        bail!("the next line exceeds the limit of {} MiB", MAX_LINE_BYTES >> 20);
    }
    Ok(())
}

struct CountingReader<'a, R> {
    input: R,
    byte_count: &'a Cell<u64>,
}

impl<R: Read> Read for CountingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.byte_count.set(self.byte_count.get() + count as u64);
        Ok(count)
    }
}

/// Splits a stream at LF, CRLF or CR.
pub(crate) struct LineReader<'a> {
    input: Box<dyn Read + 'a>,
    raw_byte_count: &'a Cell<u64>,
    density_factor: u64,
    size_check: SizeCheck<'a>,
    last_size: Cell<ModelSize>,
    byte_count: u64,
    buffer: Vec<u8>,
    /// The last returned line is `buffer[line_start..line_end]`; unread input starts at `position`.
    line_start: usize,
    line_end: usize,
    position: usize,
    is_at_end: bool,
    /// The number of the last returned line.
    pub line_number: u64,
}

impl<'a> LineReader<'a> {
    fn new(
        input: impl Read + 'a,
        raw_byte_count: &'a Cell<u64>,
        size_check: SizeCheck<'a>,
    ) -> ParseResult<Self> {
        let Decoder { output: input, density_factor } = create_decoder(input)?;
        let mut lines = Self {
            input,
            density_factor,
            raw_byte_count,
            size_check,
            last_size: Cell::default(),
            byte_count: 0,
            buffer: Vec::new(),
            line_start: 0,
            line_end: 0,
            position: 0,
            is_at_end: false,
            line_number: 0,
        };
        lines.fill_buffer()?;
        let has_magic = |&(offset, magic, _): &(usize, &[u8], &str)| {
            lines.buffer.get(offset..).is_some_and(|bytes| bytes.starts_with(magic))
        };
        if let Some((_, _, name)) = UNSUPPORTED_ENCODINGS.into_iter().find(has_magic) {
            bail!(
                "the file is in {name} format; save it as UTF-8 text, plain or compressed once with \
                 gzip, bzip2, xz or zstd"
            );
        }
        if lines.buffer.starts_with(UTF8_BYTE_ORDER_MARK) {
            lines.position = UTF8_BYTE_ORDER_MARK.len();
        }
        Ok(lines)
    }

    /// Returns the next line without its terminator.
    #[inline]
    pub fn read_line(&mut self) -> ParseResult<Option<&[u8]>> {
        let (length, terminator_length) = loop {
            let unread = &self.buffer[self.position..];
            match memchr::memchr2(b'\n', b'\r', unread) {
                // A CR at the end of the buffer may be the first half of a CRLF.
                Some(length) if length + 1 < unread.len() || self.is_at_end => {
                    break (length, 1 + usize::from(unread[length..].starts_with(b"\r\n")));
                }
                None if self.is_at_end && unread.is_empty() => return Ok(None),
                None if self.is_at_end => break (unread.len(), 0),
                _ => self.fill_buffer()?,
            }
        };
        check_line_length(length)?;
        (self.line_start, self.line_end) = (self.position, self.position + length);
        self.position = self.line_end + terminator_length;
        self.line_number += 1;
        Ok(Some(self.get_line()))
    }

    /// Returns the line that the last call of `read_line` returned.
    #[inline]
    pub fn get_line(&self) -> &[u8] {
        &self.buffer[self.line_start..self.line_end]
    }

    /// Returns the line of `get_line`, and what is buffered after it.
    pub fn get_buffered_text(&self) -> &[u8] {
        &self.buffer[self.line_start..]
    }

    /// Returns whether the line that `get_line` returns ends in LF or CR.
    pub fn has_terminator(&self) -> bool {
        self.position > self.line_end
    }

    /// Buffers `byte_count` unread bytes, or all that remain. It invalidates `get_line`.
    pub fn request_bytes(&mut self, byte_count: usize) -> ParseResult {
        while self.buffer.len() - self.position < byte_count && !self.is_at_end {
            self.read_input(byte_count - (self.buffer.len() - self.position))?;
        }
        Ok(())
    }

    /// Returns the unread bytes up to the last LF among the first `byte_count` that are buffered.
    pub fn peek_lines(&self, byte_count: usize) -> &[u8] {
        let unread = &self.buffer[self.position..self.buffer.len().min(self.position + byte_count)];
        &unread[..memchr::memrchr(b'\n', unread).map_or(0, |index| index + 1)]
    }

    /// Consumes the first `line_count` lines of `peek_lines`, which have `byte_count` bytes.
    pub fn skip_lines(&mut self, line_count: u64, byte_count: usize) {
        self.line_number += line_count;
        self.position += byte_count;
    }

    /// Refuses more than `base` items of `kind` plus `per_byte` for each byte before decompression.
    pub fn check_expansion(
        &self,
        kind: &str,
        count: u64,
        (base, per_byte): (u64, u64),
    ) -> ParseResult {
        let (stored_byte_count, per_byte) =
            (self.raw_byte_count.get(), per_byte * self.density_factor);
        if count > base + per_byte * stored_byte_count {
            bail!(
                "{stored_byte_count} compressed bytes expand to {count} {kind}, which exceeds the \
                 limit of {base} plus {per_byte} per byte; remove repeated {kind}, or decompress the file"
            );
        }
        Ok(())
    }

    /// Passes `size`, with the size of the buffer, to the caller's check.
    pub fn check_size(&self, size: ModelSize) -> ParseResult {
        self.last_size.set(size);
        let line_buffer_bytes = size.line_buffer_bytes.max(self.buffer.capacity());
        (self.size_check)(ModelSize { line_buffer_bytes, ..size }).map_err(ParseError::new)
    }

    /// Makes `read_line` return its last line again.
    pub fn unread_line(&mut self) {
        self.position = self.line_start;
        self.line_number -= 1;
    }

    #[cold]
    fn fill_buffer(&mut self) -> ParseResult {
        // The unread input is a part of one line, and possibly the first byte of its terminator.
        let unread_count = self.buffer.len() - self.position;
        check_line_length(unread_count.saturating_sub(1))?;
        // Doubling keeps the repeated search for the end of a long line linear.
        self.read_input(unread_count.min(MAX_LINE_BYTES.saturating_sub(unread_count)))
    }

    fn read_input(&mut self, byte_count: usize) -> ParseResult {
        self.buffer.drain(..self.position);
        (self.line_start, self.line_end, self.position) = (0, 0, 0);
        let request = byte_count.max(INITIAL_BUFFER_BYTES);
        let line_buffer_bytes = self.buffer.len() + request;
        self.check_size(ModelSize { line_buffer_bytes, ..self.last_size.get() })?;
        self.buffer.try_reserve_exact(request).map_err(|_| ParseError::new(OUT_OF_MEMORY))?;
        let count = self.input.by_ref().take(request as u64).read_to_end(&mut self.buffer)?;
        self.is_at_end = count < request;
        self.byte_count += count as u64;
        if self.byte_count > MAX_INPUT_BYTES {
            bail!("the input exceeds the limit of {} GiB", MAX_INPUT_BYTES >> 30);
        }
        if self.byte_count > UNRESTRICTED_BYTES + self.raw_byte_count.get() * MAX_COMPRESSION_RATIO
        {
            bail!("the compression ratio exceeds the limit of {MAX_COMPRESSION_RATIO} to 1");
        }
        Ok(())
    }
}
