# A side above 2^53 is rounded, which makes a feasible model `infeasible` (open)

**Found by** the analysis of a stall from a fuzzer: a periodic timetable of 20 variables that are shifted by 3.4e12. Version 0.3.0 has it too.

**How it showed.** That job has one node for two minutes on one thread, or for 20 s on two, and then ends as `failed`. Without the shift it is `optimal`, and with a shift of 3.4e11 it is `infeasible`.
One row suffices: `13580246.79 count = 4617283908600000000` is `infeasible`, although the integer 340000000000 satisfies it.

**Promise.** A number stands for the shortest decimal with its binary64 value, and `infeasible` has no tolerance.

**Cause.** In `crates/model/src/decimal.rs` an integer stands for itself. Above 2^53 that differs from its shortest decimal, here by 512, and a row of integers has no rounding allowance.
In the timetable, presolve admits the leaves that the test of a solution then refuses. Once that row is divided by its common factor, the timetable is `optimal` at once.

**Wrong guess.** The timetable was taken for an infeasible model whose large objective hinders the proof.

**Not fixed.** No change was tried. The exact arithmetic takes an integer's binary value throughout, with fast paths that rely on it, so all of it would have to change together, and stored results with it.
A refusal of such numbers would also reject models in which the rounding is harmless, as in a loose side or a big-M.

**Test.** The test of this name, which is expected to fail.
