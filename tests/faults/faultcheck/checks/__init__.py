"""Holds a history against the promises. It needs no cluster, and trusts no reply."""

from ..history import History
from . import answers, levels, ordering, quorum, requests
from .index import HistoryIndex, Violation

CHECKS = (
    answers.check_statuses,
    answers.check_solutions,
    answers.check_plans,
    answers.check_starts,
    levels.check_levels,
    levels.check_upgraded_plans,
    ordering.check_monotonicity,
    ordering.check_lifecycle,
    ordering.check_existence,
    ordering.check_register,
    requests.check_request_ids,
    requests.check_queue,
    requests.check_releases,
    requests.check_allocation,
    requests.check_outcomes,
    quorum.check_silence,
    quorum.check_reply_times,
    quorum.check_expectations,
)

__all__ = ["Violation", "check_history"]


def check_history(history: History) -> list[Violation]:
    index = HistoryIndex(history)
    return [violation for check in CHECKS for violation in check(index)]
