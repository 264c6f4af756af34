Minimize
 obj: x
Subject To
 c: x + 2.4 >= 4.4
General
 x
End
