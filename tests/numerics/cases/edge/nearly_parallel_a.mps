NAME          30595
ROWS
 N  obj
 L  r0
 E  r1
 E  r2
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       -30
    x0        r0        -0.142857143
    x0        r1        -3
    x0        r2        0.277777778
    x1        obj       -24
    x1        r0        -0.571428571
    x1        r1        -0.5
    x1        r2        0.222222222
    MARKER    'MARKER'                 'INTEND'
    x2        obj       -27
    x2        r1        4
    x2        r2        0.444444444
    x3        obj       0.37
    x3        r0        -0.071428571
    x3        r1        -5
    x3        r2        -0.555555556
RHS
    RHS       r0        -0.714285714
    RHS       r1        -3.5
    RHS       r2        0.5
BOUNDS
 UP BND       x0        1
 UP BND       x1        1
 UP BND       x2        1
 UP BND       x3        4
ENDATA
