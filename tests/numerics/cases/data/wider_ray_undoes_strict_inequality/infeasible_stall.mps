NAME m
ROWS
 N obj
 E r116_
 L r65_
 L r94_
 G r0_
 G r7_
 G r35_
 G r54_
 G r62_
 E r36_
 E r117_
 G r92_
 L r89_
 L r95_
 G r9_
 E r93_
 E r108_
 G r10_
 G r13_
 L r69_
 G r4_
 L r96_
 G r57_
 L r49_
 G r45_
 G r50_
 G r15_
 L r84_
 L r64_
 E r119_
 E r46_
 L r37_
 G r72_
 L r34_
 E r51_
 E r63_
 L r22_
 E r73_
 G r58_
 L r18_
 G r56_
 E r118_
 E r114_
 E r26_
 G r30_
 L r32_
 E r68_
 L r52_
 L r29_
 G r67_
 L r19_
 L r85_
 G r55_
 G r106_
 G r102_
 G r6_
 L r91_
 L r90_
 L r76_
 G r20_
 L r39_
 E r120_
 L r100_
 E r83_
 G r104_
 E r121_
 E r16_
 L r81_
 E r112_
 G r103_
 L r24_
 E r41_
 L r33_
 G r3_
 G r60_
 E r78_
 E r21_
 E r123_
 L r74_
 G r87_
 L r66_
 G r8_
 L r43_
 E r98_
 G r25_
 L r75_
 L r99_
 G r12_
 G r77_
 L r86_
 E r109_
 G r101_
 L r23_
 L r70_
 L r44_
 G r5_
 G r40_
 G r1_
 L r38_
 L r27_
 L r53_
 G r107_
 L r48_
 L r42_
 L r28_
 L r14_
 E r111_
 E r115_
 G r59_
 G r105_
 E r110_
 L r80_
 L r47_
 G r11_
 E r31_
 E r122_
 L r61_
 L r71_
 E r113_
 E r88_
 L r79_
 G r2_
 G r82_
 G r97_
 L r17_
