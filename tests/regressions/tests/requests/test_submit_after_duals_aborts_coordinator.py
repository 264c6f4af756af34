"""O23: under `ulimit -v`, a submit that the coordinator admits does not end it.

With --control, no `duals` precedes the submit.
"""

import random

from support.base import require_programs
from support.commands import require_success
from support.limited_cluster import LimitedCluster

ADDRESS_LIMIT_MIB = 512


def write_covering_model(cluster, size, row_length):
    """Returns the arguments of a submit: a model with `size` rows and binaries, and a start."""
    rng, names = random.Random(1), [f"x{index}" for index in range(size)]
    lines = ["Minimize", *(f"+{rng.randint(1, 99)} {name}" for name in names), "Subject To"]
    for row in range(size):
        columns = rng.sample(range(size), row_length)
        terms = " ".join(f"+{column % 9 + 1} x{column}" for column in columns)
        lines.append(f"r{row}: {terms} >= 1")
    model = "\n".join([*lines, "Binaries", *names, "End\n"])
    start = "".join(f"{name} 1\n" for name in names)
    return cluster.write_file("model.lp", model), "--start", cluster.write_file("start.sol", start)


def test_submit_after_duals_aborts_coordinator(directory, is_control):
    require_programs("prlimit")
    with LimitedCluster(directory, ADDRESS_LIMIT_MIB) as cluster:
        cluster.prefix = ["prlimit", "--core=0", f"--as={ADDRESS_LIMIT_MIB << 20}"]
        cluster.bootstrap_cluster()

        def run_request(*arguments):
            reply = cluster.run_command(*arguments)
            assert cluster.list_exited_replicas() == []
            assert reply.get("error") in (None, "too_large")
            return reply

        # The last `duals` and the first submit are just within the limit.
        for size in [100_000, 65_000]:
            job_id = cluster.submit_job(*write_covering_model(cluster, size, 8))
            if not is_control:
                reply = run_request("duals", job_id, "--relaxation", "--time-limit", 4)
                assert size > 65_000 or "error" not in reply
        require_success(run_request("submit", *write_covering_model(cluster, 10_000, 190)))
        for row_length in [220, 270]:
            run_request("submit", *write_covering_model(cluster, 10_000, row_length))


def test_admission_subtracts_idle_mappings_from_address_limit(directory):
    require_programs("prlimit")
    with LimitedCluster(directory, ADDRESS_LIMIT_MIB) as cluster:
        cluster.prefix = ["prlimit", "--core=0", f"--as={ADDRESS_LIMIT_MIB << 20}"]
        cluster.bootstrap_cluster()
        # This submit fits into half of the limit, but not into half of what an idle coordinator leaves.
        reply = cluster.run_command("submit", *write_covering_model(cluster, 10_000, 270))
        assert reply.get("error") == "too_large"
