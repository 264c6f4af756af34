# `up` deleted the process ids of running nodes

**Found by** a tester, as a lead.

**How it showed.** After a SIGKILL of `up`, its nodes kept running. The next `up` failed, and deleted `processes.json`, which had their ids.

**Cause.** `up` removed the file as soon as it had the lock of its own directory. The nodes do not hold that lock.

**Fix.** While the directory of a listed coordinator is locked, `up` fails before it changes anything, and names the file.
It signals no listed process, because an id may have been reused. It does not detect workers that run without any coordinator.

**Test.** `test_up_deletes_ids_of_running_nodes`.
