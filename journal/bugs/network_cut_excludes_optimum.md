# network_cut_excludes_optimum, network_cut_on_generated_rail_model

**Found by** the proofs tester. The core tester found it again on the project's own rail model.

**How it showed.** A network of 14 rows ended as `optimal` at 256.5 instead of 151.5. One binary took 5 units from a node and gave 5 to
each of two others. On `generate rail --variables 6000`, at least 10 of 366 random `--fix` files gave a wrong result, with optima up to 2.3% too high.

**Cause.** `Network::add_nodes` paired each entry of a column with the previous one. Only columns that are not binary are limited to two
nodes, so with the signs +, -, + both inflows had the same outflow as their opposite. In a set with all three nodes neither counted
as entering, although the column creates flow, and the flow decomposition behind the cut does not hold.

**Fix.** An entry is paired at most once. The column then stands for several independent arcs, which is a relaxation. Dropping
the rows that share a binary would also be valid, but would lose the cuts of lot sizing with setups in the balance rows.

**Same mistake elsewhere.** The other structural assumptions of the network separator (nonnegative columns, switch rows, variable
bounds) are checked. Cycle, split and descent cuts only propose multipliers for a rounding that is valid for any multipliers.
Products and probing hulls take their bounds from propagation. Reading them found no unchecked assumption.

**Tests.** The two tests of these names, and `crates/solver/cuts/tests/near_structure.rs`, which checks each cut in exact arithmetic on
models that nearly are networks, timetables or choices. Its network case fails at seed 52 without the fix. All three pass 10,000 seeds.

**Cost.** None on a model whose columns are in at most two nodes: its graph is unchanged.
