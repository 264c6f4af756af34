# The default penalty raises the cost of a rounded model (open)

**Found by** the core tester, as a regression from 6533434.

**How it shows.** A blend of 12 columns with 9-digit data has the optimum 60.94, with a violation of 1.1e-7. With `--relax-rows 'd*'`, its true cost is 64.86 and the violation is 2.5e-9.
With `'d*=1e6'`, and in 6533434, the true cost stays at 60.94.

**Cause,** inferred from the output. The default penalty puts the least violation before the cost, also below the feasibility tolerance, and rises to 1e8.

**Fix.** None was tried.

**Test.** The test of this name, which is expected to fail.
