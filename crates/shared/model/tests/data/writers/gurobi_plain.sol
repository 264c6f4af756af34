# Solution for model plain
# Objective value = 60.5
frozen 1
banned 0
open 0
count 2
flow 3
spare 0
Rgrange 4
