\* plan *\
Maximize
OBJ: 3 b - f + 2 n + 0.5 y
Subject To
cap: 2 b + 3 n + y <= 12.5
eq: - b + y = 1
low: f - n >= -4
Bounds
 f free
 0 <= n
 -2 <= y <= 5.5
Generals
n
Binaries
b
End
