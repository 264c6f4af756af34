# Solution for model cost
# Objective value = -22
a 0
b 0
c 2
p 0
q 2
r 2
on 1
off 0
load 10
batch 0
crew 2
