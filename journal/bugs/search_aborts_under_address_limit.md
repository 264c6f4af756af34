# Workers and a local search aborted under `ulimit -v` or `ulimit -d`

**Found by** the tester of the known bugs. `solve` of `generate rail --variables 40000` on 8 threads could not start its threads under 1.2 GB of address space, with a resident peak
of 450 MB, and aborted in an allocation under 400 MB of data.

**Cause.** The worker fitted only its resident memory, to the machine and the cgroup. These limits also count reservations: arenas of 1 GiB, the C library's 64 MiB for each thread, and stacks of 16 MiB.

**Fix.** Under either limit, a process executes itself again with settings for arenas of 32 MiB and one arena of the C library. A worker runs one thread for each 128 MiB, and fits its resident memory to half of the limit, as a coordinator does.

**Tried.** The smaller reservations alone: the same solve then had a peak of 725 MB of address space and passed under 1.2 GB, but still aborted under 600 MB.
Setting those options in `main`: the first arena is reserved before it, so 600 MB passed, where 1 GiB does not fit, and 1.2 GB failed.

A model that needs more than the whole limit has [its own fix](large_model_aborts_under_address_limit.md).

**Test.** The test of this name. **Cost.** Under such a limit, fewer threads and half of it as memory.
