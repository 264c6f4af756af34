* ENCODING=ISO-8859-1
NAME          logic
ROWS
 N  cost    
 L  total   
 G  demand  
 L  closed  
 E  linked  
COLUMNS
    a         cost                           -3
    a         total                           1
    b         cost                           -1
    b         total                           1
    c         cost                           -4
    c         total                           1
    c         linked                         -1
    p         cost                           -5
    q         cost                           -1
    r         cost                           -6
    MARK0000  'MARKER'                 'INTORG'
    on        cost                            4
    off       cost                           -2
    MARK0001  'MARKER'                 'INTEND'
    load      cost                           -1
    load      total                           1
    load      closed                          1
    load      linked                          1
    batch     cost                            2
    batch     demand                          1
    MARK0002  'MARKER'                 'INTORG'
    crew      cost                            3
    crew      demand                          1
    MARK0003  'MARKER'                 'INTEND'
RHS
    rhs       total                          12
    rhs       demand                          1
    rhs       closed                          1
    rhs       linked                          2
BOUNDS
 UP bnd       a                               2
 UP bnd       b                               2
 UP bnd       c                               2
 UP bnd       p                               2
 UP bnd       q                               2
 UP bnd       r                               2
 BV bnd       on      
 BV bnd       off     
 SC bnd       batch                           8
 LO bnd       batch                         3.5
 SC bnd       crew                            5
 LO bnd       crew                            2
SOS
 S1 one
    a                               1
    b                               2
    c                               3
 S2 two
    p                               1
    q                               2
    r                               3
INDICATORS
 IF closed    on                              0
 IF linked    off                             1
ENDATA
