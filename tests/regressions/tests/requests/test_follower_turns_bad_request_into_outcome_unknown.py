"""Through a follower, a submit that the leader refuses early ends as 504 or a broken connection."""

import subprocess

from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.memory import read_peak_memory_mib

ATTEMPT_COUNT = 5


def test_follower_turns_bad_request_into_outcome_unknown(directory, is_control):
    model = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 60000, "--output", model))
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        address = cluster.get_address(leader_id if is_control else leader_id % 3 + 1)
        command = ["curl", "-sS", "--noproxy", "*", "-o", directory / "reply", "-w", "%{http_code}"]
        command += ["--cacert", cluster.config_path.parent / "credentials/ca.pem"]
        command += [
            "-H",
            f"Authorization: Bearer {cluster.api.get_token()}",
            f"https://{address}/v1/jobs",
        ]

        def post_form(field):
            return subprocess.run([*command, "-F", field], capture_output=True, text=True).stdout

        misspelled_codes = [post_form(f"file=@{model}") for _ in range(ATTEMPT_COUNT)]
        with open(directory / "large.mps", "wb") as file:
            file.truncate(2100 << 20)
        large_code = post_form(f"model=@{directory / 'large.mps'}")
        peak_mib = read_peak_memory_mib(cluster.processes[leader_id])
        is_kept = set(misspelled_codes) == {"400"} and large_code == "413" and peak_mib < 1024
        assert is_kept, (
            f"expected 400 for the field `file`, and 413 for 2100 MiB; actual {misspelled_codes}, and "
            f"{large_code} with a peak of {peak_mib} MiB on the leader"
        )
