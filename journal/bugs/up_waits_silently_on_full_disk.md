# `up` waits silently on a full disk

**Found by** the local tester. `up` printed nothing for 30 s, although its cluster would have taken a `delete`.

**Cause.** A cluster with full disks admits no workers, and `up` waited for them without a message.

**Fix.** The cluster's status has `is_out_of_space`. `up` then announces the cluster with a warning, and writes `processes.json` as soon as that fits.
For any other delay it prints every 5 s which nodes are missing. A coordinator that stops on a full disk no longer advises to empty its directory,
which would lose every job where all replicas share the disk.

**Test.** `test_up_waits_silently_on_full_disk.py`. **Cost.** None.
