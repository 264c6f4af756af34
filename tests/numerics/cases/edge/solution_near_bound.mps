NAME          87676
ROWS
 N  obj
 L  r0
 G  r1
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       -13
    x0        r0        -2.9999997
    x0        r1        -3
    x1        obj       0.03
    x1        r0        1
    x1        r1        1
    x2        obj       37
    x2        r0        -2
    x2        r1        -2
    MARKER    'MARKER'                 'INTEND'
    x3        obj       -47
RHS
    RHS       r0        -10
    RHS       r1        -10
BOUNDS
 UP BND       x0        3
 UP BND       x1        2
 UP BND       x2        2
 LO BND       x3        3
 UP BND       x3        7
ENDATA
