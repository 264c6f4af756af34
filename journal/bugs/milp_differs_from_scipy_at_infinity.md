# `shunter.milp` differed from SciPy at infinity

**Found by** the files tester.

**How it showed.** An unbounded model had an `x` and a `fun`. `time_limit=inf`, a lower limit of infinity and a NaN in `A` gave errors about options or a temporary file.

**Cause.** `milp` copied the job's point in every status, and passed its arguments on unchanged.

**Fix.** The statuses from 2 on have no `x`, `fun` or `mip_` fields. An infinite time limit is omitted, an infinite gap is accepted, and a limit that no number meets is written as crossed limits.
A coefficient that is not finite is a `ValueError` that names `A`.

**Cost.** None.

**Test.** `test_milp_differs_from_scipy_at_infinity.py`.
