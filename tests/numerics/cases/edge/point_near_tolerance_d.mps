NAME          93185
ROWS
 N  obj
 E  r0
 E  r1
 G  r2
 L  r3
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       -49
    x0        r2        -1.0000003
    x0        r3        -1
    x1        obj       -0.15
    x2        obj       33
    MARKER    'MARKER'                 'INTEND'
    x3        obj       -40
    x3        r0        50
    x3        r1        -1
    x4        obj       -0.23
    x4        r1        -1
    x4        r2        -250
    x4        r3        -250
    x5        obj       -5
    x5        r0        -5
    x5        r1        -2000
RHS
    RHS       r0        149.25001
    RHS       r1        -302.85009
    RHS       r2        35.49991
    RHS       r3        35.49991
BOUNDS
 LO BND       x0        -1
 UP BND       x0        2
 UP BND       x1        2
 UP BND       x2        1
 LO BND       x3        3
 UP BND       x3        4
 LO BND       x4        -1
 UP BND       x4        0
 UP BND       x5        4
ENDATA
