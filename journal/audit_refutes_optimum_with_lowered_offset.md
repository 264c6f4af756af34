# audit_refutes_optimum_with_lowered_offset, audit_lattice_offset_hides_wrong_optimum (open)

**Found by** the tester of the client fixes. No fix has been tried. Both tests are marked as expected to fail.

**The first.** The checker refutes the export of a correct `--change-penalty` job with one cost of 7e9: 15 of 481 random models at 1e9, and 31 of 482 at 1e11. Exports of
6533434 pass. From reading, presolve exports a lower bound on its objective constant, which is too low by 2.3e-6 here, and the root is closed at the cutoff from the true objective.

**The second.** `Lattice.get_rounding_error` grows with the export's own offset. With a forged offset of 1e20 the tolerance is about 9e4, and the solve of the original
model confirms 30,000 where the optimum is 1,000. That step should use the documented tolerance.
