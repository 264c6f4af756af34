\Written from user model (presolvestate=0x680061)
\Problem name: noname                                                           
\FICO Xpress v9.9.1, Community, written 4:27:03, Jan 8, 2027

Minimize
__OBJ___: 50 frozen - 9 banned + 20 open + 3 count + 1.5 flow + 0 spare

Subject To
R1: frozen + banned + open >= 1 
R3: count - flow >= -1 
R4: open + count >= 0 
R5: count + flow <= 9 
          count + flow >= 1 

Delayed rows
R2: 2 open + count + flow >= 5 

Bounds
frozen = 1 
banned = 0 
-2 <= count <= 7 
flow <= 4 

Generals
count 

Binaries
frozen banned open spare 

End
