\ Model cost
\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  - 3 a - b - 4 c - 5 p - q - 6 r + 4 on - 2 off - load + 2 batch + 3 crew
Subject To
 total: a + b + c + load <= 12
 demand: batch + crew >= 1
 closed: on = 0 -> load <= 1
 linked: off = 1 -> load - c = 2
Bounds
\ Note: variable lower bounds are 0 unless specified otherwise
 a <= 2
 b <= 2
 c <= 2
 p <= 2
 q <= 2
 r <= 2
 3.5 <= batch <= 8
 2 <= crew <= 5
Binaries
 on off
Generals
 crew
Semi-continuous
 batch crew
SOS
 s0:  S1 :: a:1 b:2 c:3
 s1:  S2 :: r:3 q:2 p:1
End
