OBJSENSE
 MAX
NAME          plan
ROWS
 N  OBJ
 L  cap
 G  low
 E  eq
COLUMNS
    MARK      'MARKER'                 'INTORG'
    b         cap        2.000000000000e+00
    b         eq        -1.000000000000e+00
    b         OBJ        3.000000000000e+00
    MARK      'MARKER'                 'INTEND'
    f         low        1.000000000000e+00
    f         OBJ       -1.000000000000e+00
    MARK      'MARKER'                 'INTORG'
    n         cap        3.000000000000e+00
    n         low       -1.000000000000e+00
    n         OBJ        2.000000000000e+00
    MARK      'MARKER'                 'INTEND'
    y         cap        1.000000000000e+00
    y         eq         1.000000000000e+00
    y         OBJ        5.000000000000e-01
RHS
    RHS       cap        1.250000000000e+01
    RHS       low       -4.000000000000e+00
    RHS       eq         1.000000000000e+00
BOUNDS
 BV BND       b       
 FR BND       f       
 LO BND       n          0.000000000000e+00
 LO BND       y         -2.000000000000e+00
 UP BND       y          5.500000000000e+00
ENDATA
