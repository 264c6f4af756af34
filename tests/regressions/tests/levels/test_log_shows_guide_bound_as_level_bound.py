"""P3: no bound that the log states for a level exceeds the value of a plan at that level."""

import re

from support.base import wait_until
from support.cluster import Cluster
from support.rail_jobs import generate_rail_model


def test_log_shows_guide_bound_as_level_bound(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker(thread_count=2)
        leases = "".join(f"lease_{name} 0\n" for name in ("E42", "E64", "D22", "D33"))
        options = ["--fix", cluster.write_file("leases.sol", leases), "--relax-rows", "power_*"]
        # A level begins with a guide from 50,000 nonzeros on.
        job_id = cluster.submit_job(generate_rail_model(cluster, 12000), *options)

        def find_bounds():
            violation = cluster.run_command("status", job_id)["levels"][0]["objective"]
            texts = [line["text"] for line in cluster.run_command("log", job_id)["lines"]]
            matches = (re.fullmatch(r"\[(violation.*?)\] .* bound (\d\S*)", text) for text in texts)
            bounds = [(match[1], float(match[2])) for match in matches if match]
            return (
                violation and any(bound > violation for _, bound in bounds) and (violation, bounds)
            )

        violation, bounds = wait_until(find_bounds, 180, "a plan and a bound of the guide", 0.3)
    assert {label for label, bound in bounds if bound > violation} == {"violation, guide"}
