# A large penalty made the duals suboptimal

**Found by** the core tester.

**How it showed.** A fuel LP of three rows with `--relax-rows 'leg_*=1e15'` is `optimal` at 6,721 and violates nothing. `duals` has `is_optimal` true,
the objective 6,749, and two duals of 1.44 instead of 1.43. On other models `--relaxation` reported an objective above the job's optimum: at a penalty
of 1e14, and at a slack cost of 1e10 in the file with costs in millions.

**Promise.** A dual is the change of the objective for each unit of a side, unless `is_optimal` is false. A penalty may be up to 1e15.

**Cause.** `scale_costs` keeps the scale above 1e-6 of the largest cost, so the dual tolerance is 1e-13 of the penalty. `run_simplex` in
`crates/solver/search/src/duals.rs` refines without a target gap, and takes the simplex status for optimality. It checks no sign of a reduced cost.

**Version 0.3.0** has it too.

**Fix.** If the costs span over six digits, `refine_duals` checks the signs against 1e-6 of the smallest cost. While one is wrong, or the rounding of a large dual could hide one, it fixes the columns and
rows with large dual values, subtracts those rows from the objective, and solves for the small costs that remain. If a round fails, the rational solve follows, and after that `is_optimal` is false.

**Failed attempt.** Correcting only wrong signs. The reduced cost of a column between two violated rows still counted as their rounding error, and was 0 instead of 1.41.

**Measured.** Of 1,717 random LPs with penalties from 1e7 to 1e15, 392 had an objective or a dual value that differed from exact finite differences, and now none has. With every row relaxed at 1e15,
26 of 69 small public models had a wrong objective, and one at 1e8. All 138 requests took 4.5 s instead of 4.2 s.

**Test.** `tests/regressions/tests/explanations/test_large_penalty_makes_duals_suboptimal.py`.
