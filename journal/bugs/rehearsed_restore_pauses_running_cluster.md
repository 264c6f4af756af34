# A rehearsed restore pauses the running cluster

**Found by** the operator tester. After a rotation, the files of a new `init` over a copy's credentials left `mark.key` in place. The copy's
marks were valid, and named a descendant history, so the real cluster paused.

**Cause.** Only `rotate` wrote `mark.key`, and it applied to any credentials beside it.

**Fix.** `mark.key` lists the public keys of the authorities that it belongs to, and any other authority ignores it. `init` writes it too, which
replaces a file of 0.3.0 that has no list. Writing a plain copy of `ca.key` at `init` would have moved the bug to clusters that were never rotated, and
an empty file would stop a coordinator of 0.3.0. The documents now give the steps.

**Limit.** `rotate` on the copy keeps the key, as it must, so it does not make a rehearsal. **Cost.** One more file.

**Test.** `test_rehearsed_restore_pauses_running_cluster`, and `new_authority_ignores_the_mark_key_of_other_credentials`.
