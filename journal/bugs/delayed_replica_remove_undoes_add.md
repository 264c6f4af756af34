# A delayed `replica remove` undid a later `replica add`

Found by the history tester. The first attempt of a removal was delayed, its retry succeeded, and the replica was added again. The first attempt then
removed it, without a message.

Both changes were idempotent, which makes a retry safe but not a late attempt. They ignored the request id, and the client sent none.

The client now sends one, and the leader commits the result in the ledger's request log before it replies. An attempt runs only while no result with its id
exists. The record is a second entry, since a change of the members has several; a failure between them gives `outcome_unknown`, and the retry records it.

Test: `test_delayed_replica_remove_undoes_add`. Cost: one more commit for each change.
