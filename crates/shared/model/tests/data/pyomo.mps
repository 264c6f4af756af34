* Source:     Pyomo MPS Writer
* Format:     Free MPS
*
NAME plan
OBJSENSE
 MAX
ROWS
 N  o
 L  c_u_cap_
 G  r_l_low_
 L  r_u_low_
 E  c_e_eq_
 E  c_e_ONE_VAR_CONSTANT
COLUMNS
     b o 3
     b c_u_cap_ 2
     b c_e_eq_ -1
     n o 2
     n c_u_cap_ 3
     n r_l_low_ -1
     n r_u_low_ -1
     f o -1
     f r_l_low_ 1
     f r_u_low_ 1
     y o 0.5
     y c_u_cap_ 1
     y c_e_eq_ 1
     ONE_VAR_CONSTANT o 7
     ONE_VAR_CONSTANT c_e_ONE_VAR_CONSTANT 1
RHS
     RHS c_u_cap_ 12.5
     RHS r_l_low_ -4
     RHS r_u_low_ 9
     RHS c_e_eq_ 1
     RHS c_e_ONE_VAR_CONSTANT 1
BOUNDS
 BV BOUND b
 LI BOUND n 0
 UI BOUND n 10E20
 FR BOUND f
 LO BOUND y -2
 UP BOUND y 5.5
ENDATA
