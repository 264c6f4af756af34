\ENCODING=ISO-8859-1
\Problem name: logic

Minimize
 cost: - 3 a - b - 4 c - 5 p - q - 6 r + 4 on - 2 off - load + 2 batch + 3 crew
Subject To
 total:  a + b + c + load <= 12
 demand: batch + crew >= 1
 closed: on = 0 -> load =< 1
 linked: off = 1 -> load - c  = 2
Bounds
 0 <= a <= 2
 0 <= b <= 2
 0 <= c <= 2
 0 <= p <= 2
 0 <= q <= 2
 0 <= r <= 2
 0 <= on <= 1
 0 <= off <= 1
 3.5 <= batch <= 8
 2 <= crew <= 5
Binaries
 on  off 
Generals
 crew 
Semi-Continuous
 batch  crew 
SOS
 one: S1 ::  a : 1  b : 2  c : 3
 two: S2 ::  p : 1  q : 2  r : 3
End
