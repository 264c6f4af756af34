# An infeasible model had endless infeasible leaves

**Found by** the fuzzer of large numbers, at seed 22203244. Version 0.3.0 answers `infeasible`.

**How it showed.** A model of eight columns never ended.

**Cause.** A row of 1e13 is infeasible by 5e-4, and the LP of the tree is feasible by its rounding error. An accurate LP refutes each leaf, but an unbounded integer gives endless leaves.
In 0.3.0, presolve dropped more rows, so its first leaf was feasible in the presolved problem. That starts the search of the original problem, which ends the job.
Now the presolved problem refutes each leaf too, so nothing started that search.

**Fix.** A thread that has refuted about 1,000 such leaves without an incumbent starts it, as many tied leaves already do. Each leaf keeps its own proof, so a failure of that search changes no result.

**Cost.** Such a job spends up to 20 s of one thread on that search, once in a pool, and other threads that reach the same count wait for it. An endless ray beside an incumbent ends only if its bound rises.

**Test.** The numerical case `restart_admits_ray_of_infeasible_leaves`, which fails without the call of `record_infeasible_leaf`.
