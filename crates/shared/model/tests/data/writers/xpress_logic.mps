* FICO Xpress v9.9.1, Community, written 4:27:03, Jan 8, 2027
* Written from user model (presolvestate=0x680061)
NAME          noname
ROWS
 N  __OBJ___
 L  R1      
 G  R2      
 L  R3      
 E  R4      
COLUMNS
    a         __OBJ___  -3
    a         R1        1
    b         __OBJ___  -1
    b         R1        1
    c         __OBJ___  -4
    c         R1        1
    c         R4        -1
    p         __OBJ___  -5
    q         __OBJ___  -1
    r         __OBJ___  -6
    on        __OBJ___  4
    off       __OBJ___  -2
    load      __OBJ___  -1
    load      R1        1
    load      R3        1
    load      R4        1
    batch     __OBJ___  2
    batch     R2        1
    crew      __OBJ___  3
    crew      R2        1
SETS
 S1 one     
    one       a         1
    one       b         2
    one       c         3
 S2 two     
    two       p         1
    two       q         2
    two       r         3
RHS
    RHS00001  R1        12
    RHS00001  R2        1
    RHS00001  R3        1
    RHS00001  R4        2
BOUNDS
 UP BND00001  a         2
 UP BND00001  b         2
 UP BND00001  c         2
 UP BND00001  p         2
 UP BND00001  q         2
 UP BND00001  r         2
 BV BND00001  on      
 BV BND00001  off     
 SC BND00001  batch     8
 LO BND00001  batch     3.5
 SI BND00001  crew      5
 LO BND00001  crew      2
INDICATORS
 IF R3        on        0
 IF R4        off       1
ENDATA
