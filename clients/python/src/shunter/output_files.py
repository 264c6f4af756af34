"""The files that `solve` writes."""

import gzip
import os
import shutil
import tempfile
import uuid
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from .errors import ShunterError, convert_os_errors
from .types import StrPath

# These name a stream of this process even if it is redirected to a file, which has to stay.
STREAM_PATHS = ("/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self/fd")


@convert_os_errors()
def check_output_paths(outputs: Mapping[str, StrPath | None], inputs: Mapping[str, object]) -> None:
    """Refuse a path of `outputs` that cannot be written, or that another option has."""
    owners = {
        Path(path).resolve(): option
        for option, path in inputs.items()
        if isinstance(path, str | os.PathLike)
    }
    for option, path in outputs.items():
        if path is None:
            continue
        resolved_path = Path(path).resolve()
        if resolved_path.is_dir():
            cause = "it is a directory; give a file name"
        elif not resolved_path.parent.is_dir():
            cause = "its directory does not exist; create it first"
        elif not os.access(path if Path(path).exists() else resolved_path.parent, os.W_OK):
            cause = "permission denied"
        elif (owner := owners.setdefault(resolved_path, option)) != option:
            cause = f"it is the {owner} file; give another path"
        else:
            continue
        raise ShunterError("bad_input", f"cannot write {option} {path}: {cause}")


@contextmanager
def create_scratch_directory() -> Iterator[str]:
    """Yield a temporary directory. The errors of its files become `ShunterError`s."""
    with convert_os_errors(), tempfile.TemporaryDirectory(prefix="shunter-") as directory:
        yield directory


def copy_permissions(source: Path, target: Path) -> None:
    if os.name == "posix":
        metadata = source.stat()
        # Only root may set the owner, and only a member the group.
        for user_id, group_id in [(-1, metadata.st_gid), (metadata.st_uid, -1)]:
            with suppress(OSError):
                os.chown(target, user_id, group_id)
    shutil.copymode(source, target)


def write_file(path: StrPath, text: str) -> None:
    """Replace the file at `path` atomically. A device or a pipe is written directly."""
    content, target = text.encode(errors="backslashreplace"), Path(path)
    if target.suffix == ".gz":
        content = gzip.compress(content)
    try:
        if any(map(target.is_relative_to, STREAM_PATHS)):
            with target.open("ab") as file:
                file.write(content)
            return
        if target.exists() and not target.is_file():
            target.write_bytes(content)
            return
        target = target.resolve()
        temporary_path = target.with_name(f".shunter-{uuid.uuid4().hex}")
        try:
            with temporary_path.open("wb") as file:
                if target.exists():
                    copy_permissions(target, temporary_path)
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(target)
        finally:
            temporary_path.unlink(missing_ok=True)
    except OSError as error:
        raise ShunterError("failed", f"cannot write {path}: {error.strerror}") from error
