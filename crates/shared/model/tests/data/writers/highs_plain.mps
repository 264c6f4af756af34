NAME        ortools_plain
ROWS
 N  COST    
 G  auto_c_000000000
 G  auto_c_000000001
 G  auto_c_000000002
 G  auto_c_000000003
COLUMNS
    MARK0000  'MARKER'                 'INTORG'
    frozen    COST      50
    frozen    auto_c_000000000  1
    banned    COST      -9
    banned    auto_c_000000000  1
    open      COST      20
    open      auto_c_000000000  1
    open      auto_c_000000001  2
    open      auto_c_000000003  1
    count     COST      3
    count     auto_c_000000001  1
    count     auto_c_000000002  1
    count     auto_c_000000003  1
    MARK0001  'MARKER'                 'INTEND'
    flow      COST      1.5
    flow      auto_c_000000001  1
    flow      auto_c_000000002  -1
    MARK0002  'MARKER'                 'INTORG'
    spare     COST      0
    MARK0003  'MARKER'                 'INTEND'
RHS
    RHS_V     auto_c_000000000  1
    RHS_V     auto_c_000000001  5
    RHS_V     auto_c_000000002  -1
BOUNDS
 FX BOUND     frozen    1
 FX BOUND     banned    0
 BV BOUND     open    
 LI BOUND     count     -2
 UI BOUND     count     7
 UP BOUND     flow      4
 BV BOUND     spare   
ENDATA
