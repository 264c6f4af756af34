"""The scenario `maintenance`: a rolling upgrade and a rotation of all credentials, under load."""

import json
import random
import shutil
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from .client import Credentials, HttpClient, read_credentials
from .client_pool import LivenessError
from .cluster import Node
from .history import VERSION_RISE, Interval, JsonObject, get_time
from .local_run import LocalRun, RunOptions, open_local_run

WORKER_FILE_NAMES = {"ca.pem", "worker.pem"}
#: The documented time between the last copy of a stage and the next stage.
STAGE_DELAY_SECONDS = 5.0


def record_maintenance_run(options: RunOptions) -> None:
    generator = random.Random(f"maintenance-{options.seed}")
    with open_local_run(options) as run, suppress(LivenessError):
        run.workload.warm_up()
        first_version = read_cluster_version(run)
        for node in generator.sample(run.cluster.nodes, len(run.cluster.nodes)):
            with run.recorder.record_interval("fault", description="upgrade"):
                upgrade_node(run, node, options.upgrade_binary or options.binary)
        old_credentials = read_credentials(run.cluster.directory / "credentials")
        for stage in "123":
            with run.recorder.record_interval("fault", description="rotation_stage"):
                distribute_stage(run, stage, generator)
        check_refusals(run, old_credentials)
        if read_cluster_version(run) > first_version:
            run.recorder.append(Interval("fault", get_time(), get_time(), [], VERSION_RISE))
        run.workload.drain()


def read_cluster_version(run: LocalRun) -> int:
    status: JsonObject = {}

    def try_read() -> bool:
        status.update(json.loads(run.cluster.commands.run("status").stdout))
        return "cluster_version" in status

    run.workload.expect("availability", "the cluster's status is answered", try_read)
    return int(status["cluster_version"])


def get_config_directory(node: Node) -> Path:
    return node.data_directory.with_name(f"{node.name}-config")


def list_copies(run: LocalRun, node: Node) -> list[tuple[Path, Path]]:
    """Returns the source and the destination of each credential that `node` needs."""
    paths = sorted(filter(Path.is_file, (run.cluster.directory / "credentials").iterdir()))
    paths = [path for path in paths if node.replica_id or path.name in WORKER_FILE_NAMES]
    return [(path, get_config_directory(node) / "credentials" / path.name) for path in paths]


def upgrade_node(run: LocalRun, node: Node, binary: Path) -> None:
    """Restarts `node` with `binary`, and with its own copy of the configuration."""
    cluster, directory = run.cluster, get_config_directory(node)
    (directory / "credentials").mkdir(parents=True)
    for paths in [(cluster.cluster_file, directory), *list_copies(run, node)]:
        shutil.copy(*paths)
    if node.replica_id:
        check = partial(cluster.commands.run, "replica", "check-stop", f"--id={node.replica_id}")
        run.workload.expect("recovery", f"{node.name} may stop", lambda: check().returncode == 0)
    node.terminate()
    node.command[0] = str(binary)
    # A debug build then offers the next protocol version, as a later release would.
    node.environment["SHUNTER_TEST_NEXT_PROTOCOL"] = "1"
    node.command[node.command.index("--cluster") + 1] = str(directory / "cluster.toml")
    node.start()
    if node.replica_id:
        is_ready = partial(cluster.probe, node, "ready")
        run.workload.expect("recovery", f"{node.name} is ready after its upgrade", is_ready)
    run.workload.expect_progress(f"after the upgrade of {node.name}")


def distribute_stage(run: LocalRun, stage: str, generator: random.Random) -> None:
    """Copies single files in a random order, so that nodes load mixtures of two stages."""
    cluster = run.cluster
    cluster.commands.run("rotate", stage).check_returncode()
    credentials = read_credentials(cluster.directory / "credentials")
    cluster.credentials.context, cluster.credentials.token = credentials.context, credentials.token
    copies = [paths for node in cluster.nodes for paths in list_copies(run, node)]
    for paths in generator.sample(copies, len(copies)):
        shutil.copy(*paths)
        time.sleep(4.0 / len(copies))
    time.sleep(STAGE_DELAY_SECONDS)
    run.workload.expect_write(f"after stage {stage} of the rotation")
    run.workload.expect_progress(f"after stage {stage} of the rotation")


def check_refusals(run: LocalRun, old: Credentials) -> None:
    new = run.cluster.credentials
    for name, credentials, expected_outcome in [
        ("token", Credentials(new.context, old.token), "unauthorized"),
        ("authority", Credentials(old.context, new.token), "not_sent"),
    ]:
        for replica in run.cluster.replicas:
            with closing(HttpClient(credentials)) as client:
                outcome = client.send(replica.address, "list").outcome
            description = f"the old {name} no longer works at {replica.name} ({outcome})"
            run.recorder.record_check("rotation", description, outcome == expected_outcome)
