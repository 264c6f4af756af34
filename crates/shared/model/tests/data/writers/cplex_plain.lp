\ENCODING=ISO-8859-1
\Problem name: plain

Minimize
 obj1: 50 frozen - 9 banned + 20 open + 3 count + 1.5 flow + 0 spare
Subject To
 c1: frozen + banned + open >= 1
 c2: 2 open + count + flow >= 5
 c3: count - flow >= -1
 c4: open + count >= 0
 c5: count + flow - Rgc5  = 1
Lazy Constraints
 l1: count <= 6
Bounds
      frozen = 1
      banned = 0
 0 <= open <= 1
-2 <= count <= 7
 0 <= flow <= 4
 0 <= spare <= 1
 0 <= Rgc5 <= 8
Binaries
 frozen  banned  open  spare 
Generals
 count 
End