COLUMNS
 v7_ obj 0.07
 v7_ r6_ 1
 v7_ r123_ 1
 v67_ obj 1.35
 v67_ r78_ -1
 v67_ r79_ 1
 M 'MARKER' 'INTORG'
 v56_ obj 0.32
 v56_ r65_ 1
 v56_ r62_ -20
 v56_ r64_ -1
 v56_ r63_ 1
 v56_ r68_ -1
 v56_ r61_ -68
 M 'MARKER' 'INTEND'
 v98_ obj 0
 v98_ r116_ 1
 v98_ r117_ 1
 v8_ obj 0.02
 v8_ r7_ -1
 v8_ r109_ 1
 v82_ obj 0
 v82_ r108_ 1
 v82_ r109_ 1
 v80_ obj 2
 v80_ r109_ 1
 M 'MARKER' 'INTORG'
 v61_ obj 0.32
 v61_ r89_ -1
 v61_ r93_ -1
 v61_ r90_ 1
 v61_ r87_ -20
 v61_ r86_ -68
 v61_ r88_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v47_ obj 0
 v47_ r51_ 1
 v47_ r53_ 1
 M 'MARKER' 'INTEND'
 v97_ obj 0
 v97_ r116_ -0.9
 v97_ r117_ -1
 v83_ obj 0
 v83_ r108_ 1
 v83_ r110_ -1
 v84_ obj 2
 v84_ r111_ 1
 v19_ obj 0.06
 v19_ r57_ -1
 v19_ r56_ 1
 v19_ r30_ 1
 v19_ r29_ 1
 v19_ r115_ 1
 v15_ obj 0.02
 v15_ r13_ 1
 v15_ r123_ 1
 v95_ obj 0
 v95_ r116_ -1
 v95_ r114_ 1
 v1_ obj 0.07
 v1_ r0_ 1
 v1_ r1_ -1
 v1_ r111_ 1
 v75_ obj 0
 v75_ r78_ 1
 v75_ r80_ 1
 v52_ obj 0.06
 v52_ r117_ 1
 v52_ r104_ 1
 v52_ r81_ 1
 v52_ r105_ -1
 v52_ r82_ 1
 M 'MARKER' 'INTORG'
 v28_ obj 0.29
 v28_ r35_ -20
 v28_ r36_ 1
 v28_ r37_ -1
 v28_ r34_ -96
 v28_ r41_ -1
 v28_ r38_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v31_ obj 0.29
 v31_ r49_ -96
 v31_ r50_ -20
 v31_ r51_ 1
 v31_ r52_ -1
 v31_ r53_ 1
 M 'MARKER' 'INTEND'
 v5_ obj 0.07
 v5_ r4_ 1
 v5_ r119_ 1
 v5_ r5_ -1
 v93_ obj 0
 v93_ r114_ -0.9
 v93_ r115_ -1
 v6_ obj 0.07
 v6_ r6_ -1
 v6_ r121_ 1
 v6_ r5_ 1
 M 'MARKER' 'INTORG'
 v44_ obj 0
 v44_ r36_ 1
 v44_ r43_ 1
 v44_ r38_ 1
 v44_ r48_ 1
 M 'MARKER' 'INTEND'
 v103_ obj 0
 v103_ r118_ 1
 v103_ r120_ -1
 M 'MARKER' 'INTORG'
 v27_ obj 0.29
 v27_ r36_ -1
 v27_ r30_ -20
 v27_ r32_ -1
 v27_ r29_ -96
 v27_ r33_ 1
 v27_ r31_ 1
 M 'MARKER' 'INTEND'
 v68_ obj 1.35
 v68_ r84_ 1
 v68_ r83_ -1
 v96_ obj 2
 v96_ r117_ 1
 v9_ obj 0.02
 v9_ r7_ 1
 v9_ r8_ -1
 v9_ r111_ 1
 M 'MARKER' 'INTORG'
 v62_ obj 0.32
 v62_ r94_ -1
 v62_ r92_ -20
 v62_ r95_ 1
 v62_ r93_ 1
 v62_ r91_ -68
 v62_ r98_ -1
 M 'MARKER' 'INTEND'
 v110_ obj 0
 v110_ r123_ 1
 v110_ r122_ 1
 v4_ obj 0.07
 v4_ r117_ 1
 v4_ r4_ -1
 v4_ r3_ 1
 M 'MARKER' 'INTORG'
 v36_ obj 0.85
 v36_ r36_ -1
 v36_ r37_ 1
 v36_ r42_ 1
 v36_ r47_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v57_ obj 0.32
 v57_ r69_ -1
 v57_ r73_ -1
 v57_ r68_ 1
 v57_ r67_ -20
 v57_ r66_ -68
 v57_ r70_ 1
 M 'MARKER' 'INTEND'
 v70_ obj 1.35
 v70_ r94_ 1
 v70_ r93_ -1
 M 'MARKER' 'INTORG'
 v60_ obj 0.32
 v60_ r84_ -1
 v60_ r85_ 1
 v60_ r83_ 1
 v60_ r81_ -68
 v60_ r88_ -1
 v60_ r82_ -20
 M 'MARKER' 'INTEND'
 v10_ obj 0.02
 v10_ r9_ -1
 v10_ r8_ 1
 v10_ r113_ 1
 v92_ obj 2
 v92_ r115_ 1
 v94_ obj 0
 v94_ r114_ 1
 v94_ r115_ 1
 v66_ obj 1.35
 v66_ r73_ -1
 v66_ r74_ 1
 v77_ obj 0
 v77_ r90_ 1
 v77_ r88_ 1
 v86_ obj 0
 v86_ r111_ 1
 v86_ r110_ 1
 v17_ obj 0.06
 v17_ r54_ 1
 v17_ r19_ 1
 v17_ r55_ -1
 v17_ r20_ 1
 v17_ r111_ 1
 v49_ obj 0.06
 v49_ r67_ 1
 v49_ r102_ -1
 v49_ r66_ 1
 v49_ r101_ 1
 v49_ r111_ 1
 M 'MARKER' 'INTORG'
 v38_ obj 0.85
 v38_ r46_ -1
 v38_ r52_ 1
 v38_ r47_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v39_ obj 0.85
 v39_ r51_ -1
 v39_ r52_ 1
 M 'MARKER' 'INTEND'
 v79_ obj 0
 v79_ r100_ 1
 v79_ r98_ 1
 v73_ obj 0
 v73_ r68_ 1
 v73_ r70_ 1
 M 'MARKER' 'INTORG'
 v41_ obj 0
 v41_ r33_ 1
 v41_ r21_ 1
 v41_ r23_ 1
 v41_ r28_ 1
 M 'MARKER' 'INTEND'
 v99_ obj 0
 v99_ r116_ 1
 v99_ r118_ -1
 M 'MARKER' 'INTORG'
 v43_ obj 0
 v43_ r33_ 1
 v43_ r43_ 1
 v43_ r38_ 1
 v43_ r31_ 1
 M 'MARKER' 'INTEND'
 v108_ obj 2
 v108_ r123_ 1
 v21_ obj 0.06
 v21_ r119_ 1
 v21_ r58_ 1
 v21_ r39_ 1
 v21_ r40_ 1
 v21_ r59_ -1
 v81_ obj 0
 v81_ r108_ -0.9
 v81_ r109_ -1
 v64_ obj 1.35
 v64_ r64_ 1
 v64_ r63_ -1
 v106_ obj 0
 v106_ r120_ 1
 v106_ r121_ 1
 v88_ obj 2
 v88_ r113_ 1
 v78_ obj 0
 v78_ r95_ 1
 v78_ r93_ 1
 v3_ obj 0.07
 v3_ r3_ -1
 v3_ r115_ 1
 v3_ r2_ 1
 M 'MARKER' 'INTORG'
 v40_ obj 0
 v40_ r18_ 1
 v40_ r16_ 1
 v40_ r23_ 1
 v40_ r28_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v42_ obj 0
 v42_ r26_ 1
 v42_ r33_ 1
 v42_ r38_ 1
 v42_ r28_ 1
 M 'MARKER' 'INTEND'
 v104_ obj 2
 v104_ r121_ 1
 v87_ obj 0
 v87_ r112_ -1
 v87_ r110_ 1
 v22_ obj 0.06
 v22_ r45_ 1
 v22_ r121_ 1
 v22_ r60_ -1
 v22_ r44_ 1
 v22_ r59_ 1
 v14_ obj 0.02
 v14_ r13_ -1
 v14_ r121_ 1
 v14_ r12_ 1
 v89_ obj 0
 v89_ r112_ -0.9
 v89_ r113_ -1
 v101_ obj 0
 v101_ r119_ -1
 v101_ r118_ -0.9
 v65_ obj 1.35
 v65_ r69_ 1
 v65_ r68_ -1
 v91_ obj 0
 v91_ r114_ -1
 v91_ r112_ 1
 v100_ obj 2
 v100_ r119_ 1
 M 'MARKER' 'INTORG'
 v58_ obj 0.32
 v58_ r72_ -20
 v58_ r73_ 1
 v58_ r78_ -1
 v58_ r74_ -1
 v58_ r75_ 1
 v58_ r71_ -68
 M 'MARKER' 'INTEND'
 v54_ obj 0.06
 v54_ r92_ 1
 v54_ r106_ 1
 v54_ r91_ 1
 v54_ r121_ 1
 v54_ r107_ -1
 M 'MARKER' 'INTORG'
 v37_ obj 0.85
 v37_ r52_ 1
 v37_ r41_ -1
 v37_ r42_ 1
 v37_ r47_ 1
 M 'MARKER' 'INTEND'
 v55_ obj 0.06
 v55_ r96_ 1
 v55_ r123_ 1
 v55_ r107_ 1
 v55_ r97_ 1
 M 'MARKER' 'INTORG'
 v45_ obj 0
 v45_ r41_ 1
 v45_ r43_ 1
 v45_ r53_ 1
 v45_ r48_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v29_ obj 0.29
 v29_ r46_ -1
 v29_ r39_ -96
 v29_ r41_ 1
 v29_ r43_ 1
 v29_ r40_ -20
 v29_ r42_ -1
 M 'MARKER' 'INTEND'
 v90_ obj 0
 v90_ r112_ 1
 v90_ r113_ 1
 v20_ obj 0.06
 v20_ r35_ 1
 v20_ r117_ 1
 v20_ r57_ 1
 v20_ r34_ 1
 v20_ r58_ -1
 v107_ obj 0
 v107_ r120_ 1
 v107_ r122_ -1
 v105_ obj 0
 v105_ r120_ -0.9
 v105_ r121_ -1
 M 'MARKER' 'INTORG'
 v63_ obj 0.32
 v63_ r96_ -68
 v63_ r100_ 1
 v63_ r98_ 1
 v63_ r99_ -1
 v63_ r97_ -20
 M 'MARKER' 'INTEND'
 v53_ obj 0.06
 v53_ r119_ 1
 v53_ r106_ -1
 v53_ r87_ 1
 v53_ r86_ 1
 v53_ r105_ 1
 M 'MARKER' 'INTORG'
 v59_ obj 0.32
 v59_ r76_ -68
 v59_ r83_ -1
 v59_ r78_ 1
 v59_ r77_ -20
 v59_ r80_ 1
 v59_ r79_ -1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v32_ obj 0.85
 v32_ r22_ 1
 v32_ r16_ -1
 v32_ r27_ 1
 v32_ r17_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v26_ obj 0.29
 v26_ r26_ 1
 v26_ r24_ -96
 v26_ r25_ -20
 v26_ r27_ -1
 v26_ r28_ 1
 v26_ r31_ -1
 M 'MARKER' 'INTEND'
 v11_ obj 0.02
 v11_ r9_ 1
 v11_ r10_ -1
 v11_ r115_ 1
 v23_ obj 0.06
 v23_ r49_ 1
 v23_ r50_ 1
 v23_ r60_ 1
 v23_ r123_ 1
 v16_ obj 0.06
 v16_ r54_ -1
 v16_ r15_ 1
 v16_ r109_ 1
 v16_ r14_ 1
 v18_ obj 0.06
 v18_ r56_ -1
 v18_ r55_ 1
 v18_ r24_ 1
 v18_ r25_ 1
 v18_ r113_ 1
 v69_ obj 1.35
 v69_ r89_ 1
 v69_ r88_ -1
 M 'MARKER' 'INTORG'
 v34_ obj 0.85
 v34_ r37_ 1
 v34_ r26_ -1
 v34_ r32_ 1
 v34_ r27_ 1
 M 'MARKER' 'INTEND'
 v76_ obj 0
 v76_ r85_ 1
 v76_ r83_ 1
 M 'MARKER' 'INTORG'
 v25_ obj 0.29
 v25_ r22_ -1
 v25_ r26_ -1
 v25_ r19_ -96
 v25_ r20_ -20
 v25_ r21_ 1
 v25_ r23_ 1
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v24_ obj 0.29
 v24_ r15_ -20
 v24_ r18_ 1
 v24_ r16_ 1
 v24_ r21_ -1
 v24_ r14_ -96
 v24_ r17_ -1
 M 'MARKER' 'INTEND'
 v71_ obj 1.35
 v71_ r98_ -1
 v71_ r99_ 1
 v12_ obj 0.02
 v12_ r117_ 1
 v12_ r10_ 1
 v12_ r11_ -1
 v13_ obj 0.02
 v13_ r119_ 1
 v13_ r12_ -1
 v13_ r11_ 1
 M 'MARKER' 'INTORG'
 v35_ obj 0.85
 v35_ r37_ 1
 v35_ r32_ 1
 v35_ r42_ 1
 v35_ r31_ -1
 M 'MARKER' 'INTEND'
 v85_ obj 0
 v85_ r111_ -1
 v85_ r110_ -0.9
 v74_ obj 0
 v74_ r73_ 1
 v74_ r75_ 1
 v102_ obj 0
 v102_ r119_ 1
 v102_ r118_ 1
 v50_ obj 0.06
 v50_ r72_ 1
 v50_ r102_ 1
 v50_ r103_ -1
 v50_ r71_ 1
 v50_ r113_ 1
 M 'MARKER' 'INTORG'
 v33_ obj 0.85
 v33_ r22_ 1
 v33_ r32_ 1
 v33_ r21_ -1
 v33_ r27_ 1
 M 'MARKER' 'INTEND'
 v2_ obj 0.07
 v2_ r1_ 1
 v2_ r113_ 1
 v2_ r2_ -1
 v51_ obj 0.06
 v51_ r76_ 1
 v51_ r104_ -1
 v51_ r103_ 1
 v51_ r77_ 1
 v51_ r115_ 1
 v111_ obj 0
 v111_ r122_ 1
 M 'MARKER' 'INTORG'
 v30_ obj 0.29
 v30_ r45_ -20
 v30_ r46_ 1
 v30_ r51_ -1
 v30_ r44_ -96
 v30_ r48_ 1
 v30_ r47_ -1
 M 'MARKER' 'INTEND'
 v0_ obj 0.07
 v0_ r0_ -1
 v0_ r109_ 1
 v72_ obj 0
 v72_ r65_ 1
 v72_ r63_ 1
 v109_ obj 0
 v109_ r123_ -1
 v109_ r122_ -0.9
 M 'MARKER' 'INTORG'
 v46_ obj 0
 v46_ r46_ 1
 v46_ r53_ 1
 v46_ r48_ 1
 M 'MARKER' 'INTEND'
 v48_ obj 0.06
 v48_ r62_ 1
 v48_ r109_ 1
 v48_ r101_ -1
 v48_ r61_ 1
