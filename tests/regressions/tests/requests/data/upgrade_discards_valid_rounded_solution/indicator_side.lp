Maximize
 profit: 10 wagons + 1000 is_express
Subject To
 length: is_express = 1 -> wagons <= 28.999999999999996
Bounds
 wagons <= 40
General
 wagons
Binary
 is_express
End
