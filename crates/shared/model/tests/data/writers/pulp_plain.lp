\* plain *\
Minimize
OBJ: - 9 banned + 3 count + 1.5 flow + 50 frozen + 20 open
Subject To
_C1: banned + frozen + open >= 1
_C2: count + flow + 2 open >= 5
_C3: count - flow >= -1
_C4: count + open >= 0
Bounds
 banned = 0
 -2 <= count <= 7
 flow <= 4
 frozen = 1
Generals
banned
count
frozen
Binaries
open
End
