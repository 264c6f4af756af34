# The objective lattice lost a small cost beside a large penalty

**Found by** the fuzzer of rounded, long and large numbers, in 1 of 40,000 seeds (11101724).

**How it showed.** Three binaries of size 1234567.89 and a shortage with a penalty of 1e9 meet one demand. The job was `optimal` at 0.009, and the optimum is 0.

**Cause.** To find a lattice, presolve moves the cost of a continuous column through its equation to the integer columns. It did so in plain binary64, so
0.009 - 1.23456789e15 lost the 0.009, and the step became 1.2e15. Both guards against inexact costs passed: the rounded cost looked like an exact decimal,
and the cancelling terms were measured only before the move, where none cancel.

**Wrong guess.** That a substitution had merged the costs. Presolve refuses that one.

**Fix.** The move uses presolve's decimal arithmetic, and counts as exact only without a rounding. Otherwise the terms that cancel after the move limit the lattice too,
as does the error of a cost in which two moves cancel.

**Tests.** `moved_penalty_absorbs_small_cost` and `moved_costs_that_cancel_give_a_lattice_only_if_they_are_exact`.

**Cost.** A model whose moved costs are inexact and can cancel by over 1e9 steps has no lattice, and ends within the optimality tolerance.
