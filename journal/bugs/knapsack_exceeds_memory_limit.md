# The knapsack engine ignored `--memory-limit`

**Found by** the tester of the known bugs: a peak of 495 MiB under a limit of 100 MiB, on a file of 30 kB.

**Cause.** `MemoryController` only shrinks the frontier and parks threads, and three structures of one thread had constant limits: the
dynamic program about 1 GB, the stack of a dense engine 1,000 levels of a tableau and a local model each, and the core search 4,000 paths.

**Fix.** The worker measures its spare memory before the search starts. The state limit follows from that at 256 bytes a state. Each dense
engine and the core search's paths get a quarter of it, divided by the threads. Deeper nodes return to the queue, and the worst paths are dropped.

**Wrong guess.** The dynamic program was taken for the only cause. With its limit alone, the peak was 357 MiB; a profile of the page faults
showed the other two. With all three, it is 56 MiB.

**Test.** `test_knapsack_exceeds_memory_limit.py`.

**Cost.** With less than about 1.4 GB of memory, some knapsacks that the dynamic program solved go to branching. Not measured.
