Minimize
 cost: 12 early + 10 late + overtime
Subject To
 cover: early + late = 1
 rest: late = 1 -> overtime >= 1
Binaries
 early late
End
