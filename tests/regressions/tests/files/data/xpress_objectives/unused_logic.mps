* FICO Xpress v9.9.1, Community
* Written from user model (presolvestate=0x680061)
NAME          noname
ROWS
 N  __OBJ___  2  1  0.001  0.001
 N  OBJ2      0  1  0.001  0.001
 G  R1      
 L  R2      
COLUMNS
    v0        __OBJ___  1
    v0        R1        1
    v0        R2        1
    v1        OBJ2      1
    v1        R1        1
SETS
 S1 set     
    set       v0        1
    set       v2        2
    set       v3        3
RHS
    RHS00001  R1        1
BOUNDS
 BV BND00001  b       
 LI BND00001  i         -0
 SC BND00001  s         5
 LO BND00001  s         2
INDICATORS
 IF R2        b         1
ENDATA
