# A stale poll reply restarts a replica that has passed the barrier

Open. It costs one restart of that replica's Raft node, and no data or answer.

`shunter-sim solve --first-seed 1434` showed it at commit 3fb8c9ed, as 1 of 2,500 seeds.

1. A boot of replica 1 claims the admission with sequence number 2. Only replica 3 stores it, and that boot dies.
2. Replica 2 is recovering. Its round of polls has the reply of replica 3 with that admission, and waits for replica 1.
3. The disk of replica 3 is emptied. The next boot of replica 1 finds sequence number 1 everywhere, claims 2, and passes the barrier.
4. The round of replica 2 ends, and merges the old reply. The two admissions tie, and the dead boot has the greater id, so the live one is told that it was replaced.

`admission.rs` allows that: a boot that loses a tie restarts. The scenario `solve` accepts no stop of a replica except by an injected disk error.

Keeping one's own record at a tie is no fix: a replica with a rolled-back disk has to learn the winner from its polls.
A claim could instead skip a sequence number when a polled member has an empty disk, but the unknown claims need not be one. Not tried, and either needs the model of the barrier checked again.

The test `claim_of_a_dead_boot_leaves_its_successor_running` brings the claim back with an old disk instead of a delayed reply.
