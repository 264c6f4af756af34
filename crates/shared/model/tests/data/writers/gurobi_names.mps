NAME names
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
    ICE-1     OBJ       50
    ICE-1     r0        1
    x[a-b,2]  OBJ       -9
    x[a-b,2]  r0        1
    km/h      OBJ       20
    km/h      r0        1
    km/h      r1        2
    km/h      r3        1
    Köln(3)  OBJ       3
    Köln(3)  r1        1
    Köln(3)  r2        1
    Köln(3)  r3        1
    Köln(3)  range     1
    MARKER    'MARKER'                 'INTEND'
    t.1       OBJ       1.5
    t.1       r1        1
    t.1       r2        -1
    t.1       range     1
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
 FX BND1      ICE-1     1
 BV BND1      ICE-1   
 FX BND1      x[a-b,2]  0
 BV BND1      x[a-b,2]
 BV BND1      km/h    
 LO BND1      Köln(3)  -2
 UP BND1      Köln(3)  7
 UP BND1      t.1       4
 BV BND1      spare   
 UP BND1      Rgrange   8
ENDATA
