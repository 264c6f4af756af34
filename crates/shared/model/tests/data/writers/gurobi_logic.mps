NAME cost
ROWS
 N  OBJ
 L  total   
 G  demand  
 L  closed  
 E  linked  
COLUMNS
    a         OBJ       -3
    a         total     1
    b         OBJ       -1
    b         total     1
    c         OBJ       -4
    c         total     1
    c         linked    -1
    p         OBJ       -5
    q         OBJ       -1
    r         OBJ       -6
    MARKER    'MARKER'                 'INTORG'
    on        OBJ       4
    off       OBJ       -2
    MARKER    'MARKER'                 'INTEND'
    load      OBJ       -1
    load      total     1
    load      closed    1
    load      linked    1
    batch     OBJ       2
    batch     demand    1
    MARKER    'MARKER'                 'INTORG'
    crew      OBJ       3
    crew      demand    1
    MARKER    'MARKER'                 'INTEND'
RHS
    RHS1      total     12
    RHS1      demand    1
    RHS1      closed    1
    RHS1      linked    2
BOUNDS
* Note: variable lower bounds are 0 unless specified otherwise
 UP BND1      a         2
 UP BND1      b         2
 UP BND1      c         2
 UP BND1      p         2
 UP BND1      q         2
 UP BND1      r         2
 BV BND1      on      
 BV BND1      off     
 LO BND1      batch     3.5
 SC BND1      batch     8
 LO BND1      crew      2
 SC BND1      crew      5
SOS
 S1 s0
    a            1
    b            2
    c            3
 S2 s1
    r            3
    q            2
    p            1
INDICATORS
 IF closed    on        0
 IF linked    off       1
ENDATA
