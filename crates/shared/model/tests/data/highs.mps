NAME        pulp
OBJSENSE
  MAX
ROWS
 N  OBJ     
 L  cap     
 E  eq      
 L  low     
COLUMNS
    MARK0000  'MARKER'                 'INTORG'
    b         OBJ       3
    b         cap       2
    b         eq        -1
    MARK0001  'MARKER'                 'INTEND'
    f         OBJ       -1
    f         low       1
    MARK0002  'MARKER'                 'INTORG'
    n         OBJ       2
    n         cap       3
    n         low       -1
    MARK0003  'MARKER'                 'INTEND'
    y         OBJ       0.5
    y         cap       1
    y         eq        1
RHS
    RHS_V     OBJ       -7
    RHS_V     cap       12.5
    RHS_V     eq        1
    RHS_V     low       9
RANGES
    RANGE     low       13
BOUNDS
 BV BOUND     b       
 FR BOUND     f       
 LI BOUND     n         0
 LO BOUND     y         -2
 UP BOUND     y         5.5
ENDATA
