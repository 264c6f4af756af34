Minimize
 cost: - 35 order + 32 reserve
Subject To
 capacity: 3 order + 50 reserve <= 2.99999
Bounds
 order <= 1
 reserve <= 1
General
 order
End
