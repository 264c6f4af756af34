# A pinned worker kept the cores that it had borrowed

**Found by** a review of the code. After `update --gap` and `cancel`, the former borrower still had the cores of both workers.

**Cause.** The aborted task of the previous run restored the mask after the next run had read the widened one as its own. It also undid a mask that an operator had set.

**Fix.** The job's state owns the borrowed cores, and restores the mask when it is dropped, before the next run begins. A mask that differs from the one that the worker has set becomes its own.

**Test.** The test of this name. **Cost.** None.
