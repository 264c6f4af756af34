NAME          27034
ROWS
 N  obj
 G  r0
 L  r1
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       0.27
    x0        r0        0.5
    x0        r1        0.5
    MARKER    'MARKER'                 'INTEND'
    x1        obj       13
    x1        r0        -3.00003
    x1        r1        -3
RHS
    RHS       r0        0.499999
    RHS       r1        0.499999
BOUNDS
 UP BND       x0        1
 UP BND       x1        1
ENDATA
