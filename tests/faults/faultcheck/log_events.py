"""Counts events in the nodes' logs, which show the solver's paths that a run exercised."""

import re
from collections import Counter
from pathlib import Path

#: The value of SHUNTER_LOG that includes all events below.
LOG_FILTER = (
    "info,shunter_search::root::exchange=debug,shunter_worker::root_states=debug,"
    "shunter_search::root::portable=debug,shunter_decompose=debug,"
    "shunter_search::root::special=debug,shunter_sat::certificate=debug,"
    "shunter_worker::peers=debug,shunter_worker::guest_evaluations=debug,"
    "shunter_coordinator::audit_archives=debug,shunter_scheduler::sharing::topology=debug"
)
EVENT_PATTERNS = {
    "races": r"a racer has won",
    "probed shards": r"probed a shard",
    "pooled roots": r"merged roots",
    "tree restarts": r"restarting the tree",
    "cover engines": r"special engine.*shunter_cover",
    "dense engines": r"special engine.*shunter_dense",
    "window engines": r"special engine.*WindowEngine",
    "checked clause proofs": r"checked a clause proof",
    "closed peer links": r"a link between workers is closed",
    "replaced heads": r"the head of a group is unreachable",
    "thread loans": r"lending the threads",
    "audit archives": r"archived refinements",
    "guest evaluations": r"as a guest",
    "decomposition evaluations": r"new evaluation",
    "committed tree states": r"root state kind=Tree .*is_taken=true",
    "committed relaxation states": r"root state kind=Relax .*is_taken=true",
    "committed decomposition states": r"root state kind=Decompose .*is_taken=true",
    "refused root states": r"root state .*is_taken=false",
}


def count_log_events(cluster_directory: Path) -> Counter[str]:
    counts = Counter[str]()
    for path in cluster_directory.glob("*.log"):
        text = path.read_text(errors="replace")
        for name, pattern in EVENT_PATTERNS.items():
            counts[f"log {name}"] += len(re.findall(pattern, text))
    return counts
