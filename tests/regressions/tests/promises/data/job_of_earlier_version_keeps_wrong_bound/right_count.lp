Maximize
 10 x + 9 y
Subject To
 c: x + y <= 3
Bounds
 x <= 40
General
 x
Binary
 y
End
