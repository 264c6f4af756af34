# A submit that fitted on no disk stopped a majority of the coordinators

**Found by** the history tester, as a gap in [the space check](model_that_fits_only_the_leader_prevents_delete.md).

**How it showed.** Three disks had 10 MiB free. The submit of a model of 22 MiB stopped the leader, its retry stopped the next leader, and it ended with `no_quorum`.

**Cause.** The leader wrote the blob before the check, so the check worked only if the leader had more space than the followers.

**Fix.** A leader that lacks the space asks the voters before the write, and counts itself as a shortage. If a majority has the space without it, it stops
at the write as before, and the others take the file. Large blobs are written one at a time, so concurrent submits do not share the same free bytes.
The replica of a local `solve` has no check, since a refused presolved model would make it [wait](local_solve_waits_on_full_disk.md).

**Tests.** `test_oversized_submit_stops_equal_disks.py`. The setup of `test_delete_frees_all_disks_that_lack_space_for_a_blob` relied on this bug to stop
two replicas. It now requires the refusal and three running replicas. Its assertions are unchanged.

**Cost.** A blob of 256 KiB or more waits for the leader's write of an earlier one. Not measured.
