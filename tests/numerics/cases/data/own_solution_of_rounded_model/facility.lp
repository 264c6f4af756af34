Minimize
 cost: +23610.927605 amount_0 +57953.621171 amount_1 +62806.652054 amount_2 +60612.838857 amount_3
  +10393.648469 amount_4 +53997.179849 amount_5 +31814.615114 amount_6 +14850.745058 amount_7
  +29417.459439 amount_8 +21987.394083 amount_9 +70305.987242 amount_10 +33331.606367 amount_11
  +15338.753335 amount_12 +41526.724616 amount_13 +61583.303207 amount_14 +51383.781008 amount_15
  +75152.233242 amount_16 +29452.856463 amount_17 +54093.303571 amount_18 +76154.124715 amount_19
  +44016.778172 amount_20 +36962.818369 amount_21 +72288.717337 amount_22 +79084.965319 amount_23
  +20283.181144 amount_24 +40138.608874 amount_25 +42425.513811 amount_26 +59397.267836 amount_27
  +22556.260420 amount_28 +82656.325351 amount_29 +22628.774113 amount_30 +31590.836213 amount_31
  +56733.910017 amount_32 +74315.823010 amount_33 +89187.503766 amount_34 +74435.464250 amount_35
  +70877.485780 amount_36 +74883.709853 amount_37 +14622.930353 amount_38 +86097.951782 amount_39
  +34075.684235 amount_40 +36005.244298 amount_41 +10560.557632 amount_42 +64471.976622 amount_43
  +24735.031300 amount_44 +33260.823286 amount_45 +46539.284880 amount_46 +18525.349236 amount_47
  +12218.009751 amount_48 +54936.153067 amount_49 +15694.453205 amount_50 +84885.835159 amount_51
  +76970.623005 amount_52 +21795.550049 amount_53 +65935.666576 amount_54 +37703.372914 amount_55
  +62745.888059 amount_56 +14167.381418 amount_57 +84608.966715 amount_58 +14651.612413 amount_59
  +57498.137119 amount_60 +52883.064392 amount_61 +82059.202054 amount_62 +50829.293595 amount_63
  +26799.494121 amount_64 +58695.755315 amount_65 +34801.484998 amount_66 +13411.158460 amount_67
  +74084.192880 amount_68 +48367.659010 amount_69 +84563.879087 amount_70 +41512.632477 amount_71
  +51041.502408 amount_72 +14810.257190 amount_73 +51776.734336 amount_74 +61860.843794 amount_75
  +71381.820724 amount_76 +74038.530857 amount_77 +72648.481153 amount_78 +65883.431182 amount_79
  +37929.329004 amount_80 +71256.243445 amount_81 +79763.581741 amount_82 +29446.935730 amount_83
  +43888.344542 amount_84 +35156.996176 amount_85 +75351.908135 amount_86 +86618.178235 amount_87
  +15551.103968 amount_88 +49881.291024 amount_89 +88648.239307 amount_90 +11143.177453 amount_91
  +79379.403572 amount_92 +81508.416861 amount_93 +15877.094179 amount_94 +41301.458566 amount_95
  +84820.908132 amount_96 +89460.185174 amount_97 +20805.209867 amount_98 +12366.545949 amount_99
  +66510.849748 amount_100 +83064.920962 amount_101 +65180.843249 amount_102 +43342.698847
  amount_103 +20458.821936 amount_104 +51293.843711 amount_105 +38833.375392 amount_106
  +71139.551941 amount_107 +55181.375326 amount_108 +71132.016514 amount_109 +52301.401883
  amount_110 +42705.098982 amount_111 +71217.414431 amount_112 +62180.869716 amount_113
  +72633.096293 amount_114 +59039.128782 amount_115 +80570.819172 amount_116 +19661.985580
  amount_117 +74553.724460 amount_118 +17899.514277 amount_119 +397691801.092020 amount_120
  +314367643.551500 amount_121 +393503677.855659 amount_122 +381897413.381097 amount_123
  +119360815.947148 amount_124 +181993676.750230 amount_125
