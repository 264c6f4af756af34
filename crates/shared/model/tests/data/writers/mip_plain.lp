\Problem name: plain

Minimize
OBJROW: 50 frozen -9 banned + 20 open + 3 count + 1.50000 flow
Subject To
constr(0):  frozen + banned + open >= 1
constr(1):  2 open + count + flow >= 5
constr(2):  count - flow >= -1
constr(3):  open + count >= -0
Bounds
 1 <= frozen <= 1
 0 <= banned <= 0
 0 <= open <= 1
 -2 <= count <= 7
 0 <= flow <= 4
 0 <= spare <= 1
Integers
frozen banned open count spare 
End
