NAME m
ROWS
 N obj
 L r0
 L r1
 L r2
 L r3
 L r4
 L r5
 L r6
 L r7
 L r8
 L r9
 L r10
 L r11
 L r12
 G r13
 L r14
 L r15
 L r16
 L r17
 G r18
 L r19
 L r20
 L r21
 L r22
 L r23
 L r24
 L r25
 L r26
 L r27
 L r28
 L r29
 L r30
 L r31
 L r32
 L r33
 L r34
 L r35
 G r36
 E r37
 E r38
 E r39
 E r40
 E r41
 E r42
 E r43
 E r44
 E r45
 E r46
 E r47
 L r48
 G r49
 L r50
 L r51
 G r52
 L r53
 L r54
 G r55
COLUMNS
    M 'MARKER' 'INTORG'
    v0 obj 85
    v0 r0 -0.58333333
    M 'MARKER' 'INTEND'
    v1 obj 4.0
    v1 r0 0.33333333
    v1 r36 -0.14285714
    v1 r37 1
    M 'MARKER' 'INTORG'
    v2 obj 100
    v2 r1 -1.1666667
    v2 r48 0.33333333
    v2 r49 0.33333333
    M 'MARKER' 'INTEND'
    v3 obj 0.0
    v3 r1 0.33333333
    v3 r37 -1
    v3 r38 1
    M 'MARKER' 'INTORG'
    v4 obj -50
    v4 r2 0.28571429
    M 'MARKER' 'INTEND'
    v5 obj 0.0
    v5 r2 0.14285714
    v5 r38 -1
    v5 r39 0.33333333
    M 'MARKER' 'INTORG'
    v6 obj -22
    v6 r3 1.5
    M 'MARKER' 'INTEND'
    v7 obj 20.0
    v7 r3 1
    v7 r39 -0.33333333
    v7 r40 0.14285714
    M 'MARKER' 'INTORG'
    v8 obj 63
    v8 r4 -3.25
    M 'MARKER' 'INTEND'
    v9 obj 12.0
    v9 r4 1
    v9 r40 -0.14285714
    v9 r41 0.14285714
    M 'MARKER' 'INTORG'
    v10 obj 35
    v10 r5 -0.46428571
    v10 r50 0.33333333
    M 'MARKER' 'INTEND'
    v11 obj 16.0
    v11 r5 0.14285714
    v11 r41 -0.14285714
    v11 r42 1
    M 'MARKER' 'INTORG'
    v12 obj 21
    v12 r6 -0.21428571
    M 'MARKER' 'INTEND'
    v13 obj 8.0
    v13 r6 0.14285714
    v13 r42 -1
    v13 r43 0.33333333
    M 'MARKER' 'INTORG'
    v14 obj 95
    v14 r7 -4.25
    v14 r51 0.14285714
    v14 r52 1
    M 'MARKER' 'INTEND'
    v15 obj 4.0
    v15 r7 1
    v15 r43 -0.33333333
    v15 r44 0.33333333
    M 'MARKER' 'INTORG'
    v16 obj 33
    v16 r8 -0.21428571
    M 'MARKER' 'INTEND'
    v17 obj 16.0
    v17 r8 0.14285714
    v17 r44 -0.33333333
    v17 r45 0.14285714
    M 'MARKER' 'INTORG'
    v18 obj 81
    v18 r9 -1.0833333
    M 'MARKER' 'INTEND'
    v19 obj 20.0
    v19 r9 0.33333333
    v19 r45 -0.14285714
    v19 r46 0.14285714
    M 'MARKER' 'INTORG'
    v20 obj 53
    v20 r10 -1.9166667
    M 'MARKER' 'INTEND'
    v21 obj -0.0
    v21 r10 -0.33333333
    v21 r46 0.14285714
    v21 r47 -0.14285714
    M 'MARKER' 'INTORG'
    v22 obj 41
    v22 r11 -0.89285714
    M 'MARKER' 'INTEND'
    v23 obj 8.0
    v23 r11 0.14285714
    v23 r36 0.14285714
    v23 r47 -0.14285714
    M 'MARKER' 'INTORG'
    v24 obj 43
    v24 r12 -6.0
    M 'MARKER' 'INTEND'
    v25 obj 20.0
    v25 r12 1
    v25 r36 -0.14285714
    v25 r40 0.14285714
    M 'MARKER' 'INTORG'
    v26 obj 46
    v26 r13 -0.25
    v26 r14 -0.5
    M 'MARKER' 'INTEND'
    v27 obj 4.0
    v27 r13 0.33333333
    v27 r14 0.33333333
    v27 r41 0.14285714
    v27 r45 -0.14285714
    M 'MARKER' 'INTORG'
    v28 obj -70
    v28 r15 6.25
    M 'MARKER' 'INTEND'
    v29 obj 0.0
    v29 r15 1
    v29 r37 1
    v29 r38 -1
    M 'MARKER' 'INTORG'
    v30 obj 74
    v30 r16 -0.58333333
    M 'MARKER' 'INTEND'
    v31 obj 16.0
    v31 r16 0.33333333
    v31 r37 1
    v31 r44 -0.33333333
    M 'MARKER' 'INTORG'
    v32 obj -63
    v32 r17 5.75
    M 'MARKER' 'INTEND'
    v33 obj 20.0
    v33 r17 1
    v33 r36 -0.14285714
    v33 r45 0.14285714
    M 'MARKER' 'INTORG'
    v34 obj -49
    v34 r18 0.5
    v34 r19 0.25
    M 'MARKER' 'INTEND'
    v35 obj 12.0
    v35 r18 1
    v35 r19 0.14285714
    v35 r43 0.33333333
    v35 r46 -0.14285714
    M 'MARKER' 'INTORG'
    v36 obj 15
    v36 r20 -5.0
    M 'MARKER' 'INTEND'
    v37 obj 16.0
    v37 r20 1
    v37 r41 -0.14285714
    v37 r42 1
    M 'MARKER' 'INTORG'
    v38 obj -28
    v38 r21 0.66666667
    M 'MARKER' 'INTEND'
    v39 obj 0.0
    v39 r21 0.33333333
    v39 r36 0.14285714
    v39 r40 -0.14285714
    M 'MARKER' 'INTORG'
    v40 obj 48
    v40 r22 -1.5
    M 'MARKER' 'INTEND'
    v41 obj -20.0
    v41 r22 -0.33333333
    v41 r38 -1
    v41 r46 0.14285714
    M 'MARKER' 'INTORG'
    v42 obj 93
    v42 r23 -2.0833333
    M 'MARKER' 'INTEND'
    v43 obj 16.0
    v43 r23 0.33333333
    v43 r41 -0.14285714
    v43 r45 0.14285714
    M 'MARKER' 'INTORG'
    v44 obj 27
    v44 r24 -2.0833333
    v44 r53 0.14285714
    M 'MARKER' 'INTEND'
    v45 obj 20.0
    v45 r24 0.33333333
    v45 r41 -0.14285714
    v45 r46 0.14285714
    M 'MARKER' 'INTORG'
    v46 obj 69
    v46 r25 -0.66666667
    M 'MARKER' 'INTEND'
    v47 obj -0.0
    v47 r25 -0.33333333
    v47 r37 1
    v47 r38 -1
    M 'MARKER' 'INTORG'
    v48 obj -55
    v48 r26 1.75
    M 'MARKER' 'INTEND'
    v49 obj 0.0
    v49 r26 1
    v49 r36 0.14285714
    v49 r47 -0.14285714
    M 'MARKER' 'INTORG'
    v50 obj -69
    v50 r27 0.58333333
    M 'MARKER' 'INTEND'
    v51 obj -12.0
    v51 r27 -0.33333333
    v51 r37 1
    v51 r47 -0.14285714
    M 'MARKER' 'INTORG'
    v52 obj 81
    v52 r28 -1.6666667
    M 'MARKER' 'INTEND'
    v53 obj 20.0
    v53 r28 0.33333333
    v53 r37 1
    v53 r45 -0.14285714
    M 'MARKER' 'INTORG'
    v54 obj 51
    v54 r29 -0.64285714
    M 'MARKER' 'INTEND'
    v55 obj 12.0
    v55 r29 0.14285714
    v55 r37 1
    v55 r47 -0.14285714
    M 'MARKER' 'INTORG'
    v56 obj 79
    v56 r30 -0.57142857
    M 'MARKER' 'INTEND'
    v57 obj 16.0
    v57 r30 0.14285714
    v57 r36 -0.14285714
    v57 r37 1
    M 'MARKER' 'INTORG'
    v58 obj 7
    v58 r31 -0.32142857
    M 'MARKER' 'INTEND'
    v59 obj 20.0
    v59 r31 0.14285714
    v59 r38 1
    v59 r45 -0.14285714
    M 'MARKER' 'INTORG'
    v60 obj 58
    v60 r32 -0.67857143
    M 'MARKER' 'INTEND'
    v61 obj 4.0
    v61 r32 0.14285714
    v61 r40 0.14285714
    v61 r46 -0.14285714
    M 'MARKER' 'INTORG'
    v62 obj 25
    v62 r33 -1.0
    M 'MARKER' 'INTEND'
    v63 obj 8.0
    v63 r33 0.33333333
    v63 r44 -0.33333333
    v63 r47 0.14285714
    M 'MARKER' 'INTORG'
    v64 obj 95
    v64 r34 -3.5
    M 'MARKER' 'INTEND'
    v65 obj 16.0
    v65 r34 1
    v65 r37 1
    v65 r39 -0.33333333
    M 'MARKER' 'INTORG'
    v66 obj -66
    v66 r35 2.75
    v66 r54 -1
    v66 r55 -0.14285714
    M 'MARKER' 'INTEND'
    v67 obj 4.0
    v67 r35 1
    v67 r41 -0.14285714
    v67 r43 0.33333333
    M 'MARKER' 'INTORG'
    v68 obj 1000
    v68 r49 0.33333333
    M 'MARKER' 'INTEND'
    M 'MARKER' 'INTORG'
    v69 obj 1000
    v69 r51 -0.14285714
    M 'MARKER' 'INTEND'
    M 'MARKER' 'INTORG'
    v70 obj -1000
    v70 r52 -1
    M 'MARKER' 'INTEND'
    M 'MARKER' 'INTORG'
    v71 obj 1000
    v71 r53 -0.14285714
    M 'MARKER' 'INTEND'
    M 'MARKER' 'INTORG'
    v72 obj 1000
    v72 r54 -1
    M 'MARKER' 'INTEND'
    M 'MARKER' 'INTORG'
    v73 obj -1000
    v73 r55 -0.14285714
    M 'MARKER' 'INTEND'
