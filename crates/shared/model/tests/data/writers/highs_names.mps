NAME        ortools_names
ROWS
 N  COST    
 G  auto_c_000000000
 G  auto_c_000000001
 G  auto_c_000000002
 G  auto_c_000000003
COLUMNS
    MARK0000  'MARKER'                 'INTORG'
    ICE-1     COST      50
    ICE-1     auto_c_000000000  1
    x[a-b,2]  COST      -9
    x[a-b,2]  auto_c_000000000  1
    km/h      COST      20
    km/h      auto_c_000000000  1
    km/h      auto_c_000000001  2
    km/h      auto_c_000000003  1
    Köln(3)  COST      3
    Köln(3)  auto_c_000000001  1
    Köln(3)  auto_c_000000002  1
    Köln(3)  auto_c_000000003  1
    MARK0001  'MARKER'                 'INTEND'
    t.1       COST      1.5
    t.1       auto_c_000000001  1
    t.1       auto_c_000000002  -1
    MARK0002  'MARKER'                 'INTORG'
    spare     COST      0
    MARK0003  'MARKER'                 'INTEND'
RHS
    RHS_V     auto_c_000000000  1
    RHS_V     auto_c_000000001  5
    RHS_V     auto_c_000000002  -1
BOUNDS
 FX BOUND     ICE-1     1
 FX BOUND     x[a-b,2]  0
 BV BOUND     km/h    
 LI BOUND     Köln(3)  -2
 UI BOUND     Köln(3)  7
 UP BOUND     t.1       4
 BV BOUND     spare   
ENDATA
