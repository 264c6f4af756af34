* SCIP STATISTICS
*   Problem name     : pulp
*   Variables        : 4 (1 binary, 1 integer, 0 implicit integer, 2 continuous)
*   Constraints      : 3
NAME          pulp
OBJSENSE
  MAX
ROWS
 N  Obj 
 L  cap 
 E  eq 
 L  low 
COLUMNS
    INTSTART  'MARKER'                            'INTORG'                           
    b         Obj                              3  eq                              -1 
    b         cap                              2 
    n         Obj                              2  cap                              3 
    n         low                             -1 
    INTEND    'MARKER'                            'INTEND'                           
    f         Obj                             -1  low                              1 
    y         Obj                            0.5  cap                              1 
    y         eq                               1 
RHS
    RHS       cap                           12.5  eq                               1 
    RHS       low                              9  Obj                             -7 
RANGES
    RANGE     low                             13 
BOUNDS
 BV Bound     b                                  
 PL Bound     n                                  
 FR Bound     f                                  
 LO Bound     y                               -2 
 UP Bound     y                              5.5 
ENDATA