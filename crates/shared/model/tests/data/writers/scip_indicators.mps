* SCIP STATISTICS
*   Problem name     : indicators
*   Variables        : 14 (2 binary, 1 integer, 0 implicit integer, 11 continuous)
*   Constraints      : 12
NAME          indicators
OBJSENSE
  MIN
ROWS
 N  Obj 
 L  total 
 G  demand 
 L  indlin_closed 
 L  indlin_linked 
 L  indlin_linked_eqneg 
COLUMNS
    INTSTART              'MARKER'                                        'INTORG'                                       
    on                    Obj                                          4 
    off                   Obj                                         -2 
    crew                  Obj                                          3  demand                                       1 
    INTEND                'MARKER'                                        'INTEND'                                       
    a                     total                                        1  Obj                                         -3 
    b                     total                                        1  Obj                                         -1 
    c                     Obj                                         -4  total                                        1 
    c                     indlin_linked                               -1  indlin_linked_eqneg                          1 
    p                     Obj                                         -5 
    q                     Obj                                         -1 
    r                     Obj                                         -6 
    load                  total                                        1  indlin_closed                                1 
    load                  indlin_linked                                1  Obj                                         -1 
    load                  indlin_linked_eqneg                         -1 
    batch                 Obj                                          2  demand                                       1 
RHS
    RHS                   total                                       12  demand                                       1 
    RHS                   indlin_closed                                1  indlin_linked                                2 
    RHS                   indlin_linked_eqneg                         -2 
BOUNDS
 BV Bound                 on                                             
 BV Bound                 off                                            
 UP Bound                 crew                                         5 
 UP Bound                 p                                            2 
 UP Bound                 q                                            2 
 UP Bound                 r                                            2 
 UP Bound                 b                                            2 
 PL Bound                 load                                           
 UP Bound                 batch                                        8 
 UP Bound                 a                                            2 
 UP Bound                 c                                            2 
SOS
 S1 one 
    a                                            1
    b                                            2
    c                                            3
 S2 two 
    p                                            1
    q                                            2
    r                                            3
INDICATORS
 IF indlin_closed         on                                           0 
 IF indlin_linked         off                                          1 
 IF indlin_linked_eqneg   off                                          1 
ENDATA