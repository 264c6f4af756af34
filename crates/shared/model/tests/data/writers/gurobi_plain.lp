\ Model plain
\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  50 frozen - 9 banned + 20 open + 3 count + 1.5 flow + 0 spare
Subject To
 r0: frozen + banned + open >= 1
 range: count + flow + Rgrange = 9
Lazy Constraints
 r1: 2 open + count + flow >= 5
Lazy Constraints 2
 r2: count - flow >= -1
Lazy Constraints 3
 r3: open + count >= 0
Bounds
\ Note: variable lower bounds are 0 unless specified otherwise
 frozen = 1
 banned = 0
 -2 <= count <= 7
 flow <= 4
 Rgrange <= 8
Binaries
 frozen banned open spare
Generals
 count
End
