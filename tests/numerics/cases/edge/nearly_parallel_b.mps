NAME          12550
ROWS
 N  obj
 G  r0
 L  r1
 G  r2
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       15
    x1        obj       -0.09
    x1        r0        2
    x1        r1        2
    x2        obj       42
    x2        r0        -2.5
    x2        r1        -2.5
    MARKER    'MARKER'                 'INTEND'
    x3        obj       -22
    x4        obj       -0.19
    x4        r0        0.999999997
    x4        r1        1
    x5        obj       -8
    x5        r0        -5
    x5        r1        -5
    MARKER    'MARKER'                 'INTORG'
    x6        obj       573393255.29
    x6        r2        1
    x7        obj       -573393255.27
    x7        r2        -1
    MARKER    'MARKER'                 'INTEND'
RHS
    RHS       r0        -94
    RHS       r1        -94
BOUNDS
 UP BND       x0        2
 UP BND       x1        1
 UP BND       x2        3
 LO BND       x3        -1
 UP BND       x3        0
 LO BND       x4        -1
 UP BND       x4        3
 UP BND       x5        20
 UP BND       x6        1
 UP BND       x7        1
ENDATA
