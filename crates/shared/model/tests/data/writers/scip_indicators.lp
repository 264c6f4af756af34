\ SCIP STATISTICS
\   Problem name     : indicators
\   Variables        : 14 (2 binary, 1 integer, 0 implicit integer, 11 continuous)
\   Constraints      : 12
Minimize
 Obj: +4 on -2 off +3 crew -5 p -1 q -6 r -1 b -1 load +2 batch -3 a -4 c
Subject to
 total: +1 a +1 b +1 c +1 load <= +12
 demand: +1 batch +1 crew >= +1
 closed: on = 0 ->  +1 load <= +1
 linked: off = 1 ->  +1 load -1 c <= +2
 linked_eqneg: off = 1 ->  -1 load +1 c <= -2
\   [bounddisjunction] <semicont_batch>: bounddisjunction(<batch> <= 0, <batch> >= 3.5);
\   [bounddisjunction] <semicont_crew>: bounddisjunction(<crew> <= 0, <crew> >= 2);
Bounds
 0 <= on <= 1
 0 <= off <= 1
 0 <= crew <= 5
 0 <= p <= 2
 0 <= q <= 2
 0 <= r <= 2
 0 <= b <= 2
 0 <= batch <= 8
 0 <= a <= 2
 0 <= c <= 2
Binaries
 on off
Generals
 crew
SOS
 one: S1:: a:1 b:2 c:3
 two: S2:: p:1 q:2 r:3
End
