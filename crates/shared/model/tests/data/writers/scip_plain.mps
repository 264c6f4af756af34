* SCIP STATISTICS
*   Problem name     : plain
*   Variables        : 6 (4 binary, 1 integer, 0 implicit integer, 1 continuous)
*   Constraints      : 5
NAME          plain
OBJSENSE
  MIN
ROWS
 N  Obj 
 G  c1 
 G  c2 
 G  c3 
 G  c4 
 L  c5 
COLUMNS
    INTSTART  'MARKER'                            'INTORG'                           
    frozen    Obj                             50  c1                               1 
    banned    c1                               1  Obj                             -9 
    open      c1                               1  c2                               2 
    open      Obj                             20  c4                               1 
    count     c2                               1  c4                               1 
    count     c5                               1  c3                               1 
    count     Obj                              3 
    spare     Obj                              0 
    INTEND    'MARKER'                            'INTEND'                           
    flow      c3                              -1  Obj                            1.5 
    flow      c2                               1  c5                               1 
RHS
    RHS       c1                               1  c2                               5 
    RHS       c3                              -1  c4                               0 
    RHS       c5                               9 
RANGES
    RANGE     c5                               8 
BOUNDS
 LO Bound     frozen                           1 
 UP Bound     frozen                           1 
 LO Bound     banned                           0 
 UP Bound     banned                           0 
 BV Bound     open                               
 BV Bound     spare                              
 LO Bound     count                           -2 
 UP Bound     count                            7 
 UP Bound     flow                             4 
ENDATA