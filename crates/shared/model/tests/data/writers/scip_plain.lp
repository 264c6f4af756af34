\ SCIP STATISTICS
\   Problem name     : plain
\   Variables        : 6 (4 binary, 1 integer, 0 implicit integer, 1 continuous)
\   Constraints      : 5
Minimize
 Obj: +50 frozen -9 banned +20 open +3 count +1.5 flow
Subject to
 c1: +1 frozen +1 banned +1 open >= +1
 c2: +2 open +1 count +1 flow >= +5
 c3: +1 count -1 flow >= -1
 c4: +1 open +1 count >= +0
 c5_lhs: +1 count +1 flow >= +1
 c5_rhs: +1 count +1 flow <= +9
Bounds
 1 <= frozen <= 1
 0 <= banned <= 0
 0 <= open <= 1
 0 <= spare <= 1
 -2 <= count <= 7
 0 <= flow <= 4
Binaries
 frozen banned open spare
Generals
 count
End
