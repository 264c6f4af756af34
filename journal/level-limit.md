# The limit of an objective level

**Problem.** The limit was the level's activity at the rounded solution, plus 1,000 times that solution's residuals. It was too tight for large duals and for tiny residuals, which left
the next level empty. It was too wide if terms cancel, or near 0. And it kept only one of several plans that tie in the numbers of the file.
