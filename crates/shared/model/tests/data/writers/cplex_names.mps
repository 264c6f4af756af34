* ENCODING=ISO-8859-1
NAME          names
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
    ICE-1     obj1                           50
    ICE-1     c1                              1
    x[a-b,2]  obj1                           -9
    x[a-b,2]  c1                              1
    km/h      obj1                           20
    km/h      c1                              1
    km/h      c2                              2
    km/h      c4                              1
    Köln(3)  obj1                            3
    Köln(3)  c2                              1
    Köln(3)  c3                              1
    Köln(3)  c4                              1
    Köln(3)  c5                              1
    Köln(3)  l1                              1
    MARK0001  'MARKER'                 'INTEND'
    t.1       obj1                          1.5
    t.1       c2                              1
    t.1       c3                             -1
    t.1       c5                              1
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
 FX bnd       ICE-1                           1
 FX bnd       x[a-b,2]                        0
 BV bnd       km/h    
 LO bnd       Köln(3)                       -2
 UP bnd       Köln(3)                        7
 UP bnd       t.1                             4
 BV bnd       spare   
ENDATA
