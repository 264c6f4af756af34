*SENSE:Minimize
NAME          names
ROWS
 N  OBJ
 G  _C1
 G  _C2
 G  _C3
 G  _C4
COLUMNS
    MARK      'MARKER'                 'INTORG'
    ICE_1     _C1        1.000000000000e+00
    ICE_1     OBJ        5.000000000000e+01
    MARK      'MARKER'                 'INTEND'
    MARK      'MARKER'                 'INTORG'
    Köln(3)   _C2        1.000000000000e+00
    Köln(3)   _C3        1.000000000000e+00
    Köln(3)   _C4        1.000000000000e+00
    Köln(3)   OBJ        3.000000000000e+00
    MARK      'MARKER'                 'INTEND'
    MARK      'MARKER'                 'INTORG'
    km_h      _C1        1.000000000000e+00
    km_h      _C2        2.000000000000e+00
    km_h      _C4        1.000000000000e+00
    km_h      OBJ        2.000000000000e+01
    MARK      'MARKER'                 'INTEND'
    t.1       _C2        1.000000000000e+00
    t.1       _C3       -1.000000000000e+00
    t.1       OBJ        1.500000000000e+00
    MARK      'MARKER'                 'INTORG'
    x_a_b,2_  _C1        1.000000000000e+00
    x_a_b,2_  OBJ       -9.000000000000e+00
    MARK      'MARKER'                 'INTEND'
RHS
    RHS       _C1        1.000000000000e+00
    RHS       _C2        5.000000000000e+00
    RHS       _C3       -1.000000000000e+00
    RHS       _C4        0.000000000000e+00
BOUNDS
 FX BND       ICE_1      1.000000000000e+00
 LO BND       Köln(3)   -2.000000000000e+00
 UP BND       Köln(3)    7.000000000000e+00
 BV BND       km_h    
 UP BND       t.1        4.000000000000e+00
 FX BND       x_a_b,2_   0.000000000000e+00
ENDATA
