\* sets *\
Minimize
OBJ: - 3 x0 - x1 - 4 x2 - 5 x3 - x4 - 6 x5
Subject To
_C1: x0 + x1 + x2 + x3 + x4 + x5 <= 20
Bounds
 x0 <= 2
 x1 <= 2
 x2 <= 2
 x3 <= 2
 x4 <= 2
 x5 <= 2
SOS
S1:: 
 x0: 1
 x1: 2
 x2: 3
S2:: 
 x3: 1
 x5: 3
 x4: 2
End