RHS
 rhs r0_ -52.999998
 rhs r1_ -53
 rhs r2_ -53
 rhs r3_ -53
 rhs r4_ -53
 rhs r5_ -52.999998
 rhs r6_ -52.999998
 rhs r7_ -50.999998
 rhs r8_ -51
 rhs r9_ -50.999998
 rhs r10_ -50.999998
 rhs r11_ -51
 rhs r12_ -51
 rhs r13_ -50.999998
 rhs r14_ 0
 rhs r15_ 0
 rhs r16_ 0
 rhs r17_ 0
 rhs r18_ 1
 rhs r19_ 0
 rhs r20_ 0
 rhs r21_ 0
 rhs r22_ 0
 rhs r23_ 1
 rhs r24_ 0
 rhs r25_ 0
 rhs r26_ 0
 rhs r27_ 0
 rhs r28_ 1
 rhs r29_ -2e-06
 rhs r30_ 2e-06
 rhs r31_ 0
 rhs r32_ 0
 rhs r33_ 1
 rhs r34_ 0
 rhs r35_ 2e-06
 rhs r36_ 0
 rhs r37_ 0
 rhs r38_ 1
 rhs r39_ 0
 rhs r40_ 0
 rhs r41_ 0
 rhs r42_ 0
 rhs r43_ 1
 rhs r44_ 0
 rhs r45_ 0
 rhs r46_ 0
 rhs r47_ 0
 rhs r48_ 1
 rhs r49_ 0
 rhs r50_ 0
 rhs r51_ 0
 rhs r52_ 0
 rhs r53_ 1
 rhs r54_ -62.999998
 rhs r55_ -62.999998
 rhs r56_ -63
 rhs r57_ -62.999998
 rhs r58_ -63
 rhs r59_ -63
 rhs r60_ -62.999998
 rhs r61_ 0
 rhs r62_ 0
 rhs r63_ 0
 rhs r64_ 0
 rhs r65_ 1
 rhs r66_ 0
 rhs r67_ 0
 rhs r68_ 0
 rhs r69_ 0
 rhs r70_ 1
 rhs r71_ 0
 rhs r72_ 0
 rhs r73_ 0
 rhs r74_ -2e-06
 rhs r75_ 1
 rhs r76_ -2e-06
 rhs r77_ 0
 rhs r78_ 0
 rhs r79_ 0
 rhs r80_ 0.999998
 rhs r81_ 0
 rhs r82_ 0
 rhs r83_ 0
 rhs r84_ -2e-06
 rhs r85_ 1
 rhs r86_ 0
 rhs r87_ 2e-06
 rhs r88_ 0
 rhs r89_ 0
 rhs r90_ 0.999998
 rhs r91_ -2e-06
 rhs r92_ 0
 rhs r93_ 0
 rhs r94_ 0
 rhs r95_ 1
 rhs r96_ 0
 rhs r97_ 0
 rhs r98_ 0
 rhs r99_ 0
 rhs r100_ 0.999998
 rhs r101_ -67.999998
 rhs r102_ -68
 rhs r103_ -68
 rhs r104_ -68
 rhs r105_ -67.999998
 rhs r106_ -68
 rhs r107_ -67.999998
 rhs r108_ 0
 rhs r109_ 85
 rhs r110_ 0
 rhs r111_ 143
 rhs r112_ 0
 rhs r113_ 217
 rhs r114_ 0
 rhs r115_ 157
 rhs r116_ 0
 rhs r117_ 78
 rhs r118_ 0
 rhs r119_ 125
 rhs r120_ 0
 rhs r121_ 114
 rhs r122_ 0
 rhs r123_ 217
