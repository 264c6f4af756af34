# A task of the leader could panic without any effect on its leadership

**Found by** a review of the code. No trigger is known.

**Cause.** Nothing observed the handles of `Coordinator::spawn_task`, so after a panic the replica stayed the leader without its scheduler, its level switches or its job releases.

**Fix.** A panic stops the replica as an override does. The process restarts itself, passes the recovery barrier, and another replica leads meanwhile. A local `solve` fails with the cause.
The panic is resumed afterwards, so that the simulation still sees it.

**Rejected.** Restarting only the task: corrupt state of that replica would make it panic for ever, as the leader.

**Test.** `panic_of_a_task_stops_the_replica_for_a_restart`. **Cost.** A panic that every leader repeats now restarts each in turn.
