\Written from user model (presolvestate=0x680061)
\Problem name: noname                                                           
\FICO Xpress v9.9.1, Community, written 4:27:03, Jan 8, 2027

Minimize
__OBJ___: - 3 a - b - 4 c - 5 p - q - 6 r + 4 on - 2 off - load + 2 batch + 3 crew

Subject To
R1: a + b + c + load <= 12 
R2: batch + crew >= 1 
R3: on=0 ->  load <= 1 
R4: off=1 ->  - c + load = 2 

\Special Ordered Sets
one: a + 2 b + 3 c = S1
two: p + 2 q + 3 r = S2

Bounds
a <= 2 
b <= 2 
c <= 2 
p <= 2 
q <= 2 
r <= 2 
batch <= 8 
crew <= 5 

Binaries
on off 

Semi Continuous
batch > 3.5 

Semi Integers
crew > 2 

End
