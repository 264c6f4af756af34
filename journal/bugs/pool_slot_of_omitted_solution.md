# A solution that `pool` omits takes the slot of another (open)

**Found by** reading the pool after [general constraints](../decisions/general-constraints.md) got auxiliary columns.

**How it showed.** A job with `--pool-size 2 --min-distance 3` passes solutions of 133, 30, 20 and 10. The last three differ in two variables, and in two selectors of a `MAX`.
`pool` returns only 10, although 133 is far enough from it.

**Promise.** No answer is wrong, and the returned solutions have their distance.

**Cause.** `pool_incumbent` in the coordinator counts all integer columns, so 30 and 20 fill the pool. The API counts only the user's columns, and omits both.

**Not fixed.** The coordinator loads the problem without its names, so it needs the auxiliary columns from the model blob.

**Test.** The test of this name, which is expected to fail.
