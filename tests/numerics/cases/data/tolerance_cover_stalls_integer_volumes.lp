Maximize
 profit: 18.05 flow_a1 - 23.14 pump_a1 + 65.94 flow_a2 - 84.54 pump_a2 + 121.26 flow_a3 - 155.46 pump_a3
  + 66.87 flow_b2 - 85.73 pump_b2 + 122.96 flow_b3 - 157.64 pump_b3
Subject To
 a1: volume_a1 + 3600 flow_a1 + 3600 spill_a1 - 3600 pump_a1 = 1583280
 a2: 3600 flow_a2 + 3600 spill_a2 - 3600 pump_a2 - volume_a1 = 97560
 a3: volume_a3 + 3600 flow_a3 - 3600 pump_a3 = 231840
 b1: volume_b1 + 3600 spill_b1 - 3600 flow_a1 - 3600 spill_a1 = 20474280
 b2: volume_b2 - volume_b1 + 3600 flow_b2 + 3600 spill_b2 - 3600 pump_b2 - 3600 flow_a2 - 3600 spill_a2 = 75600
 b3: volume_b3 - volume_b2 + 3600 flow_b3 - 3600 pump_b3 - 3600 flow_a3 = 18360
Bounds
 flow_a1 <= 167
 flow_a2 <= 167
 flow_a3 <= 167
 pump_a1 <= 133.6
 pump_a2 <= 133.6
 pump_a3 <= 133.6
 flow_b2 <= 113
 flow_b3 <= 113
 pump_b2 <= 90.4
 pump_b3 <= 90.4
 300600 <= volume_a1 <= 3006000
 300600 <= volume_a3 <= 3006000
 4068000 <= volume_b1 <= 40680000
 4068000 <= volume_b2 <= 40680000
 4068000 <= volume_b3 <= 40680000
Generals
 volume_a1 volume_a3 volume_b1 volume_b2 volume_b3
 spill_a1 spill_a2 spill_b1 spill_b2
End
