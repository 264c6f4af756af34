"""The child processes (`shunter session`) that read files and keep linear programs loaded.

A child holds only a cache: the caller has the model and its last basis. So a child may be killed
at any time, and any child can solve any model. There is one for each concurrent call.

A message is a line of JSON, whose `arrays` lists the name, the NumPy type and the length of each
array that follows it.
"""

import atexit
import json
import os
import subprocess
import threading
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import ShunterError, convert_os_errors, create_error

Arrays = Mapping[str, NDArray[Any]]


class SessionEndedError(ShunterError):
    """The child exited before it replied."""


class Session:
    def __init__(self, binary: str) -> None:
        self.binary = binary
        # The ids of the models that the next request unloads.
        self.released_ids: deque[int] = deque()
        with convert_os_errors():
            # In a session of its own, an idle child survives the Ctrl-C of a terminal.
            self._process = subprocess.Popen(
                [binary, "session", "--json"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )

    def exchange_messages(self, fields: Mapping[str, Any], arrays: Arrays) -> dict[str, Any]:
        """Send a request, and return the fields and the arrays of its reply."""
        released_ids = [self.released_ids.popleft() for _ in range(len(self.released_ids))]
        layout = [(name, array.dtype.str, array.size) for name, array in arrays.items()]
        header = json.dumps({**fields, "released_ids": released_ids, "arrays": layout})
        try:
            self._write_request(header, arrays)
            reply = self._read_reply()
        except (BrokenPipeError, EOFError):
            self.close()
            message = f"`{self.binary} session` exited with code {self._process.returncode}"
            raise SessionEndedError("failed", message) from None
        except BaseException:
            # After a KeyboardInterrupt, the pipes are in the middle of a message.
            self.close()
            raise
        if "error" in reply:
            raise create_error(reply)
        return reply

    def _write_request(self, header: str, arrays: Arrays) -> None:
        stream = self._process.stdin
        assert stream is not None
        stream.write(header.encode() + b"\n")
        for array in arrays.values():
            stream.write(array.data)
        stream.flush()

    def _read_reply(self) -> dict[str, Any]:
        stream = self._process.stdout
        assert stream is not None
        if not (line := stream.readline()).endswith(b"\n"):
            raise EOFError
        reply: dict[str, Any] = json.loads(line)
        for name, type_code, length in reply.pop("arrays", ()):
            byte_count = length * np.dtype(type_code).itemsize
            if len(content := stream.read(byte_count)) < byte_count:
                raise EOFError
            reply[name] = np.frombuffer(content, dtype=type_code)
        return reply

    def is_running(self) -> bool:
        return self._process.poll() is None

    def kill_process(self) -> None:
        """End the current call from another thread."""
        self._process.kill()

    def close(self) -> None:
        self._process.kill()
        with suppress(BrokenPipeError), self._process:
            pass


class SessionPool:
    def __init__(self) -> None:
        self.forget_sessions()

    def forget_sessions(self) -> None:
        """After a fork, the children belong to the parent."""
        self._lock = threading.Lock()
        self._idle_sessions: list[Session] = []

    @contextmanager
    def borrow_session(self, binary: str, preferred: Session | None = None) -> Iterator[Session]:
        with self._lock:
            self._idle_sessions = [item for item in self._idle_sessions if item.is_running()]
            sessions = [item for item in self._idle_sessions if item.binary == binary]
            session = preferred if preferred in sessions else next(iter(sessions), None)
            if session is not None:
                self._idle_sessions.remove(session)
        session = session or Session(binary)
        try:
            yield session
        finally:
            if session.is_running():
                with self._lock:
                    self._idle_sessions.append(session)

    def send_request(
        self, binary: str, fields: Mapping[str, Any], arrays: Arrays
    ) -> dict[str, Any]:
        """Exchange the messages of a request that needs no loaded model."""
        with suppress(SessionEndedError), self.borrow_session(binary) as session:
            return session.exchange_messages(fields, arrays)
        with self.borrow_session(binary) as session:
            return session.exchange_messages(fields, arrays)

    def close_sessions(self) -> None:
        with self._lock:
            while self._idle_sessions:
                self._idle_sessions.pop().close()


SESSION_POOL = SessionPool()
atexit.register(SESSION_POOL.close_sessions)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=SESSION_POOL.forget_sessions)
