"""The systemd units gave up after an I/O error, and the Slurm script left its cache directory."""

import configparser
import os
import signal
import subprocess
from pathlib import Path

import pytest

from support.base import get_binary, wait_until
from support.up import UpCluster

DEPLOY_DIRECTORY = Path(__file__).parents[4] / "deploy"
#: Runs the task on this machine.
MOCK_SRUN = '#!/usr/bin/env bash\nwhile [[ $1 == --* ]]; do shift; done\nexec "$@"\n'


@pytest.mark.parametrize("name", ["shunter-coordinator@.service", "shunter-worker.service"])
def test_unit_restarts_a_node_whose_configuration_is_not_mounted(directory, name):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(DEPLOY_DIRECTORY / "systemd" / name)
    service = unit["Service"]
    command = service["ExecStart"].replace("%i", "1")
    for prefix in ("/etc", "%S", "%C"):
        command = command.replace(prefix, str(directory))
    result = subprocess.run([get_binary(), *command.split()[1:]], capture_output=True, timeout=60)
    assert b"cluster.toml" in result.stderr
    assert str(result.returncode) not in service.get("RestartPreventExitStatus", "").split()
    assert (service["Restart"], unit["Unit"].get("StartLimitIntervalSec")) == ("always", "0")


@pytest.mark.parametrize("has_own_cache", [False, True])
@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_slurm_worker_leaves_only_a_cache_that_the_user_named(
    directory, has_own_cache, send_signal
):
    programs, temporary = directory / "bin", directory / "tmp"
    programs.mkdir()
    temporary.mkdir()
    (programs / "shunter").symlink_to(get_binary())
    (programs / "srun").write_text(MOCK_SRUN)
    (programs / "srun").chmod(0o755)
    environment = {"PATH": f"{programs}:{os.environ['PATH']}", "TMPDIR": temporary}
    environment |= {"SLURM_JOB_ID": "7"}
    environment |= {"SHUNTER_CACHE_DIR": temporary / "own cache"} if has_own_cache else {}
    with UpCluster(directory / "cluster", "--replicas", 1, "--workers", 0) as cluster:
        command = [DEPLOY_DIRECTORY / "slurm/workers.sbatch", cluster.config_path]
        script = subprocess.Popen(
            ["bash", *command], env=environment, stderr=subprocess.PIPE, start_new_session=True
        )
        cluster.processes["script"] = script
        wait_until(lambda: cluster.run_command("status").get("worker_count"), 60, "the worker")
        assert len(list(temporary.iterdir())) == 1
        send_signal(script.pid, signal.SIGTERM)
        log = script.communicate(timeout=60)[1]
    assert script.returncode == 0 and b"worker stopped" in log, log
    assert [path.name for path in temporary.iterdir()] == ["own cache"] * has_own_cache
