* SCIP STATISTICS
*   Problem name     : names
*   Variables        : 6 (4 binary, 1 integer, 0 implicit integer, 1 continuous)
*   Constraints      : 5
NAME          names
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
    ICE-1     Obj                             50  c1                               1 
    x[a-b,2]  c1                               1  Obj                             -9 
    km/h      c1                               1  c2                               2 
    km/h      Obj                             20  c4                               1 
    Köln(3)  c2                               1  c4                               1 
    Köln(3)  c5                               1  c3                               1 
    Köln(3)  Obj                              3 
    spare     Obj                              0 
    INTEND    'MARKER'                            'INTEND'                           
    t.1       c3                              -1  Obj                            1.5 
    t.1       c2                               1  c5                               1 
RHS
    RHS       c1                               1  c2                               5 
    RHS       c3                              -1  c4                               0 
    RHS       c5                               9 
RANGES
    RANGE     c5                               8 
BOUNDS
 LO Bound     ICE-1                            1 
 UP Bound     ICE-1                            1 
 LO Bound     x[a-b,2]                         0 
 UP Bound     x[a-b,2]                         0 
 BV Bound     km/h                               
 BV Bound     spare                              
 LO Bound     Köln(3)                        -2 
 UP Bound     Köln(3)                         7 
 UP Bound     t.1                              4 
ENDATA