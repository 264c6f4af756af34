# The audit checker accepted `optimal` without a proof

**Found by** the operator tester.

**How it showed.** The export of a `gap_limit` job, edited to `optimal`, passed steps 1 to 4 if its tree was removed, or if its lattice had
the step 1e13.

**Cause.** Without a presolved model, the checker skipped the bound. A cost counted as a multiple of the step if it was within 1e-6
steps of one, which holds for every cost if the step is large enough. The first continuous column with a cost ended that check.

**Fix.** A job without a tree may report no bound and no count, and its result is undecided under `--skip-original`. A cost may differ
from a multiple only by a fraction of itself. Continuous columns exempt only the costs of the equalities that contain them.

**Tests.** The one of `tests/regressions` with this name, and new cases of `tests/audit/tests/test_tampering.py`. Its false `unbounded` is now
refuted earlier, by its finite bound; a second case without a bound keeps the check by HiGHS.

**Still open.** A lattice that rests on continuous columns is not proven. It counts as undecided, which fails `--strict`.
