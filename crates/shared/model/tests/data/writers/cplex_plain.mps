* ENCODING=ISO-8859-1
NAME          plain
ROWS
 N  obj1    
 G  c1      
 G  c2      
 G  c3      
 G  c4      
 G  c5      
LAZYCONS
 L  l1      
COLUMNS
    MARK0000  'MARKER'                 'INTORG'
    frozen    obj1                           50
    frozen    c1                              1
    banned    obj1                           -9
    banned    c1                              1
    open      obj1                           20
    open      c1                              1
    open      c2                              2
    open      c4                              1
    count     obj1                            3
    count     c2                              1
    count     c3                              1
    count     c4                              1
    count     c5                              1
    count     l1                              1
    MARK0001  'MARKER'                 'INTEND'
    flow      obj1                          1.5
    flow      c2                              1
    flow      c3                             -1
    flow      c5                              1
    MARK0002  'MARKER'                 'INTORG'
    spare     obj1      0
    MARK0003  'MARKER'                 'INTEND'
RHS
    rhs       c1                              1
    rhs       c2                              5
    rhs       c3                             -1
    rhs       c5                              1
    rhs       l1                              6
RANGES
    rng       c5                              8
BOUNDS
 FX bnd       frozen                          1
 FX bnd       banned                          0
 BV bnd       open    
 LO bnd       count                          -2
 UP bnd       count                           7
 UP bnd       flow                            4
 BV bnd       spare   
ENDATA
