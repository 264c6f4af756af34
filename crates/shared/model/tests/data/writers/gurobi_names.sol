# Solution for model names
# Objective value = 60.5
ICE-1 1
x[a-b,2] 0
km/h 0
Köln(3) 2
t.1 3
spare 0
Rgrange 4
