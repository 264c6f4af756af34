"""F15, O14: the memory estimate of an upload uses its decompressed size, in every compression format."""

import bz2
import lzma
from functools import partial

import pytest

from support.cluster import Cluster
from support.commands import require_success

MEMORY_LIMIT_BYTES = 512 << 20
COMPRESSORS = {
    "xz": partial(lzma.compress, preset=0),
    "bzip2": partial(bz2.compress, compresslevel=1),
}


@pytest.mark.parametrize(
    ("option", "compression"), [("--start", "xz"), ("--fix", "bzip2"), ("--decomposition", "xz")]
)
def test_large_upload_is_refused(directory, option, compression):
    model, upload = directory / "model.lp", directory / "upload"
    model.write_text("Minimize\n x\nSubject To\n c: x >= 1\nEnd\n")
    # Each format permits a sequence of streams, which expand to 200 MB here.
    stream = COMPRESSORS[compression](b"".join(b"%0100d_ 1\n" % index for index in range(19_000)))
    upload.write_bytes(stream * 100)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.start_coordinator(1, prefix=["prlimit", "--core=0", f"--data={MEMORY_LIMIT_BYTES}"])
        require_success(cluster.run_command("bootstrap"))
        cluster.wait_until_healthy()
        result = cluster.try_command("submit", model, option, upload, timeout_seconds=600)
        assert (result.get("error"), cluster.list_exited_replicas()) == ("too_large", []), result
