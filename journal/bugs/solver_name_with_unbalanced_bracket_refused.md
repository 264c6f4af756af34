# A solver's name with an unbalanced bracket was refused

**Found by** the files tester.

**How it showed.** Gurobi's file with the cut name `path[Nord,Mitte,Su` got the error about parentheses in expressions.

**Cause.** That check for typed expressions applied to every file.

**Fix.** It is skipped under a solver's header comment. A sum in parentheses that somebody types into such a file stays an error, because its last word is a
column followed by `)`.

**Cost.** None.

**Test.** `test_solver_name_with_unbalanced_bracket_refused`.
