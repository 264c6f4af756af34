\Written from user model (presolvestate=0x680061)
\Names escaped using: @

\Problem name: noname                                                           
\FICO Xpress v9.9.1, Community, written 4:27:03, Jan 8, 2027

Minimize
__OBJ___: 50 ICE@2D1 - 9 x@5Ba@2Db,2@5D + 20 km/h + 3 Köln(3) + 1.5 t.1 + 0 spare

Subject To
R1: ICE@2D1 + x@5Ba@2Db,2@5D + km/h >= 1 
R3: Köln(3) - t.1 >= -1 
R4: km/h + Köln(3) >= 0 
R5: Köln(3) + t.1 <= 9 
          Köln(3) + t.1 >= 1 

Delayed rows
R2: 2 km/h + Köln(3) + t.1 >= 5 

Bounds
ICE@2D1 = 1 
x@5Ba@2Db,2@5D = 0 
-2 <= Köln(3) <= 7 
t.1 <= 4 

Generals
Köln(3) 

Binaries
ICE@2D1 x@5Ba@2Db,2@5D km/h spare 

End
