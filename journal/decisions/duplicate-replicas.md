# Two live processes with one replica id

## Problem

A cloned virtual machine, or a restored backup beside the running original, has a valid data directory and credentials.
It passes the recovery barrier, receives no heartbeats because the leader dials the original, and campaigns. With
replicas 1, 2, 3 and the clone 2', the sets {1, 2'} and {2, 3} are both majorities and do not intersect. Both can commit.
The directory lock only covers one machine.

## Options

| Option | Assessment |
|---|---|
| The newest boot wins, recorded in the log | Complete, but the barrier also has to work without a leader, and then nothing can be recorded. A crash-looping clone would also evict the healthy original. |
| Each process checks that it answers at its own address | A clear error for the operator, but no safety: a clone that cannot reach the original sees nothing. |
| A receiver dials the sender's member address, and compares the boot id | Safe without a clock while the address denotes one machine. Costs one handshake per pair and boot. |

The last two are built. A poll of the recovery barrier already returns the boot id, so most pairs need no further
connection. The receiver refuses when the address is unreachable. That costs nothing in practice, because a replica that
cannot be dialled cannot be a follower either. The test `duplicate_replica_gets_no_vote` covers this case.

What remains is a host name that is moved while the old process runs. The leader keeps its connection to the old process
until that one finds the new one at its address, within 2 s, and exits. If it cannot reach the new one, it does not.
