# The successor of a retired local solve lost `--audit`

**Found by** the local tester as a lead.

**How it showed.** After the upgrade, repeating `solve` without `--audit` gave a job that `audit` could not export. It also took the new `--seed` and `--name`, and had no pool size, against docs/user/cli.md.

**Cause.** Only the restart for a smaller gap copied those options.

**Fix.** Both new jobs get them from one function.

**Test.** The test of this name. **Cost.** None.
