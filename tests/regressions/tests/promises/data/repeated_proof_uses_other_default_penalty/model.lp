Minimize
 cost: 300 trucks + 0.5 load
Subject To
 demand: load >= 12
 capacity: load - 0.001 trucks <= 0
Bounds
 trucks <= 10000
Generals
 trucks
End
