# Over slow links, the leader with the highest id could not be removed

**Found by** the history tester.

**How it showed.** At a round trip of 1 s, each `replica remove` of leader 3 ended with `outcome_unknown`, and replica 3 led the next term.

**Cause.** openraft's timer ends a handover after at most 1.75 s. The request and the successor's vote requests need new connections, which took longer.
So the old leader campaigned in the same term as its successor, and its higher id won.

**Fix.** That timer stays off for 8 round trips after the first handover of a term.

**Cost.** Over slow links, a leader whose successor fails campaigns that much later.

**Not changed.** At 1 s, the handover outlasts the client's 8 s without a leader. The first command ended with `outcome_unknown` and the second succeeded, in 16 of 16 runs.

**Test.** `test_removed_leader_wins_its_handover.py`.
