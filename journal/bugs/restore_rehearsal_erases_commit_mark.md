# A rehearsed restore erases the commit mark of the real cluster

**Found by** the clients tester. After `jobs` on a copy with new credentials, a rollback of the real cluster passed unnoticed.

**Cause.** A client kept one mark for each cluster id, and replaced each mark that it had sent. The copy's leader had ignored that mark.

**Fix.** A mark is removed only by one that shows every rollback that it shows: one with the same key, and either a descendant history, or the same
history and a higher index of the same term or of a leader that has checked it. A client keeps up to 16 others, and sends them all.
One mark for each history is not enough: a copy of all disks with new credentials keeps its history. So a mark names its key too.

**Test.** `test_restore_rehearsal_erases_commit_mark.py`, and the table of cases in `crates/interface/client/src/commit_marks.rs`.
**Cost.** Up to 16 marks in a request. Clients of 0.3.0 do not read the new files.
