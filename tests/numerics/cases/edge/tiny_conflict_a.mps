NAME          19194
ROWS
 N  obj
 L  r0
 G  r1
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    x0        obj       33
    x0        r0        -1
    x0        r1        -1
    MARKER    'MARKER'                 'INTEND'
    x1        obj       0.02
    x1        r0        3.00003
    x1        r1        3
RHS
    RHS       r0        1e-6
    RHS       r1        1e-6
BOUNDS
 UP BND       x0        3
 UP BND       x1        1
ENDATA
