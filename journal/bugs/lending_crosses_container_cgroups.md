# Workers in separate containers lent their threads to one of them

**Found by** the stress tester. Three containers with the host's network and 0.5 cores each used 0.5, 0 and 0 cores.

**Cause.** The socket's name identified the cgroup by `/proc/self/cgroup`, which is `/` in every cgroup namespace. It also omitted the limits of one process, which then applied to all lent threads.

**Fix.** The name includes the cgroup namespace, the scheduling policy, and the limits on address space, data and processor time.

**Test.** The test of this name. **Cost.** Workers of this version and of 0.3.0 do not lend to each other.
