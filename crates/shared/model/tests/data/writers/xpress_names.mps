* FICO Xpress v9.9.1, Community, written 4:27:03, Jan 8, 2027
* Written from user model (presolvestate=0x680061)
NAME          noname
ROWS
 N  __OBJ___
 G  R1      
 G  R3      
 G  R4      
 L  R5      
DELAYEDROWS
 G  R2      
COLUMNS
    ICE-1     __OBJ___  50
    ICE-1     R1        1
    x[a-b,2]  __OBJ___  -9
    x[a-b,2]  R1        1
    km/h      __OBJ___  20
    km/h      R1        1
    km/h      R2        2
    km/h      R4        1
    Köln(3)  __OBJ___  3
    Köln(3)  R2        1
    Köln(3)  R3        1
    Köln(3)  R4        1
    Köln(3)  R5        1
    t.1       __OBJ___  1.5
    t.1       R2        1
    t.1       R3        -1
    t.1       R5        1
    spare     __OBJ___  0
RHS
    RHS00001  R1        1
    RHS00001  R2        5
    RHS00001  R3        -1
    RHS00001  R5        9
RANGES
    RNG00001  R5        8
BOUNDS
 FX BND00001  ICE-1     1
 BV BND00001  ICE-1   
 FX BND00001  x[a-b,2]  0
 BV BND00001  x[a-b,2]
 BV BND00001  km/h    
 UI BND00001  Köln(3)  7
 LO BND00001  Köln(3)  -2
 UP BND00001  t.1       4
 BV BND00001  spare   
ENDATA