RANGES
 rng r0_ 105.999996
 rng r1_ 106
 rng r2_ 106
 rng r3_ 106
 rng r4_ 106
 rng r5_ 105.999996
 rng r6_ 105.999996
 rng r7_ 101.999996
 rng r8_ 102
 rng r9_ 101.999996
 rng r10_ 101.999996
 rng r11_ 102
 rng r12_ 102
 rng r13_ 101.999996
 rng r54_ 125.999996
 rng r55_ 125.999996
 rng r56_ 126
 rng r57_ 125.999996
 rng r58_ 126
 rng r59_ 126
 rng r60_ 125.999996
 rng r101_ 135.999996
 rng r102_ 136
 rng r103_ 136
 rng r104_ 136
 rng r105_ 135.999996
 rng r106_ 136
 rng r107_ 135.999996
BOUNDS
 LO b v7_ 24
 SC b v7_ 53
 LO b v67_ 0
 UP b v67_ 1
 LO b v56_ 0
 UP b v56_ 1
 LO b v98_ 0
 UP b v98_ 30
 LO b v8_ 36
 SC b v8_ 65
 LO b v82_ 0
 UP b v82_ 30
 LO b v80_ 0
 PL b v80_
 LO b v61_ 0
 UP b v61_ 1
 LO b v47_ 0
 UP b v47_ 1
 LO b v97_ 0
 UP b v97_ 30
 LO b v83_ 0
 UP b v83_ 80
 LO b v84_ 0
 PL b v84_
 LO b v19_ 0
 PL b v19_
 LO b v15_ 36
 SC b v15_ 65
 LO b v95_ 0
 UP b v95_ 80
 LO b v1_ 24
 SC b v1_ 53
 LO b v75_ 0
 UP b v75_ 1
 LO b v52_ 0
 PL b v52_
 LO b v28_ 0
 UP b v28_ 1
 LO b v31_ 0
 UP b v31_ 1
 LO b v5_ 24
 SC b v5_ 53
 LO b v93_ 0
 UP b v93_ 30
 LO b v6_ 24
 SC b v6_ 53
 LO b v44_ 0
 UP b v44_ 1
 LO b v103_ 0
 UP b v103_ 80
 LO b v27_ 0
 UP b v27_ 1
 LO b v68_ 0
 UP b v68_ 1
 LO b v96_ 0
 PL b v96_
 LO b v9_ 36
 SC b v9_ 65
 LO b v62_ 0
 UP b v62_ 1
 LO b v110_ 0
 UP b v110_ 30
 LO b v4_ 24
 SC b v4_ 53
 LO b v36_ 0
 UP b v36_ 1
 LO b v57_ 0
 UP b v57_ 1
 LO b v70_ 0
 UP b v70_ 1
 LO b v60_ 0
 UP b v60_ 1
 LO b v10_ 36
 SC b v10_ 65
 LO b v92_ 0
 PL b v92_
 LO b v94_ 0
 UP b v94_ 30
 LO b v66_ 0
 UP b v66_ 1
 LO b v77_ 0
 UP b v77_ 1
 LO b v86_ 0
 UP b v86_ 30
 LO b v17_ 0
 PL b v17_
 LO b v49_ 0
 PL b v49_
 LO b v38_ 0
 UP b v38_ 1
 LO b v39_ 0
 UP b v39_ 1
 LO b v79_ 0
 UP b v79_ 1
 LO b v73_ 0
 UP b v73_ 1
 LO b v41_ 0
 UP b v41_ 1
 LO b v99_ 0
 UP b v99_ 80
 LO b v43_ 0
 UP b v43_ 1
 LO b v108_ 0
 PL b v108_
 LO b v21_ 0
 PL b v21_
 LO b v81_ 0
 UP b v81_ 30
 LO b v64_ 0
 UP b v64_ 1
 LO b v106_ 0
 UP b v106_ 30
 LO b v88_ 0
 PL b v88_
 LO b v78_ 0
 UP b v78_ 1
 LO b v3_ 24
 SC b v3_ 53
 LO b v40_ 0
 UP b v40_ 1
 LO b v42_ 0
 UP b v42_ 1
 LO b v104_ 0
 PL b v104_
 LO b v87_ 0
 UP b v87_ 80
 LO b v22_ 0
 PL b v22_
 LO b v14_ 36
 SC b v14_ 65
 LO b v89_ 0
 UP b v89_ 30
 LO b v101_ 0
 UP b v101_ 30
 LO b v65_ 0
 UP b v65_ 1
 LO b v91_ 0
 UP b v91_ 80
 LO b v100_ 0
 PL b v100_
 LO b v58_ 0
 UP b v58_ 1
 LO b v54_ 0
 PL b v54_
 LO b v37_ 0
 UP b v37_ 1
 LO b v55_ 0
 PL b v55_
 LO b v45_ 0
 UP b v45_ 1
 LO b v29_ 0
 UP b v29_ 1
 LO b v90_ 0
 UP b v90_ 30
 LO b v20_ 0
 PL b v20_
 LO b v107_ 0
 UP b v107_ 80
 LO b v105_ 0
 UP b v105_ 30
 LO b v63_ 0
 UP b v63_ 1
 LO b v53_ 0
 PL b v53_
 LO b v59_ 0
 UP b v59_ 1
 LO b v32_ 0
 UP b v32_ 1
 LO b v26_ 0
 UP b v26_ 1
 LO b v11_ 36
 SC b v11_ 65
 LO b v23_ 0
 PL b v23_
 LO b v16_ 0
 PL b v16_
 LO b v18_ 0
 PL b v18_
 LO b v69_ 0
 UP b v69_ 1
 LO b v34_ 0
 UP b v34_ 1
 LO b v76_ 0
 UP b v76_ 1
 LO b v25_ 0
 UP b v25_ 1
 LO b v24_ 0
 UP b v24_ 1
 LO b v71_ 0
 UP b v71_ 1
 LO b v12_ 36
 SC b v12_ 65
 LO b v13_ 36
 SC b v13_ 65
 LO b v35_ 0
 UP b v35_ 1
 LO b v85_ 0
 UP b v85_ 30
 LO b v74_ 0
 UP b v74_ 1
 LO b v102_ 0
 UP b v102_ 30
 LO b v50_ 0
 PL b v50_
 LO b v33_ 0
 UP b v33_ 1
 LO b v2_ 24
 SC b v2_ 53
 LO b v51_ 0
 PL b v51_
 LO b v111_ 0
 UP b v111_ 80
 LO b v30_ 0
 UP b v30_ 1
 LO b v0_ 24
 SC b v0_ 53
 LO b v72_ 0
 UP b v72_ 1
 LO b v109_ 0
 UP b v109_ 30
 LO b v46_ 0
 UP b v46_ 1
 LO b v48_ 0
 PL b v48_
ENDATA
