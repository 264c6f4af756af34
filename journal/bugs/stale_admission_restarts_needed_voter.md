# The admission of a dead process restarted a healthy voter

Found by the history tester; a regression of the fix in `moved_address_splits_cluster.md`. A replica was started while it reached only the followers, and
later passed the barrier through the leader. At the next election it restarted, because "another process was admitted", and the cluster paused.

Each start raised its sequence number by 1, on the replicas that heard it. The leader had missed the first starts, so its number for the last one lost against
the followers'. They compare their admissions only in an election.

A leader now rounds the number up to a multiple of 65,536, and to at least a multiple of its term. That outranks the claims that it missed, and what an earlier leader
admitted without a commit. None of those processes can have passed the barrier without this leader knowing.

Returning the admissions in replies was the first plan. It restarts the healthy replica sooner, but still at an election if the follower with the stale number was down until then.

Test: `test_stale_admission_restarts_needed_voter`.