RHS
    rhs obj -35705.0
    rhs r0 0.0
    rhs r1 0.0
    rhs r2 0.0
    rhs r3 -3.0
    rhs r4 324.0
    rhs r5 0.0
    rhs r6 0.0
    rhs r7 0
    rhs r8 0.0
    rhs r9 1.3333333
    rhs r10 0.0
    rhs r11 -1.9285714
    rhs r12 600.0
    rhs r13 0.0
    rhs r14 0.0
    rhs r15 0.0
    rhs r16 0.0
    rhs r17 -11.5
    rhs r18 50.0
    rhs r19 25.0
    rhs r20 5.0
    rhs r21 0.0
    rhs r22 0.25
    rhs r23 0.0
    rhs r24 0.0
    rhs r25 -33.333333
    rhs r26 8.75
    rhs r27 -2.8333333
    rhs r28 -33.333333
    rhs r29 0.0
    rhs r30 57.25
    rhs r31 0.0
    rhs r32 -0.14285714
    rhs r33 -1.6666667
    rhs r34 -100
    rhs r35 275.0
    rhs r36 -3.7142857
    rhs r37 -92.75
    rhs r38 -100.0
    rhs r39 34.0
    rhs r40 0.0
    rhs r41 -0.14285714
    rhs r42 0.0
    rhs r43 0.0
    rhs r44 1.6666667
    rhs r45 14.678571
    rhs r46 0.57142857
    rhs r47 -1.0357143
    rhs r48 1.0
    rhs r49 0.0
    rhs r50 1.0
    rhs r51 0.42857143
    rhs r52 -1
    rhs r53 0.42857143
    rhs r54 -97
    rhs r55 -14.428571
