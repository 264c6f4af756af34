# A member address that moves from one live process to another

Known from the documents; the tester of the known issues reproduced it. After a host name was pointed at a clone, the leader still counted the old process
on its open connection, and the other follower elected with the clone. Both sides acknowledged a job 2.

Only the senders of requests were checked, and only when a boot was first seen. The barrier's argument assumes that a replica's earlier boot is dead.

Each replica now stores the admitted boot of every member, with a sequence number (`admission.rs`). A leader admits a boot, after finding it at its
member address, before it appends the barrier entry. On the polling path every member does so before it reports. Every Raft request carries the
sender's admissions, so whoever holds the barrier entry knows them, and so does every later leader. A replaced boot serves no request, gets none served, and
restarts. The check is repeated after Raft has handled a request, since a report may have been sent in between.

An entry type for admissions was the first plan. It cannot cover the polling path, where no leader exists. Closing the old connections would only narrow the window.

A member that answered a claim kept the admission in memory only: a recovering one cannot write its log, and a running one wrote it with its next
entry. If all other members restarted in that time and resolved the old process again, both processes ran Raft. The developer of the first fix saw this in
the code. A member now writes the file `log-admissions` before it answers. Rewriting the log instead would have erased the evidence of a damaged one.
`admission_survives_a_restart_of_all_other_members` shows it. The cost is one synced file on each member at each start of a peer, and a member with a
stalled disk no longer answers the polling barrier.

The first version of the fix left a second process with an empty disk at the barrier for ever, since only its own log gave it an address to check.
It now checks the address in the newest log that it has polled, and exits.

Tests: `test_moved_address_splits_cluster`, and `old_process_at_a_moved_address_completes_no_quorum` for a follower and for the leader.
`duplicate_replica_gets_no_vote` waited for the clone to pass the barrier; it now requires that it does not.

Cost: about 20 bytes per member in each Raft request. A replica that its peers cannot connect to no longer passes the barrier.
