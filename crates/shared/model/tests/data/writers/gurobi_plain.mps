NAME plain
ROWS
 N  OBJ
 G  r0      
 E  range   
LAZYCONS
 G  r1      
LAZYCONS 2
 G  r2      
LAZYCONS 3
 G  r3      
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    frozen    OBJ       50
    frozen    r0        1
    banned    OBJ       -9
    banned    r0        1
    open      OBJ       20
    open      r0        1
    open      r1        2
    open      r3        1
    count     OBJ       3
    count     r1        1
    count     r2        1
    count     r3        1
    count     range     1
    MARKER    'MARKER'                 'INTEND'
    flow      OBJ       1.5
    flow      r1        1
    flow      r2        -1
    flow      range     1
    MARKER    'MARKER'                 'INTORG'
    spare     OBJ       0
    MARKER    'MARKER'                 'INTEND'
    Rgrange   range     1
RHS
    RHS1      r0        1
    RHS1      r1        5
    RHS1      r2        -1
    RHS1      range     9
BOUNDS
* Note: variable lower bounds are 0 unless specified otherwise
 FX BND1      frozen    1
 BV BND1      frozen  
 FX BND1      banned    0
 BV BND1      banned  
 BV BND1      open    
 LO BND1      count     -2
 UP BND1      count     7
 UP BND1      flow      4
 BV BND1      spare   
 UP BND1      Rgrange   8
ENDATA
