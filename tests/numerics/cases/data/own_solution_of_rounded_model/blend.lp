Minimize
 cost: +23609.9925 amount_0 +1483353.6 amount_1 +54239.0122 amount_2 +1865682.1 amount_3 +31641.5389
  amount_4 +1567176.56 amount_5 +69188.585 amount_6 +1290201.28 amount_7 +46909.6787 amount_8
  +2937382.33 amount_9 +22983.5269 amount_10 +2853900.54 amount_11 +14662.6747 amount_12 +2317120.58
  amount_13 +41191.0431 amount_14 +2709418.74 amount_15 +54876.7522 amount_16 +1625629.14 amount_17
  +20311.444 amount_18 +2089302.33 amount_19 +43930.0214 amount_20 +1878233.79 amount_21 +27588.942
  amount_22 +2459633.62 amount_23 +61307.1902 amount_24 +1026772.23 amount_25 +50845.627 amount_26
  +2442802.36 amount_27 +63657.4076 amount_28 +531330.798 amount_29
Subject To
 link_0: +1 amount_0 -1000 amount_1 <= 0
 link_1: +1 amount_2 -1000 amount_3 <= 0
 link_2: +1 amount_4 -1000 amount_5 <= 0
 link_3: +1 amount_6 -1000 amount_7 <= 0
 link_4: +1 amount_8 -1000 amount_9 <= 0
 demand_5: +1 amount_0 +1 amount_2 +1 amount_4 +1 amount_6 +1 amount_8 = 610.365197
 content_6: +0.145192043 amount_0 +0.242174567 amount_2 +0.25086758 amount_4 +0.236783222 amount_6
  +0.0753775204 amount_8 >= 114.550964
 content_7: +0.392011863 amount_0 +0.349415754 amount_2 +0.318115503 amount_4 +0.201625112 amount_6
  +0.285700975 amount_8 >= 163.871172
 content_8: +0.206976266 amount_0 +0.217513794 amount_2 +0.140653053 amount_4 +0.230124091 amount_6
  +0.157266537 amount_8 >= 107.433162
 content_9: +0.255819827 amount_0 +0.190895886 amount_2 +0.290363864 amount_4 +0.331467575 amount_6
  +0.481654968 amount_8 >= 224.509899
 link_10: +1 amount_10 -1000 amount_11 <= 0
 link_11: +1 amount_12 -1000 amount_13 <= 0
 link_12: +1 amount_14 -1000 amount_15 <= 0
 link_13: +1 amount_16 -1000 amount_17 <= 0
 link_14: +1 amount_18 -1000 amount_19 <= 0
 demand_15: +1 amount_10 +1 amount_12 +1 amount_14 +1 amount_16 +1 amount_18 = 634.439743
 content_16: +0.285656823 amount_10 +0.33677797 amount_12 +0.212145238 amount_14 +0.233895466
  amount_16 +0.287965239 amount_18 >= 166.174002
 content_17: +0.18350195 amount_10 +0.240221521 amount_12 +0.256978044 amount_14 +0.210024296
  amount_16 +0.182337663 amount_18 >= 131.713425
 content_18: +0.277069955 amount_10 +0.0959490688 amount_12 +0.12500616 amount_14 +0.136577178
  amount_16 +0.380142965 amount_18 >= 165.423624
 content_19: +0.253771273 amount_10 +0.32705144 amount_12 +0.405870558 amount_14 +0.41950306
  amount_16 +0.149554132 amount_18 >= 171.128693
 link_20: +1 amount_20 -1000 amount_21 <= 0
 link_21: +1 amount_22 -1000 amount_23 <= 0
 link_22: +1 amount_24 -1000 amount_25 <= 0
 link_23: +1 amount_26 -1000 amount_27 <= 0
 link_24: +1 amount_28 -1000 amount_29 <= 0
 demand_25: +1 amount_20 +1 amount_22 +1 amount_24 +1 amount_26 +1 amount_28 = 808.01859
 content_26: +0.490859344 amount_20 +0.107758686 amount_22 +0.256083606 amount_24 +0.369118983
  amount_26 +0.281062244 amount_28 >= 276.882436
 content_27: +0.217379362 amount_20 +0.136599228 amount_22 +0.274161936 amount_24 +0.0982804011
  amount_26 +0.189775613 amount_28 >= 183.505577
 content_28: +0.201781477 amount_20 +0.32291974 amount_22 +0.292092022 amount_24 +0.258062395
  amount_26 +0.24242699 amount_28 >= 198.314828
 content_29: +0.0899798163 amount_20 +0.432722346 amount_22 +0.177662436 amount_24 +0.27453822
  amount_26 +0.286735153 amount_28 >= 149.31575
 all_30: +1 amount_1 +1 amount_3 +1 amount_5 +1 amount_7 +1 amount_9 +1 amount_11 +1 amount_13 +1
  amount_15 +1 amount_17 +1 amount_19 +1 amount_21 +1 amount_23 +1 amount_25 +1 amount_27 +1
  amount_29 <= 14
Binary
amount_1
amount_3
amount_5
amount_7
amount_9
amount_11
amount_13
amount_15
amount_17
amount_19
amount_21
amount_23
amount_25
amount_27
amount_29
End
