# One thread idled for 5 s after its proof

**Found by** the presolve tester.

**How it showed.** A solve of 0.02 s took 5 s, and a shorter limit ended it as `time_limit`.

**Cause.** The only thread of a job pauses in the first state that ends the job. It took a closed root for such a state while it still held a node. That node
kept its old bound in each checkpoint, so the job went on until the pause timed out.

**Fix.** Once the root is exhausted, only the bounds of the nodes count for the pause. The thread therefore closes its node first. That covers every caller that
closes the root.

**Cost.** None.

**Test.** `test_one_thread_solve_idles_after_its_proof`.
