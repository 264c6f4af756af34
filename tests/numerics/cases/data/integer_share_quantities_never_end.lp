Minimize
 cost: 79922.7 open0 + 8.371 quantity00 + 8.371 quantity01 + 36389 open1 + 2.103 quantity10 + 2.103 quantity11 + 16597.1 open2 + 6.128 quantity20 + 6.128 quantity21 + 24358.5 open3 + 4.13 quantity30 + 4.13 quantity31
Subject To
 7164 share00 - quantity00 = 0
 share00 - 0.8 open0 <= 0
 8069 share01 - quantity01 = 0
 share01 - 0.8 open0 <= 0
 quantity00 + quantity01 <= 6032
 7164 share10 - quantity10 = 0
 share10 - 0.6 open1 <= 0
 8069 share11 - quantity11 = 0
 share11 - 0.8 open1 <= 0
 quantity10 + quantity11 <= 4606
 7164 share20 - quantity20 = 0
 share20 - 0.8 open2 <= 0
 8069 share21 - quantity21 = 0
 share21 - 0.6 open2 <= 0
 quantity20 + quantity21 <= 6495
 7164 share30 - quantity30 = 0
 share30 - 0.6 open3 <= 0
 8069 share31 - quantity31 = 0
 share31 - 0.8 open3 <= 0
 quantity30 + quantity31 <= 5248
 share00 + share10 + share20 + share30 = 1
 share01 + share11 + share21 + share31 = 1
Bounds
 share00 <= 1
 share01 <= 1
 share10 <= 1
 share11 <= 1
 share20 <= 1
 share21 <= 1
 share30 <= 1
 share31 <= 1
Generals
 quantity00
 quantity01
 quantity10
 quantity11
 quantity20
 quantity21
 quantity30
 quantity31
Binaries
 open0 open1 open2 open3
End
