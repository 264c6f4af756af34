\ENCODING=ISO-8859-1
\Problem name: names

Minimize
 obj1: 50 ICEm1#0 - 9 x(amb,2)#1 + 20 kmdh#2 + 3 Köln(3)#3 + 1.5 t.1#4
       + 0 spare#5
Subject To
 c1: ICEm1#0 + x(amb,2)#1 + kmdh#2 >= 1
 c2: 2 kmdh#2 + Köln(3)#3 + t.1#4 >= 5
 c3: Köln(3)#3 - t.1#4 >= -1
 c4: kmdh#2 + Köln(3)#3 >= 0
 c5: Köln(3)#3 + t.1#4 - Rgc5  = 1
Lazy Constraints
 l1: Köln(3)#3 <= 6
Bounds
      ICEm1#0 = 1
      x(amb,2)#1 = 0
 0 <= kmdh#2 <= 1
-2 <= Köln(3)#3 <= 7
 0 <= t.1#4 <= 4
 0 <= spare#5 <= 1
 0 <= Rgc5 <= 8
Binaries
 ICEm1#0  x(amb,2)#1  kmdh#2  spare#5 
Generals
 Köln(3)#3 
End
