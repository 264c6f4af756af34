Minimize
 cost: 159.32 hours1 + 104.26 setup1 + 159.32 hours2 + 104.26 setup2 + 159.32 hours3 + 104.26 setup3
  + 171.22 overtime1 + 135.66 overtime2 + 262.94 overtime3
Subject To
 pieces1 - 12000 hours1 = 0
 hours1 - 24 setup1 <= 0
 pieces1 - stock1 = 209433
 pieces2 - 12000 hours2 = 0
 hours2 - 24 setup2 <= 0
 stock1 + pieces2 - stock2 = 66764
 pieces3 - 12000 hours3 = 0
 hours3 - 24 setup3 <= 0
 stock2 + pieces3 - stock3 = 177395
 hours1 + 0.5 setup1 - overtime1 <= 16
 hours2 + 0.5 setup2 - overtime2 <= 16
 hours3 + 0.5 setup3 - overtime3 <= 16
Bounds
 hours1 <= 24
 hours2 <= 24
 hours3 <= 24
 stock1 <= 240000
 stock2 <= 240000
 stock3 <= 240000
 overtime1 <= 8
 overtime2 <= 8
 overtime3 <= 8
Binaries
 setup1 setup2 setup3
Generals
 pieces1 stock1 pieces2 stock2 pieces3 stock3
End
