# A constant above 2^63 gave an integral objective a tolerance

**Found by** the presolve tester.

**How it showed.** With the penalty 1e12 on times in epoch minutes, `optimal` had a plan that cost 8 where 6 was possible.

**Cause.** The penalty added a constant of 5.6e19. The lattice took that for a fraction, could not represent it, and the relative tolerance applied.

**Fix.** A penalty is folded only while the constant stays below 2^53. The lattice treats any constant without a fraction as an integer, also that of a file.

**Cost.** Such variables get two columns for their distance instead of one.

**Test.** The case of this name in `tests/numerics/cases/changes.toml`. Two files with such a constant of their own did not show the bug.
