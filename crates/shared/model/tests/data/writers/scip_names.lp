\ SCIP STATISTICS
\   Problem name     : names
\   Variables        : 6 (4 binary, 1 integer, 0 implicit integer, 1 continuous)
\   Constraints      : 5
Minimize
 Obj: +50 ICE-1 -9 x[a-b,2] +20 km/h +3 Köln(3) +1.5 t.1
Subject to
 c1: +1 ICE-1 +1 x[a-b,2] +1 km/h >= +1
 c2: +2 km/h +1 Köln(3) +1 t.1 >= +5
 c3: +1 Köln(3) -1 t.1 >= -1
 c4: +1 km/h +1 Köln(3) >= +0
 c5_lhs: +1 Köln(3) +1 t.1 >= +1
 c5_rhs: +1 Köln(3) +1 t.1 <= +9
Bounds
 1 <= ICE-1 <= 1
 0 <= x[a-b,2] <= 0
 0 <= km/h <= 1
 0 <= spare <= 1
 -2 <= Köln(3) <= 7
 0 <= t.1 <= 4
Binaries
 ICE-1 x[a-b,2] km/h spare
Generals
 Köln(3)
End
