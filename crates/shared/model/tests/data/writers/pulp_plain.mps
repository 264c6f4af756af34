*SENSE:Minimize
NAME          plain
ROWS
 N  OBJ
 G  _C1
 G  _C2
 G  _C3
 G  _C4
COLUMNS
    MARK      'MARKER'                 'INTORG'
    banned    _C1        1.000000000000e+00
    banned    OBJ       -9.000000000000e+00
    MARK      'MARKER'                 'INTEND'
    MARK      'MARKER'                 'INTORG'
    count     _C2        1.000000000000e+00
    count     _C3        1.000000000000e+00
    count     _C4        1.000000000000e+00
    count     OBJ        3.000000000000e+00
    MARK      'MARKER'                 'INTEND'
    flow      _C2        1.000000000000e+00
    flow      _C3       -1.000000000000e+00
    flow      OBJ        1.500000000000e+00
    MARK      'MARKER'                 'INTORG'
    frozen    _C1        1.000000000000e+00
    frozen    OBJ        5.000000000000e+01
    MARK      'MARKER'                 'INTEND'
    MARK      'MARKER'                 'INTORG'
    open      _C1        1.000000000000e+00
    open      _C2        2.000000000000e+00
    open      _C4        1.000000000000e+00
    open      OBJ        2.000000000000e+01
    MARK      'MARKER'                 'INTEND'
RHS
    RHS       _C1        1.000000000000e+00
    RHS       _C2        5.000000000000e+00
    RHS       _C3       -1.000000000000e+00
    RHS       _C4        0.000000000000e+00
BOUNDS
 FX BND       banned     0.000000000000e+00
 LO BND       count     -2.000000000000e+00
 UP BND       count      7.000000000000e+00
 UP BND       flow       4.000000000000e+00
 FX BND       frozen     1.000000000000e+00
 BV BND       open    
ENDATA