RANGES
BOUNDS
 LO b v0 0
 PL b v0
 LO b v1 0
 UP b v1 10.0
 LO b v2 -1000000000
 UP b v2 1000000000
 LO b v3 0
 UP b v3 1000000000
 LO b v4 -3
 UP b v4 0
 LO b v5 -0.25
 UP b v5 1000000000
 LO b v6 -1000000002
 UP b v6 -2
 LO b v7 0
 UP b v7 1000000000
 LO b v8 -100
 UP b v8 -97
 LO b v9 -1
 UP b v9 999999999
 LO b v10 0
 UP b v10 1000000000
 LO b v11 -0.25
 UP b v11 1000000000
 LO b v12 0
 UP b v12 3
 LO b v13 0
 UP b v13 1000000000
 LO b v14 -1000000000
 UP b v14 1000000000
 LO b v15 0
 UP b v15 1000000000
 LO b v16 0
 UP b v16 3
 LO b v17 0
 UP b v17 1000000000
 LO b v18 -1
 UP b v18 2
 LO b v19 0
 UP b v19 1000000000
 LO b v20 0
 UP b v20 1000000000
 LO b v21 -1000000000
 UP b v21 0
 LO b v22 2
 UP b v22 5
 LO b v23 -1
 UP b v23 999999999
 LO b v24 -100
 PL b v24
 LO b v25 0
 UP b v25 1000000000
 LO b v26 0
 UP b v26 1000000000
 LO b v27 0
 PL b v27
 LO b v28 -1000000000
 UP b v28 0
 LO b v29 0
 UP b v29 10.0
 LO b v30 0
 UP b v30 3
 LO b v31 0
 UP b v31 10.0
 LO b v32 -1000000002
 UP b v32 -2
 LO b v33 0
 UP b v33 10.0
 LO b v34 97
 UP b v34 100
 LO b v35 0
 UP b v35 1000000000
 LO b v36 -1
 UP b v36 2
 LO b v37 0
 PL b v37
 LO b v38 -1000000000
 UP b v38 0
 LO b v39 0
 UP b v39 10.0
 LO b v40 0
 UP b v40 3
 LO b v41 -10.0
 UP b v41 0
 LO b v42 0
 UP b v42 1000000000
 LO b v43 0
 UP b v43 10.0
 LO b v44 0
 UP b v44 1000000000
 LO b v45 0
 UP b v45 10.0
 LO b v46 0
 UP b v46 3
 LO b v47 90.0
 UP b v47 100
 LO b v48 -999999995
 UP b v48 5
 LO b v49 0
 UP b v49 10.0
 LO b v50 -1000000002
 UP b v50 -2
 LO b v51 -999999995
 UP b v51 5
 LO b v52 0
 UP b v52 3
 LO b v53 -100
 UP b v53 999999900
 LO b v54 0
 UP b v54 1000000000
 LO b v55 0
 UP b v55 10.0
 LO b v56 -100
 UP b v56 -97
 LO b v57 0
 UP b v57 1000000000
 LO b v58 0
 PL b v58
 LO b v59 0
 UP b v59 1000000000
 LO b v60 0
 UP b v60 3
 LO b v61 -1
 UP b v61 999999999
 LO b v62 0
 PL b v62
 LO b v63 -5
 UP b v63 999999995
 LO b v64 0
 UP b v64 3
 LO b v65 -100
 UP b v65 999999900
 LO b v66 -999999900
 UP b v66 1000000100
 LO b v67 0
 UP b v67 1000000000
 LO b v68 0
 UP b v68 1
 LO b v69 0
 UP b v69 1
 LO b v70 0
 UP b v70 1
 LO b v71 0
 UP b v71 1
 LO b v72 0
 UP b v72 1
 LO b v73 0
 UP b v73 1
ENDATA
