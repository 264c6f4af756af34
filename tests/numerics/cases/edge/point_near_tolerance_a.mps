NAME          25337
ROWS
 N  obj
 L  r0
 G  r1
 L  r2
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       11
    x1        obj       -9
    x2        obj       39
    x2        r2        3
    MARKER    'MARKER'                 'INTEND'
    x3        obj       19
    x3        r1        5
    x4        obj       -1
    x4        r0        -1
    x4        r1        -3000
    x5        obj       -49
    x5        r0        5000
    x5        r2        -1
RHS
    RHS       r0        11246.99999
    RHS       r1        -8905.74999
    RHS       r2        -2.25
BOUNDS
 UP BND       x0        1
 UP BND       x1        3
 UP BND       x2        3
 LO BND       x3        -1
 UP BND       x3        19
 LO BND       x4        -1
 UP BND       x4        3
 UP BND       x5        4
ENDATA
