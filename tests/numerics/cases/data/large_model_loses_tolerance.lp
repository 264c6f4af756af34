Minimize
 cost: 41 wagons - 33 charter + 16 share + 0 hours
Subject To
 limit: - 1000 wagons - 0.5 charter + 900 hours <= -21700.00009
 demand: 400 share - 4 charter - 2000 hours <= -173599.99996
 balance: 100 wagons - share + 3000 charter = 9999
Bounds
 wagons <= 100
 charter <= 1
 share <= 1
 hours <= 100
General
 wagons charter
End
