# Solution for model plan
# Objective value = 1.7e+01
b 1
f -2
n 2
y 2.0000000000000000e+00
