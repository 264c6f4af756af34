# During the transfer of a large model, a small one that fitted was refused

**Found by** the storage tester, as a regression from [the space check](model_that_fits_only_the_leader_prevents_delete.md).

**How it showed.** The followers had 100 MiB free. While they received 90 MiB, a submit of 357,200 bytes was refused.

**Cause.** A follower counted the whole size of a blob in transfer, although its partial file had already taken part of the free space.

**Fix.** It counts only the bytes that it has not written.

**Limit.** A chunk that is written during the check can still count twice.

**Test.** `test_partial_transfer_causes_false_space_refusal.py`.
