# Rows that exclude two binaries

A real week has 1.6 million rows `x + y <= 1`. Clique merging had a smaller budget on large models, and left nearly all.
From 20,000 such rows on, they now go from the input into a graph. Each component is covered greedily on its own thread, and only the cliques become working rows.

| Variant | Rows after presolve | Note |
|---|---:|---|
| None | 1,721,790 | |
| Start at the vertices of least degree (chosen) | 634,719 | 1.4 core-seconds; 0.37 with a matrix of positions for dense components |
| Start in the order of the file | 633,725 | Depends on that order |
| Start at the highest degree | 666,724 | |

Two guesses were wrong. Adding the implications `x <= y` joined nearly all literals in one component, which ended the parallelism.
Replacing them with the edges of longer packing rows changed the result by 17 rows.

The cliques have only about 7 literals, so the nonzeros fall little: from 11.3 to 10.9 million. Eight million are in clauses `x <= sum(y)`.
All cliques are rows of the LP. Separating only the violated ones was not built.
