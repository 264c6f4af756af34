# A delayed answer admitted a dead process

Found by the simulator, in 2 of 1,500 seeds of `solve` (99 and 683 at commit 2e86003). A replica restarted itself just after it had passed the barrier, because
"another process was admitted". That costs a restart, and no data.

**Seed 99.** Before a leader admits a process, it asks who answers at the member address. The previous process had answered and died, and a lossy link delivered that answer
0.6 s later. Meanwhile the leader had admitted the successor, which the dead process then replaced. An answer now counts only if no other process was admitted while it was on its way.

**Seed 683** has another cause. A removed replica was still running, and it alone had stored the claim of a dead process. That claim won a tie against
the live one, and reached the members in replies to their polls. A replica now takes admissions only from the reports of members.

With both changes applied to that commit, both seeds pass. The seeds of the current simulator draw other schedules.

The first guess was that the new process had not learned of its own admission, since the leader's reply did not carry it. The reply now does, because a lagging peer's
vote request could have the same effect. That change alone fixed neither seed.
