Minimize
 cost: 10 open0 + 6.1 quantity00 + 6.75 quantity01 + 17 open1 + 2.4 quantity10 + 5.29 quantity11 + 10 open2 + 3.97 quantity20 + 8.92 quantity21
Subject To
 7125 share00 - quantity00 = 0
 share00 - 0.40814 open0 <= 0
 8087 share01 - quantity01 = 0
 share01 - 0.47533 open0 <= 0
 7125 share10 - quantity10 = 0
 share10 - 0.48435 open1 <= 0
 8087 share11 - quantity11 = 0
 share11 - 0.47261 open1 <= 0
 7125 share20 - quantity20 = 0
 share20 - 0.60435 open2 <= 0
 8087 share21 - quantity21 = 0
 share21 - 0.47768 open2 <= 0
 share00 + share10 + share20 = 1
 share01 + share11 + share21 = 1
Bounds
 share00 <= 1
 share01 <= 1
 share10 <= 1
 share11 <= 1
 share20 <= 1
 share21 <= 1
Generals
 quantity00
 quantity01
 quantity10
 quantity11
 quantity20
 quantity21
Binaries
 open0 open1 open2
End
