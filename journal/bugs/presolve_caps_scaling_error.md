# Presolve underestimated the error of scaling a row

**Found by** the presolve tester.

**How it showed.** A row of thirds on integer times of 1.7e12 made a feasible model `infeasible`.

**Cause.** Replacing 0.3333333333333333 by a third changes a term in proportion to its column, whose magnitude the estimate capped at 1e9. Its factor of 4e-16
also omitted two roundings.

**Fix.** The estimate uses the real bounds and the factor 7e-16. A row is left alone if the error reaches a step, which includes an infinite bound.

**Cost.** Such a row on unbounded columns is scaled only once presolve has derived their bounds.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`, and the kind `epoch_means` of the differential test.
