NAME          209542
ROWS
 N  obj
 G  r0
 L  r1
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       -6
    MARKER    'MARKER'                 'INTEND'
    x1        obj       -5
    x1        r0        2999.999999997
    x1        r1        3000
    x2        obj       -10
    x2        r0        -5000
    x2        r1        -5000
    x3        obj       -0.44
    x3        r0        250
    x3        r1        250
RHS
    RHS       r0        -550.00004
    RHS       r1        -550.00004
BOUNDS
 UP BND       x0        3
 UP BND       x1        4
 UP BND       x2        1
 UP BND       x3        1
ENDATA
