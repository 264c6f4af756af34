"""No shape of model may keep a worker busy after `cancel`, exceed its memory limit, or cause a panic.

The whole file takes about an hour of processor time, so it runs only when it is named.
"""

import pytest
from generators import FAMILIES, build_model

from support.memory import read_peak_memory_mib
from support.progress import start_job

MEMORY_LIMIT_MIB = 4096
#: By the number of nonzeros, the processor time before `cancel`.
CPU_SECONDS = {100_000: 12, 1_000_000: 30}


def count_nonzeros(model):
    return sum(len(row[0]) for row in model.rows) + sum(len(members) for _, members in model.sets)


def write_shape(path, family, nonzero_count):
    scale = 1
    for size in (100_000, nonzero_count):
        scale *= size / count_nonzeros(build_model(family, scale, 1))
    build_model(family, scale, 1).write_lp(path)
    return path


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("nonzero_count", CPU_SECONDS)
def test_worker_stops_within_its_memory(directory, family, nonzero_count):
    path = write_shape(directory / "model.lp", family, nonzero_count)
    with start_job(directory, path, thread_count=4, memory_limit=f"{MEMORY_LIMIT_MIB}MiB") as job:
        status = job.wait_for_status(lambda _: False, CPU_SECONDS[nonzero_count])
        assert status["status"] != "failed", status["detail"]
        job.assert_stop()
        assert read_peak_memory_mib(job.worker) <= MEMORY_LIMIT_MIB
