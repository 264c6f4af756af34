"""Keeps the latest commit mark, with which a leader notices that it has lost acknowledged writes.

All clients of one user share a file for each cluster, the command line included.
"""

import contextlib
import os
import re
import threading
from collections.abc import Collection
from pathlib import Path

from .errors import ShunterError
from .output_files import write_file

MARK_PATTERN = re.compile(r"[0-9]{1,20}\.[!-~]{1,1000}")


def parse_index(mark: str) -> int:
    return int(mark.partition(".")[0])


class MarkStore:
    def __init__(self, cluster_id: int) -> None:
        directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        self._path = Path(directory, "shunter", "commit-marks", f"{cluster_id:032x}")
        # Suffices for one process that cannot write the file.
        self._latest_mark: str | None = None
        self._lock = threading.Lock()

    def load_marks(self) -> set[str]:
        """Return the marks to send. Only the leader can order them."""
        return {mark for mark in (self._latest_mark, self._read_mark()) if mark}

    def save_mark(self, mark: str, sent_marks: Collection[str]) -> None:
        """Keep `mark`, from the reply to a request with `sent_marks`, unless it is outdated."""

        def is_outdated(other: str | None) -> bool:
            return other != mark and (
                other is None or other in sent_marks or parse_index(other) < parse_index(mark)
            )

        # The request has succeeded, whatever the state of the home directory.
        with self._lock, contextlib.suppress(OSError, ShunterError):
            if is_outdated(self._latest_mark):
                self._latest_mark = mark
            if is_outdated(self._read_mark()):
                self._path.parent.mkdir(parents=True, exist_ok=True)
                write_file(self._path, mark)

    def _read_mark(self) -> str | None:
        try:
            text = self._path.read_text(errors="replace")
        except OSError:
            return None
        return text if MARK_PATTERN.fullmatch(text) else None
