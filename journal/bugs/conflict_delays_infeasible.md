# Naming a conflict delayed `infeasible`

**Found by** a tester, as a lead.

**How it showed.** Netlib's `qual`, with 323 rows, took 8.1 s. That is within the documented limit of the search for a conflict.

**Cause.** Before that search, and outside its limit, a rational solve checked that the relaxation is infeasible.

**Fix.** A certified ray of the simplex method replaces that check. `qual` takes 0.14 s (one run each, with assertions).

**Test.** None: the result is the same, and only the time differs.
