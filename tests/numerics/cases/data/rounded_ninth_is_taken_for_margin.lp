Minimize
 obj: material + 100 open0 + 100 open1 + 100 open2 + 100 open3 + 100 open4 + 100 open5 + 100 open6 + 100 open7
 + 100 open8
Subject To
 demand: share0 + share1 + share2 + share3 + share4 + share5 + share6 + share7 + share8 = 1
 capacity0: share0 - 0.111111 open0 <= 0
 capacity1: share1 - 0.111111 open1 <= 0
 capacity2: share2 - 0.111111 open2 <= 0
 capacity3: share3 - 0.111111 open3 <= 0
 capacity4: share4 - 0.111111 open4 <= 0
 capacity5: share5 - 0.111111 open5 <= 0
 capacity6: share6 - 0.111111 open6 <= 0
 capacity7: share7 - 0.111111 open7 <= 0
 capacity8: share8 - 0.111111 open8 <= 0
 yield: material - 1.11111 share0 >= 0
Bounds
 open0 <= 1
 open1 <= 1
 open2 <= 1
 open3 <= 1
 open4 <= 1
 open5 <= 1
 open6 <= 1
 open7 <= 1
 open8 <= 1
General
 open0 open1 open2 open3 open4 open5 open6 open7 open8
End
