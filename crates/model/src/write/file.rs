//! Atomic file replacement.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufWriter, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use flate2::{Compression, write::GzEncoder};

const BUFFER_BYTES: usize = 256 << 10;

/// Replaces `path` with what `write_content` writes, compressed if `path` ends in `.gz`. A reader,
/// also after a crash, sees the old or the new content in full. A device, a pipe or a standard
/// stream is written directly. The error names `path`.
pub fn write_file_atomically(
    path: &Path,
    write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let is_gzip = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"));
    replace_file(path, |file| {
        if !is_gzip {
            return write_buffered(file, write_content).map(drop);
        }
        write_buffered(GzEncoder::new(file, Compression::default()), write_content)?.try_finish()
    })
    .map_err(|error| {
        io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
    })
}

fn write_buffered<W: Write>(
    output: W,
    write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<W> {
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    write_content(&mut output)?;
    output.into_inner().map_err(io::IntoInnerError::into_error)
}

fn replace_file(path: &Path, write: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    // These name a stream of this process even if it is redirected to a file, which has to stay.
    if ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self/fd"]
        .iter()
        .any(|name| path.starts_with(name))
    {
        return write(&File::options().append(true).open(path)?);
    }
    let (path, permissions) = match fs::metadata(path) {
        Ok(metadata) if !metadata.is_file() => return write(&File::create(path)?),
        // Resolving a symbolic link keeps the link and replaces its target.
        Ok(metadata) => (fs::canonicalize(path)?, metadata.permissions()),
        Err(_) => (std::path::absolute(path)?, Permissions::from_mode(0o666)),
    };
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let directory_file = File::open(directory)?;
    let temporary_file =
        tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    write(temporary_file.as_file())?;
    temporary_file.as_file().sync_all()?;
    temporary_file.persist(&path)?;
    directory_file.sync_all()
}
