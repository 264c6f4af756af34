# A solve that had lost a blob failed at every repetition

**Found by** the local tester.

**How it showed.** After a corrupt blob and `recover --force`, each run ended as `failed` with `is_resumable: true`.

**Cause.** The job kept its reference to the blob, and `is_resumable` looked only at the open leaves.

**Fix.** A job that lacks a blob is not resumable, and `resume` is refused with the remedy. A local solve then restarts from its solution at once. The job is resumable again if the blob returns.

**Other options.** Dropping only a lost part of the root state would keep the tree, but needs a new command, does not help for the presolved model, and would remove what an audit export reads.

**Test.** `test_k19_lost_root_state_fails_every_resume.py`.

**Cost.** The search of that job is repeated.
