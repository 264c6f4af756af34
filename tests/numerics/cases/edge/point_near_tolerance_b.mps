NAME          58288
ROWS
 N  obj
 L  r0
 G  r1
 L  r2
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       16
    x1        obj       -37
    MARKER    'MARKER'                 'INTEND'
    x2        obj       2
    x2        r0        -0.5
    x2        r1        -0.5
    x2        r2        -0.5
    x3        obj       -0.38
    x3        r0        1
    x4        obj       -8
    x4        r1        -2.0000003
    x4        r2        -2
RHS
    RHS       r0        -1.600000001
    RHS       r1        -7.1
    RHS       r2        -7.1
BOUNDS
 LO BND       x0        3
 UP BND       x0        5
 UP BND       x1        2
 LO BND       x2        3
 UP BND       x2        4
 UP BND       x3        1
 UP BND       x4        4
ENDATA
