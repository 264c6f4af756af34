"""Exceptions, one per kind of error that callers handle differently."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any


class ShunterError(Exception):
    """A failed operation. `code` is the `error` field of the HTTP API, such as `bad_file`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class NoQuorumError(ShunterError):
    """No leader with a quorum answered. The call changed nothing."""

    #: A majority of the disks is full, so a retry fails until space is freed.
    is_out_of_space: bool = False


class OutcomeUnknownError(ShunterError):
    """Quorum was lost after a change was proposed. Repeat the call with `request_id`."""

    request_id: str | None = None


class NoSolutionError(ShunterError):
    """The job has no solution."""


def add_error_note(error: BaseException, note: str) -> None:
    """The note of a `ShunterError` is part of its message, which the PuLP plugin passes on."""
    if isinstance(error, ShunterError):
        error.message += f"; {note}"
    else:
        error.add_note(note)


@contextmanager
def convert_os_errors() -> Iterator[None]:
    """Raise the error of a system call, such as a write to a full disk, as a `ShunterError`."""
    try:
        yield
    except OSError as error:
        # The `TimeoutError` of a caller's signal handler has no `errno`.
        if error.errno is None:
            raise
        raise ShunterError("failed", f"local system error: {error}") from error


def create_error(body: Mapping[str, Any]) -> ShunterError:
    """Create the exception for the JSON error object `body`."""
    error_classes = {
        "no_quorum": NoQuorumError,
        "not_leader": NoQuorumError,
        "outcome_unknown": OutcomeUnknownError,
        "no_solution": NoSolutionError,
    }
    error = error_classes.get(body["error"], ShunterError)(body["error"], body["message"])
    if isinstance(error, NoQuorumError):
        error.is_out_of_space = body.get("is_out_of_space", False)
    return error
