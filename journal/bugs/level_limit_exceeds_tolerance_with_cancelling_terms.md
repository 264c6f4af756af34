# A later level worsened a profit beyond its tolerance

**Found by** the ledger tester.

**How it showed.** The plan lost 5.25e-5 of a profit of 3388.33, 15 times its tolerance, and the audit checker refuted the export.

**Cause.** The margin was capped at 1e-9 of the magnitude of the terms, and not of their sum.

**Fix.** The margin depends only on the value of the level: see [the limit of a level](../decisions/level-limit.md). The plan now loses 5e-7.

**Not a fix.** Giving the checker the same magnitude would also have passed the script.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
