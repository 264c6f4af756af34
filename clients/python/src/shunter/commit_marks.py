"""Keeps the latest commit marks, with which a leader notices that it has lost acknowledged writes.

All clients of one user share a directory, the command line included. Each mark has its own file,
which is removed only after a mark that supersedes it is durable. So a concurrent or paused client
can neither lower the stored marks nor block another client.
"""

import contextlib
import dataclasses
import os
import re
import threading
from collections.abc import Collection
from pathlib import Path

from .errors import ShunterError
from .output_files import write_file

MARK_PATTERN = re.compile(r"[0-9]{1,20}(\.[0-9a-f-]{1,300}){3,8}")
# Limits the size of the header. Each restore, and each copy of the cluster, adds one mark.
MAX_MARK_COUNT = 16
MAX_LISTING_COUNT = 8


@dataclasses.dataclass(frozen=True)
class Mark:
    """The text `INDEX.TERM_ID.HISTORY_IDS[.KEY_ID.ENDORSEMENT].SIGNATURE`."""

    text: str
    index: int
    term_id: str
    # The history of the commit, and then its ancestors.
    history_ids: list[str]
    key_id: str | None
    signature: str

    def supersedes_mark(self, other: "Mark", sent_marks: Collection[str] = ()) -> bool:
        """Return whether this mark shows every rollback that `other` shows.

        Its leader has checked those of `sent_marks` that have its key and its history.
        """
        if self.key_id != other.key_id:
            return False
        if self.history_ids[0] != other.history_ids[0]:
            return other.history_ids[0] in self.history_ids
        is_checked = self.term_id == other.term_id or other.text in sent_marks
        return is_checked and self.index > other.index

    def is_covered_by(self, others: Collection["Mark"]) -> bool:
        return any(other == self or other.supersedes_mark(self) for other in others)


def parse_mark(text: str) -> Mark | None:
    if not MARK_PATTERN.fullmatch(text):
        return None
    index, term_id, history_ids, *key_fields, signature = text.split(".")
    key_id = key_fields[0] if key_fields else None
    return Mark(text, int(index), term_id, history_ids.split("-"), key_id, signature)


def write_synced_file(path: Path, text: str) -> None:
    missing_count = sum(not directory.exists() for directory in path.parents)
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file(path, text)
    for directory in path.parents[: missing_count + 1]:
        # Some file systems cannot sync a directory.
        with contextlib.suppress(OSError):
            descriptor = os.open(directory, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)


def find_mark_directory() -> Path | None:
    """Return the directory that the command line uses, which ignores a relative path."""
    # Without a home directory, `expanduser` leaves the `~`.
    for name in (os.environ.get("XDG_STATE_HOME", ""), os.path.expanduser("~/.local/state")):
        if os.path.isabs(name):
            return Path(name, "shunter", "commit-marks")
    return None


class MarkStore:
    def __init__(self, cluster_id: int) -> None:
        self._directory = find_mark_directory()
        self._file_prefix = f"{cluster_id:032x}"
        # Suffice for one process that cannot write the files. The latest is the first.
        self._received_marks: list[Mark] = []
        self._lock = threading.Lock()

    def load_marks(self) -> set[str]:
        """Return the marks to send."""
        return {mark.text for mark in (*self._read_stored_marks().values(), *self._received_marks)}

    def save_mark(self, text: str, sent_marks: Collection[str]) -> None:
        """Keep the mark `text`, from the reply to a request with `sent_marks`."""
        if not (mark := parse_mark(text)):
            return
        with self._lock:
            if not mark.is_covered_by(marks := self._received_marks):
                marks = [other for other in marks if not mark.supersedes_mark(other, sent_marks)]
                self._received_marks = [mark, *marks][:MAX_MARK_COUNT]
        # The request has succeeded, whatever the state of the home directory.
        with contextlib.suppress(OSError, ShunterError):
            self._store_mark(mark, sent_marks)

    def _store_mark(self, mark: Mark, sent_marks: Collection[str]) -> None:
        stored_marks = self._read_stored_marks()
        if self._directory is None or mark.is_covered_by(stored_marks.values()):
            return
        write_synced_file(self._directory / f"{self._file_prefix}.{mark.signature}", mark.text)
        kept_count = 1
        for path, other in stored_marks.items():
            if mark.supersedes_mark(other, sent_marks) or kept_count == MAX_MARK_COUNT:
                path.unlink(missing_ok=True)
            else:
                kept_count += 1

    def _read_stored_marks(self) -> dict[Path, Mark]:
        """Return the latest file first."""
        files: list[tuple[int, Path, str]] = []
        for _ in range(MAX_LISTING_COUNT):
            files, has_removed_file = [], False
            for path in self._list_paths():
                try:
                    files.append((path.stat().st_mtime_ns, path, path.read_text(errors="replace")))
                except OSError as error:
                    has_removed_file |= isinstance(error, FileNotFoundError)
            # The mark that has superseded a removed one may be newer than the listing.
            if not has_removed_file:
                break
        files.sort(reverse=True)
        return {path: mark for _, path, text in files if (mark := parse_mark(text))}

    def _list_paths(self) -> list[Path]:
        if self._directory is None:
            return []
        try:
            names = os.listdir(self._directory)
        except OSError:
            return []
        return [self._directory / name for name in names if name.startswith(self._file_prefix)]
