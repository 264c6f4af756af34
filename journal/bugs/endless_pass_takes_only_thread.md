# One pass could take a worker's only thread without end

**Found by** a developer, while measuring `knapsack_exceeds_memory_limit`. With a full frontier, a one-thread worker committed no node
from 4 s until the end of the run at 25 s. Both stack samples were in `PassEngine::run_pass`.

**Cause.** A pass ran until its node was refuted under the artificial cutoff, which can take as long as the whole proof. Its credit was checked
only before it started, and nothing interrupts the only thread.

**Fix.** A pass ends after as much work as a thread has spent on the search, and at least 1e6 units. It keeps the bound that it has reached.
The search then earns the credit back, so the limit of the next pass is several times higher, and the repeated work stays a constant factor.

**Test.** `pass_ends_at_its_work_limit_without_claiming_its_cutoff`. **Cost.** A long pass is repeated in part. Not measured.
