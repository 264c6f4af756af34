\* names *\
Minimize
OBJ: 50 ICE_1 + 3 Köln(3) + 20 km_h + 1.5 t.1 - 9 x_a_b,2_
Subject To
_C1: ICE_1 + km_h + x_a_b,2_ >= 1
_C2: Köln(3) + 2 km_h + t.1 >= 5
_C3: Köln(3) - t.1 >= -1
_C4: Köln(3) + km_h >= 0
Bounds
 ICE_1 = 1
 -2 <= Köln(3) <= 7
 t.1 <= 4
 x_a_b,2_ = 0
Generals
ICE_1
Köln(3)
x_a_b,2_
Binaries
km_h
End
