NAME m
ROWS
 N obj
 L r1_
 L r5_
 L r6_
 L r0_
 E r12_
 E r10_
 L r4_
 L r3_
 L r8_
 L r2_
 E r9_
 L r7_
 E r11_
COLUMNS
 v10_ obj 27
 v10_ r5_ 1
 v10_ r12_ 1
 v10_ r10_ 0.4964648
 v10_ r9_ 0.3681286
 v10_ r11_ 0.1354066
 M 'MARKER' 'INTORG'
 v15_ obj 60
 v15_ r7_ -200
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v5_ obj 120
 v5_ r2_ -200
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v3_ obj 10
 v3_ r1_ -200
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v7_ obj 140
 v7_ r3_ -200
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v9_ obj 210
 v9_ r4_ -200
 M 'MARKER' 'INTEND'
 v4_ obj 15
 v4_ r12_ 1
 v4_ r10_ 0.09384
 v4_ r2_ 1
 v4_ r9_ 0.5490421
 v4_ r11_ 0.3571179
 v8_ obj 13
 v8_ r12_ 1
 v8_ r10_ 0.3527728
 v8_ r4_ 1
 v8_ r9_ 0.3815861
 v8_ r11_ 0.2656411
 v6_ obj 15
 v6_ r12_ 1
 v6_ r10_ 0.281815
 v6_ r3_ 1
 v6_ r9_ 0.1404121
 v6_ r11_ 0.5777729
 v2_ obj 26
 v2_ r1_ 1
 v2_ r12_ 1
 v2_ r10_ 0.5779393
 v2_ r9_ 0.1376395
 v2_ r11_ 0.2844213
 v12_ obj 20
 v12_ r6_ 1
 v12_ r12_ 1
 v12_ r10_ 0.1143887
 v12_ r9_ 0.7276046
 v12_ r11_ 0.1580066
 v0_ obj 17
 v0_ r0_ 1
 v0_ r12_ 1
 v0_ r10_ 0.5262722
 v0_ r9_ 0.1205088
 v0_ r11_ 0.353219
 M 'MARKER' 'INTORG'
 v17_ obj 260
 v17_ r8_ -200
 M 'MARKER' 'INTEND'
 v14_ obj 18
 v14_ r12_ 1
 v14_ r10_ 0.3706226
 v14_ r9_ 0.5293461
 v14_ r7_ 1
 v14_ r11_ 0.1000313
 M 'MARKER' 'INTORG'
 v13_ obj 80
 v13_ r6_ -200
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v1_ obj 240
 v1_ r0_ -200
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v11_ obj 80
 v11_ r5_ -200
 M 'MARKER' 'INTEND'
 v16_ obj 4
 v16_ r12_ 1
 v16_ r10_ 0.672079
 v16_ r8_ 1
 v16_ r9_ 0.2094991
 v16_ r11_ 0.118422
RHS
 rhs r0_ 0
 rhs r1_ 0
 rhs r2_ 0
 rhs r3_ 0
 rhs r4_ 0
 rhs r5_ 0
 rhs r6_ 0
 rhs r7_ 0
 rhs r8_ 0
 rhs r9_ 36.9675484
 rhs r10_ 33.0239555
 rhs r11_ 32.6711008
 rhs r12_ 102.6626047
RANGES
BOUNDS
 LO b v10_ 0
 PL b v10_
 LO b v15_ 0
 UP b v15_ 1
 LO b v5_ 0
 UP b v5_ 1
 LO b v3_ 0
 UP b v3_ 1
 LO b v7_ 0
 UP b v7_ 1
 LO b v9_ 0
 UP b v9_ 1
 LO b v4_ 0
 PL b v4_
 LO b v8_ 0
 PL b v8_
 LO b v6_ 0
 PL b v6_
 LO b v2_ 0
 PL b v2_
 LO b v12_ 0
 PL b v12_
 LO b v0_ 0
 PL b v0_
 LO b v17_ 0
 UP b v17_ 1
 LO b v14_ 0
 PL b v14_
 LO b v13_ 0
 UP b v13_ 1
 LO b v1_ 0
 UP b v1_ 1
 LO b v11_ 0
 UP b v11_ 1
 LO b v16_ 0
 PL b v16_
ENDATA
