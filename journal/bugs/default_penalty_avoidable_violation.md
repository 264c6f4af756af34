# The default penalty left violations that the model can avoid

**Found by** the tester of the known issues.

**Symptom.** Three services were required, and each burned 1,200,000 litres at a cost of 1. `--relax-rows demand` ended as
`optimal` with no service.

**Cause.** The default came from the largest cost coefficient, which says nothing about the cost that other rows pass on.

**Fix.** The former default is now the floor. Two arguments raise it.

1. *Cost range.* `cost_range.rs` finds a box into which every feasible point can be moved without more cost or more violation.
   It uses the bounds that the hard rows imply, and lowers a column whose cost does not object to the most that any row can need.
   That bounds the litres, although no row limits them. Let W be the highest minus the lowest cost in the box, and let all
   violations be multiples of a step s, as in rows of integer columns with decimal data. If the penalty exceeds W / s, a plan
   with more than the least violation pays more than W for it, and saves at most W. So every optimum has the least violation.
2. *LP.* If the violation is continuous or the box is unbounded, the LP relaxation is solved for its least violation, and then with
   rising penalties until its optimum has that violation. For a model without integer columns this is exact. For others, the
   result times 100 is combined with argument 1, whose step is then an assumption.

If equalities leave the box unbounded, the columns at the start of each chain get an assumed range of 10, which covers the cost of
rounding that the LP misses. Without it, 5 of 1,200 random models with such chains had more violation than HiGHS found, and with it none of 5,999.

The job still has one fixed objective, so the order of its plans and its bound keep their meaning. Rows with a stated penalty
are left out of W: a penalty of 1e9 says that those rows come first, and must not raise the default above it.

**Trials.** With integer columns and a continuous violation no estimate suffices, since a fixed charge can be saved by an arbitrarily
small violation (`tiny_continuous_violation_is_avoided`). An estimate can also be too high: the tester of these fixes found that 1e15 stalled a model
that every penalty up to 1e13 solves (`default_penalty_stalls_feasible_model`). So `penalty_trials.rs` solves a small model for its least
violation, and then with rising penalties, from 1e10 at the latest, until the optimum has that violation. Every higher penalty then has it too,
so the trials may start below the floor. Of 300 random fixed-charge models, 50 had an avoidable violation before, and none after.

- The first version started at the floor. At 1e13 the trial itself reached its work limit, and the estimate stayed.
- The trials were first sub-MIPs. Their work limit does not bound their time: `dsbmip` took 34 s. A limit of 50,000 polls then ended trials of models
  that a job solves in 25 ms, as the clients tester found (`penalty_trials_leave_avoidable_violation`). So did any stated penalty above the floor.
  A trial is now the job's own search, with the stated penalties as costs. A repeated submit takes the penalty from the stored model.
- The trials then ended by the wall clock, so a model with 0.7 s of trials had no violation on a ninth of a core, and one on a seventeenth.
  They now [count work](default_penalty_depends_on_machine_speed.md).
- The trials solve only the columns that rows connect to a relaxed row, since no other column affects the violation of an optimum
  (`tiny_violation_of_large_model_is_avoided`).
- A row that caps the total violation would need only one solve. It was rejected, because a start with more violation would become infeasible.

**What remains.** The penalty is an estimate if that part is too large or too hard for the trials, and beyond 1e15
(`tiny_violation_of_large_connected_model_is_avoided`). A check at the end of the job cannot repair that. If it finds a plan with less violation, that plan's
objective is at least the proven optimum, at this penalty and at any higher one. Clients have seen the optimum, so taking the plan breaks P2.
A complete fix has to solve the model before its job begins, which is what the trials do, or to rank plans by two objectives.

**Tried.** W over all columns at every size. The infeasible week at 20,000 variables then got 1e8 in place of 1e7. With `--gap 0.03`
on 2 threads and five seeds, the violation was alike (15,605 to 15,685 against 15,586 to 15,647), but the true cost was 1.65e6 to
1.66e6 against 0.75e6 to 0.98e6: the heuristics left the crews to the agency. The sum over the 1,000 widest columns was still
2.7e7. So a large model uses its widest column, and that week keeps 1e7. At 5,000 variables it gets 1e8, and a true cost of 110,178
against 106,478, with a violation of 2,134 against 2,159 (one run each).

**Tried.** A step of 1e-6 for every continuous violation. The large connected model then has no violation, and 100 small random models stay `optimal` without trials.
But their penalties rose up to a millionfold, and a tenfold one already raised the true cost of the infeasible week above. It was not measured on large models, and is not adopted.

**Wrong guess.** `cplex1` with every row relaxed ends as `unbounded`, which looked like a penalty that is too small. Its own rows
have an improving ray (HiGHS finds the cost -1000 in the recession cone, within the unit box). So it is unbounded at every penalty.

**Tests.** `crates/solver/search/tests/default_penalty.rs` and `test_default_penalty_avoidable_violation.py`.

**Cost.** A submit with a default penalty runs the propagation and, within a work limit, the LP. In single runs of a build with
assertions, the time outside the search was 2.0 s at 10,000 variables and 4.6 s at 400,000, against 0.1 s and 1.8 s for the
release build of the last version. A larger penalty widens the optimality tolerance of a plan with violations, which is 1e-9 of its objective.
The trials add up to a few seconds to the submit of a small model that is hard.
