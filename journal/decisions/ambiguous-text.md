# Text that could be a name or an expression

## Problem

The LP format declares no columns, so `(tram`, `a/2` and `tram,` each became a new column, and Gurobi's name `ICE-1` became
`ICE` minus 1. The solve then answered another model.

## Options

| Option | Outcome |
|---|---|
| Accept only the characters that CPLEX allows in names | They include `(`, `/` and `,`, so it finds none of the cases, and it refuses `x[1]` and `Köln`. |
| Let only whitespace end a name, as Gurobi does | Typed `x-y` and `3x` silently become columns. |
| Recognize the writer by its header comment, and refuse what has two readings | Chosen. |

Gurobi and SCIP write `ICE-1` and `km/h` unchanged, Xpress writes `ICE@2D1` and `km/h`, and CPLEX, HiGHS, OR-Tools and PuLP replace
the characters. So three headers select the whitespace rule. In both dialects, a name that is also an expression of other
columns is refused at the end of the file, when all names are known. Without a header, a hyphenated word is refused if one of its
parts never occurs alone.

Solution files have the same problem in `x 0 week 12`, since fixed MPS allows spaces in names. The first attempt refused every
unknown name with a space; that also refused stale starts with names such as `ICE 1`. Now such a line is an error only if one of
its words is a column.

## Cost

Reading the 400,000-column rail model, in CPU seconds, three alternating runs on a loaded machine: LP 1.8 to 2.7 before and 2.1 to 2.2
after; compressed MPS 1.1 to 1.9 before and 1.1 to 1.8 after. The 40 public format samples give the same summaries as before.
