* Source:     Pyomo MPS Writer
* Format:     Free MPS
*
NAME sets
OBJSENSE
 MIN
ROWS
 N  cost
 L  c_u_total_
COLUMNS
     x(0) cost -3
     x(0) c_u_total_ 1
     x(1) cost -1
     x(1) c_u_total_ 1
     x(2) cost -4
     x(2) c_u_total_ 1
     y(0) cost -5
     y(0) c_u_total_ 1
     y(1) cost -1
     y(1) c_u_total_ 1
     y(2) cost -6
     y(2) c_u_total_ 1
RHS
     RHS c_u_total_ 20
BOUNDS
 LO BOUND x(0) 0
 UP BOUND x(0) 2
 LO BOUND x(1) 0
 UP BOUND x(1) 2
 LO BOUND x(2) 0
 UP BOUND x(2) 2
 LO BOUND y(0) 0
 UP BOUND y(0) 2
 LO BOUND y(1) 0
 UP BOUND y(1) 2
 LO BOUND y(2) 0
 UP BOUND y(2) 2
SOS
 S1 one
    x(0) 1
    x(1) 2
    x(2) 3
SOS
 S2 two
    y(0) 1
    y(1) 2
    y(2) 3
ENDATA
