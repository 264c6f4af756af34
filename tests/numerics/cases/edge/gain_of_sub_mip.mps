NAME          84323
ROWS
 N  obj
 L  r0
 L  r1
 E  r2
 L  r3
 G  r4
 G  r5
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       -45
    x0        r0        2
    x0        r2        2
    MARKER    'MARKER'                 'INTEND'
    x1        obj       44
    x1        r0        3
    x1        r3        -1
    x2        obj       -42
    x2        r0        -4
    x2        r1        -5000
    x2        r3        3
    x3        obj       0.47
    x3        r0        -4
    x3        r1        -50
    x3        r2        -1
    x3        r3        5000
    MARKER    'MARKER'                 'INTORG'
    x4        obj       497319074.17
    x4        r4        1
    x5        obj       -497319074.16
    x5        r4        -1
    x6        obj       581176423.79
    x6        r5        1
    x7        obj       -581176423.76
    x7        r5        -1
    MARKER    'MARKER'                 'INTEND'
RHS
    RHS       r0        -20.99999
    RHS       r1        -20199.99998
    RHS       r2        4
    RHS       r3        20010.99999
BOUNDS
 LO BND       x0        3
 UP BND       x0        4
 UP BND       x1        1
 UP BND       x2        4
 UP BND       x3        4
 UP BND       x4        1
 UP BND       x5        1
 UP BND       x6        1
 UP BND       x7        1
ENDATA
