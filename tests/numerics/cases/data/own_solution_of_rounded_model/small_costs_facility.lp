Minimize
 cost: +7.3239571 amount_0 +7.74703713 amount_1 +6.69212984 amount_2 +7.08562763 amount_3
  +1.46039494 amount_4 +6.50126731 amount_5 +7.99469199 amount_6 +8.05843846 amount_7 +4.98636106
  amount_8 +8.88930042 amount_9 +1.32703802 amount_10 +2.35212163 amount_11 +2.32593576 amount_12
  +4.35010412 amount_13 +7.06035165 amount_14 +1.32052822 amount_15 +2.70751082 amount_16
  +4.07662119 amount_17 +3.5884029 amount_18 +3.47294031 amount_19 +3.84237507 amount_20 +2.16297674
  amount_21 +5.69135077 amount_22 +3.32910739 amount_23 +2.84896609 amount_24 +4.97695717 amount_25
  +7.22142062 amount_26 +8.44347095 amount_27 +5.90407461 amount_28 +2.88346001 amount_29
  +5.39107796 amount_30 +4.83107682 amount_31 +8.3119586 amount_32 +3.83223097 amount_33 +5.74572517
  amount_34 +4.07132164 amount_35 +8.08194576 amount_36 +5.13264281 amount_37 +8.89360305 amount_38
  +1.00683317 amount_39 +1.56492435 amount_40 +1.05087364 amount_41 +3.12175906 amount_42
  +6.00143137 amount_43 +5.60427234 amount_44 +1.96684723 amount_45 +4.82164463 amount_46 +7.9502055
  amount_47 +5.19062848 amount_48 +4.18827405 amount_49 +6.75574607 amount_50 +8.29749069 amount_51
  +4.53600511 amount_52 +7.49036314 amount_53 +6.80406889 amount_54 +7.46272055 amount_55
  +7.19793827 amount_56 +3.17758278 amount_57 +1.90773827 amount_58 +6.90694759 amount_59 +4.6497205
  amount_60 +6.91019758 amount_61 +8.96096228 amount_62 +2.36470675 amount_63 +2.80803926 amount_64
  +2.82715076 amount_65 +3.50731378 amount_66 +6.13554274 amount_67 +6.72075297 amount_68
  +8.65901629 amount_69 +6.23301393 amount_70 +3.61470471 amount_71 +5.87614358 amount_72
  +7.88973863 amount_73 +3.76340977 amount_74 +7.92203851 amount_75 +2.9395783 amount_76 +3.3371265
  amount_77 +3.23769553 amount_78 +4.71530895 amount_79 +2.06427444 amount_80 +1.97951816 amount_81
  +5.68051229 amount_82 +4.6283861 amount_83 +7.23955858 amount_84 +8.44444028 amount_85 +1.1057147
  amount_86 +2.79889541 amount_87 +4.0535925 amount_88 +7.79611876 amount_89 +1.22707442 amount_90
  +8.6580467 amount_91 +5.50059631 amount_92 +8.69231985 amount_93 +6.82289706 amount_94 +2.21620475
  amount_95 +2.68082575 amount_96 +8.98692985 amount_97 +7.30294916 amount_98 +1.13398416 amount_99
  +4.87242638 amount_100 +1.00195357 amount_101 +4.70341189 amount_102 +1.86369031 amount_103
  +1.75402567 amount_104 +5.01993189 amount_105 +5.83913804 amount_106 +3.51328495 amount_107
  +4.15490405 amount_108 +6.42464192 amount_109 +6.54713972 amount_110 +3.55916056 amount_111
  +6.11080295 amount_112 +7.05333396 amount_113 +8.82065272 amount_114 +8.40772894 amount_115
  +1.76319274 amount_116 +2.45354714 amount_117 +3.13744458 amount_118 +1.72654487 amount_119
  +292.620637 amount_120 +374.109827 amount_121 +295.233747 amount_122 +253.375264 amount_123
  +135.194759 amount_124 +117.397128 amount_125
