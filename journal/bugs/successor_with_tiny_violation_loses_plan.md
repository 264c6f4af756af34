# The successor of a job with a violation below 1e-9 lacks its later levels

**Found by** the core tester, as a lead from the code.

**How it showed.** A job with the least violation 3e-16 and a plan of cost 140 was retired after a refuted leaf. Its successor had no objective, and only the plan of the violation level, until a worker had run a feasibility guide.

**Cause.** The successor begins the later levels in its first log entry. For such a violation, the leader prepared a feasibility guide instead of the next level, and stopped there.

**Fix.** The successor skips that guide if the earlier job has had it. Skipping it for every job of this version [was wrong](successor_start_skips_feasibility_guide.md).

**Limits.** A job of 0.3.0 still gets the guide first, since its later levels can owe their plans to a needless violation. Its plan stays a start.
The successor does not repeat the guide's proof that no plan is free of violation, although a faulty worker may have taken part in it.

**Test.** `test_successor_with_tiny_violation_loses_plan`.
