"""A deadline that a suspension of this process does not use up."""

import time

#: The time between two readings counts at most this much, so no wait may be longer.
MAX_STEP_SECONDS = 3.0


class Deadline:
    def __init__(self, timeout_seconds: float) -> None:
        self.reset_timeout(timeout_seconds)

    def reset_timeout(self, timeout_seconds: float) -> None:
        self._remaining_seconds, self._read_time = timeout_seconds, time.monotonic()

    def read_remaining_seconds(self) -> float:
        previous_time, self._read_time = self._read_time, time.monotonic()
        self._remaining_seconds -= min(self._read_time - previous_time, MAX_STEP_SECONDS)
        return self._remaining_seconds
