# audit_refutes_optimum_with_lowered_offset, audit_lattice_offset_hides_wrong_optimum

**Found by** the tester of the client fixes.

## A correct job was refuted

**How it showed.** The checker refuted a correct `--change-penalty` job with one cost of 7e9: 15 of 481 random models at 1e9, and 31 of 482 at 1e11.
Exports of 6533434 passed.

**Cause.** Presolve exports a lower bound on its objective constant. A substitution added 7e9 to it, a cost with noise in its last digit
was rounded at that magnitude, and a fixing removed the 7e9 again. The constant was 2.3e-6 too low, and the root was closed at the true objective.

**Fix.** Presolve sums the decimal terms apart from the others, so they cancel exactly. That cannot help a large term that is itself
inexact. So, in an export without a lattice, a point of the presolved model that is below a claim by less than the rounding error of the
removed columns' terms leaves that claim undecided. The check of the original model has no such allowance. Exporting the error was the
alternative, but stored presolve results lack it, and the checker would have to trust it.
Of 600 random models with one cost from 1e9 to 9e13, all are now confirmed. With the change of the checker alone, 11 were undecided.

## A false optimum was confirmed

**How it showed.** With a forged lattice offset of 1e20, the solve of the original model confirmed 30,000 where the optimum is 1,000.

**Cause.** The tolerance grew with the export's own offset, and the lattice is checked only against the presolved model.

**Fix.** On the original model, a lattice can only strengthen a claim: that of the bound, of the status, of `--cutoff` and of the count.
An integral objective is checked exactly, also if the export states no lattice. The offset no longer widens its own check.

**Tests.** Those of both names, `decimal_terms_cancel_beside_a_rounded_one`, and the last three of `tests/audit/tests/test_tampering.py`.
