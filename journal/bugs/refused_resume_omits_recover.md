# A refused resume did not say how to get the stored solution

**Found by** a tester, as a lead.

**How it showed.** `solve --data-dir` with another `--cutoff` refused a directory of 6533434, and that version then refused it as format 4.
The message only advised another directory. `recover` still wrote the solution, and the original options still opened the job.

**Cause.** The ledger compares the submission with the stored job, so the directory is opened and converted first.

**Fix.** The message gives the `recover` command, whose file can start a new solve. That is the remedy if the earlier version read the model
differently. The conversion is [another bug](refused_solve_converts_directory.md).

**Test.** `test_refused_resume_omits_recover` runs the command of the message.
