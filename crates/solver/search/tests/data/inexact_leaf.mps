NAME random
OBJSENSE
    MIN
ROWS
 N obj
 G r0
 L r1
 G r2
 G r3
 L r4
 L r5
 G r6
 G r7
 G r8
 L r9
 L r10
 G r11
COLUMNS
 x0 obj -3
 x0 r2 3
 x0 r3 18
 x0 r6 11
 x0 r7 -8
 x0 r8 17
 x0 r9 5
 x0 r10 -1000
 M 'MARKER' 'INTORG'
 x1 obj 0
 x1 r3 1
 x1 r4 9
 x1 r7 -5
 x1 r8 18
 x1 r9 -5
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x2 obj 21
 x2 r2 5
 x2 r3 9
 x2 r8 1000
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x3 obj 0
 x3 r1 10000
 x3 r3 13
 x3 r4 -10
 x3 r6 6
 x3 r8 13
 M 'MARKER' 'INTEND'
 x4 obj 10000
 x4 r2 13
 x4 r3 -1000
 x4 r4 13
 x4 r6 -16
 x4 r7 -10000
 x4 r8 -19
 x4 r9 -15
 x4 r10 4
 M 'MARKER' 'INTORG'
 x5 obj -16
 x5 r3 9
 x5 r5 15
 x5 r6 -10
 x5 r8 -1000
 x5 r9 6
 x5 r10 10000
 x5 r11 -14
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x6 obj -1
 x6 r0 -14
 x6 r2 5
 x6 r3 9
 x6 r4 12
 x6 r8 19
 x6 r9 -7
 x6 r10 10
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x7 obj 27
 x7 r0 17
 x7 r3 -17
 x7 r5 3
 x7 r6 3
 x7 r7 19
 x7 r8 12
 x7 r9 10000
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x8 obj 19
 x8 r1 10000
 x8 r3 4
 x8 r6 17
 x8 r8 -1000
 x8 r9 2
 x8 r10 6
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x9 obj 30000
 x9 r2 14
 x9 r3 18
 x9 r8 1000
 x9 r10 -3
 x9 r11 -16
 M 'MARKER' 'INTEND'
 x10 obj -20
 x10 r1 -12
 x10 r3 -6
 x10 r4 11
 x10 r7 14
 x10 r8 -20
 x10 r9 3
 x10 r10 10
 x11 obj -2
 x11 r0 -9
 x11 r3 10
 x11 r5 16
 x11 r7 7
 x11 r8 17
 x11 r9 3
 x11 r10 10
 x12 obj 8
 x12 r1 20
 x12 r3 -1000
 x12 r4 10000
 x12 r7 17
 x12 r8 11
 x12 r9 -2
 x12 r10 -16
 M 'MARKER' 'INTORG'
 x13 obj -5
 x13 r2 1
 x13 r3 5
 x13 r4 20
 x13 r5 -1
 x13 r8 16
 x13 r9 -13
 x13 r10 5
 x13 r11 5
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x14 obj 0
 x14 r2 20
 x14 r3 -12
 x14 r5 -1
 x14 r6 2
 x14 r7 7
 x14 r8 -4
 x14 r9 7
 M 'MARKER' 'INTEND'
 x15 obj 12
 x15 r0 -3
 x15 r1 10
 x15 r3 -10
 x15 r8 7
 x15 r9 -16
 x15 r10 -12
 x16 obj 30000
 x16 r1 4
 x16 r3 6
 x16 r5 9
 x16 r6 12
 x16 r7 -1
 x16 r8 8
 x16 r9 -5
 x16 r10 7
 M 'MARKER' 'INTORG'
 x17 obj 19
 x17 r0 10000
 x17 r3 -10
 x17 r4 1000
 x17 r6 -10000
 x17 r10 -2
 M 'MARKER' 'INTEND'
 x18 obj 3
 x18 r2 9
 x18 r3 7
 x18 r4 1000
 x18 r7 5
 x18 r8 -15
 M 'MARKER' 'INTORG'
 x19 obj 0
 x19 r0 11
 x19 r1 -16
 x19 r3 10000
 x19 r4 20
 x19 r6 -4
 x19 r7 11
 x19 r8 -16
 x19 r9 -6
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x20 obj -10000
 x20 r3 8
 x20 r4 -5
 x20 r6 12
 x20 r9 -1000
 x20 r10 18
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x21 obj 0
 x21 r1 4
 x21 r2 -3
 x21 r3 18
 x21 r4 -11
 x21 r5 1
 x21 r6 17
 x21 r7 15
 x21 r8 -10000
 x21 r9 7
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x22 obj -5
 x22 r3 11
 x22 r4 15
 x22 r7 11
 x22 r8 1000
 x22 r9 -10
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 x23 obj 16
 x23 r1 2
 x23 r2 10
 x23 r3 -1000
 x23 r4 13
 x23 r8 17
 x23 r9 16
 x23 r10 7
 M 'MARKER' 'INTEND'
 x24 obj 60
 x24 r1 18
 x24 r3 10
 x24 r4 -20
 x24 r6 -20
 x24 r7 8
 x24 r8 20
 x24 r9 16
 x24 r10 12
RHS
 rhs obj 0
 rhs r0 -5.00
 rhs r1 30124.00
 rhs r2 189.00
 rhs r3 -883.00
 rhs r4 31161.00
 rhs r5 51.00
 rhs r6 -63.00
 rhs r7 -49805.00
 rhs r8 -5882.00
 rhs r9 9929.00
 rhs r10 9057.00
 rhs r11 -39.00
RANGES
 range r2 24
 range r8 4
 range r10 14
BOUNDS
 LO b x0 0
 UP b x0 1
 LO b x1 0
 UP b x1 1
 LO b x2 0
 UP b x2 1
 LO b x3 3
 UP b x3 3
 FR b x4
 LO b x5 0
 UP b x5 1
 LO b x6 -2
 UP b x6 2
 LO b x7 0
 UP b x7 1
 LO b x8 0
 UP b x8 5
 LO b x9 0
 UP b x9 5
 LO b x10 0
 UP b x10 5
 FR b x11
 LO b x12 3
 UP b x12 3
 LO b x13 -2
 UP b x13 2
 LO b x14 3
 UP b x14 3
 FR b x15
 LO b x16 3
 UP b x16 3
 LO b x17 0
 UP b x17 1
 FR b x18
 LO b x19 0
 UP b x19 1
 LO b x20 -2
 UP b x20 2
 LO b x21 0
 UP b x21 1
 LO b x22 3
 UP b x22 3
 LO b x23 3
 UP b x23 3
 LO b x24 3
 UP b x24 3
ENDATA
