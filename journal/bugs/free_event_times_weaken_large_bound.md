# Free event times kept the bound of a large model weak

**Found by** the tester of numbers. With a timetable of 300 trains, the bound of a rail model stayed 10% too low for over 90 s. A regression of
[the bounds for duration costs](duration_cost_leaves_large_model_without_bound.md): the first-order bound was now finite, but about -1e9.

**Cause.** The repair of the duals diverged on the times, and used up its work before it reached the other unbounded columns.

**Fix.** That repair skips the columns whose rows the simplex method solves afterwards. Those now include a mostly continuous network whose implied bounds are
finite but wide. The solve also follows a finite bound, and becomes rarer while it closes under a quarter of the gap. An integer network is included
if all bounds of the first round have a gap above 100%.

**Wrong guesses.** Running the solve after finite bounds too changed nothing by itself. Applying it to a part of the integer flows made the replanning step
take 39 s of processor time instead of 16. Including them after three weak bounds left the full-size step with 2 rounds in 130 s instead of 6.

**Test.** The test of this name, also with integer times of which one has a bound. **Cost.** Not measured.