Subject To
 cap_0: +1 amount_0 +1 amount_1 +1 amount_2 +1 amount_3 +1 amount_4 +1 amount_5 +1 amount_6 +1
  amount_7 +1 amount_8 +1 amount_9 +1 amount_10 +1 amount_11 +1 amount_12 +1 amount_13 +1 amount_14
  +1 amount_15 +1 amount_16 +1 amount_17 +1 amount_18 +1 amount_19 -143.175836 amount_120 <= 0
 cap_1: +1 amount_20 +1 amount_21 +1 amount_22 +1 amount_23 +1 amount_24 +1 amount_25 +1 amount_26
  +1 amount_27 +1 amount_28 +1 amount_29 +1 amount_30 +1 amount_31 +1 amount_32 +1 amount_33 +1
  amount_34 +1 amount_35 +1 amount_36 +1 amount_37 +1 amount_38 +1 amount_39 -143.175836 amount_121
  <= 0
 cap_2: +1 amount_40 +1 amount_41 +1 amount_42 +1 amount_43 +1 amount_44 +1 amount_45 +1 amount_46
  +1 amount_47 +1 amount_48 +1 amount_49 +1 amount_50 +1 amount_51 +1 amount_52 +1 amount_53 +1
  amount_54 +1 amount_55 +1 amount_56 +1 amount_57 +1 amount_58 +1 amount_59 -143.175836 amount_122
  <= 0
 cap_3: +1 amount_60 +1 amount_61 +1 amount_62 +1 amount_63 +1 amount_64 +1 amount_65 +1 amount_66
  +1 amount_67 +1 amount_68 +1 amount_69 +1 amount_70 +1 amount_71 +1 amount_72 +1 amount_73 +1
  amount_74 +1 amount_75 +1 amount_76 +1 amount_77 +1 amount_78 +1 amount_79 -143.175836 amount_123
  <= 0
 cap_4: +1 amount_80 +1 amount_81 +1 amount_82 +1 amount_83 +1 amount_84 +1 amount_85 +1 amount_86
  +1 amount_87 +1 amount_88 +1 amount_89 +1 amount_90 +1 amount_91 +1 amount_92 +1 amount_93 +1
  amount_94 +1 amount_95 +1 amount_96 +1 amount_97 +1 amount_98 +1 amount_99 -143.175836 amount_124
  <= 0
 cap_5: +1 amount_100 +1 amount_101 +1 amount_102 +1 amount_103 +1 amount_104 +1 amount_105 +1
  amount_106 +1 amount_107 +1 amount_108 +1 amount_109 +1 amount_110 +1 amount_111 +1 amount_112 +1
  amount_113 +1 amount_114 +1 amount_115 +1 amount_116 +1 amount_117 +1 amount_118 +1 amount_119
  -143.175836 amount_125 <= 0
 d_6: +1 amount_0 +1 amount_20 +1 amount_40 +1 amount_60 +1 amount_80 +1 amount_100 = 26.1076675
 d_7: +1 amount_1 +1 amount_21 +1 amount_41 +1 amount_61 +1 amount_81 +1 amount_101 = 17.4247624
 d_8: +1 amount_2 +1 amount_22 +1 amount_42 +1 amount_62 +1 amount_82 +1 amount_102 = 22.482811
 d_9: +1 amount_3 +1 amount_23 +1 amount_43 +1 amount_63 +1 amount_83 +1 amount_103 = 28.7287722
 d_10: +1 amount_4 +1 amount_24 +1 amount_44 +1 amount_64 +1 amount_84 +1 amount_104 = 21.6860658
 d_11: +1 amount_5 +1 amount_25 +1 amount_45 +1 amount_65 +1 amount_85 +1 amount_105 = 14.5125189
 d_12: +1 amount_6 +1 amount_26 +1 amount_46 +1 amount_66 +1 amount_86 +1 amount_106 = 17.7275243
 d_13: +1 amount_7 +1 amount_27 +1 amount_47 +1 amount_67 +1 amount_87 +1 amount_107 = 12.3548162
 d_14: +1 amount_8 +1 amount_28 +1 amount_48 +1 amount_68 +1 amount_88 +1 amount_108 = 33.6326509
 d_15: +1 amount_9 +1 amount_29 +1 amount_49 +1 amount_69 +1 amount_89 +1 amount_109 = 20.4077173
 d_16: +1 amount_10 +1 amount_30 +1 amount_50 +1 amount_70 +1 amount_90 +1 amount_110 = 33.5231461
 d_17: +1 amount_11 +1 amount_31 +1 amount_51 +1 amount_71 +1 amount_91 +1 amount_111 = 22.9165914
 d_18: +1 amount_12 +1 amount_32 +1 amount_52 +1 amount_72 +1 amount_92 +1 amount_112 = 11.1914034
 d_19: +1 amount_13 +1 amount_33 +1 amount_53 +1 amount_73 +1 amount_93 +1 amount_113 = 12.4526845
 d_20: +1 amount_14 +1 amount_34 +1 amount_54 +1 amount_74 +1 amount_94 +1 amount_114 = 31.6674243
 d_21: +1 amount_15 +1 amount_35 +1 amount_55 +1 amount_75 +1 amount_95 +1 amount_115 = 11.7237022
 d_22: +1 amount_16 +1 amount_36 +1 amount_56 +1 amount_76 +1 amount_96 +1 amount_116 = 30.606139
 d_23: +1 amount_17 +1 amount_37 +1 amount_57 +1 amount_77 +1 amount_97 +1 amount_117 = 23.0639981
 d_24: +1 amount_18 +1 amount_38 +1 amount_58 +1 amount_78 +1 amount_98 +1 amount_118 = 7.21570261
 d_25: +1 amount_19 +1 amount_39 +1 amount_59 +1 amount_79 +1 amount_99 +1 amount_119 = 30.1014113
Binary
amount_120
amount_121
amount_122
amount_123
amount_124
amount_125
End
