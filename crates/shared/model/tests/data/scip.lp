\ SCIP STATISTICS
\   Problem name     : pulp
\   Variables        : 4 (1 binary, 1 integer, 0 implicit integer, 2 continuous)
\   Constraints      : 3
Maximize
 Obj: +3 b +2 n -1 f +0.5 y +7
Subject to
 cap: +2 b +3 n +1 y <= +12.5
 eq: -1 b +1 y = +1
 low_lhs: +1 f -1 n >= -4
 low_rhs: +1 f -1 n <= +9
Bounds
 0 <= b <= 1
 f free
 -2 <= y <= 5.5
Binaries
 b
Generals
 n
End