Subject To
 cap_0: + amount_0 + amount_1 + amount_2 + amount_3 + amount_4 + amount_5 + amount_6 + amount_7 +
  amount_8 + amount_9 + amount_10 + amount_11 + amount_12 + amount_13 + amount_14 + amount_15 +
  amount_16 + amount_17 + amount_18 + amount_19 -11805.301181 amount_120 <= 0.000000
 cap_1: + amount_20 + amount_21 + amount_22 + amount_23 + amount_24 + amount_25 + amount_26 +
  amount_27 + amount_28 + amount_29 + amount_30 + amount_31 + amount_32 + amount_33 + amount_34 +
  amount_35 + amount_36 + amount_37 + amount_38 + amount_39 -11805.301181 amount_121 <= 0.000000
 cap_2: + amount_40 + amount_41 + amount_42 + amount_43 + amount_44 + amount_45 + amount_46 +
  amount_47 + amount_48 + amount_49 + amount_50 + amount_51 + amount_52 + amount_53 + amount_54 +
  amount_55 + amount_56 + amount_57 + amount_58 + amount_59 -11805.301181 amount_122 <= 0.000000
 cap_3: + amount_60 + amount_61 + amount_62 + amount_63 + amount_64 + amount_65 + amount_66 +
  amount_67 + amount_68 + amount_69 + amount_70 + amount_71 + amount_72 + amount_73 + amount_74 +
  amount_75 + amount_76 + amount_77 + amount_78 + amount_79 -11805.301181 amount_123 <= 0.000000
 cap_4: + amount_80 + amount_81 + amount_82 + amount_83 + amount_84 + amount_85 + amount_86 +
  amount_87 + amount_88 + amount_89 + amount_90 + amount_91 + amount_92 + amount_93 + amount_94 +
  amount_95 + amount_96 + amount_97 + amount_98 + amount_99 -11805.301181 amount_124 <= 0.000000
 cap_5: + amount_100 + amount_101 + amount_102 + amount_103 + amount_104 + amount_105 + amount_106 +
  amount_107 + amount_108 + amount_109 + amount_110 + amount_111 + amount_112 + amount_113 +
  amount_114 + amount_115 + amount_116 + amount_117 + amount_118 + amount_119 -11805.301181
  amount_125 <= 0.000000
 d_6: + amount_0 + amount_20 + amount_40 + amount_60 + amount_80 + amount_100 = 3487.785692
 d_7: + amount_1 + amount_21 + amount_41 + amount_61 + amount_81 + amount_101 = 1918.515243
 d_8: + amount_2 + amount_22 + amount_42 + amount_62 + amount_82 + amount_102 = 862.333603
 d_9: + amount_3 + amount_23 + amount_43 + amount_63 + amount_83 + amount_103 = 521.196943
 d_10: + amount_4 + amount_24 + amount_44 + amount_64 + amount_84 + amount_104 = 2889.080972
 d_11: + amount_5 + amount_25 + amount_45 + amount_65 + amount_85 + amount_105 = 2170.421327
 d_12: + amount_6 + amount_26 + amount_46 + amount_66 + amount_86 + amount_106 = 1828.230001
 d_13: + amount_7 + amount_27 + amount_47 + amount_67 + amount_87 + amount_107 = 625.152062
 d_14: + amount_8 + amount_28 + amount_48 + amount_68 + amount_88 + amount_108 = 1679.398830
 d_15: + amount_9 + amount_29 + amount_49 + amount_69 + amount_89 + amount_109 = 2529.833320
 d_16: + amount_10 + amount_30 + amount_50 + amount_70 + amount_90 + amount_110 = 903.751286
 d_17: + amount_11 + amount_31 + amount_51 + amount_71 + amount_91 + amount_111 = 3029.624684
 d_18: + amount_12 + amount_32 + amount_52 + amount_72 + amount_92 + amount_112 = 799.771648
 d_19: + amount_13 + amount_33 + amount_53 + amount_73 + amount_93 + amount_113 = 3422.157139
 d_20: + amount_14 + amount_34 + amount_54 + amount_74 + amount_94 + amount_114 = 2399.840521
 d_21: + amount_15 + amount_35 + amount_55 + amount_75 + amount_95 + amount_115 = 1376.355290
 d_22: + amount_16 + amount_36 + amount_56 + amount_76 + amount_96 + amount_116 = 687.964731
 d_23: + amount_17 + amount_37 + amount_57 + amount_77 + amount_97 + amount_117 = 833.511658
 d_24: + amount_18 + amount_38 + amount_58 + amount_78 + amount_98 + amount_118 = 833.353017
 d_25: + amount_19 + amount_39 + amount_59 + amount_79 + amount_99 + amount_119 = 2617.625579
Binary
amount_120
amount_121
amount_122
amount_123
amount_124
amount_125
End
