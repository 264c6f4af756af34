//! Atomic file replacement.

use std::{
    fs::{self, File, Metadata, Permissions},
    io::{self, BufWriter, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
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
    let (path, metadata) = match fs::metadata(path) {
        Ok(metadata) if !metadata.is_file() => return write(&File::create(path)?),
        // Resolving a symbolic link keeps the link and replaces its target.
        Ok(metadata) => (fs::canonicalize(path)?, Some(metadata)),
        Err(error) => match (fs::read_link(path), error.kind()) {
            (Ok(target), io::ErrorKind::NotFound) => {
                return replace_file(&path.with_file_name(target), write);
            }
            _ => (std::path::absolute(path)?, None),
        },
    };
    let permissions =
        metadata.as_ref().map_or(Permissions::from_mode(0o666), Metadata::permissions);
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let directory_file = File::open(directory)?;
    let temporary_file =
        tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    if let Some(metadata) = metadata {
        // Only root may set the owner, and only a member the group.
        fchown(&temporary_file, None, Some(metadata.gid())).ok();
        fchown(&temporary_file, Some(metadata.uid()), None).ok();
        temporary_file.as_file().set_permissions(metadata.permissions())?;
    }
    write(temporary_file.as_file())?;
    temporary_file.as_file().sync_all()?;
    temporary_file.persist(&path)?;
    directory_file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_to_a_missing_file_and_the_mode_of_an_existing_one_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        let (link, target) = (directory.path().join("latest"), directory.path().join("plan"));
        std::os::unix::fs::symlink("plan", &link).unwrap();
        write_file_atomically(&link, |output| output.write_all(b"first")).unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o666)).unwrap();
        write_file_atomically(&link, |output| output.write_all(b"second")).unwrap();
        assert_eq!(fs::read(&target).unwrap(), b"second");
        assert_eq!(fs::metadata(&target).unwrap().mode() & 0o777, 0o666);
    }
}
