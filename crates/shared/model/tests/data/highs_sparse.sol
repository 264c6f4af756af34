Model status
Optimal

# Primal solution values
Feasible
Objective 17
Objective_bound 17
MIP_rel_gap 0
# Columns -4 sparse
b 1 0
f -2 1
n 2 2
y 2 3
