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
    frozen    __OBJ___  50
    frozen    R1        1
    banned    __OBJ___  -9
    banned    R1        1
    open      __OBJ___  20
    open      R1        1
    open      R2        2
    open      R4        1
    count     __OBJ___  3
    count     R2        1
    count     R3        1
    count     R4        1
    count     R5        1
    flow      __OBJ___  1.5
    flow      R2        1
    flow      R3        -1
    flow      R5        1
    spare     __OBJ___  0
RHS
    RHS00001  R1        1
    RHS00001  R2        5
    RHS00001  R3        -1
    RHS00001  R5        9
RANGES
    RNG00001  R5        8
BOUNDS
 FX BND00001  frozen    1
 BV BND00001  frozen  
 FX BND00001  banned    0
 BV BND00001  banned  
 BV BND00001  open    
 UI BND00001  count     7
 LO BND00001  count     -2
 UP BND00001  flow      4
 BV BND00001  spare   
ENDATA
