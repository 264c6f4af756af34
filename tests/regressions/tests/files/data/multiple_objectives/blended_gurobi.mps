NAME 
OBJSENSE MAX
ROWS
 N  staffing       1  -1  1e-06  0
 N  tonnes       5  1  1e-06  0.1
 N  seats       3  2  1  0
 N  wear       3  0.5  3  0
 L  paths   
 G  staff   
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    freight   tonnes    1
    freight   wear      -1
    freight   paths     1
    freight   staff     -2
    passenger  seats     1
    passenger  paths     1
    passenger  staff     -1.5
    MARKER    'MARKER'                 'INTEND'
    crews     staffing  1
    crews     staff     1
RHS
    RHS1      staffing  -4
    RHS1      tonnes    -10
    RHS1      paths     12
BOUNDS
* Note: variable lower bounds are 0 unless specified otherwise
 UP BND1      freight   10
 UP BND1      passenger  10
 UP BND1      crews     30
ENDATA
