# The audit checker passed false results of a job with levels

**Found by** the ledger tester, who edited true exports.

**How it showed.** A false `infeasible`, a first level "proven" at 5000 with the bound 0, and a limit tighter than the stated tolerance all gave exit code 0 under `--strict`.

**Cause.** `select_level` replaced the job's status in each proven or suspended section, so none checked it. A level with a trivial bound used an unchecked lattice as its tolerance. The limit was bounded only from above.

**Fix.** Exactly one level is current, and a status without an optimum needs that level to be unproven, so its section checks the status. `cutoff` needs every earlier level proven. A trivial bound is checked with and without the lattice. The limit is also bounded from below, and each `plan_objective` is recomputed.

**Rejected.** A lower bound of "tolerance less 1e-6, rounded down to the row's step" would pass a limit that is a whole step too tight. The checker rounds first, in rational arithmetic, and then allows at most half a step.

**Cost.** None for the solver.

**Test.** `tests/audit/tests/test_levels.py`, from `test_false_status_of_the_first_level_is_refuted` on.
