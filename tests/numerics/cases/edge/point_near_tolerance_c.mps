NAME          88454
ROWS
 N  obj
 E  r0
 G  r1
 E  r2
 G  r3
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       -0.43
    x0        r1        -250
    x0        r2        -4
    x0        r3        1
    x1        obj       5
    x1        r1        2000
    x1        r3        50
    x2        obj       -0.1
    x2        r3        -2
    MARKER    'MARKER'                 'INTEND'
    x3        r0        -1000
    x3        r1        -2000
    x3        r2        -4
    x3        r3        -5000
RHS
    RHS       r0        -6999.99999
    RHS       r1        -17000.00004
    RHS       r2        -44
    RHS       r3        -35049.99999
BOUNDS
 LO BND       x0        3
 UP BND       x0        4
 LO BND       x1        -1
 UP BND       x1        1
 LO BND       x2        -1
 UP BND       x2        2
 LO BND       x3        3
 UP BND       x3        7
ENDATA
