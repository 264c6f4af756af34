# A leader whose entries did not arrive kept leading

Found by the history tester. The leader's link dropped packets above 1,400 bytes. Nothing committed, `submit` hung, and all replicas were healthy.

Heartbeats are small and have their own connections. They kept the followers from electing, and counted them for the leader's quorum.

A follower that accepts connections, but whose appends or snapshots fail in a row for 3 s, now gets no heartbeats until one succeeds (`transfer_failures.rs`).
The rest follows from the existing rules: it is unhealthy in `status`, a leader without a quorum ends its requests, and the followers elect. This relies on
the fix of `slow_link_never_replicates_blob`, after which a slow link or disk is no failure.

A handover was the first plan. Its target needs the leader's last entries, which are the ones that do not arrive.

Tests: `test_leader_that_cannot_append_keeps_leading` and `leader_whose_entries_do_not_arrive_stops_leading`.
