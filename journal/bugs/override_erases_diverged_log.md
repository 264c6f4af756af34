# An override erased the jobs of an answering replica

**Found by** the second operator tester, as a lead.

**How it showed.** After a rollback of all disks, replicas 1 and 2 held different acknowledged jobs. `recover --force` on replica 3 continued from one of them, and the other discarded its log without a message.

**Promise.** docs/operations/replication.md: an override loses only "whatever only the unreachable replicas hold".

**Cause.** The override takes the highest log id. Each full start skips a random number of terms, so the order of diverged logs is random. In 0.3.0 it followed the number of elections, which is no better.
Only the overriding replica compared the result with its own committed entries. The others join a descendant history without that check.

**Fix.** Before it stops anyone, the override compares the chosen log with the committed entry of each participant. If one is missing, it refuses, and names both replicas.
The refusal is final for that start. Otherwise it would continue as soon as the operator stops one of the two to read it with `recover`.

**Rejected.** Ranking by the time of the last entry. Both logs have acknowledged jobs, so only the operator can choose.

**Cost.** Such an override needs one more step: emptying the directories of the log to discard, or `--restore` on the one to keep.

**Test.** The test of this name.
