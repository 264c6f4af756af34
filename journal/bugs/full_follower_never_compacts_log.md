# With one replica down, a follower whose log filled its disk stopped the solve

**Found by** the storage tester, as a regression of the rule that only answering replicas count as having space.

**How it showed.** One follower restarted on a disk that counted as full because of its log, and the other stopped. The leader refused workers indefinitely.

**Cause.** Only the leader knows which replicas answer. The full follower did not consider the cluster out of space, so it took no snapshot.

**Fix.** A replica with a full disk [takes a snapshot that fits](refused_blob_never_compacts_log.md), whatever the state of the others.

**Cost.** While its disk is full and its log exceeds 64 KiB, a replica serializes its state every 5 s.

**Test.** `test_full_follower_never_compacts_log.py`.
