# The far side of a range gave a wrong optimum

**Found by** the operator tester.

**How it showed.** A model with a row such as `-9.2e18 <= x + y - 1.03 z <= 1` and a fixed `z` ended as `infeasible`, or with a wrong optimum.

**Cause.** A presolved row has one rounding error for both sides. Moving the fixed term into the far side gave an error of about 3,000, which also widened the near side.

**Fix.** If one side is over 16 times the other and has an error above 1e-9, it moves outward by that error, and the row keeps only the other side's.
The merge of parallel rows also combines both errors, but already skips a row with a large one.

**Test.** `test_far_side_of_range_gives_wrong_optimum`. Of 1,722 random models with far sides from 1e9 to 9.2e18, 320 differed from the same model with 1e4 before the fix, and none after it.
