Maximize
 10 x + 9 y
Subject To
 c: x + y <= 2.9999999999999996
Bounds
 x <= 40
General
 x
Binary
 y
End
