\ Model names
\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  50 ICE-1 - 9 x[a-b,2] + 20 km/h + 3 Köln(3) + 1.5 t.1 + 0 spare
Subject To
 r0: ICE-1 + x[a-b,2] + km/h >= 1
 range: Köln(3) + t.1 + Rgrange = 9
Lazy Constraints
 r1: 2 km/h + Köln(3) + t.1 >= 5
Lazy Constraints 2
 r2: Köln(3) - t.1 >= -1
Lazy Constraints 3
 r3: km/h + Köln(3) >= 0
Bounds
\ Note: variable lower bounds are 0 unless specified otherwise
 ICE-1 = 1
 x[a-b,2] = 0
 -2 <= Köln(3) <= 7
 t.1 <= 4
 Rgrange <= 8
Binaries
 ICE-1 x[a-b,2] km/h spare
Generals
 Köln(3)
End
